#pragma once

#include "edge/access/access_control.hpp"

namespace playhead {

/// Limits the rate at which a host that has viewers accepts films. Each costs every host of the fleet some CPU time and
/// disk syncs, and a client can add over a hundred a second. See journal/large-catalogue.md.
class ImportPacer {
 public:
  ImportPacer(EventLoop& loop, const ViewingTable& viewings, Duration hold_timeout)
      : loop_(loop), viewings_(viewings), hold_timeout_(hold_timeout) {}

  /// Calls `handler` in the request's turn. Throws ErrorCode::over_capacity if that is beyond the hold timeout.
  Task<HttpResponse> handle_in_turn(const AccessControl::Handler& handler, const ApiRequest& request) {
    if (!viewings_.get_viewings().empty()) {
      const Duration delay = std::max(next_turn_, loop_.now()) - loop_.now();
      if (delay > hold_timeout_) {
        throw Error(ErrorCode::over_capacity,
                    fmt::format("a host that has viewers accepts {} films a second; add fewer at once", 1s / interval));
      }
      next_turn_ = loop_.now() + delay + interval;
      co_await loop_.sleep_for(delay, request.disconnected);
    }
    co_return co_await handler(request);
  }

 private:
  static constexpr Duration interval = 250ms;

  EventLoop& loop_;
  const ViewingTable& viewings_;
  Duration hold_timeout_;
  TimePoint next_turn_ = TimePoint::min();
};

}  // namespace playhead
