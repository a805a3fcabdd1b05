#pragma once

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// Knows the runs that were created for the cause "idle", and when each host has last encoded for another run.
class IdleTracker {
 public:
  /// Idle preparation ends within a second of other work, and its host learns of that with the next assignment.
  static constexpr double stop_delay_s = 3;

  /// Takes `placement_changed` and `segment_begun`, before they are judged.
  void record_event(const Event& event);
  bool has_runs() const { return !owners_.empty(); }
  bool is_idle_run(const std::string& run_id) const { return owners_.contains(run_id); }
  /// Returns whether the run has just been cancelled or resized, which may end its job.
  bool has_changed(const std::string& run_id, double time) const;
  /// Returns why the creation of an idle run, or the begin of one of its jobs, is not allowed, or an empty string.
  std::string_view judge_work(const Event& event, const CheckContext& context) const;

 private:
  /// By run id.
  std::map<std::string, int> owners_;
  std::map<std::string, double> change_times_;
  /// By host index, in the order of time.
  std::map<int, std::vector<double>> viewer_job_times_;
};

}  // namespace playhead::sim
