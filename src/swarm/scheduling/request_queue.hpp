#pragma once

#include <optional>
#include <vector>

#include "core/interval_set.hpp"

namespace playhead {

/// What to expect from a peer. Times are seconds from now.
struct PeerForecast {
  double bytes_per_second = 0;
  /// From sending a request to an idle peer until its bytes start to arrive.
  double latency_s = 0;
  /// The largest recent delay of a packet beyond its forecast. It is high for peers that send in bursts.
  double jitter_s = 0;
  /// When the bytes of a request sent now would start to arrive.
  double free_in_s = 0;
  /// How far the next packet is late beyond what jitter explains; negative if it is not.
  double overdue_s = -1;
};

/// The requests that one peer has yet to answer, with a model of that peer as a first-in, first-out link of some
/// latency and rate. The rate counts only the time in which the peer had a request, so idleness does not lower it.
class RequestQueue {
 public:
  struct Request {
    ByteRange range;
    TimePoint send_time;
    std::int64_t received_size = 0;
  };

  /// Sets the estimates that apply until responses replace them.
  RequestQueue(double assumed_bytes_per_second, Duration handshake_time);

  void add_request(ByteRange range, TimePoint now) { requests_.push_back({range, now}); }
  void remove_request(ByteRange range);
  void clear() { requests_.clear(); }
  /// Records that the first `received_size` bytes of `range` have arrived. Returns false if it was not requested.
  bool record_progress(ByteRange range, std::int64_t received_size, TimePoint now);

  const std::vector<Request>& get_requests() const { return requests_; }
  /// The first packet gives the latency and the second the rate.
  bool is_measured() const { return packet_count_ >= 2; }
  double get_bytes_per_second() const { return decayed_size_ / decayed_busy_s_; }
  /// Calls `on_arrival`, if given, with each request and the seconds until it is expected to be complete.
  PeerForecast make_forecast(TimePoint now, const std::function<void(ByteRange, double)>& on_arrival = {}) const;

 private:
  /// The assumed rate counts as much as a measurement of this duration.
  static constexpr double assumption_weight_s = 0.01;

  struct Response {
    double delay_s = 0;
    double size = 0;
  };

  double get_latency_s() const;
  /// Returns how long the peer has been sending the next packet of `request`; negative if that is still to begin.
  double get_busy_s(const Request& request, TimePoint now) const;
  void record_packet(double size, double busy_s);

  std::vector<Request> requests_;
  double handshake_s_;
  std::optional<Response> quickest_response_;
  TimePoint last_packet_time_;
  std::int64_t packet_count_ = 0;
  double decayed_size_;
  double decayed_busy_s_ = assumption_weight_s;
  double jitter_s_ = 0;
};

}  // namespace playhead
