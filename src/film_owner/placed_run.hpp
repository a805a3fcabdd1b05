#pragma once

#include "film_owner/film_context.hpp"
#include "planner/run_state.hpp"

namespace playhead {

/// Why the placement changes.
struct PlacementCause {
  /// "open", "statement", "close", "expiry", "takeover", "fault", "operator" or "idle".
  std::string name;
  std::optional<ViewerKey> viewer;
  std::string detail;
  /// For the loss of saved segments, the first of them.
  std::optional<SegmentIndex> lost_index;
  /// For a fault of one host of a split run, the run or the part that was on it.
  std::optional<RunId> lost_run;
  /// For a hedge, the segment that a viewer has waited too long for.
  std::optional<SegmentIndex> late_index;
};

/// A statement causes a change of a throttled run only for this long.
inline constexpr Duration cause_lifetime = 1s;

/// Stripes of a split run that a further host makes. To that host it is a run with the same range and demands.
struct RunPart {
  RunId id;
  HostId host;
  SegmentSet segments;
  double share = 0;
  PlacementCause cause;
  /// These two are as in PlacedRun.
  std::optional<std::int64_t> first_revision;
  bool is_confirmed = false;
  bool is_throttled = false;
};

/// A segment of a run, on an encoder host.
struct HostJob {
  HostId host;
  SegmentIndex index;

  bool operator==(const HostJob&) const = default;
};

struct PlacedRun {
  Run run;
  /// The cause of the run's creation, or of the loss of its last host.
  PlacementCause cause;
  RunStatus status;
  /// The statement that last raised the highest rate of the run's playheads or made the run due, or the end
  /// of its `trial`, and its time.
  std::optional<std::pair<PlacementCause, TimePoint>> rate_cause;
  /// The statement that last began a wait for the run, and its time.
  std::optional<std::pair<PlacementCause, TimePoint>> wait_cause;
  /// The single failure of a job for which the run moves if another host has room, and its time.
  std::optional<std::pair<PlacementCause, TimePoint>> failure_cause;
  /// A segment that keeps crashing encoders, and the only host that has tried it. Another must try it, room or not.
  std::optional<std::pair<SegmentIndex, HostId>> trial;
  /// The last job for which RunHedger has moved the run. Its host keeps that one segment until it is saved.
  std::optional<HostJob> hedged_job;
  /// No assignments before this revision have given the run to its present host. Unset until they are sent.
  std::optional<std::int64_t> first_revision;
  /// Whether that host has accepted the run.
  bool is_confirmed = false;
  /// See AssignmentReply::not_readmitted. Such a run is dispatched again, like one that becomes due without a host.
  bool is_readmission_refused = false;
  /// Whether the run gets only the swarm's spare throughput, because its member has more than a fair share.
  bool yields_swarm = false;
  /// Each is on a host of its own. The run's host makes the segments that none of them has.
  std::vector<RunPart> parts;
  /// The statement, dispatch or fault for which `parts` may change, and its time. It is reset once it has been acted
  /// on.
  std::optional<std::pair<PlacementCause, TimePoint>> split_cause;
  /// The hosts that have declined, throttled or failed a part since the last statement.
  std::set<HostId> hosts_without_parts;

  /// Returns the host that is to make segment `index`, if it has one.
  std::optional<HostId> find_segment_host(SegmentIndex index) const;

  /// Returns the run with the urgencies at which it is carried out. The segments before `fetched_end` need no swarm, so
  /// they keep theirs.
  Run get_effective_run(SegmentIndex fetched_end = {}) const;
};

/// Returns why the runs of `host` must leave it, if they must.
std::optional<PlacementCause> find_host_loss(const Membership& membership, const HostId& host);

/// Logs and counts a change of `placed`. `action` is "created", "resized", "moved" or "cancelled". Its parts are
/// resized and cancelled with it.
void log_placement_change(const FilmContext& film, const std::string& action, const PlacedRun& placed,
                          const PlacementCause& cause);
/// The same for one part of `placed`.
void log_part_change(const FilmContext& film, const std::string& action, const PlacedRun& placed, const RunPart& part,
                     const PlacementCause& cause);
/// Logs and counts that `run` has been given `host`.
void log_dispatch(const RunId& run, const HostId& host, const PlacementCause& cause);

}  // namespace playhead
