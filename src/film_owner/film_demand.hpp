#pragma once

#include <unordered_map>

#include "film_owner/run_placement.hpp"
#include "planner/preparation_plan.hpp"

namespace playhead {

/// Everything that asks for a film's segments: the playheads that edges renew, and an operator's preparation. It
/// remembers why each rendition's demands have changed since they were last planned.
class FilmDemand {
 public:
  FilmDemand(FilmContext& film, const SavedSegments& saved)
      : film_(film), saved_(saved), playheads_(film.timeline, film.options.run_ahead) {}

  void apply_batch(const PlayheadBatch& batch);
  /// Demands all of `rendition` with spare capacity, for a minute.
  void renew_preparation(const RenditionId& rendition);
  void cancel_preparations(const std::string& detail);
  /// `task` has no renditions if there is none.
  void set_idle_preparation(PreparationTask task) { idle_preparation_ = std::move(task); }
  /// Ends the idle preparation if it must yield or has been replaced, and returns the renditions that had its runs.
  std::vector<RenditionId> withdraw_idle_preparation();
  /// Returns whether a playhead or an operator asks for a transcode.
  bool has_transcode_demand() const;
  void expire_leases();
  /// Records that saved segments of `rendition`, of which `lost_index` is one, no longer exist.
  void record_loss(const RenditionId& rendition, SegmentIndex lost_index);

  /// Returns the renditions that have changed since the last call, each with its last cause.
  std::map<RenditionId, PlacementCause> take_causes();
  bool has_causes() const { return !causes_.empty(); }
  std::vector<SegmentDemand> list_demands(const RenditionId& rendition) const;
  /// Has no renditions unless the film is being prepared.
  const PreparationTask& get_preparation() const { return preparation_; }

  const PlayheadTable& get_playheads() const { return playheads_; }
  bool empty() const { return playheads_.empty() && preparations_.empty() && idle_preparation_.renditions.empty(); }
  /// Also true while an edge still renews a playhead that has been closed.
  bool has_leases() const { return !leases_.empty() || !preparations_.empty(); }

 private:
  struct NewestPlayhead {
    Playhead playhead;
    HostId edge;
    TimePoint received_at;

    /// Returns whether `batch` has a lower-numbered statement that was made later. A link's statements are numbered by
    /// its home's clock, which may have been set back before a restart, or be behind that of the previous home.
    bool is_withdrawn_by(const PlayheadBatch& batch, const Playhead& next) const;
  };

  struct Lease {
    TimePoint expires_at;
    std::set<HostId> edges;
    bool is_closed = false;
    NewestPlayhead newest;
    /// Its edge may still renew it.
    NewestPlayhead withdrawn;
    std::vector<RenditionId> played_renditions;
  };

  void renew_playhead(const PlayheadBatch& batch, const ViewerKey& viewer, Playhead playhead);
  /// Updates `prepared_ranges_`, and records a cause for each rendition whose ranges change.
  void advance_preparation();
  void record_cause(const std::vector<RenditionId>& renditions, const PlacementCause& cause);

  FilmContext& film_;
  const SavedSegments& saved_;
  PlayheadTable playheads_;
  std::unordered_map<ViewerKey, Lease> leases_;
  TimePoint next_expiry_check_;
  /// When the preparation of each rendition expires.
  std::map<RenditionId, TimePoint> preparations_;
  PreparationTask preparation_;
  /// Whether `preparation_` is an earlier or the current `idle_preparation_`, and not an operator's.
  bool is_preparation_idle_ = false;
  PreparationTask idle_preparation_;
  /// The part of `preparation_` that is demanded.
  PreparedRanges prepared_ranges_;
  std::map<RenditionId, PlacementCause> causes_;
  /// Whether one of `causes_` is a loss.
  bool has_loss_ = false;
  /// FilmContext::is_source_unplanned() when the causes were last taken.
  bool is_source_unplanned_ = false;
};

}  // namespace playhead
