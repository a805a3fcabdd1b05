#pragma once

#include <algorithm>
#include <limits>
#include <vector>

namespace playhead {

/// The bytes that a group of peers delivers over time, when each starts at some time and then sends at its rate.
class SupplyCurve {
 public:
  /// `start_s` must not decrease from call to call.
  void add_peer(double start_s, double bytes_per_second) {
    points_.push_back({start_s, get_size_at(start_s), get_total_rate() + bytes_per_second});
  }

  double get_total_rate() const { return points_.empty() ? 0 : points_.back().rate; }

  double get_size_at(double time_s) const {
    const auto next = std::ranges::upper_bound(points_, time_s, {}, &Point::time_s);
    return next == points_.begin() ? 0 : next[-1].size + next[-1].rate * (time_s - next[-1].time_s);
  }

  /// Returns when `size` bytes have arrived; infinity without peers.
  double get_time_of(double size) const {
    const auto next = std::ranges::upper_bound(points_, size, {}, &Point::size);
    return next == points_.begin() ? std::numeric_limits<double>::infinity()
                                   : next[-1].time_s + (size - next[-1].size) / next[-1].rate;
  }

 private:
  struct Point {
    double time_s;
    double size;
    double rate;
  };

  std::vector<Point> points_;
};

}  // namespace playhead
