#include "media/subtitles/caption_reader.hpp"

#include <map>

#include "core/byte_order.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/timing/video_timing.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {
namespace {

/// A pop-on caption takes up to 2 s to load, and is then shown for up to 10 s.
constexpr double caption_search_duration_s = 12;
/// This many video frames can be stored ahead of their time.
constexpr int maximum_caption_reorder_depth = 4;
/// A search by timestamp can end after such frames.
constexpr double unindexed_margin_s = 0.5;

/// The position of a frame in display order.
struct DisplayPosition {
  /// From the first frame that is shown of its sequence.
  double frame_offset = 0;
  /// Whether it is the first of its sequence in decoding order.
  bool begins_sequence = false;
};

/// ITU-T H.262, 6.3.9: `temporal_reference` counts the frames of a GOP in the order in which they are shown.
std::optional<DisplayPosition> parse_mpeg2_position(std::string_view data) {
  using namespace std::string_view_literals;
  const std::size_t header_offset = data.find("\0\0\1\0"sv);
  if (header_offset >= data.size() || data.size() - header_offset < 6) {
    return std::nullopt;
  }
  return DisplayPosition{static_cast<double>(parse_integer<2>(data, header_offset + 4) >> 6),
                         data.substr(0, header_offset).find("\0\0\1\xB8"sv) != std::string_view::npos};
}

/// Gives each video packet its presentation time. MPEG-PS has a timestamp only for the first frame of a PES packet, and
/// AVI and elementary streams have only decoding times.
class FrameClock {
 public:
  FrameClock(const Demuxer& demuxer, double frames_per_second)
      : codec_id_(demuxer.get_video_stream().codecpar->codec_id),
        has_presentation_times_(demuxer.has_presentation_times()),
        frame_duration_s_(1 / frames_per_second) {
    if ((codec_id_ == AV_CODEC_ID_H264 || codec_id_ == AV_CODEC_ID_HEVC) &&
        (!has_presentation_times_ || demuxer.get_container() == Container::mpegps)) {
      parser_.emplace(*demuxer.get_video_stream().codecpar);
    }
  }

  /// Call it in decoding order. Returns nullopt before the first timestamp.
  std::optional<double> infer_time_s(const AVPacket& packet) {
    const std::optional<double> stated_s = get_packet_time_s(packet);
    const std::optional<DisplayPosition> position = parse_position(packet);
    if (!position) {
      // Without a picture header, a packet follows the previous one.
      return time_s_ = stated_s ? stated_s : time_s_;
    }
    const double offset_s = position->frame_offset * frame_duration_s_;
    if (position->begins_sequence) {
      // As many frames are shown before a sequence as are decoded before it.
      sequence_start_s_ = has_presentation_times_ ? sequence_end_s_ : stated_s;
      sequence_end_s_.reset();
    }
    // A decoding time is used if reordering cannot explain its distance, as after dropped frames.
    const bool is_anchor = stated_s && (has_presentation_times_ || !sequence_start_s_ ||
                                        std::abs(*sequence_start_s_ + offset_s - *stated_s) >
                                            maximum_reordered_frame_count * frame_duration_s_);
    sequence_start_s_ = is_anchor ? std::optional(*stated_s - offset_s) : sequence_start_s_;
    if (sequence_start_s_) {
      time_s_ = is_anchor ? *stated_s : *sequence_start_s_ + offset_s;
      sequence_end_s_ = std::max(sequence_end_s_, std::optional(*time_s_ + frame_duration_s_));
    }
    return time_s_;
  }

 private:
  std::optional<DisplayPosition> parse_position(const AVPacket& packet) {
    if (!parser_) {
      return codec_id_ == AV_CODEC_ID_MPEG2VIDEO ? parse_mpeg2_position(get_packet_data(packet)) : std::nullopt;
    }
    const AVCodecParserContext& picture = parser_->parse_packet(packet);
    // The picture order count of H.264 counts fields.
    return DisplayPosition{picture.output_picture_number / (codec_id_ == AV_CODEC_ID_H264 ? 2.0 : 1.0),
                           picture.key_frame == 1 && picture.output_picture_number == 0};
  }

  AVCodecID codec_id_;
  bool has_presentation_times_;
  double frame_duration_s_;
  /// Present for H.264 and HEVC whose packets may lack a presentation time.
  std::optional<PictureParser> parser_;
  std::optional<double> time_s_;
  std::optional<double> sequence_start_s_;
  std::optional<double> sequence_end_s_;
};

}  // namespace

std::vector<CaptionPair> CaptionReader::read_pairs(SegmentIndex index) {
  const double earliest_s = timeline_.get_segment_start_s(index) - caption_search_duration_s;
  std::vector<CaptionPair> pairs;
  // The latest segments come first, so that they are cached even if an earlier one cannot be read.
  for (; index.value >= 0 && timeline_.get_segment_start_s(index + 1) > earliest_s; index = index - 1) {
    const std::vector<CaptionPair> segment_pairs = scan_segment(index);
    pairs.insert(pairs.begin(), segment_pairs.begin(), segment_pairs.end());
  }
  return pairs;
}

std::vector<CaptionPair> CaptionReader::scan_segment(SegmentIndex index) {
  if (auto cached = scanned_segments_.find(index)) {
    return *std::move(cached);
  }
  const Interval<std::int64_t> numbers{timeline_.get_first_frame(index) * layout_.frame_step,
                                       timeline_.get_first_frame(index + 1) * layout_.frame_step};
  const double margin_s = demuxer_.get_keyframes().empty() ? unindexed_margin_s : 0;
  const BackwardSeek seek(demuxer_, layout_, demuxer_.get_video_stream(),
                          layout_.get_latest_time_s(numbers.begin) - margin_s);
  std::multimap<double, std::vector<CaptionPair>> pairs_by_time;
  FrameClock clock(demuxer_, layout_.frames_per_second);
  for (int late_frame_count = 0; late_frame_count <= maximum_caption_reorder_depth;) {
    const Packet packet = demuxer_.read_video_packet();
    if (!packet) {
      break;
    }
    const std::optional<double> time_s = clock.infer_time_s(*packet);
    if (time_s && numbers.contains(layout_.get_frame_number(*time_s))) {
      pairs_by_time.emplace(*time_s, extract_caption_pairs(*packet, *time_s));
    } else if (time_s && layout_.get_frame_number(*time_s) >= numbers.end) {
      ++late_frame_count;
    }
  }
  std::vector<CaptionPair> pairs;
  for (const auto& [packet_time_s, packet_pairs] : pairs_by_time) {
    pairs.insert(pairs.end(), packet_pairs.begin(), packet_pairs.end());
  }
  scanned_segments_.insert(index, pairs, 1);
  return pairs;
}

}  // namespace playhead
