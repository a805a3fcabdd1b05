#pragma once

#include "planner/host_snapshot.hpp"

namespace playhead {

/// The encoders of an undisturbed host use at least this fraction of its cores. The admission limits allow for the
/// rest.
inline constexpr double expected_encoder_utilization = 0.82;

/// Returns the cores on which a host admits runs while its proxy and its remux pool take `overhead_core_count`. The
/// admission limits already allow for a small overhead.
double count_encoder_cores(double configured_core_count, double overhead_core_count);

/// Estimates how many of a host's cores its encoders can use, from the rate at which they work while every slot is
/// encoding. The estimate falls within seconds when the proxy, the kernel or other processes take the CPU, and returns
/// to the configured core count when there has been no such measurement for about two minutes.
class CapacityEstimator {
 public:
  /// Records the progress of the jobs. It must be called whenever a job starts, ends, pauses or blocks.
  void record_snapshot(const HostSnapshot& host);
  /// Records that the job for `work` was completed, before the next snapshot.
  void record_completion(const SegmentWork& work) { completed_cpu_s_ += work.cpu_s; }

  /// Returns 75 to 100% of `configured_core_count`.
  double estimate_core_count(double configured_core_count, TimePoint now) const;

 private:
  double get_sample_weight(TimePoint now) const;

  double completed_cpu_s_ = 0;
  /// These three describe the last snapshot.
  TimePoint recorded_at_;
  double recorded_cpu_s_ = 0;
  bool was_saturated_ = false;
  /// The exponentially weighted sums of the time in which every slot was encoding, and of the work done in it.
  double saturated_s_ = 0;
  double saturated_cpu_s_ = 0;
};

/// The cores that short jobs have been using, weighted exponentially over about 20 s.
class CpuRate {
 public:
  void record_cpu_time(Duration cpu_time, TimePoint now);
  double get_rate(TimePoint now) const;

 private:
  TimePoint recorded_at_;
  double rate_ = 0;
};

/// An exponentially weighted mean of the number of urgent runs over about 10 s.
class UrgencyAverage {
 public:
  /// Records the count since the previous call, and returns the mean.
  double record_count(std::int64_t urgent_run_count, TimePoint now);

 private:
  TimePoint recorded_at_;
  double mean_ = 0;
};

}  // namespace playhead
