#pragma once

#include <chrono>

namespace playhead {

using namespace std::chrono_literals;

using Duration = std::chrono::steady_clock::duration;
/// A time on this host's monotonic clock. It has no meaning on another host: send a Duration instead.
using TimePoint = std::chrono::steady_clock::time_point;

inline constexpr TimePoint no_deadline = TimePoint::max();

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

/// Returns the wall-clock time in seconds since the Unix epoch, for logs and token expiry.
inline double get_unix_time_s() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace playhead
