#pragma once

#include <map>

#include "catalogue/catalogue.hpp"
#include "coordination/protocol.hpp"
#include "core/future.hpp"
#include "planner/accepted_run.hpp"
#include "planner/host_snapshot.hpp"

namespace playhead {

/// A demand for the source of a segment that takes no slot.
struct SourceWait {
  SegmentIndex index;
  /// Set if a job was cancelled while it was blocked on this byte. Otherwise the wait is for the segment's whole range.
  std::optional<std::int64_t> offset;
  /// These two are those of the read.
  Urgency urgency = Urgency::speculative;
  HostId owner;
  /// Ends the read.
  Subscription cancellation;
  /// Unset while no read is in progress.
  std::optional<Future<bool>> read;
  bool has_arrived = false;
};

struct HostedRun : AcceptedRun {
  /// After a failure, the run begins no job before this time.
  TimePoint retry_at;
  ExponentialBackoff backoff{200ms, 2s};
  /// Whether the host has given the run capacity, and the run has had a load ever since.
  bool is_admitted = false;
  /// When the run was last seen with a job.
  TimePoint last_busy_time = TimePoint::min();
  /// While the run is throttled, whether that began when it became due after being idle.
  bool is_readmission_refused = false;
  /// The read that stands in for a job which would block.
  std::optional<SourceWait> source_wait;
  /// Since when the run has been unable to work for a lack of source.
  std::optional<TimePoint> blocked_since;

  /// Returns whether the job for `index` has been cancelled while it was blocked.
  bool was_interrupted(SegmentIndex index) const {
    return source_wait && source_wait->index == index && source_wait->offset;
  }
};

/// An encoder host's state for one film. It never offers a segment for encoding that is in progress, or that is saved
/// and still listed as missing by an assignment that was sent before the owner knew.
class HostedFilm {
 public:
  std::shared_ptr<const FilmRecord> record;
  HostId owner;
  PlanVersion version;
  TimePoint lease_expires_at;
  std::map<RunId, HostedRun> runs;
  /// See HostPlan.
  std::map<RenditionId, SegmentSet> missing;
  std::map<RenditionId, SegmentSet> unprepared;
  SegmentSet unfetched;
  bool is_source_uncertain = false;
  bool is_swarm_unavailable = false;
  /// The jobs that have begun and whose results the owner has not acknowledged yet.
  std::int64_t unreported_job_count = 0;
  Subscription owner_monitor;
  /// When the runs may next be offered to the successor of a silent owner.
  TimePoint offer_at;
  /// The cores that the runs had before the assignments that are being applied, or until `reservation_expires_at`,
  /// before the change of owner.
  double previous_core_count = 0;
  TimePoint reservation_expires_at;

  /// Returns the run whose range contains `key`, or null.
  HostedRun* find_run(const SegmentKey& key);
  /// Returns the first segment of `run` that the owner lists as missing.
  std::optional<SegmentIndex> find_cursor(const Run& run) const;
  /// Returns the first missing segment of `run` that has not been begun.
  std::optional<SegmentKey> find_next_segment(const Run& run) const;

  /// Returns the further transcodes that the job for `work` makes. Only a preparation has any.
  std::vector<RenditionId> list_other_transcodes(const SegmentWork& work) const;

  /// Returns whether a job of `run` for segment `index` is known to block on the swarm.
  bool lacks_source(const HostedRun& run, SegmentIndex index, Urgency urgency) const;

  void mark_begun(const SegmentKey& key) { begun_[key].reset(); }
  void mark_failed(const SegmentKey& key) { begun_.erase(key); }
  /// Records that assignments after `acknowledged` take the result for `key` into account.
  void mark_reported(const SegmentKey& key, const PlanVersion& acknowledged) { begun_[key] = acknowledged; }
  /// Sets `version`, from which on the owner may ask for the reported segments again.
  void set_version(const PlanVersion& next_version);

 private:
  std::map<SegmentKey, std::optional<PlanVersion>> begun_;
};

using HostedFilms = std::map<FilmId, HostedFilm>;

}  // namespace playhead
