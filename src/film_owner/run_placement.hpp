#pragma once

#include "film_owner/encoder_links.hpp"
#include "film_owner/run_hedger.hpp"
#include "film_owner/run_splitter.hpp"

namespace playhead {

/// Where a failed job is repeated. With `other`, a host takes the job even if it has no room for the run.
enum class RetryHost { any, same, other };

/// Keeps one film's runs on their encoder hosts, and applies what those hosts report to the runs' states.
///
/// Only the failure, draining or lateness of its host moves a run that has capacity. A throttled run is replaced when a
/// viewer begins to wait for it, so that it is admitted like a new one. Each such change is logged with its cause.
class RunPlacement {
 public:
  RunPlacement(FilmContext& film, const SavedSegments& saved, SourceQueries source);

  /// See RunTable.
  void replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                        const PlacementCause& cause);
  void record_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes) {
    table_.record_loss(rendition, indexes);
  }
  /// Sends each host its runs, and admits or refuses the runs that have become due. `prepared` are the renditions that
  /// are being prepared.
  void dispatch_runs(const std::vector<RenditionId>& prepared);

  /// Runs that begin at the locations of `handover` continue on the same encoders.
  void adopt_runs(const RunHandover& handover);
  RunHandover make_handover() const { return {get_version().epoch, table_.list_locations()}; }

  /// Records that `host` has saved `key` or found it damaged.
  void record_finished_job(const SegmentKey& key, const HostId& host);
  /// See record_job_failure().
  void record_failed_job(const SegmentKey& key, const HostId& host, const Error& failure, RetryHost retry_host);

  /// If the encoder of `key` cannot keep up with its viewers, returns the video renditions whose encoders could.
  std::vector<RenditionId> list_faster_renditions(const SegmentKey& key) const;
  std::vector<SwarmLoad> list_swarm_loads() const { return admitter_.list_swarm_loads(); }
  const RunAdmission& get_admission() const { return admission_; }
  const RunTable& get_table() const { return table_; }
  const std::vector<PlacedRun>& get_runs() const { return table_.get_runs(); }
  const PlanVersion& get_version() const { return links_.get_version(); }

 private:
  void release_lost_hosts();
  /// Returns the host of the run's next segment if that host is mildly slow and has fallen behind a playing viewer.
  std::optional<HostId> find_late_slow_host(const PlacedRun& placed) const;
  void end_finished_trials();
  void replace_throttled_runs();
  void send_assignments(const std::vector<RenditionId>& prepared);
  void add_hedged_job(const PlacedRun& placed, const Run& run, std::map<HostId, HostPlan>& plans) const;
  void handle_reply(const HostId& host, std::int64_t revision, const AssignmentReply& reply);

  FilmContext& film_;
  const SavedSegments& saved_;
  RunTable table_;
  RunAdmission admission_;
  RunAdmitter admitter_;
  RunSplitter splitter_;
  RunHedger hedger_;
  EncoderLinks links_;
};

}  // namespace playhead
