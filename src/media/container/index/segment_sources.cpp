#include "media/container/index/segment_sources.hpp"

#include <cmath>
#include <ranges>

#include "media/container/audio/audio_packets.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/demux/cluster_tail.hpp"

namespace playhead {
namespace {

/// A cluster's header precedes its frames, so interpolation underestimates their offsets by up to this size.
constexpr std::int64_t cluster_header_size = 64;
/// The audio that a segment's last AAC frames need is stored among the video of this long after the segment.
constexpr double audio_lookahead_s = 0.25;
/// See FrameOffsets::keyframe_weight_.
constexpr std::int64_t default_keyframe_weight = 8;
constexpr std::int64_t maximum_keyframe_weight = 48;
constexpr double significant_fit_ratio = 1.005;
/// Audio further than this from its video is not interleaved with it, and is left out of the range.
constexpr std::int64_t maximum_audio_distance = 4 << 20;

/// Maps source frame numbers, in decoding order, to file offsets.
class FrameOffsets {
 public:
  FrameOffsets(const Demuxer& demuxer, const SourceLayout& layout) {
    const AVStream& stream = demuxer.get_video_stream();
    const std::int64_t source_size = demuxer.get_source().get_size();
    if (demuxer.has_packet_index()) {
      for (const AVIndexEntry& entry : list_index_entries(stream)) {
        const std::int64_t number = layout.get_frame_number(demuxer.estimate_entry_time_s(stream, entry));
        extents_.push_back({{number, number + 1}, {entry.pos, entry.pos + entry.size}});
      }
      return;
    }
    for (const SeekPoint& keyframe : demuxer.get_keyframes()) {
      const std::int64_t number = layout.get_frame_number(keyframe.time_s);
      if (!extents_.empty()) {
        if (extents_.back().bytes.begin == keyframe.offset) {
          continue;
        }
        extents_.back().frames.end = number;
        extents_.back().bytes.end = keyframe.offset;
      }
      extents_.push_back({{number, layout.video_frames.end}, {keyframe.offset, source_size}});
    }
    keyframe_weight_ = estimate_keyframe_weight();
  }

  /// Returns the offset at which the frames before `end_number` end.
  std::int64_t get_end_offset(std::int64_t end_number) const {
    const auto next = std::ranges::partition_point(
        extents_.begin() + 1, extents_.end(), [=](const Extent& extent) { return extent.frames.begin < end_number; });
    const auto& [frames, bytes] = *std::prev(next);
    if (!frames.contains(end_number)) {
      return bytes.end;
    }
    const std::int64_t size =
        av_rescale(bytes.size(), end_number - frames.begin + keyframe_weight_, frames.size() + keyframe_weight_) +
        cluster_header_size;
    return std::min(bytes.begin + size, bytes.end);
  }

 private:
  struct Extent {
    Interval<std::int64_t> frames;
    ByteRange bytes;
  };

  /// Returns the least weight with which neighbouring keyframe intervals have the most similar sizes per frame.
  /// Matroska's index has no frame sizes, but a large keyframe makes a short interval denser than a long one.
  std::int64_t estimate_keyframe_weight() const {
    const auto sum_differences = [this](std::int64_t weight) {
      const auto get_log_density = [weight](const Extent& extent) {
        return std::log(static_cast<double>(extent.bytes.size() + 1) /
                        static_cast<double>(extent.frames.size() + weight + 1));
      };
      double sum = 0;
      for (std::size_t index = 1; index < extents_.size(); ++index) {
        sum += std::abs(get_log_density(extents_[index]) - get_log_density(extents_[index - 1]));
      }
      return sum;
    };
    std::vector<double> sums(maximum_keyframe_weight + 1);
    std::ranges::transform(std::views::iota(0L, std::ssize(sums)), sums.begin(), sum_differences);
    const auto is_good_fit = [limit = significant_fit_ratio * std::ranges::min(sums)](double sum) {
      return sum <= limit;
    };
    // Equal intervals say nothing about the weight.
    return std::ranges::all_of(sums, is_good_fit) ? default_keyframe_weight
                                                  : std::ranges::find_if(sums, is_good_fit) - sums.begin();
  }

  std::vector<Extent> extents_;
  /// The number of average frames by whose size a keyframe exceeds one.
  std::int64_t keyframe_weight_ = 0;
};

/// Extends `range` to the packets of the MP4 audio `stream` that `segment` needs.
ByteRange include_audio(ByteRange range, const AVStream& stream, TimeWindow segment) {
  constexpr double join_margin_s = (trailing_aac_frame_count + 1.0) * aac_frame_size / audio_sample_rate;
  const auto get_time_s = [&stream](const AVIndexEntry& entry) { return to_source_time_s(entry.timestamp, stream); };
  const auto entries = list_index_entries(stream);
  const auto first =
      std::ranges::lower_bound(entries, segment.begin_s - get_decoder_warmup_s(stream) - join_margin_s, {}, get_time_s);
  // The reader stops at the first packet after the segment.
  const auto end = std::ranges::next(
      std::ranges::lower_bound(first, entries.end(), segment.end_s + join_margin_s, {}, get_time_s), 1, entries.end());
  const ByteRange bounds{range.begin - maximum_audio_distance, range.end + maximum_audio_distance};
  for (const AVIndexEntry& entry : std::span(first, end)) {
    if (bounds.contains(entry.pos)) {
      range = {std::min(range.begin, entry.pos), std::max(range.end, entry.pos + entry.size)};
    }
  }
  return range;
}

}  // namespace

std::vector<SegmentSource> locate_segment_sources(const Demuxer& demuxer, const SourceLayout& layout,
                                                  const FilmInfo& info) {
  const Timeline& timeline = info.timeline;
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  std::vector<SegmentSource> segments(timeline.get_segment_count());
  if (keyframes.empty()) {
    return segments;
  }
  const FrameOffsets offsets(demuxer, layout);
  const std::int64_t source_size = demuxer.get_source().get_size();
  const std::int64_t lookahead_count = std::llround(audio_lookahead_s * layout.frames_per_second);
  for (SegmentIndex index; SegmentSource& segment : segments) {
    const std::int64_t first_number = layout.get_source_frame_number(timeline.get_first_frame(index));
    const std::int64_t end_number = std::max(timeline.get_first_frame(index + 1) * layout.frame_step, first_number + 1);
    const SeekPoint& keyframe = find_seek_point(keyframes, layout.get_latest_time_s(first_number));
    ByteRange range{keyframe.offset, offsets.get_end_offset(end_number)};
    for (const Rendition& rendition : info.renditions) {
      if (rendition.kind == RenditionKind::audio && rendition.is_default) {
        const AVStream& stream = demuxer.get_stream(layout.tracks.at(rendition.id).stream_index);
        range = demuxer.get_container() == Container::mp4
                    ? include_audio(range, stream, layout.get_segment_window(timeline, index))
                    : ByteRange{range.begin, offsets.get_end_offset(end_number + lookahead_count)};
        const double preroll_s = layout.get_segment_window(timeline, index).begin_s - keyframe.time_s;
        if (const double tail_s = get_cluster_tail_duration_s(stream);
            demuxer.get_container() == Container::matroska && preroll_s < tail_s) {
          range.begin = estimate_cluster_tail(keyframes, keyframe, tail_s).begin;
        }
      }
    }
    segment.range.begin = std::clamp(range.begin, 0L, source_size);
    segment.range.end = std::clamp(range.end, segment.range.begin, source_size);
    const std::int64_t preroll_count =
        std::clamp(first_number - layout.get_frame_number(keyframe.time_s), 0L, first_number);
    segment.preroll_s = static_cast<double>(preroll_count) / layout.frames_per_second;
    ++index;
  }
  return segments;
}

}  // namespace playhead
