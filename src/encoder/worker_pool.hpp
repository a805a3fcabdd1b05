#pragma once

#include "encoder/worker_launcher.hpp"

namespace playhead {

/// Keeps one `playhead-worker encode` process per slot of the encoder budget, and replaces those that exit.
///
/// The budget holds in the operating system: a slot's process is started only after its predecessor has been reaped,
/// and only with the slot's `flock`, which it keeps until it exits. So the workers of a host that has just been killed
/// count against the budget of the host that restarts in its data directory.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, const std::filesystem::path& data_directory, WorkerLauncher& launcher);

  /// Throws ErrorCode::encoder_failed if the slot has no process within the hang timeout.
  Task<std::shared_ptr<WorkerProcess>> acquire_worker(std::size_t slot, std::stop_token stop);

 private:
  struct Slot {
    bool is_supervised = false;
    std::shared_ptr<WorkerProcess> worker;
    std::string last_failure;
  };

  void start_supervision(std::size_t slot);
  Task<> supervise_slot(std::size_t slot);
  std::shared_ptr<WorkerProcess> start_worker(std::size_t slot, const FileDescriptor& lock);
  FileDescriptor lock_slot(std::size_t slot) const;

  EventLoop& loop_;
  std::filesystem::path lock_directory_;
  WorkerLauncher& launcher_;
  const EncoderOptions& options_;
  std::vector<Slot> slots_;
  Condition worker_started_;
};

}  // namespace playhead
