#pragma once

#include "coordination/fragment_exchange.hpp"
#include "coordination/run_costs.hpp"
#include "encoder_host/hosted_film.hpp"
#include "jobs/segment_job_queue.hpp"
#include "planner/capacity_estimator.hpp"
#include "planner/slot_scheduler.hpp"

namespace playhead {

/// Carries out the slot scheduler's decisions for the runs of `films` with the SegmentJobQueue, and reports each
/// result to the film's owner.
class JobRunner {
 public:
  /// Runs encode `run_ahead` ahead of their playheads.
  JobRunner(EventLoop& loop, Rpc& rpc, SegmentJobQueue& queue, FragmentExchange& fragments, Duration run_ahead,
            HostedFilms& films);

  /// Schedules the slots again, in a later iteration of the loop.
  void request_scheduling();
  /// Records that a statement or a fault changed this host's runs at `time`, which interrupts steady playback.
  void record_cause(TimePoint time);
  /// Counts the runs that have work in the load. Call it after a change of the runs.
  void mark_active_runs();
  HostSnapshot take_snapshot() const;
  /// Counts the runs that wait for their source, and so use no encoder.
  std::int64_t count_blocked_runs() const;
  /// Returns when the last job began that was not for a preparation.
  TimePoint get_last_viewer_job_time() const { return last_viewer_job_time_; }
  const CapacityEstimator& get_capacity() const { return capacity_; }

 private:
  /// A job from its start until it is saved.
  struct ActiveJob {
    HostedFilm* film = nullptr;
    SegmentJob job;
    std::size_t slot = 0;
    /// See JobSnapshot.
    std::optional<TimePoint> blocked_since;
    std::optional<TimePoint> orphaned_since;
  };

  struct Slot {
    /// Without its job, which take_snapshot() fills in.
    SlotSnapshot state;
    bool is_busy = false;
    bool is_cancelled = false;
    /// Whether the job is not for the successor of the previous one.
    bool is_repositioned = false;
  };

  JobSnapshot describe_job(std::size_t slot) const;
  /// Ignores playback deadlines after `horizon`.
  std::optional<SegmentWork> find_next_work(const HostedFilm& film, const HostedRun& run, TimePoint horizon) const;

  /// Returns the priority of the segment that `run` cannot work on for a lack of source, if there is one.
  std::optional<Priority> find_blocked_priority(const HostedFilm& film, const HostedRun& run,
                                                const std::optional<SegmentWork>& next) const;

  Task<> measure_capacity();
  void schedule_slots();
  void update_jobs();
  void report_starved_runs(const HostSnapshot& snapshot);
  void apply_assignment(const HostSnapshot& snapshot, const SlotAssignment& assignment);
  void cancel_job(std::size_t slot);

  /// Keeps the source on order for each run that may not begin its next job without it.
  void update_source_waits();
  void renew_source_wait(const HostedFilm& film, HostedRun& run);
  /// Returns whether the bytes have arrived.
  Task<bool> read_source(SegmentJob job, std::optional<std::int64_t> offset, std::stop_token stop);

  Task<> finish_job(SegmentKey key, StartedJob started);
  Task<std::optional<OmittedTracks>> wait_until_saved(std::size_t slot, StartedJob started);
  /// Delays the next job of the run. Returns the failure if the owner is to be told.
  std::optional<Error> handle_failure(HostedFilm& film, const SegmentKey& key, const Error& error) const;
  Task<PlanVersion> report_result(const HostedFilm& film, SegmentReport report);

  EventLoop& loop_;
  Rpc& rpc_;
  SegmentJobQueue& queue_;
  FragmentExchange& fragments_;
  RunCosts costs_;
  Duration run_ahead_;
  HostedFilms& films_;
  std::vector<Slot> slots_;
  std::map<SegmentKey, ActiveJob> jobs_;
  /// When each starved run is to be reported; `no_deadline` once it has been.
  std::map<RunId, TimePoint> starvation_report_times_;
  TimePoint steady_from_;
  TimePoint last_viewer_job_time_ = TimePoint::min();
  CapacityEstimator capacity_;
  Subscription scheduling_timer_;
  Subscription queue_subscription_;
};

}  // namespace playhead
