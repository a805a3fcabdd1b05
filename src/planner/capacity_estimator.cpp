#include "planner/capacity_estimator.hpp"

#include <cmath>

namespace playhead {
namespace {

constexpr double averaging_time_s = 20;
constexpr double urgency_averaging_time_s = 10;
/// The configured core count weighs as much as a measurement of this length.
constexpr double prior_weight_s = 0.5;
/// A longer time between snapshots means that the host itself was stopped.
constexpr Duration maximum_sample_duration = 1s;
/// Bounds the effect of a hung worker or a short burst of other work: a host that admitted too few runs to fill its
/// slots would not measure again.
constexpr double minimum_core_fraction = 0.75;
constexpr double expected_overhead_core_count = 0.25;
constexpr double minimum_encoder_fraction = 0.25;

bool is_encoding(const SlotSnapshot& slot) {
  return slot.job && !slot.job->is_paused && !slot.job->is_waiting_for_source;
}

}  // namespace

double count_encoder_cores(double configured_core_count, double overhead_core_count) {
  return std::clamp(configured_core_count - overhead_core_count + expected_overhead_core_count,
                    minimum_encoder_fraction * configured_core_count, configured_core_count);
}

void CapacityEstimator::record_snapshot(const HostSnapshot& host) {
  double cpu_s = completed_cpu_s_;
  for (const SlotSnapshot& slot : host.slots) {
    cpu_s += slot.job ? slot.job->progress * slot.job->work.cpu_s : 0;
  }
  saturated_s_ *= get_sample_weight(host.now);
  saturated_cpu_s_ *= get_sample_weight(host.now);
  // The sum falls when a job is cancelled or fails.
  if (was_saturated_ && cpu_s >= recorded_cpu_s_ && host.now - recorded_at_ < maximum_sample_duration) {
    saturated_s_ += to_seconds(host.now - recorded_at_);
    saturated_cpu_s_ += cpu_s - recorded_cpu_s_;
  }
  recorded_at_ = host.now;
  recorded_cpu_s_ = cpu_s;
  was_saturated_ = std::ranges::all_of(host.slots, is_encoding);
}

double CapacityEstimator::estimate_core_count(double configured_core_count, TimePoint now) const {
  const double weight = get_sample_weight(now);
  const double core_s =
      weight * saturated_cpu_s_ / expected_encoder_utilization + prior_weight_s * configured_core_count;
  return std::clamp(core_s / (weight * saturated_s_ + prior_weight_s), minimum_core_fraction * configured_core_count,
                    configured_core_count);
}

double CapacityEstimator::get_sample_weight(TimePoint now) const {
  return std::exp(-to_seconds(now - recorded_at_) / averaging_time_s);
}

void CpuRate::record_cpu_time(Duration cpu_time, TimePoint now) {
  rate_ = get_rate(now) + to_seconds(cpu_time) / averaging_time_s;
  recorded_at_ = now;
}

double CpuRate::get_rate(TimePoint now) const {
  return rate_ * std::exp(-to_seconds(now - recorded_at_) / averaging_time_s);
}

double UrgencyAverage::record_count(std::int64_t urgent_run_count, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(recorded_at_, now), maximum_sample_duration);
  mean_ = std::lerp(static_cast<double>(urgent_run_count), mean_,
                    std::exp(-to_seconds(elapsed) / urgency_averaging_time_s));
  return mean_;
}

}  // namespace playhead
