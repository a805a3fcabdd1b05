#pragma once

#include <algorithm>

#include "core/event_loop.hpp"

namespace playhead {

/// The delays between the attempts of one operation. Their upper bound doubles from `initial` to `maximum`, and each is
/// uniform in the upper half of its bound, so that hosts that fail together do not retry together.
class ExponentialBackoff {
 public:
  ExponentialBackoff(Duration initial, Duration maximum) : initial_(initial), maximum_(maximum), bound_(initial) {}

  /// `jitter` is uniform in [0, 1).
  Duration take_delay(double jitter) {
    return from_seconds(to_seconds(std::exchange(bound_, std::min(2 * bound_, maximum_))) * (1 - jitter / 2));
  }
  Duration take_delay(EventLoop& loop) { return take_delay(loop.draw_uniform()); }
  Task<> wait(EventLoop& loop, std::stop_token stop = {}) { return loop.sleep_for(take_delay(loop), std::move(stop)); }
  /// Call it after a success.
  void reset() { bound_ = initial_; }

 private:
  Duration initial_;
  Duration maximum_;
  Duration bound_;
};

}  // namespace playhead
