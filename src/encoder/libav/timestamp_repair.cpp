#include "encoder/libav/timestamp_repair.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace playhead {
namespace {

/// The most positions by which a frame's presentation order is assumed to differ from its decoding order.
constexpr std::ptrdiff_t maximum_reorder_distance = 8;
/// The packets on each side that include all which are shown within that distance.
constexpr std::size_t neighbour_count = 3 * maximum_reorder_distance;
/// No keyframe interval of `source_rendition` is longer.
constexpr double maximum_interval_duration_s = 30;
/// Covers an index whose keyframe times are off by a few frames.
constexpr double keyframe_tolerance_s = 0.5;

/// Returns `count` evenly spaced times within the widest gap of the sorted `timestamps` near `position`, or none if
/// that gap has no room for them.
std::vector<std::int64_t> divide_widest_gap(std::span<const std::int64_t> timestamps, std::ptrdiff_t position,
                                            std::int64_t count) {
  Interval<std::int64_t> gap;
  for (std::ptrdiff_t index = std::max(position - maximum_reorder_distance, 1L);
       index <= position + maximum_reorder_distance && index < std::ssize(timestamps); ++index) {
    if (timestamps[index] - timestamps[index - 1] > gap.size()) {
      gap = {timestamps[index - 1], timestamps[index]};
    }
  }
  std::vector<std::int64_t> divisions;
  for (std::int64_t step = 1; step <= count && gap.size() > count; ++step) {
    divisions.push_back(gap.begin + av_rescale(gap.size(), step, count + 1));
  }
  return divisions;
}

}  // namespace

Packet TimestampRepairer::read_packet() {
  fill_lookahead(1);
  if (lookahead_.empty()) {
    return nullptr;
  }
  Packet packet = std::move(lookahead_.front());
  lookahead_.pop_front();
  const bool is_keyframe = (packet->flags & AV_PKT_FLAG_KEY) != 0;
  if (preceding_timestamps_.empty()) {
    if (!is_keyframe) {
      return packet;
    }
  } else if (const TimeWindow window = get_plausible_window();
             !is_within(*packet, window) && !repair_run(*packet, window)) {
    // After a hole in the file, the following packets are outside the window too.
    fill_lookahead(maximum_reorder_distance);
    if ((std::ssize(lookahead_) < maximum_reorder_distance &&
         get_packet_time_s(*packet) > get_video_end_s() + keyframe_tolerance_s) ||
        std::ranges::any_of(lookahead_ | std::views::take(maximum_reorder_distance),
                            [&](const Packet& next) { return is_within(*next, window); })) {
      packet->pts = find_free_timestamp(window);
    }
  }
  if (is_keyframe) {
    preceding_timestamps_.clear();
  }
  preceding_timestamps_.push_back(packet->pts);
  if (preceding_timestamps_.size() > neighbour_count) {
    preceding_timestamps_.erase(preceding_timestamps_.begin());
  }
  return packet;
}

void TimestampRepairer::fill_lookahead(std::size_t count) {
  while (lookahead_.size() < count) {
    Packet packet = segment_.demuxer.read_video_packet();
    if (!packet) {
      return;
    }
    monitor_.report_progress(0);
    if (packet->pts != AV_NOPTS_VALUE && (packet->flags & AV_PKT_FLAG_DISCARD) == 0) {
      lookahead_.push_back(std::move(packet));
    }
  }
}

TimeWindow TimestampRepairer::get_plausible_window() const {
  const std::vector<SeekPoint>& keyframes = segment_.demuxer.get_keyframes();
  const double time_s = to_source_time_s(std::ranges::max(preceding_timestamps_), segment_.demuxer.get_video_stream());
  const auto next = std::ranges::upper_bound(keyframes, time_s + keyframe_tolerance_s, {}, &SeekPoint::time_s);
  const auto passed = std::ranges::upper_bound(keyframes, time_s - keyframe_tolerance_s, {}, &SeekPoint::time_s);
  // The leading pictures of an open GOP are shown in the previous interval.
  return {
      passed - keyframes.begin() >= 2 ? passed[-2].time_s - keyframe_tolerance_s : time_s - maximum_interval_duration_s,
      (next == keyframes.end() ? get_video_end_s() : std::min(next->time_s, get_video_end_s())) + keyframe_tolerance_s};
}

double TimestampRepairer::get_video_end_s() const {
  return segment_.layout.get_latest_time_s(segment_.layout.video_frames.end - 1);
}

bool TimestampRepairer::is_within(const AVPacket& packet, TimeWindow window) const {
  const double time_s = to_source_time_s(packet.pts, segment_.demuxer.get_video_stream());
  return window.begin_s <= time_s && time_s <= window.end_s;
}

bool TimestampRepairer::is_indexed_keyframe(const AVPacket& packet) const {
  const double time_s = to_source_time_s(packet.pts, segment_.demuxer.get_video_stream());
  const SeekPoint& keyframe = find_seek_point(segment_.demuxer.get_keyframes(), time_s + keyframe_tolerance_s);
  return (packet.flags & AV_PKT_FLAG_KEY) != 0 && std::abs(keyframe.time_s - time_s) <= keyframe_tolerance_s &&
         time_s <= get_video_end_s() + keyframe_tolerance_s;
}

double TimestampRepairer::get_frame_duration() const {
  return 1 / (segment_.layout.frames_per_second * av_q2d(segment_.demuxer.get_video_stream().time_base));
}

std::vector<std::int64_t> TimestampRepairer::list_intact_timestamps(TimeWindow window, std::size_t following_count) {
  fill_lookahead(following_count);
  // The following packets may reach into the next interval.
  window.end_s += 2 * keyframe_tolerance_s;
  std::vector<std::int64_t> timestamps(preceding_timestamps_.begin(), preceding_timestamps_.end());
  for (const Packet& next : lookahead_ | std::views::take(following_count)) {
    if (is_within(*next, window)) {
      timestamps.push_back(next->pts);
    }
  }
  if (lookahead_.size() < following_count) {
    // The times between the last intact frame and the end of the video are free too.
    const SourceLayout& layout = segment_.layout;
    const double end_s = layout.start_s + static_cast<double>(layout.video_frames.end) / layout.frames_per_second;
    timestamps.push_back(std::llround(end_s / av_q2d(segment_.demuxer.get_video_stream().time_base)));
  }
  std::ranges::sort(timestamps);
  return timestamps;
}

bool TimestampRepairer::repair_run(AVPacket& first, TimeWindow window) {
  has_found_damage_ = true;
  if (is_indexed_keyframe(first)) {
    return false;
  }
  std::vector run{&first};
  for (;; run.push_back(lookahead_[run.size() - 1].get())) {
    fill_lookahead(run.size());
    if (lookahead_.size() < run.size() || is_within(*lookahead_[run.size() - 1], window)) {
      break;
    }
    if (static_cast<double>(run.size()) > maximum_interval_duration_s * segment_.layout.frames_per_second ||
        is_indexed_keyframe(*lookahead_[run.size() - 1])) {
      return false;
    }
  }
  const std::vector<std::int64_t> intact = list_intact_timestamps(window, run.size() - 1 + neighbour_count);
  std::vector<std::int64_t> free_timestamps;
  const std::ptrdiff_t position = std::ssize(preceding_timestamps_);
  for (std::ptrdiff_t index = std::max(position - maximum_reorder_distance, 1L);
       index <= position + maximum_reorder_distance && index < std::ssize(intact); ++index) {
    const std::int64_t gap = intact[index] - intact[index - 1];
    const std::int64_t step_count = std::llround(static_cast<double>(gap) / get_frame_duration());
    for (std::int64_t step = 1; step < step_count && free_timestamps.size() <= run.size(); ++step) {
      free_timestamps.push_back(intact[index - 1] + av_rescale(gap, step, step_count));
    }
  }
  if (free_timestamps.size() != run.size() && std::ssize(run) > maximum_reorder_distance) {
    // The frame rate varies, or frames are missing too.
    free_timestamps = divide_widest_gap(intact, position, std::ssize(run));
  }
  if (free_timestamps.size() != run.size()) {
    return false;
  }
  std::ranges::sort(run, {}, [](const AVPacket* packet) { return std::pair(packet->pts, packet->pos); });
  for (std::size_t index = 0; index < run.size(); ++index) {
    run[index]->pts = free_timestamps[index];
  }
  return true;
}

std::int64_t TimestampRepairer::find_free_timestamp(TimeWindow window) {
  const std::vector<std::int64_t> timestamps = list_intact_timestamps(window, neighbour_count);
  const double frame_duration = get_frame_duration();
  // The nearest gap with room for a frame, or else the frame's position in decoding order.
  const std::ptrdiff_t position = std::ssize(preceding_timestamps_);
  for (std::ptrdiff_t distance = 0; distance <= maximum_reorder_distance; ++distance) {
    for (const std::ptrdiff_t index : {position - distance, position + distance}) {
      if (index > 0 && index < std::ssize(timestamps) &&
          static_cast<double>(timestamps[index] - timestamps[index - 1]) > 1.5 * frame_duration) {
        return timestamps[index - 1] + std::llround(frame_duration);
      }
    }
  }
  return position < std::ssize(timestamps) ? std::midpoint(timestamps[position - 1], timestamps[position])
                                           : timestamps.back() + std::llround(frame_duration);
}

}  // namespace playhead
