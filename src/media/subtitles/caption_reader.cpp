#include "media/subtitles/caption_reader.hpp"

#include <map>

#include "media/container/demux/backward_seek.hpp"

namespace playhead {
namespace {

/// A pop-on caption takes up to 2 s to load, and is then shown for up to 10 s.
constexpr double search_duration_s = 12;
/// This many video frames can be stored ahead of their time.
constexpr int maximum_reorder_depth = 4;
/// A search by timestamp can end after such frames.
constexpr double unindexed_margin_s = 0.5;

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
  std::optional<double> time_s;
  for (int late_frame_count = 0; late_frame_count <= maximum_reorder_depth;) {
    const Packet packet = demuxer_.read_video_packet();
    if (!packet) {
      break;
    }
    // A packet without a timestamp follows the previous one.
    time_s = get_packet_time_s(*packet) ? get_packet_time_s(*packet) : time_s;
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
