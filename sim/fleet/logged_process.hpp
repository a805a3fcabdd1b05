#pragma once

#include "core/child_process.hpp"

namespace playhead::sim {

/// A restartable child process whose output accumulates in one file.
class LoggedProcess {
 public:
  LoggedProcess(ChildOptions options, std::filesystem::path log_path);

  /// Does nothing if the process has been started and not killed.
  void start();
  /// Does not wait for any effect.
  void send_signal(int signal) const;
  /// Returns once the process has exited.
  void kill() { child_.reset(); }
  /// Sends SIGTERM, and returns once the process has exited or been killed. Throws unless it succeeds.
  Task<> terminate(EventLoop& loop);
  /// Sends SIGSTOP or SIGCONT to the process and its children. A child that the process had stopped stays stopped.
  void set_paused(bool is_paused);

  std::optional<pid_t> get_pid() const { return child_ ? std::optional(child_->get_pid()) : std::nullopt; }
  const std::filesystem::path& get_log_path() const { return log_path_; }
  /// Throws if the process has exited without kill() or terminate().
  void check_not_exited();

 private:
  ChildOptions options_;
  std::filesystem::path log_path_;
  std::optional<ChildProcess> child_;
  std::vector<pid_t> paused_children_;
  bool is_terminating_ = false;
};

}  // namespace playhead::sim
