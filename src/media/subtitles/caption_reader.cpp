#include "media/subtitles/caption_reader.hpp"

#include <map>

#include "core/byte_order.hpp"
#include "media/container/demux/backward_seek.hpp"

namespace playhead {
namespace {

/// A pop-on caption takes up to 2 s to load, and is then shown for up to 10 s.
constexpr double search_duration_s = 12;
/// This many video frames can be stored ahead of their time.
constexpr int maximum_reorder_depth = 4;
/// A search by timestamp can end after such frames.
constexpr double unindexed_margin_s = 0.5;

/// Gives each video packet its presentation time. MPEG-PS has a timestamp only for the first frame of a PES packet.
class FrameClock {
 public:
  FrameClock(const AVCodecParameters& video, double frames_per_second)
      : is_mpeg2_(video.codec_id == AV_CODEC_ID_MPEG2VIDEO), frame_duration_s_(1 / frames_per_second) {}

  /// Call it in decoding order. Returns nullopt before the first timestamp.
  std::optional<double> infer_time_s(const AVPacket& packet) {
    using namespace std::string_view_literals;
    const std::optional<double> stated_s = get_packet_time_s(packet);
    const std::string_view data = get_packet_data(packet);
    const std::size_t header_offset = is_mpeg2_ ? data.find("\0\0\1\0"sv) : data.size();
    if (header_offset >= data.size() || data.size() - header_offset < 6) {
      // Without a picture header, a packet follows the previous one.
      return time_s_ = stated_s ? stated_s : time_s_;
    }
    // ITU-T H.262, 6.3.9: `temporal_reference` counts the frames of a GOP in the order in which they are shown.
    const double offset_s = (parse_integer<2>(data, header_offset + 4) >> 6) * frame_duration_s_;
    if (data.substr(0, header_offset).find("\0\0\1\xB8"sv) != std::string_view::npos) {
      gop_start_s_ = std::exchange(gop_end_s_, std::nullopt);
    }
    gop_start_s_ = stated_s ? std::optional(*stated_s - offset_s) : gop_start_s_;
    if (gop_start_s_) {
      time_s_ = stated_s.value_or(*gop_start_s_ + offset_s);
      gop_end_s_ = std::max(gop_end_s_, std::optional(*time_s_ + frame_duration_s_));
    }
    return time_s_;
  }

 private:
  bool is_mpeg2_;
  double frame_duration_s_;
  std::optional<double> time_s_;
  std::optional<double> gop_start_s_;
  std::optional<double> gop_end_s_;
};

}  // namespace

std::vector<CaptionPair> CaptionReader::read_pairs(SegmentIndex index) {
  const double earliest_s = timeline_.get_segment_start_s(index) - search_duration_s;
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
  FrameClock clock(*demuxer_.get_video_stream().codecpar, layout_.frames_per_second);
  for (int late_frame_count = 0; late_frame_count <= maximum_reorder_depth;) {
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
