#pragma once

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// Knows, from the viewers' statements and the injected faults alone, when placement had a cause to change.
class CauseTracker {
 public:
  void observe(const Event& event);

  /// Returns whether a viewer of `track` opened, closed, changed its statement or switched to another rendition in the
  /// `window_s` before `time`.
  bool has_changed_statement(const TrackKey& track, double time, double window_s) const;
  bool has_expiry(const FilmId& film, double time) const;
  /// Returns whether a fault is in force or the fleet may still be recovering from one.
  bool has_fault(double time) const;

 private:
  struct Viewing {
    Json changed_statement;
    double last_statement_time = 0;
  };
  struct Film {
    std::map<std::string, Viewing> viewings;
    std::map<RenditionId, double> change_times;

    void record_change(const Viewing& viewing, double time);
  };

  std::map<FilmId, Film> films_;
  int active_fault_count_ = 0;
  double fault_end_time_ = -infinite_time;
};

}  // namespace playhead::sim
