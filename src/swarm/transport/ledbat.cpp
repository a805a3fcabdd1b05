#include "swarm/transport/ledbat.hpp"

#include <algorithm>

namespace playhead {
namespace {

constexpr double target_delay_s = 0.1;
constexpr auto packet_size = static_cast<double>(Ledbat::maximum_payload_size);
constexpr double minimum_window_size = 2 * packet_size;
constexpr double maximum_window_size = 1 << 20;
constexpr Duration initial_timeout = 1s;
constexpr Duration minimum_timeout = 500ms;

/// The two sides' clocks are unrelated, so delays wrap around.
std::int32_t subtract_delays(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right);
}

}  // namespace

Duration Ledbat::get_timeout() const {
  const Duration timeout =
      round_trip_ ? std::max(*round_trip_ + 4 * round_trip_variation_, minimum_timeout) : initial_timeout;
  return timeout * (1 << timeout_count_);
}

void Ledbat::record_round_trip(Duration sample) {
  if (!round_trip_) {
    round_trip_ = sample;
    round_trip_variation_ = sample / 2;
  }
  round_trip_variation_ += (std::chrono::abs(sample - *round_trip_) - round_trip_variation_) / 4;
  *round_trip_ += (sample - *round_trip_) / 8;
}

void Ledbat::record_acknowledgement(std::size_t acknowledged_size, std::size_t flight_size, std::uint32_t delay_us,
                                    TimePoint now) {
  timeout_count_ = 0;
  const double delay_s = delay_us == 0 ? 0 : measure_queueing_delay_s(delay_us, now);
  is_slow_start_ = is_slow_start_ && delay_s < target_delay_s / 2;
  const double gain = is_slow_start_ ? 1 : (1 - delay_s / target_delay_s) * packet_size / window_size_;
  const bool is_window_used = 2 * static_cast<double>(flight_size) >= window_size_;
  if (gain < 0 || is_window_used) {
    window_size_ = std::clamp(window_size_ + gain * static_cast<double>(acknowledged_size), minimum_window_size,
                              maximum_window_size);
  }
}

void Ledbat::record_loss(TimePoint now) {
  if (now >= recovery_end_) {
    recovery_end_ = now + round_trip_.value_or(initial_timeout);
    window_size_ = std::max(window_size_ / 2, minimum_window_size);
    is_slow_start_ = false;
  }
}

void Ledbat::record_timeout() {
  ++timeout_count_;
  window_size_ = minimum_window_size;
  is_slow_start_ = true;
}

double Ledbat::measure_queueing_delay_s(std::uint32_t delay_us, TimePoint now) {
  if (!minute_end_ || now >= *minute_end_) {
    previous_minimum_delay_us_ = minute_end_ ? minimum_delay_us_ : delay_us;
    minimum_delay_us_ = delay_us;
    minute_end_ = now + 1min;
  }
  if (subtract_delays(delay_us, minimum_delay_us_) < 0) {
    minimum_delay_us_ = delay_us;
  }
  return 1e-6 *
         std::max(subtract_delays(delay_us, minimum_delay_us_), subtract_delays(delay_us, previous_minimum_delay_us_));
}

}  // namespace playhead
