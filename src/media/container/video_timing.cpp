#include "media/container/video_timing.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace playhead {
namespace {

constexpr std::array<AVRational, 11> standard_rates{{{24000, 1001},
                                                     {24, 1},
                                                     {25, 1},
                                                     {30000, 1001},
                                                     {30, 1},
                                                     {48000, 1001},
                                                     {48, 1},
                                                     {50, 1},
                                                     {60000, 1001},
                                                     {60, 1},
                                                     {120, 1}}};
/// The rate of a film that has a single frame.
constexpr AVRational default_rate{25, 1};
/// A higher rate in a header is the timestamp resolution of a variable-rate stream.
constexpr double maximum_plausible_rate = 241;
/// Enough to tell 23.976 from 24 frames per second with timestamps in milliseconds.
constexpr std::size_t matroska_sample_count = 72;
constexpr std::size_t precise_sample_count = 13;
constexpr std::int64_t initial_tail_size = 256 << 10;

AVRational snap_frame_rate(double rate) {
  const auto get_error = [rate](AVRational candidate) { return std::abs(av_q2d(candidate) / rate - 1); };
  const AVRational nearest = std::ranges::min(standard_rates, {}, get_error);
  return get_error(nearest) < 0.01 ? nearest : av_d2q(std::max(std::round(rate * 100), 1.0) / 100, 1'000'000);
}

/// Averages the intervals near the median. That cancels timestamp rounding and 3:2 pulldown, and ignores gaps.
AVRational estimate_frame_rate(std::vector<double> times_s) {
  std::ranges::sort(times_s);
  std::vector<double> intervals_s;
  for (std::size_t index = 1; index < times_s.size(); ++index) {
    if (times_s[index] > times_s[index - 1]) {
      intervals_s.push_back(times_s[index] - times_s[index - 1]);
    }
  }
  if (intervals_s.empty()) {
    return default_rate;
  }
  std::ranges::sort(intervals_s);
  const double median_s = intervals_s[intervals_s.size() / 2];
  const bool has_pulldown = intervals_s[intervals_s.size() * 2 / 3] > 1.4 * intervals_s[intervals_s.size() / 3];
  const double maximum_ratio = has_pulldown ? 1.55 : 1.15;
  std::erase_if(intervals_s,
                [=](double value) { return std::max(value / median_s, median_s / value) > maximum_ratio; });
  const double rate = static_cast<double>(intervals_s.size()) / std::reduce(intervals_s.begin(), intervals_s.end());
  return snap_frame_rate(std::min(rate, maximum_plausible_rate));
}

std::vector<double> read_video_times(Demuxer& demuxer, std::int64_t offset, std::size_t maximum_count) {
  demuxer.seek_to_offset(offset);
  std::vector<double> times_s;
  while (times_s.size() < maximum_count) {
    const Packet packet = demuxer.read_video_packet();
    if (!packet) {
      break;
    }
    if (const auto time_s = get_packet_time_s(*packet)) {
      times_s.push_back(*time_s);
    }
  }
  return times_s;
}

double read_last_frame_time_s(Demuxer& demuxer) {
  BlockCache& source = demuxer.get_source();
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  const bool is_last_keyframe_known = !keyframes.empty() && keyframes.back().offset < source.get_size();
  std::int64_t tail_size = is_last_keyframe_known ? source.get_size() - keyframes.back().offset : initial_tail_size;
  for (std::int64_t offset = source.get_size(); offset > 0; tail_size *= 2) {
    offset = source.get_size() - tail_size;
    source.prefetch_range(offset, tail_size);
    if (const auto times_s = read_video_times(demuxer, offset, SIZE_MAX); !times_s.empty()) {
      return std::ranges::max(times_s);
    }
  }
  return demuxer.get_start().time_s;
}

}  // namespace

AVRational measure_frame_rate(Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  if (demuxer.has_packet_index()) {
    std::vector<double> times_s;
    for (const AVIndexEntry& entry : list_index_entries(stream)) {
      times_s.push_back(to_source_time_s(entry.timestamp, stream));
    }
    return estimate_frame_rate(std::move(times_s));
  }
  if (demuxer.get_container() != Container::matroska) {
    return estimate_frame_rate(read_video_times(demuxer, 0, precise_sample_count));
  }
  const double stated_rate = av_q2d(stream.avg_frame_rate);
  return stated_rate > 0 && stated_rate < maximum_plausible_rate
             ? snap_frame_rate(stated_rate)
             : estimate_frame_rate(read_video_times(demuxer, 0, matroska_sample_count));
}

double measure_video_end_s(Demuxer& demuxer, AVRational frame_rate) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVFormatContext& format = demuxer.get_format();
  const double start_s = demuxer.get_start().time_s;
  const double frame_duration_s = 1 / av_q2d(frame_rate);
  if (demuxer.has_packet_index()) {
    double last_time_s = start_s;
    for (const AVIndexEntry& entry : list_index_entries(stream)) {
      if ((entry.flags & AVINDEX_DISCARD_FRAME) == 0) {
        last_time_s = demuxer.estimate_entry_time_s(stream, entry);
      }
    }
    return last_time_s + frame_duration_s;
  }
  // Matroska states the duration of the longest stream, and muxers differ on whether it includes a start time.
  if (demuxer.get_container() == Container::matroska && format.nb_streams == 1 && start_s == 0 && format.duration > 0) {
    return static_cast<double>(format.duration) / AV_TIME_BASE;
  }
  return read_last_frame_time_s(demuxer) + frame_duration_s;
}

}  // namespace playhead
