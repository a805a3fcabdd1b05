#pragma once

#include "coordination/protocol.hpp"
#include "film_owner/placed_run.hpp"
#include "film_owner/saved_segments.hpp"

namespace playhead {

/// The runs of one film, and what can be told from them and the saved segments.
///
/// Only replan_rendition() and replace_run() create, resize or cancel a run. Each such change is logged with its cause.
class RunTable {
 public:
  RunTable(const FilmContext& film, const SavedSegments& saved) : film_(film), saved_(saved) {}

  void replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                        const PlacementCause& cause);
  /// Makes the next replan_rendition() replace the runs that contain one of `indexes`, because a run never goes back.
  /// A successor keeps the host.
  void record_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes);
  /// Cancels `placed`, and creates a run for the same segments.
  void replace_run(PlacedRun& placed, const PlacementCause& cause);
  /// Reports a defect for each run that violates an invariant.
  void check_invariants() const;

  /// Ordered by rendition and range.
  std::span<PlacedRun> get_runs() { return runs_; }
  const std::vector<PlacedRun>& get_runs() const { return runs_; }
  /// Returns the run whose range contains `index`, or null.
  PlacedRun* find_run(const RenditionId& rendition, SegmentIndex index);
  const PlacedRun* find_run(const RenditionId& rendition, SegmentIndex index) const;
  /// Returns the run whose cursor is at `index` or a few segments before it, or null.
  const PlacedRun* find_approaching_run(const RenditionId& rendition, SegmentIndex index) const;

  SegmentIndex find_cursor(const PlacedRun& placed) const {
    return placed.run.find_cursor(saved_.get_finished(placed.run.rendition));
  }
  /// Returns the priority of the run's cursor, if that segment is known to be missing and is needed by `horizon`.
  std::optional<Priority> find_cursor_priority(const PlacedRun& placed, TimePoint horizon) const;
  /// Returns the segments that runs are making or will begin within seconds.
  SegmentSet list_imminent_segments(const RenditionId& rendition) const;
  /// Returns the reason why `key` will not be made soon, if every run that is about to reach it has one.
  std::optional<Error> find_refusal(const SegmentKey& key) const;
  /// Returns where the encoders are working.
  std::vector<RunLocation> list_locations() const;

  RunId make_run_id();

 private:
  /// Gives `placed` the range and the demands of `run`, and records what `cause` allows it to change.
  void update_run(PlacedRun& placed, const Run& run, const PlacementCause& cause) const;

  const FilmContext& film_;
  const SavedSegments& saved_;
  std::vector<PlacedRun> runs_;
  std::set<RunId> runs_with_losses_;
  std::int64_t created_run_count_ = 0;
};

/// Returns whether an encoder whose run's cursor is `cursor` may already have begun segment `index`.
bool is_within_reach(SegmentIndex cursor, SegmentIndex index);

}  // namespace playhead
