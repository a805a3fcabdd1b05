#pragma once

#include "core/semaphore.hpp"
#include "encoder/worker_launcher.hpp"

namespace playhead {

/// The host's one `playhead-worker extract` process. It encodes no video and takes no slot of the encoder budget. It
/// starts with the first job, and exits when it has been idle for a while.
class ExtractionWorker {
 public:
  ExtractionWorker(EventLoop& loop, WorkerLauncher& launcher) : loop_(loop), launcher_(launcher), permit_(loop, 1) {}

  /// Runs jobs one at a time, in the order of the calls. See WorkerProcess::run_job().
  Task<WorkerResult> run_job(WorkerJob job);

 private:
  EventLoop& loop_;
  WorkerLauncher& launcher_;
  Semaphore permit_;
  std::shared_ptr<WorkerProcess> process_;
  Subscription idle_timer_;
};

}  // namespace playhead
