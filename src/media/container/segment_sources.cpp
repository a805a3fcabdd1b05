#include "media/container/segment_sources.hpp"

namespace playhead {
namespace {

/// A cluster's header precedes its frames, so interpolation underestimates their offsets by up to this size.
constexpr std::int64_t cluster_header_size = 64;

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
      extents_.push_back({{number, layout.get_frame_number(layout.end_s)}, {keyframe.offset, source_size}});
    }
  }

  /// Returns the offset at which the frames before `end_number` end.
  std::int64_t get_end_offset(std::int64_t end_number) const {
    const auto next = std::ranges::partition_point(
        extents_.begin() + 1, extents_.end(), [=](const Extent& extent) { return extent.frames.begin < end_number; });
    const auto& [frames, bytes] = *std::prev(next);
    if (!frames.contains(end_number)) {
      return bytes.end;
    }
    const std::int64_t size = av_rescale(bytes.size(), end_number - frames.begin, frames.size()) + cluster_header_size;
    return std::min(bytes.begin + size, bytes.end);
  }

 private:
  struct Extent {
    Interval<std::int64_t> frames;
    ByteRange bytes;
  };

  std::vector<Extent> extents_;
};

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
  for (SegmentIndex index; SegmentSource& segment : segments) {
    const std::int64_t first_number = timeline.get_first_frame(index) * layout.frame_step;
    const std::int64_t end_number = timeline.get_first_frame(++index) * layout.frame_step;
    const SeekPoint& keyframe = *std::prev(std::ranges::upper_bound(
        keyframes.begin() + 1, keyframes.end(), layout.get_latest_time_s(first_number), {}, &SeekPoint::time_s));
    segment.range.begin = std::clamp(keyframe.offset, 0L, source_size);
    segment.range.end = std::clamp(offsets.get_end_offset(end_number), segment.range.begin, source_size);
    const std::int64_t preroll_count =
        std::clamp(first_number - layout.get_frame_number(keyframe.time_s), 0L, first_number);
    segment.preroll_s = static_cast<double>(preroll_count) / layout.frames_per_second;
  }
  return segments;
}

}  // namespace playhead
