#include "sim/fleet/logged_process.hpp"

#include <csignal>

#include <fcntl.h>

#include "core/error.hpp"
#include "sim/fleet/procfs.hpp"

namespace playhead::sim {

LoggedProcess::LoggedProcess(ChildOptions options, std::filesystem::path log_path)
    : options_(std::move(options)), log_path_(std::move(log_path)) {
  write_file(log_path_, "");
}

void LoggedProcess::start() {
  if (!child_) {
    const FileDescriptor log = open_file(log_path_, O_WRONLY | O_APPEND);
    options_.descriptors = {{STDOUT_FILENO, log.get()}, {STDERR_FILENO, log.get()}};
    child_.emplace(options_);
    paused_children_.clear();
    is_terminating_ = false;
  }
}

void LoggedProcess::send_signal(int signal) const {
  if (child_) {
    child_->send_signal(signal);
  }
}

Task<> LoggedProcess::terminate(EventLoop& loop) {
  is_terminating_ = true;
  send_signal(SIGTERM);
  for (; child_ && is_terminating_; co_await loop.sleep_for(20ms)) {
    if (const std::optional<ExitStatus> status = child_->poll_exit()) {
      is_terminating_ = status->is_success();
      check_not_exited();
      child_.reset();
    }
  }
}

void LoggedProcess::set_paused(bool is_paused) {
  if (!child_) {
    return;
  }
  if (!is_paused) {
    for (const pid_t pid : std::exchange(paused_children_, {})) {
      ::kill(pid, SIGCONT);
    }
    child_->send_signal(SIGCONT);
    return;
  }
  child_->send_signal(SIGSTOP);
  for (const pid_t pid : list_child_processes(child_->get_pid())) {
    if (const auto status = read_process_status(pid); status && status->state != 'T') {
      paused_children_.push_back(pid);
      ::kill(pid, SIGSTOP);
    }
  }
}

void LoggedProcess::check_not_exited() {
  if (const auto status = child_ && !is_terminating_ ? child_->poll_exit() : std::nullopt) {
    throw Error(ErrorCode::internal, fmt::format("{} ended unexpectedly ({}); see {}", options_.arguments.front(),
                                                 status->to_string(), log_path_.string()));
  }
}

}  // namespace playhead::sim
