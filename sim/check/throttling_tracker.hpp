#pragma once

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// Knows which changes take a run, or a part of a split run, off the host that is throttling it.
class ThrottlingTracker {
 public:
  /// Takes `run_throttled` and `run_unthrottled`.
  void record_throttling(const Event& event);
  /// Returns whether `change` is such a move while `has_waiting_viewer`, or replaces parts within `window_s` of one.
  /// One throttling permits one move. It must be given every change, in the order of time.
  bool attribute_change(const Event& change, bool has_waiting_viewer, double window_s);

 private:
  struct Move {
    double time = 0;
    /// The run that moved, or whose part did.
    std::string whole_run_id;
    std::string cause;
  };

  /// All by run id. A throttling lasts until the owner must know of its end.
  std::map<std::string, Interval<double>> throttlings_;
  std::map<std::string, Move> moves_;
  /// The cause of each run's creation or last move. The owner logs it again if the wait has no statement of its own.
  std::map<std::string, std::string> dispatch_causes_;
};

}  // namespace playhead::sim
