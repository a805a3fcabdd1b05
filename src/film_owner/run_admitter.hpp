#pragma once

#include "film_owner/run_admission.hpp"
#include "film_owner/run_table.hpp"

namespace playhead {

/// Admits or refuses each run of one film when its first unsaved segment is due. Viewers who are already watching come
/// first, and the others in the order of their arrival.
class RunAdmitter {
 public:
  RunAdmitter(FilmContext& film, const SavedSegments& saved, RunTable& runs, const RunAdmission& admission)
      : film_(film), saved_(saved), runs_(runs), admission_(admission) {}

  /// Decides at once on the runs that need no encoder, and starts to find hosts for the others.
  void admit_due_runs();
  /// If `finished` has made its last segment, gives its host to the run that its viewers play into.
  void admit_next_run(const PlacedRun& finished);
  /// Gives `placed` to the host of `choice`. Without a `choice`, the run needs no encoder.
  void admit(PlacedRun& placed, std::optional<HostChoice> choice) const;
  /// Sets PlacedRun::yields_swarm, at most once a second.
  void share_swarm();
  /// A run that begins at one of `locations` within seconds continues on the same encoder.
  void record_locations(const std::vector<RunLocation>& locations);
  /// Returns what the admitted runs and the readers of the film's own file take of the swarm.
  std::vector<SwarmLoad> list_swarm_loads() const;

 private:
  std::optional<SwarmLoad> find_swarm_load(const PlacedRun& placed) const;
  /// Returns whether the run has no capacity, or may move although it has.
  bool needs_capacity(const PlacedRun& placed) const;
  bool has_recent_failure(const PlacedRun& placed) const;
  std::vector<PlacedRun*> list_candidates();
  /// Also adds the run to `swarm_loads` if its viewer is watching or has waited for the swarm. Viewers who open at the
  /// same time do not count against each other.
  bool claim_swarm_capacity(const PlacedRun& placed, std::vector<SwarmLoad>& swarm_loads) const;
  QueuedRun describe_claim(const PlacedRun& placed) const;
  Task<> find_hosts(std::vector<SegmentKey> cursors);
  Task<std::optional<HostChoice>> select_host(HostSelector& selector, PlacedRun placed) const;
  std::optional<PlacementCause> find_move_cause(const PlacedRun& placed) const;
  std::optional<HostId> find_adjacent_host(const PlacedRun& placed) const;
  /// `selector` is null if the swarm is what lacks the capacity.
  void refuse(PlacedRun& placed, const HostSelector* selector);
  std::vector<RenditionId> list_available_renditions(const PlacedRun& placed, const HostSelector* selector) const;
  /// Requests a move of the film if its profile is superseded. Returns whether the viewers should wait for that.
  bool request_profile_move(const PlacedRun& placed);

  FilmContext& film_;
  const SavedSegments& saved_;
  RunTable& runs_;
  const RunAdmission& admission_;
  /// Where encoders were working at the last changes of the plan or the owner, with the time of each record.
  std::map<RunLocation, TimePoint> recent_locations_;
  std::optional<TimePoint> move_requested_at_;
  TimePoint next_sharing_time_;
  bool has_yielding_readers_ = false;
  bool is_finding_hosts_ = false;
  /// Whether the last search for hosts has left runs in the hosts' admission queues.
  bool has_queued_runs_ = false;
};

}  // namespace playhead
