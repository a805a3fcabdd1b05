#pragma once

#include <optional>

#include "core/time.hpp"

namespace playhead {

/// The congestion window and the retransmission timeout of a uTP connection (RFC 6817 and RFC 6298). The window grows
/// until the connection's packets wait 100 ms in a queue.
class Ledbat {
 public:
  /// Fits the smallest IPv6 MTU with the headers of IP, UDP and uTP and a selective acknowledgement.
  static constexpr std::size_t maximum_payload_size = 1176;

  std::size_t get_window_size() const { return static_cast<std::size_t>(window_size_); }
  Duration get_timeout() const;

  void record_round_trip(Duration sample);
  /// `delay_us` is UtpPacket::delay_us. `flight_size` includes `acknowledged_size`.
  void record_acknowledgement(std::size_t acknowledged_size, std::size_t flight_size, std::uint32_t delay_us,
                              TimePoint now);
  void record_loss(TimePoint now);
  void record_timeout();
  int get_timeout_count() const { return timeout_count_; }

 private:
  /// Returns how far `delay_us` exceeds the smallest delay of the last one to two minutes.
  double measure_queueing_delay_s(std::uint32_t delay_us, TimePoint now);

  double window_size_ = 4 * maximum_payload_size;
  bool is_slow_start_ = true;
  std::optional<Duration> round_trip_;
  Duration round_trip_variation_{};
  /// Consecutive timeouts.
  int timeout_count_ = 0;
  TimePoint recovery_end_;
  std::uint32_t minimum_delay_us_ = 0;
  std::uint32_t previous_minimum_delay_us_ = 0;
  std::optional<TimePoint> minute_end_;
};

}  // namespace playhead
