#pragma once

#include <thread>

#include "net/http/http_client.hpp"

namespace playhead {

/// Repeats the renewal of a lease on a thread of its own whenever the host's event loop is late with it.
///
/// A host that loses its lease makes the fleet move its films and segments, which overloads the others too. A host
/// whose event loop hangs is avoided after a second anyway, and its lease ends `max_renewal_duration` later.
class LeaseRenewer {
 public:
  static constexpr Duration max_renewal_duration = 60s;

  explicit LeaseRenewer(const TlsClientOptions& tls) : http_(loop_, tls) {}
  LeaseRenewer(const LeaseRenewer&) = delete;
  LeaseRenewer& operator=(const LeaseRenewer&) = delete;
  ~LeaseRenewer();

  /// Call it after each renewal. `request` is repeated from half of `time_to_live` after `sent_at` until the next call.
  void record_renewal(HttpRequest request, TimePoint sent_at, Duration time_to_live);

 private:
  Task<> repeat_renewal(HttpRequest request, TimePoint sent_at, Duration time_to_live, std::stop_token stop);

  EventLoop loop_{0};
  HttpClient http_;
  /// Used only on `thread_`.
  std::stop_source stop_;
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace playhead
