#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include <unistd.h>

#include "core/event_loop.hpp"
#include "core/file.hpp"

namespace playhead {

struct ChildOptions {
  /// The first is the program, which is searched in PATH unless it contains a slash.
  std::vector<std::string> arguments;
  /// Maps each descriptor of the child to one of the parent. The child inherits no other; a standard stream that is
  /// not listed is /dev/null.
  std::map<int, int> descriptors = {{STDERR_FILENO, STDERR_FILENO}};
  /// The CPUs that the child may use; those of the parent if empty.
  std::vector<int> cpus;
  /// The whole environment as "NAME=value"; that of the parent if absent.
  std::optional<std::vector<std::string>> environment;
};

struct ExitStatus {
  int exit_code = 0;
  /// The signal that terminated the process, or 0 if it exited.
  int signal = 0;

  bool is_success() const { return exit_code == 0 && signal == 0; }
  std::string to_string() const;
};

/// A child process that never outlives its parent or this object, even when it is stopped or the parent gets SIGKILL.
/// Signals go through a pidfd, so they cannot reach another process that reuses the pid.
///
/// The kernel kills the child when the *thread* that started it exits, so start it on a long-lived thread.
class ChildProcess {
 public:
  /// Throws std::system_error if the program cannot be executed.
  explicit ChildProcess(const ChildOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills and reaps the child.
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  /// Does nothing once the child has exited.
  void send_signal(int signal) const;

  /// Blocks for up to `timeout`. Reaps the child and returns its status if it has exited.
  std::optional<ExitStatus> poll_exit(Duration timeout = {});
  /// Reaps the child when it exits. This object must outlive the task.
  Task<ExitStatus> wait_for_exit(EventLoop& loop, std::stop_token stop = {});
  /// Blocks until the child has exited, and reaps it.
  ExitStatus wait_for_exit();

 private:
  pid_t pid_ = 0;
  FileDescriptor pidfd_;
  std::optional<ExitStatus> exit_status_;
};

/// Runs a child to its end and returns its standard output. Throws ErrorCode::internal unless it succeeds.
std::string capture_output(ChildOptions options);

/// Returns the CPUs in the affinity mask of the calling thread.
std::vector<int> list_allowed_cpus();

}  // namespace playhead
