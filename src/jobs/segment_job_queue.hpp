#pragma once

#include <list>
#include <set>

#include "catalogue/catalogue.hpp"
#include "core/expiring_set.hpp"
#include "jobs/job_execution.hpp"
#include "planner/cost_estimator.hpp"

namespace playhead {

/// All segment jobs of a host, and the two pools of workers that run them.
///
/// Video is encoded in the encoder pool, whose slots the caller assigns, because P4 concerns them. Every other job
/// queues for the remux pool by its priority.
class SegmentJobQueue {
 public:
  /// Returns the core-seconds per film second that a video rendition is expected to cost until it has been measured.
  using CostModel = double (*)(const FilmInfo&, const RenditionId&);

  /// The pools must outlive this object.
  SegmentJobQueue(JobDependencies host, WorkerPool& encoder_pool, WorkerPool& remux_pool, CostModel cost_model);

  /// The encoder budget.
  std::size_t get_slot_count() const { return encoder_slots_.size(); }
  /// The number of cores that the workers share.
  double get_core_count() const { return core_count_; }
  std::optional<SpareCpuTime> read_spare_cpu_time() const { return encoder_slots_.front().pool->read_spare_cpu_time(); }
  /// Returns the expected core-seconds per film second of the video `rendition` of `film` on this host.
  double estimate_cost(const FilmRecord& film, const RenditionId& rendition) const;

  /// Sets how an encoder's job for a SubtitledVideo gets its SegmentJob::load_file.
  void set_file_loader_factory(std::function<SegmentJob::FileLoader(const SegmentJob&)> factory) {
    make_file_loader_ = std::move(factory);
  }

  /// `slot` of the encoder pool must be free. A job for the successor of its previous segment costs no reposition.
  StartedJob start_job(std::size_t slot, SegmentJob job);
  /// Applies a new `priority` to the encoder's job for `job.key`, also while it awaits verification. This function and
  /// start_job() apply `source_host` to every unfinished encoder job of the film.
  void update_job(const SegmentJob& job);
  /// Discards the slot's current job, paused or not. The slot is free when its `encoded` is ready, within milliseconds.
  void cancel_job(std::size_t slot);
  /// A paused job keeps its progress and uses no CPU. Each job starts unpaused.
  void set_paused(std::size_t slot, bool is_paused);
  SlotStatus get_slot_status(std::size_t slot) const;

  /// Returns once an encoder could read the source of `job`: the byte at `offset`, or else the segment's range. It
  /// takes no slot. Throws like Rpc::call().
  Task<> wait_for_source(SegmentJob job, std::optional<std::int64_t> offset, std::stop_token stop);
  /// Calls `on_change` when `is_waiting_for_source` of a slot may have changed.
  Subscription subscribe(std::function<void()> on_change) { return encoder_callbacks_.subscribe(std::move(on_change)); }

  /// Makes `job` in the remux pool, and returns once it is saved. Calls for one key share a job, which has the highest
  /// of their priorities. A job that all of its callers have stopped ends, unless it is computing or saving. Throws
  /// like StartedJob.
  Task<OmittedTracks> run_remux_job(SegmentJob job, std::stop_token stop);
  /// Makes `job` from the library in the remux pool, and returns its outputs without saving them. Throws like
  /// StartedJob, or ErrorCode::not_found if the library lacks its source. Calls share a job like those of
  /// run_remux_job().
  Task<RenditionBytes> make_unsaved_segments(SegmentJob job, std::stop_token stop);
  std::size_t get_remux_slot_count() const { return remux_slots_.size(); }
  /// Returns the number of the remux pool's unfinished jobs that are not speculative, per slot.
  double get_remux_jobs_per_slot() const;

 private:
  struct RemuxJob {
    RemuxJob(const JobDependencies& host, SegmentJob request, std::function<void(JobExecution::Change)> on_change)
        : execution(host, std::move(request), std::move(on_change)) {}

    JobExecution execution;
    /// One for each caller.
    std::multiset<Priority> priorities;
  };

  Task<> execute_encoder_job(std::list<JobExecution>::iterator job);
  void handle_encoder_change();
  /// Returns the finished job.
  Task<std::shared_ptr<RemuxJob>> join_remux_job(SegmentJob job, std::stop_token stop);
  Task<> execute_remux_job(std::shared_ptr<RemuxJob> job);
  void request_remux_scheduling(TimePoint time);
  void update_remux_jobs();
  void schedule_remux_slots();
  /// Returns RemuxWork::slot.
  std::optional<std::size_t> choose_remux_slot(const JobExecution& job) const;

  JobDependencies host_;
  double core_count_;
  CostModel cost_model_;
  std::function<SegmentJob::FileLoader(const SegmentJob&)> make_file_loader_;
  CostEstimator costs_;
  std::vector<WorkerSlot> encoder_slots_;
  std::list<JobExecution> encoder_jobs_;
  /// The segments on which an encoder has crashed or hung. Their next jobs have no companions.
  LruCache<SegmentKey, bool> failed_segments_;
  CallbackList<> encoder_callbacks_;

  std::vector<WorkerSlot> remux_slots_;
  /// The slots whose workers are likely to have each film open.
  ExpiringSet<std::pair<FilmId, std::size_t>> open_films_;
  /// By key and SegmentJob::is_saved, without those that have been cancelled.
  std::map<std::pair<SegmentKey, bool>, std::shared_ptr<RemuxJob>> remux_jobs_;
  TimePoint remux_scheduling_time_ = no_deadline;
  Subscription remux_scheduling_timer_;
};

}  // namespace playhead
