#include "core/child_process.hpp"

#include <array>
#include <csignal>
#include <cstring>

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "core/descriptor_wait.hpp"
#include "core/error.hpp"

namespace playhead {
namespace {

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](const auto& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

/// Allocates everything in the parent, because the child may only make system calls between vfork and exec.
class Launcher {
 public:
  explicit Launcher(const ChildOptions& options) : arguments_(make_pointer_array(options.arguments)) {
    if (options.environment) {
      environment_ = make_pointer_array(*options.environment);
    }
    for (const int cpu : options.cpus) {
      CPU_SET(cpu, &cpus_);
    }
    duplicate_descriptors(options.descriptors);
  }

  /// Unlike fork, vfork copies no page tables, so its cost does not grow with the parent's memory.
  pid_t start_child() const {
    sigset_t all_signals;
    sigset_t previous_mask;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    const pid_t pid = ::vfork();  // NOLINT(bugprone-unsafe-functions)
    if (pid == 0) {
      run_child();
    }
    ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
    return check_system_call(pid, "vfork");
  }

  /// Returns the errno with which the child failed, or 0 once it runs the program.
  int read_child_errno() {
    errno_writer_ = {};
    int child_errno = 0;
    check_system_call(TEMP_FAILURE_RETRY(::read(errno_reader_.get(), &child_errno, sizeof child_errno)), "read");
    return child_errno;
  }

 private:
  /// The duplicates are numbered above every target, so that no dup2 in the child overwrites a later source.
  void duplicate_descriptors(std::map<int, int> descriptors) {
    const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      descriptors.try_emplace(stream, null_device.get());
    }
    const auto duplicate = [minimum = descriptors.rbegin()->first + 1](int source) {
      return FileDescriptor(check_system_call(::fcntl(source, F_DUPFD_CLOEXEC, minimum), "fcntl"));
    };
    for (const auto& [target, source] : descriptors) {
      descriptors_.emplace(target, duplicate(source));
    }
    std::array<int, 2> pipe_ends{};
    check_system_call(::pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
    errno_reader_ = FileDescriptor(pipe_ends[0]);
    errno_writer_ = duplicate(FileDescriptor(pipe_ends[1]).get());
  }

  [[noreturn]] void run_child() const {
    if (configure_child()) {
      ::execvpe(arguments_.front(), arguments_.data(), environment_.empty() ? environ : environment_.data());
    }
    std::ignore = ::write(errno_writer_.get(), &errno, sizeof(int));
    ::_exit(EXIT_FAILURE);
  }

  bool configure_child() const {
    for (int signal = 1; signal < NSIG; ++signal) {
      std::ignore = std::signal(signal, SIG_DFL);
    }
    const sigset_t no_signals{};
    const auto install = [](const auto& entry) { return ::dup2(entry.second.get(), entry.first) >= 0; };
    // The parent may have died before prctl took effect.
    return ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_pid_ &&
           ::close_range(0, ~0U, CLOSE_RANGE_CLOEXEC) == 0 && std::ranges::all_of(descriptors_, install) &&
           (CPU_COUNT(&cpus_) == 0 || ::sched_setaffinity(0, sizeof cpus_, &cpus_) == 0) &&
           ::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0;
  }

  std::vector<char*> arguments_;
  std::vector<char*> environment_;
  cpu_set_t cpus_{};
  std::map<int, FileDescriptor> descriptors_;
  FileDescriptor errno_reader_;
  FileDescriptor errno_writer_;
  pid_t parent_pid_ = ::getpid();
};

}  // namespace

std::string ExitStatus::to_string() const {
  return signal == 0 ? fmt::format("exit code {}", exit_code)
                     : fmt::format("signal {} ({})", signal, ::strsignal(signal));
}

ChildProcess::ChildProcess(const ChildOptions& options) {
  Launcher launcher(options);
  pid_ = launcher.start_child();
  int error_number = launcher.read_child_errno();
  if (error_number == 0) {
    pidfd_ = FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    error_number = errno;
  }
  if (pidfd_.get() < 0) {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
    throw std::system_error(error_number, std::generic_category(), "cannot start " + options.arguments.front());
  }
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal) const { ::syscall(SYS_pidfd_send_signal, pidfd_.get(), signal, nullptr, 0); }

std::optional<ExitStatus> ChildProcess::poll_exit(Duration timeout) {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  const auto timeout_ms = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  if (check_system_call(TEMP_FAILURE_RETRY(::poll(&request, 1, timeout_ms)), "poll") == 0) {
    return std::nullopt;
  }
  return wait_for_exit();
}

Task<ExitStatus> ChildProcess::wait_for_exit(EventLoop& loop, std::stop_token stop) {
  co_await wait_for_descriptor(loop, pidfd_.get(), Readiness::readable, no_deadline, std::move(stop));
  co_return wait_for_exit();
}

ExitStatus ChildProcess::wait_for_exit() {
  if (!exit_status_) {
    siginfo_t info{};
    check_system_call(TEMP_FAILURE_RETRY(::waitid(P_PID, pid_, &info, WEXITED)), "waitid");
    exit_status_ =
        info.si_code == CLD_EXITED ? ExitStatus{.exit_code = info.si_status} : ExitStatus{.signal = info.si_status};
  }
  return *exit_status_;
}

std::string capture_output(ChildOptions options) {
  const FileDescriptor output(check_system_call(::memfd_create("output", MFD_CLOEXEC), "memfd_create"));
  options.descriptors[STDOUT_FILENO] = output.get();
  if (const ExitStatus status = ChildProcess(options).wait_for_exit(); !status.is_success()) {
    throw Error(ErrorCode::internal, fmt::format("{} ended with {}", options.arguments.front(), status.to_string()));
  }
  return read_file(fmt::format("/proc/self/fd/{}", output.get()));
}

std::vector<int> list_allowed_cpus() {
  cpu_set_t mask{};
  check_system_call(::sched_getaffinity(0, sizeof mask, &mask), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

}  // namespace playhead
