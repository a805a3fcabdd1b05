#pragma once

#include "film_owner/encoder_links.hpp"
#include "film_owner/placed_run.hpp"
#include "film_owner/run_admission.hpp"

namespace playhead {

/// The runs of one film and their encoder hosts.
///
/// Only replan_rendition() creates, resizes or cancels a run, and only the failure or draining of its host moves one.
/// A throttled run is replaced when its own demands change, so that it can get another host.
/// Each such change is logged with its cause. A run gets its host when its first unsaved segment is due.
class RunPlacement {
 public:
  RunPlacement(FilmContext& film, const SavedSegments& saved, SourceState source);

  void replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                        const PlacementCause& cause);
  /// Makes the next replan_rendition() replace the runs that contain one of `indexes`, because a run never goes back.
  /// A successor keeps the host.
  void record_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes);
  /// Sends each host its runs, and starts to find hosts for the runs that are due and have none.
  void dispatch_runs();

  /// Runs that begin at the locations of `handover` continue on the same encoders.
  void adopt_runs(const RunHandover& handover);
  RunHandover make_handover() const;
  /// Records the outcome of a job at `host`. After a failure, the run that contains `key` moves if another host can
  /// take it, and its viewers are refused with the cause if that is a full disk or the failure has repeated.
  void set_failure(const SegmentKey& key, const HostId& host, const std::optional<Error>& failure);

  /// Returns the run whose cursor is at `index` or a few segments before it, or null.
  const PlacedRun* find_approaching_run(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns the segments that runs are making or will begin within seconds.
  SegmentSet list_imminent_segments(const RenditionId& rendition) const;
  /// Returns the reason why `key` will not be made soon, if every run that is about to reach it has one.
  std::optional<Error> find_refusal(const SegmentKey& key) const;
  /// Returns the priority of the run's cursor, if that segment is known to be missing and is needed by `horizon`.
  std::optional<Priority> find_cursor_priority(const PlacedRun& placed, TimePoint horizon) const;
  SegmentIndex find_cursor(const PlacedRun& placed) const {
    return placed.run.find_cursor(saved_.get_finished(placed.run.rendition));
  }
  /// If the encoder of `key` cannot keep up with its viewers, returns the video renditions whose encoders could.
  std::vector<RenditionId> list_faster_renditions(const SegmentKey& key) const;
  /// Returns what the admitted runs and the readers of the film's own file take of the swarm.
  std::vector<SwarmLoad> list_swarm_loads() const;
  const RunAdmission& get_admission() const { return admission_; }
  const std::vector<PlacedRun>& get_runs() const { return runs_; }
  const PlanVersion& get_version() const { return links_.get_version(); }

 private:
  std::vector<SegmentKey> list_unplaced_cursors() const;
  std::optional<HostId> find_adjacent_host(const PlacedRun& placed) const;
  void record_locations(const std::vector<RunLocation>& locations);
  void release_lost_hosts();
  void send_assignments();
  Task<> place_runs(std::vector<SegmentKey> cursors);
  void admit_source_runs();
  void replace_throttled_runs();
  RunId make_run_id();
  void assign_host(PlacedRun& placed, HostChoice choice);
  /// `selector` is null if the swarm is what lacks the capacity.
  void refuse_run(PlacedRun& placed, const HostSelector* selector);
  /// Requests a move of the film if its profile is superseded. Returns whether the viewers should wait for that.
  bool request_profile_move(const PlacedRun& placed);
  void handle_reply(const HostId& host, const AssignmentReply& reply);

  FilmContext& film_;
  const SavedSegments& saved_;
  RunAdmission admission_;
  EncoderLinks links_;
  /// Ordered by rendition and range.
  std::vector<PlacedRun> runs_;
  /// Where encoders were working at the last changes of the plan or the owner, with the time of each record.
  std::map<RunLocation, TimePoint> recent_locations_;
  std::int64_t created_run_count_ = 0;
  std::optional<TimePoint> move_requested_at_;
  bool is_placing_ = false;
};

}  // namespace playhead
