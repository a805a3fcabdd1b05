#pragma once

#include "edge/access/access_control.hpp"
#include "edge/edge_options.hpp"

namespace playhead {

/// Limits the rates at which a host that has viewers accepts films, and moves their files. Each film costs every host
/// of the fleet some CPU time and disk syncs, and a client can add over a hundred a second. See
/// journal/large-catalogue.md and journal/uploads.md.
class ImportPacer {
 public:
  ImportPacer(EventLoop& loop, const ViewingTable& viewings, const EdgeOptions& options)
      : loop_(loop), viewings_(viewings), options_(options) {}

  /// Calls `handler` in the request's turn. Throws ErrorCode::over_capacity if that is beyond the hold timeout.
  Task<HttpResponse> handle_in_turn(const AccessControl::Handler& handler, const ApiRequest& request) {
    if (!co_await wait_for_turn(next_film_time_, film_interval, request.disconnected)) {
      throw Error(
          ErrorCode::over_capacity,
          fmt::format("a host that has viewers accepts {} films a second; add fewer at once", 1s / film_interval));
    }
    co_return co_await handler(request);
  }

  /// Returns in the turn of `size` bytes of an upload or a backup. Throws like handle_in_turn().
  Task<> wait_for_transfer(std::int64_t size, std::stop_token stop) {
    const auto rate = static_cast<double>(options_.transfer_bytes_per_second);
    if (!co_await wait_for_turn(next_transfer_time_, from_seconds(static_cast<double>(size) / rate), std::move(stop))) {
      throw Error(ErrorCode::over_capacity,
                  "this host has viewers, and its transfers exceed edge.transfer_bytes_per_second");
    }
  }

  /// Returns the limit for the packets of all background transfers between hosts, or nullopt without viewers. It is a
  /// twentieth above that of uploads, so that one which has been delayed catches up.
  std::optional<std::int64_t> get_packet_rate() const {
    const std::int64_t rate = options_.transfer_bytes_per_second;
    return viewings_.get_viewings().empty() ? std::nullopt : std::optional(rate + rate / 20);
  }

 private:
  static constexpr Duration film_interval = 250ms;

  /// Returns false at once if the turn is beyond the hold timeout.
  Task<bool> wait_for_turn(TimePoint& next_time, Duration duration, std::stop_token stop) {
    if (viewings_.get_viewings().empty()) {
      co_return true;
    }
    const Duration delay = std::max(next_time, loop_.now()) - loop_.now();
    if (delay > options_.hold_timeout) {
      co_return false;
    }
    next_time = loop_.now() + delay + duration;
    co_await loop_.sleep_for(delay, std::move(stop));
    co_return true;
  }

  EventLoop& loop_;
  const ViewingTable& viewings_;
  const EdgeOptions& options_;
  TimePoint next_film_time_ = TimePoint::min();
  TimePoint next_transfer_time_ = TimePoint::min();
};

}  // namespace playhead
