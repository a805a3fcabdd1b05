#pragma once

#include <thread>

#include "sim/viewer/player.hpp"

namespace playhead::sim {

/// Runs a share of the viewers on a thread of its own. It records `simulator_lag`: how late that thread ran its
/// timers, because this delay is part of the waits that it measures.
class ViewerThread {
 public:
  explicit ViewerThread(const ViewerEnvironment& environment) : context_{environment, loop_} {}
  ~ViewerThread();

  void start_viewers(const std::vector<const ViewerSpec*>& viewers, std::uint64_t seed, TimePoint start_time);
  /// Stops all traffic without closing the viewings. Rethrows the failure of any player.
  void stop_viewers();
  std::int64_t count_viewers(int host_index);

 private:
  Task<> measure_lag();

  EventLoop loop_{0};
  ViewerContext context_;
  std::deque<Player> players_;
  std::vector<Future<>> tasks_;
  Duration max_lag_{};
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace playhead::sim
