#pragma once

#include "core/future.hpp"
#include "encoder/encoder_options.hpp"
#include "encoder/worker_protocol.hpp"

namespace playhead {

/// Supplies the source bytes that a worker requests. Ranges come from the worker, so they may be anything.
class SourceFeed {
 public:
  virtual ~SourceFeed() = default;

  /// Waits for the first byte of `range` and returns a prefix. Throws std::out_of_range if there is no such byte.
  virtual Task<Bytes> read(ByteRange range, std::stop_token stop) = 0;
  virtual void prefetch(ByteRange range) = 0;
};

struct WorkerJob {
  /// The body of MessageType::job.
  Json request;
  std::shared_ptr<SourceFeed> source;
  /// Null for an index job.
  std::shared_ptr<const MediaIndex> media;
  /// Returns a file beside the film at once, or throws an Error. Unset if the worker may load none.
  std::function<Bytes(int file_index)> load_file;
  /// For an index job.
  std::vector<Sidecar> sidecars;
  /// A worker that sends more counts as looping.
  std::int64_t maximum_message_count = 500'000;
  /// Gets the fragments, whose source may be unverified. Unset if the worker may send none.
  std::function<void(const RenditionId&, const Bytes&)> on_fragment;
};

struct WorkerResult {
  RenditionBytes outputs;
  Duration cpu_time{};
  /// A failure that the source bytes or the host may have caused: `source_damaged` or `unsupported_media` if the worker
  /// says so, and `encoder_failed` if it crashed, hung, violated the protocol or failed otherwise.
  std::optional<Error> failure;

  /// Sets `failure`, if there is none, unless the outputs are all of `expected` and any of `optional`.
  void require_outputs(std::vector<RenditionId> expected, const std::vector<RenditionId>& optional = {});
};

/// A worker that gets less than this part of a core, and so makes almost no progress, counts as hung.
inline constexpr double starvation_core_count = 0.1;

/// Runs one job at a time.
class Worker {
 public:
  virtual ~Worker() = default;

  /// When it returns or throws, the worker is idle or has been reaped. Throws ErrorCode::cancelled, the source's
  /// Error, ErrorCode::profile_mismatch if the worker is not the one that the host expects, or
  /// ErrorCode::encoder_failed if it could not start, was starved or was killed by another process.
  virtual Task<WorkerResult> run_job(WorkerJob job, std::stop_token stop) = 0;

  /// Applies to the current job only, and not once it is being abandoned: a stopped worker could not confirm that.
  virtual void set_paused(bool is_paused) = 0;
  virtual void set_core_share(double core_count) = 0;
  virtual double get_progress() const = 0;
};

/// The host's end of one worker process. Nothing that the worker sends or omits can block the loop, exhaust the host's
/// memory or keep a job from ending.
class WorkerProcess final : public Worker {
 public:
  /// `options` must outlive this object.
  WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command);

  Task<WorkerResult> run_job(WorkerJob job, std::stop_token stop) override;
  void set_paused(bool is_paused) override;
  void set_core_share(double core_count) override { core_share_ = core_count; }
  double get_progress() const override { return progress_; }

  /// Reaps the process when it exits, interrupts its job, and returns the reason.
  Task<std::string> wait_for_exit();
  /// Kills and reaps the process. Unlike the destructor, it does not block the loop meanwhile.
  Task<> terminate();
  bool has_exited() const { return exit_.stop_requested(); }

 private:
  /// A period in which the worker was neither paused nor waiting for source bytes.
  struct RunnablePeriod {
    Duration duration{};
    Duration initial_cpu_time{};
    double initial_progress = 0;
  };

  Duration get_worker_cpu_time() const;
  WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command,
                std::array<FileDescriptor, 2> sockets, const FileDescriptor& shared_memory);

  Task<WorkerResult> serve_job(WorkerJob job, std::stop_token stop);
  Task<> serve_request(WorkerMessage message, const WorkerJob& job, std::stop_token stop);
  Task<WorkerMessage> receive_message(std::stop_token stop);
  /// Kills the worker if it was starved for a hang timeout of the time in which it could run.
  void record_runnable_time(Duration duration);
  Task<> abandon_job();
  Task<WorkerResult> diagnose_exit();
  void kill(const std::string& reason);

  EventLoop& loop_;
  const EncoderOptions& options_;
  MessageChannel channel_;
  ChildProcess child_;
  std::stop_source exit_;
  /// Empty unless the host has killed the worker for misbehaving.
  std::string kill_reason_;
  bool is_starved_ = false;
  double core_share_ = 0;
  double sent_core_share_ = 0;

  // The state of the current job.
  bool is_paused_ = false;
  TimePoint resumed_at_;
  RunnablePeriod runnable_;
  bool is_abandoning_ = false;
  double progress_ = 0;
  std::int64_t message_count_ = 0;
};

}  // namespace playhead
