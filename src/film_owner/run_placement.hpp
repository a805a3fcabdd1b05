#pragma once

#include "film_owner/encoder_links.hpp"
#include "film_owner/host_selector.hpp"
#include "film_owner/saved_segments.hpp"

namespace playhead {

/// Why the placement changes.
struct PlacementCause {
  /// "open", "statement", "close", "expiry", "fault" or "operator".
  std::string name;
  std::optional<ViewerKey> viewer;
  std::string detail;
  /// For the loss of saved segments, the first of them.
  std::optional<SegmentIndex> lost_index;
};

struct PlacedRun {
  Run run;
  /// The cause of the run's creation, or of the loss of its last host.
  PlacementCause cause;
  /// Absent until the run is due, and for `source_rendition`, which the owner makes itself.
  std::optional<HostId> host;
  /// Why the run makes no progress, for the viewers who wait for it.
  std::optional<Error> refusal;
  bool has_lost_host = false;
  bool has_lost_segments = false;
  std::set<HostId> declining_hosts;
  TimePoint retry_at;
  /// The failure of the run's latest job.
  std::optional<Error> failure;
  ExponentialBackoff failure_backoff{500ms, 5s};
};

/// The runs of one film and their encoder hosts.
///
/// Only replan_rendition() creates, resizes or cancels a run, and only the failure or draining of its host moves one.
/// Each such change is logged with its cause. A run gets its host when its first unsaved segment is due.
class RunPlacement {
 public:
  /// Returns whether the source of a segment is known to be incomplete.
  using SourceQuery = std::function<bool(SegmentIndex)>;

  RunPlacement(FilmContext& film, const SavedSegments& saved, SourceQuery lacks_source);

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
  const std::vector<PlacedRun>& get_runs() const { return runs_; }
  const PlanVersion& get_version() const { return links_.get_version(); }

 private:
  std::vector<SegmentKey> list_unplaced_cursors() const;
  std::optional<HostId> find_adjacent_host(const PlacedRun& placed) const;
  void record_locations(const std::vector<RunLocation>& locations);
  void release_lost_hosts();
  void send_assignments();
  Task<> place_runs(std::vector<SegmentKey> cursors);
  void assign_host(PlacedRun& placed, const HostId& host);
  void refuse_run(PlacedRun& placed, const HostSelector& selector);
  /// Requests a move of the film if its profile is superseded. Returns whether the viewers should wait for that.
  bool request_profile_move(const PlacedRun& placed);
  void handle_decline(const HostId& host, const RunId& id);
  void log_change(const std::string& action, const PlacedRun& placed, const PlacementCause& cause) const;

  FilmContext& film_;
  const SavedSegments& saved_;
  SourceQuery lacks_source_;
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
