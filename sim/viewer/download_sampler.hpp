#pragma once

#include "core/event_loop.hpp"
#include "core/interval_set.hpp"

namespace playhead::sim {

/// Finds the parts of a wait or stall in which the swarm was still to deliver the source of the awaited segments.
class DownloadSampler {
 public:
  explicit DownloadSampler(EventLoop& loop) : loop_(loop) {}

  /// Keeps the earlier samples. `is_downloading` is empty if the swarm cannot be observed.
  void start_sampling(std::function<bool()> is_downloading) {
    is_downloading_ = std::move(is_downloading);
    schedule_sample();
  }

  /// Returns the periods in milliseconds since the construction, or null if the swarm cannot be observed.
  Json describe_periods() const { return is_downloading_ ? Json(periods_ms_) : Json(); }

 private:
  static constexpr std::int64_t interval_ms = 100;

  void schedule_sample() {
    if (is_downloading_) {
      timer_ = loop_.schedule(loop_.now() + interval_ms * 1ms, [this] { take_sample(); });
    }
  }

  void take_sample() {
    const std::int64_t previous_ms = std::exchange(sample_ms_, (loop_.now() - start_time_) / 1ms);
    if (is_downloading_()) {
      periods_ms_.insert({previous_ms, sample_ms_ + interval_ms / 2});
    }
    schedule_sample();
  }

  EventLoop& loop_;
  TimePoint start_time_ = loop_.now();
  std::function<bool()> is_downloading_;
  std::int64_t sample_ms_ = 0;
  IntervalSet<std::int64_t> periods_ms_;
  Subscription timer_;
};

}  // namespace playhead::sim
