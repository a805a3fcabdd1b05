#pragma once

#include "core/semaphore.hpp"
#include "encoder/worker_launcher.hpp"
#include "extraction/source_buffer.hpp"

namespace playhead {

/// One worker process that encodes no video and takes no slot of the encoder budget. It starts with the first job, and
/// exits when it has been idle for a while. It runs jobs one at a time, and never waits for a swarm.
class ExtractionWorker {
 public:
  /// `subcommand` is that of `playhead-worker`.
  ExtractionWorker(EventLoop& loop, WorkerLauncher& launcher, std::string subcommand)
      : loop_(loop), launcher_(launcher), subcommand_(std::move(subcommand)), permit_(loop, 1) {}

  /// Returns the outputs of `request`. Whenever the job lacks bytes, it awaits `fill_buffer` and runs the job again.
  /// Throws like WorkerProcess::run_job(), or the job's permanent failure.
  Task<RenditionBytes> make_outputs(EncodeRequest request, std::shared_ptr<const MediaIndex> media,
                                    std::shared_ptr<SourceBuffer> buffer, std::function<Task<>()> fill_buffer);

 private:
  Task<WorkerResult> run_job(WorkerJob job);

  EventLoop& loop_;
  WorkerLauncher& launcher_;
  std::string subcommand_;
  Semaphore permit_;
  std::shared_ptr<WorkerProcess> process_;
  Subscription idle_timer_;
};

}  // namespace playhead
