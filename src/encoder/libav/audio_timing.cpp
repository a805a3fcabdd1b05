#include "encoder/libav/audio_timing.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>
#include <vector>

#include <boost/math/statistics/linear_regression.hpp>

namespace playhead {
namespace {

/// A larger difference between a timestamp and the count of samples is always a gap or an overlap. A smaller one, from
/// `minimum_gap_s` on, is one only if the next timestamps repeat it.
constexpr double maximum_jitter_s = 0.1;
constexpr std::size_t confirming_timestamp_count = 3;
/// The timestamps of this duration identify a point of an unresolved frame grid. The frames that are decoded for a
/// segment join last as long.
constexpr double grid_estimation_duration_s = 0.18;
constexpr std::size_t minimum_drift_timestamp_count = 4;
/// The timestamps of a steady drift are this close to a line. They are rounded twice if the muxer's input is Matroska.
constexpr double maximum_drift_residual_s = 0.0012;
/// With shorter frames, too many timestamps are near a point of the frame grid by chance.
constexpr double minimum_distinct_grid_interval_s = 0.008;
/// The truncated durations within a lace can imitate a smaller relative drift.
constexpr double minimum_estimated_drift = 0.015;
/// Timestamps that deviate further from the samples are damaged.
constexpr double maximum_time_scale = 1.3;
/// None, and the conversions between 23.976, 24 and 25 frames per second.
constexpr std::array standard_time_scales{1.0,           1001.0 / 1000, 25.0 / 24,      25025.0 / 24000,
                                          1000.0 / 1001, 24.0 / 25,     24000.0 / 25025};

double get_duration_s(const AVFrame& frame) { return 1.0 * frame.nb_samples / frame.sample_rate; }

bool has_timestamp(const AVFrame& frame) { return frame.best_effort_timestamp != AV_NOPTS_VALUE; }

double get_timestamp_s(const AVFrame& frame) {
  return static_cast<double>(frame.best_effort_timestamp) * av_q2d(frame.time_base);
}

/// The timestamps of consecutive frames, and the duration of the samples before each.
struct TimestampSeries {
  TimestampSeries(std::span<const AudioFrame> frames, bool includes_estimates) {
    for (double counted_time_s = 0; const AudioFrame& audio : frames) {
      if ((audio.has_stored_timestamp || includes_estimates) && has_timestamp(*audio.frame)) {
        counted_times_s.push_back(counted_time_s);
        timestamps_s.push_back(get_timestamp_s(*audio.frame));
      }
      counted_time_s += get_duration_s(*audio.frame);
    }
  }

  /// Returns the width of the band around a line with `slope` that holds the timestamps.
  double measure_spread_s(double slope) const {
    std::vector<double> residuals_s;
    std::ranges::transform(timestamps_s, counted_times_s, std::back_inserter(residuals_s),
                           [=](double timestamp_s, double counted_s) { return timestamp_s - slope * counted_s; });
    return std::ranges::max(residuals_s) - std::ranges::min(residuals_s);
  }

  bool fits_slope(double slope) const { return measure_spread_s(slope) < 2 * maximum_drift_residual_s; }

  bool fits_grid(double origin_s, double interval_s) const {
    return interval_s >= minimum_distinct_grid_interval_s && std::ranges::all_of(timestamps_s, [=](double timestamp_s) {
             return std::abs(std::remainder(timestamp_s - origin_s, interval_s)) < timestamp_precision_s;
           });
  }

  std::vector<double> counted_times_s;
  std::vector<double> timestamps_s;
};

/// Returns the slope of the line on which the timestamps of `frames` lie, or nullopt if there is none.
std::optional<double> fit_time_scale(std::span<const AudioFrame> frames, std::optional<double> grid_origin_s) {
  // A lace of FLAC can last 0.8 s.
  const bool needs_estimates =
      std::cmp_less(std::ranges::count(frames, true, &AudioFrame::has_stored_timestamp), minimum_drift_timestamp_count);
  const TimestampSeries series(frames, needs_estimates);
  if (series.timestamps_s.size() < minimum_drift_timestamp_count) {
    return std::nullopt;
  }
  const double slope =
      boost::math::statistics::simple_ordinary_least_squares(series.counted_times_s, series.timestamps_s).second;
  if (needs_estimates && std::abs(slope - 1) < minimum_estimated_drift) {
    return std::nullopt;
  }
  // The distance from the track's first frame separates scales that the rounded timestamps of one segment do not.
  std::vector<double> exact_scales;
  std::ranges::copy_if(standard_time_scales, std::back_inserter(exact_scales), [&](double scale) {
    return grid_origin_s && series.fits_slope(scale) && series.measure_spread_s(scale) <= series.measure_spread_s(1) &&
           series.fits_grid(*grid_origin_s, scale * get_duration_s(*frames.front().frame));
  });
  if (!exact_scales.empty()) {
    return exact_scales.front() == 1
               ? 1
               : std::ranges::min(exact_scales, {}, [=](double scale) { return std::abs(scale - slope); });
  }
  const double drift_s = std::abs(slope - 1) * (series.counted_times_s.back() - series.counted_times_s.front());
  const bool is_plausible = slope < maximum_time_scale && slope > 1 / maximum_time_scale;
  return series.fits_slope(slope) ? std::optional(drift_s > timestamp_precision_s && is_plausible ? slope : 1)
                                  : std::nullopt;
}

struct FrameTime {
  /// The duration of all earlier frames.
  double counted_time_s = 0;
  /// The source time by the frame's timestamp, minus `counted_time_s` and the origin of the track's frame grid.
  std::optional<double> shift_s;
  bool is_stored = true;
  /// See GridShift.
  double grid_shift_s = 0;
};

/// Returns `offset_s` from the origin of the track's frame grid. If it is about a whole number of intervals after
/// `grid_shift_s`, rounding to that number recovers the precision that a timestamp in milliseconds lacks.
double round_to_grid(double offset_s, double interval_s, double grid_shift_s) {
  return find_grid_point_s(offset_s - grid_shift_s, interval_s).value_or(offset_s - grid_shift_s) + grid_shift_s;
}

double find_grid_shift_s(const SourceTrack& track, double time_s) {
  const auto next = std::ranges::upper_bound(track.grid_shifts, time_s, {}, &GridShift::begin_s);
  return next == track.grid_shifts.begin() ? 0 : std::prev(next)->shift_s;
}

/// Returns the shift of the first of `times` more precisely than its own timestamp does: the rounding errors of several
/// stored timestamps lie evenly around it. The median excludes those that a Vorbis muxer has shifted by a block size.
double estimate_shift_s(std::span<const FrameTime> times) {
  const double first_shift_s = times.front().shift_s.value();
  std::vector<double> shifts_s;
  for (const FrameTime& time : times) {
    if (time.is_stored && time.shift_s && std::abs(*time.shift_s - first_shift_s) < minimum_gap_s &&
        time.counted_time_s < times.front().counted_time_s + grid_estimation_duration_s) {
      shifts_s.push_back(*time.shift_s);
    }
  }
  if (shifts_s.empty()) {
    return first_shift_s;
  }
  std::ranges::sort(shifts_s);
  std::erase_if(shifts_s, [median_s = shifts_s[(shifts_s.size() - 1) / 2]](double shift_s) {
    return std::abs(shift_s - median_s) > timestamp_precision_s;
  });
  return (shifts_s.front() + shifts_s.back()) / 2;
}

/// Whether the first of `times` follows a gap or an overlap, given the shift of the frames before it.
bool is_discontinuous(std::span<const FrameTime> times, double previous_shift_s) {
  const double shift_s = times.front().shift_s.value_or(previous_shift_s);
  if (const double step_s = std::abs(shift_s - previous_shift_s); step_s < minimum_gap_s || step_s > maximum_jitter_s) {
    return step_s > maximum_jitter_s;
  }
  std::size_t count = 0;
  return std::ranges::all_of(times.subspan(1), [&](const FrameTime& next) {
    return !next.shift_s || count++ >= confirming_timestamp_count ||
           std::abs(*next.shift_s - shift_s) < 2 * timestamp_precision_s;
  });
}

}  // namespace

double measure_time_scale(std::span<const AudioFrame> frames, const SourceTrack& track) {
  // A gap leaves one half intact.
  for (const std::span part : {frames, frames.first(frames.size() / 2), frames.last(frames.size() / 2)}) {
    if (const std::optional<double> scale = fit_time_scale(part, track.frame_grid_origin_s)) {
      return *scale;
    }
  }
  return 1;
}

void assign_sample_times(std::vector<AudioFrame>& frames, const AVStream& stream, const SourceLayout& layout,
                         const SourceTrack& track, double time_scale) {
  const double origin_s = track.frame_grid_origin_s.value_or(0);
  const auto get_interval_s = [&](const AVFrame& frame) {
    return time_scale * get_grid_interval_s(stream.codecpar->codec_id, frame);
  };
  const auto has_resolved_grid = [&](const AVFrame& frame) {
    return track.frame_grid_origin_s && get_interval_s(frame) >= minimum_resolved_grid_interval_s;
  };
  std::vector<FrameTime> times;
  for (double counted_time_s = 0; const AudioFrame& audio : frames) {
    const AVFrame& frame = *audio.frame;
    FrameTime& time = times.emplace_back(FrameTime{counted_time_s, std::nullopt, audio.has_stored_timestamp,
                                                   times.empty() ? 0 : times.back().grid_shift_s});
    if (has_timestamp(frame)) {
      time.grid_shift_s = find_grid_shift_s(track, get_timestamp_s(frame));
      const double offset_s = get_timestamp_s(frame) - origin_s;
      time.shift_s =
          (has_resolved_grid(frame) ? round_to_grid(offset_s, get_interval_s(frame), time.grid_shift_s) : offset_s) -
          counted_time_s;
    }
    counted_time_s += time_scale * get_duration_s(frame);
  }
  const auto first_timed = std::ranges::find_if(times, [](const FrameTime& time) { return time.shift_s.has_value(); });
  if (first_timed == times.end()) {
    frames.clear();
    return;
  }
  // The frames before the first timestamp are counted back from it.
  times.front().shift_s = first_timed->shift_s;
  for (FrameTime& time : std::span(times.begin(), first_timed)) {
    time.grid_shift_s = first_timed->grid_shift_s;
  }

  double shift_s = 0;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    AVFrame& frame = *frames[index].frame;
    const std::span remaining = std::span(times).subspan(index);
    const double counted_time_s = times[index].counted_time_s;
    frames[index].is_discontinuous = index == 0 || times[index].grid_shift_s != times[index - 1].grid_shift_s ||
                                     is_discontinuous(remaining, shift_s);
    if (frames[index].is_discontinuous) {
      shift_s = track.frame_grid_origin_s && !has_resolved_grid(frame)
                    ? round_to_grid(counted_time_s + estimate_shift_s(remaining), get_interval_s(frame),
                                    times[index].grid_shift_s) -
                          counted_time_s
                    : times[index].shift_s.value();
    }
    frame.sample_rate = std::max(static_cast<int>(std::lround(frame.sample_rate / time_scale)), 1);
    frame.pts = std::llround((counted_time_s + shift_s) * frame.sample_rate) +
                std::llround((origin_s - layout.start_s) * frame.sample_rate);
  }
}

}  // namespace playhead
