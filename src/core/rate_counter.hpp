#pragma once

#include "core/time.hpp"

namespace playhead {

/// Counts events in windows of one second. A window begins with the first event after the previous window.
class RateCounter {
 public:
  /// Returns the number of events in the current window, including this one.
  std::int64_t count_event(TimePoint now) {
    if (now >= window_end_) {
      window_end_ = now + 1s;
      event_count_ = 0;
    }
    return ++event_count_;
  }

 private:
  TimePoint window_end_;
  std::int64_t event_count_ = 0;
};

}  // namespace playhead
