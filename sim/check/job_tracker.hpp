#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// One worker's attempt at one segment.
struct Job {
  /// A job also holds its worker while it is paused or lacks source bytes, so only its end counts as computing, for
  /// as long as its CPU time would take on a fifth of a core.
  bool is_computing(double time) const { return get_computing_period().contains(time); }
  bool has_computed(Interval<double> period) const { return !get_computing_period().intersect(period).empty(); }
  Interval<double> get_computing_period() const;

  SegmentKey key;
  int host_index = 0;
  double begin_time = 0;
  double end_time = infinite_time;
  double cpu_s = 0;
  bool is_made = false;
};

/// Follows the jobs of all workers, and the hosts to which the owners give their runs.
class JobTracker {
 public:
  void observe(const Event& event, const FaultTracker& faults);

  /// These return the jobs that overlap `period`, in the order of their beginning.
  std::vector<Job> list_host_jobs(int host_index, Interval<double> period) const;
  std::vector<Job> list_track_jobs(const TrackKey& track, SegmentRange segments, Interval<double> period) const;
  bool is_hedged(const SegmentKey& key) const { return hedged_segments_.contains(key); }
  /// Returns the host that has the run which contains `key` at present.
  std::optional<int> find_run_host(const SegmentKey& key) const;

 private:
  Job& begin_job(const Event& event);
  void record_change(const Event& change, const FaultTracker& faults);

  std::deque<Job> jobs_;
  std::map<int, std::vector<const Job*>> jobs_by_host_;
  std::unordered_map<TrackKey, std::vector<const Job*>, KeyHash> jobs_by_track_;
  /// The unverified jobs, by host index.
  std::map<int, std::unordered_map<SegmentKey, Job*, KeyHash>> open_jobs_;
  /// By run id.
  std::map<TrackKey, std::map<std::string, SegmentRange>> run_ranges_;
  std::map<std::string, std::optional<int>> run_hosts_;
  /// The segments of the parts of split runs.
  std::map<std::string, SegmentSet> stripes_;
  std::set<SegmentKey> hedged_segments_;
};

}  // namespace playhead::sim
