#pragma once

#include "sim/check/observer.hpp"

namespace playhead::sim {

/// Returns the segments of the part of a split run that `change` creates, if it does.
std::optional<SegmentSet> find_stripes(const Event& change);

/// Follows each logged run through the segments that workers begin for it. Its rules hold whatever the viewers do,
/// because a statement changes a run only through a logged change.
class RunTracker {
 public:
  /// A host may act on a run's previous range for this long after a change: a job that it has already given to a
  /// paused worker is cancelled after 2 s, and only then does the worker log it.
  static constexpr double assignment_delay_s = 3;
  /// A run that has begun no segment for this long holds no encoder.
  static constexpr double idle_run_s = 9;
  /// The owner learns that a throttling has ended when it renews the run, which it does every 2 s.
  static constexpr double throttling_report_delay_s = 3;

  void record_presaved(const Event& event) { started_segments_.insert_listed(event); }
  void record_saved(const SegmentKey& key) { started_segments_.insert(key); }
  void record_change(const Event& change);
  void record_begin(const Event& begin);
  /// A run that is throttled while it holds no encoder may be dispatched once more, until that throttling ends.
  void record_throttling(const Event& throttling);
  void record_throttling_end(const Event& event);
  void record_dispatch(const Event& dispatch);
  /// A run may begin a segment again if its previous result can have been discarded.
  void set_repeatable(const SegmentKey& key, bool is_repeatable) {
    is_repeatable ? repeatable_segments_.insert(key) : repeatable_segments_.erase(key);
  }

  /// The job's host may repeat it while the run is moving to another, which repeats it too.
  void record_failed_job(const Event& failure) {
    set_repeatable(failure.get_segment(), true);
    failure_times_[failure.get_segment()] = failure.time;
  }

  /// Returns why `begin` does not carry out its run, or an empty string if it does.
  std::string_view judge_begin(const Event& begin) const;
  /// Returns the host that began the run's latest segment.
  std::optional<int> find_host(const std::string& run_id) const {
    return runs_.contains(run_id) ? runs_.at(run_id).host : std::nullopt;
  }
  bool has_begun(const std::string& run_id) const { return find_host(run_id).has_value(); }
  /// Returns whether the run contains `key` and no encoder has begun it.
  bool is_pending(const std::string& run_id, const SegmentKey& key) const;
  /// Returns whether each segment of `range` was presaved or begun.
  bool is_started(const TrackKey& track, SegmentRange range) const;

 private:
  /// Two hosts go forward from `index`, each on its own, until the former one must know that the run has left it.
  /// After a hedge that is the late segment, and otherwise the first that has not been begun.
  struct Move {
    /// Returns whether `begin` carries this out.
    bool permits(const Event& begin) const;

    SegmentIndex index;
    double time = 0;
    /// The latest segment that each of them has begun.
    std::map<int, SegmentIndex> last_indexes;
  };
  struct Run {
    TrackKey track;
    /// Each range that the run has had, with the time at which it was replaced. A cancelled run's is empty.
    std::vector<std::pair<SegmentRange, double>> ranges;
    /// The host and the index of the latest segment that was begun.
    std::optional<int> host;
    SegmentIndex last_index;
    /// Whether such a change was logged after that segment.
    bool was_moved = false;
    bool was_resized = false;
    double last_begin_time = -infinite_time;
    /// Until when the run may be dispatched as an idle one, and when it was, unless it has changed its host since.
    double dispatch_deadline = -infinite_time;
    std::optional<double> idle_dispatch_time;
    std::optional<Move> move;
    /// For a part of a split run, its segments and the time of its creation.
    std::optional<SegmentSet> stripes;
    double creation_time = 0;
    std::vector<std::string> parts;
  };

  /// Returns whether `run` must make segment `index` of its range, or with `is_optional`, whether it may. Both differ
  /// while its host may not know of a change of its parts.
  bool is_assigned(const Run& run, SegmentIndex index, double time, bool is_optional) const;
  /// Returns whether a cancelled part of `run` had segment `index`.
  bool was_returned(const Run& run, SegmentIndex index) const;

  std::map<std::string, Run> runs_;
  SegmentKeySet started_segments_;
  SegmentKeySet repeatable_segments_;
  std::map<SegmentKey, double> failure_times_;
};

}  // namespace playhead::sim
