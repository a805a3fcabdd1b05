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
};

struct WorkerResult {
  RenditionBytes outputs;
  Duration cpu_time{};
  /// A failure that the source bytes may have caused: `source_damaged` or `unsupported_media` if the worker says so,
  /// and `encoder_failed` if it crashed, hung, violated the protocol or failed otherwise.
  std::optional<Error> failure;

  /// Sets `failure`, if there is none, unless the outputs are all of `expected` and any of `optional`.
  void require_outputs(std::vector<RenditionId> expected, const std::vector<RenditionId>& optional = {});
};

/// A source on which workers end with `encoder_failed` this many times counts as damaged.
inline constexpr std::size_t maximum_worker_failure_count = 3;
Error make_repeated_failure_error(const Error& last_failure);
/// Throws unless a job that has ended with WorkerResult::failure `failure_count` times is worth another attempt.
void throw_if_permanent(const Error& failure, std::size_t failure_count);

/// The host's end of one worker process, which runs one job at a time. Nothing that the worker sends or omits can
/// block the loop, exhaust the host's memory or keep a job from ending.
class WorkerProcess {
 public:
  /// `options` must outlive this object.
  WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command);

  /// When it returns or throws, the worker is idle or has been reaped. Throws ErrorCode::cancelled, the source's
  /// Error, or ErrorCode::encoder_failed if the worker could not start or was killed by another process.
  Task<WorkerResult> run_job(WorkerJob job, std::stop_token stop);
  /// Applies to the current job only, and not once it is being abandoned: a stopped worker could not confirm that.
  void set_paused(bool is_paused);
  void set_core_share(double core_count) { core_share_ = core_count; }
  double get_progress() const { return progress_; }

  /// Reaps the process when it exits, interrupts its job, and returns the reason.
  Task<std::string> wait_for_exit();
  /// Kills and reaps the process. Unlike the destructor, it does not block the loop meanwhile.
  Task<> terminate();
  bool has_exited() const { return exit_.stop_requested(); }

 private:
  WorkerProcess(EventLoop& loop, const EncoderOptions& options, ChildOptions command,
                std::array<FileDescriptor, 2> sockets);

  Task<WorkerResult> serve_job(WorkerJob job, std::stop_token stop);
  Task<> serve_request(WorkerMessage message, const WorkerJob& job, std::stop_token stop);
  Task<WorkerMessage> receive_message(std::stop_token stop);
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
  double core_share_ = 0;
  double sent_core_share_ = 0;

  // The state of the current job.
  bool is_paused_ = false;
  bool is_abandoning_ = false;
  double progress_ = 0;
  std::int64_t message_count_ = 0;
};

}  // namespace playhead
