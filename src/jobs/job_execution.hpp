#pragma once

#include "encoder/worker_pool.hpp"
#include "indexing/film_indexes.hpp"
#include "jobs/segment_job.hpp"
#include "replication/segment_service.hpp"
#include "source/source_stream.hpp"

namespace playhead {

/// The parts of a host that its jobs use. They must outlive the jobs.
struct JobDependencies {
  EventLoop& loop;
  SourceService& sources;
  FilmIndexes& indexes;
  SegmentService& segments;
  WorkerLauncher& launcher;
};

class JobExecution;

/// A worker process of a pool, and the state that its latest job has left in it.
struct WorkerSlot {
  WorkerPool* pool = nullptr;
  std::size_t index = 0;
  /// Null while the slot is free.
  JobExecution* job = nullptr;
  /// These three describe the latest job that reached a worker.
  std::weak_ptr<Worker> previous_worker;
  std::shared_ptr<SourceStream> previous_source;
  std::optional<SegmentKey> previous_key;
};

/// The life cycle of one job and of its source demand, in either pool:
///
///     fetching -> queued -> running -> saving
///         ^                    |
///         +---- preempted -----+
///
/// The job's SourceStream is its demand. It has the job's priority from the first state to the last, and keeps its
/// bytes across a preemption, so a job that holds a slot always has its bytes on order. Nothing is published, and the
/// source is not blamed, until every byte that can have influenced the outputs is verified.
class JobExecution {
 public:
  enum class State { fetching, queued, running, saving };

  /// What the job's last attempt has shown about its cost. It is empty if no worker has finished the job or failed on
  /// it.
  struct Outcome {
    std::shared_ptr<const MediaIndex> media;
    Duration cpu_time{};
    /// Whether the worker needed no reposition.
    bool is_successor = false;
    bool has_worker_failed = false;
  };

  enum class Change { state, blocking };

  /// `on_change` is called after the state or is_blocked() has changed.
  JobExecution(const JobDependencies& host, SegmentJob request, std::function<void(Change)> on_change);

  /// Runs the job and completes get_result(). A job that has a slot by then is an encoder's: it begins at once, may
  /// read unverified bytes, and is neither preempted nor retried after a failure.
  Task<Outcome> execute();

  /// `slot` must be free.
  void assign_slot(WorkerSlot& slot);
  /// Makes a running job release its slot, and queue again once the bytes that it is blocked on have arrived.
  void preempt() const { preemption_.request_stop(); }
  void cancel() const { cancellation_.request_stop(); }
  void set_route(const HostId& source_host, const Priority& priority);
  void set_paused(bool is_paused);
  void set_core_share(double core_count) const;

  const SegmentJob& get_request() const { return request_; }
  const StartedJob& get_result() const { return result_; }
  /// Returns the outputs of a finished job that is not saved.
  const RenditionBytes& get_unsaved_outputs() const { return unsaved_outputs_; }
  /// Returns the slot among `slot_count` that should make an unsaved segment, which changes only at a seek point.
  std::optional<std::size_t> find_preferred_slot(std::size_t slot_count) const;
  State get_state() const { return state_; }
  SlotStatus get_status() const;
  bool is_blocked() const { return worker_ && source_->is_waiting(); }
  /// When is_blocked() last changed.
  TimePoint get_blocking_time() const { return blocking_time_; }
  bool uses_cpu() const { return worker_ && !is_paused_ && !is_blocked(); }
  bool is_preempted() const { return preemption_.stop_requested(); }
  bool is_cancelled() const { return cancellation_.stop_requested(); }
  /// Whether the job may take a free slot before its bytes have arrived, so that the worker opens the film meanwhile.
  bool can_start_early() const;

 private:
  Task<> open_source();
  SourceRoute get_route() const;
  Task<WorkerResult> run_in_own_slot();
  Task<WorkerResult> run_until_finished();
  Task<> wait_for_slot();
  Task<WorkerResult> run_worker();
  bool inherit_worker_state();
  void release_slot();
  Bytes get_file(int file_index);
  Task<> load_missing_file();
  Task<std::optional<OmittedTracks>> save_if_verified(WorkerResult result);
  void set_state(State state);
  bool is_video() const;
  bool shares_decoder() const { return !request_.other_transcodes.empty() && !request_.has_crashed; }

  const JobDependencies& host_;
  SegmentJob request_;
  std::function<void(Change)> on_change_;
  StartedJob result_{Future<Duration>(host_.loop), Future<std::optional<OmittedTracks>>(host_.loop)};
  RenditionBytes unsaved_outputs_;
  /// Applies in the state `running`.
  Priority lowest_read_priority_{Urgency::speculative, no_deadline};
  bool is_encoder_job_ = false;
  State state_ = State::fetching;
  std::stop_source cancellation_;
  std::stop_source preemption_;
  std::stop_source priority_change_;
  /// Notified when bytes arrive and when a slot is assigned.
  Condition changed_{host_.loop};
  std::shared_ptr<const MediaIndex> media_;
  std::shared_ptr<SourceStream> source_;
  ByteRange expected_range_;
  /// The files beside the film that the worker has asked for.
  std::map<int, Bytes> files_;
  std::optional<int> missing_file_index_;
  /// Both are set only in the state `running`.
  WorkerSlot* slot_ = nullptr;
  std::shared_ptr<Worker> worker_;
  std::size_t attempt_count_ = 0;
  bool is_successor_ = false;
  bool is_paused_ = false;
  TimePoint blocking_time_;
};

}  // namespace playhead
