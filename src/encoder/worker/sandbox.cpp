#include "encoder/worker/sandbox.hpp"

#include <array>
#include <fstream>
#include <memory>

#include <sched.h>
#include <seccomp.h>
#include <sys/resource.h>
#include <unistd.h>

#include "core/error.hpp"

namespace playhead {
namespace {

/// Enough to decode 10-bit 4K video with several threads.
constexpr rlim_t memory_limit_bytes = rlim_t{4} << 30;
constexpr rlim_t descriptor_limit = 64;

// clang-format off
constexpr std::array allowed_system_calls{
    // Open descriptors.
    SCMP_SYS(close), SCMP_SYS(recvfrom), SCMP_SYS(sendto), SCMP_SYS(write), SCMP_SYS(writev),
    // UBSan probes an address by writing its contents to a pipe.
    SCMP_SYS(pipe2),
    // Memory.
    SCMP_SYS(brk), SCMP_SYS(madvise), SCMP_SYS(mmap), SCMP_SYS(mprotect), SCMP_SYS(mremap), SCMP_SYS(munmap),
    // Threads.
    SCMP_SYS(exit), SCMP_SYS(exit_group), SCMP_SYS(futex), SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(rseq),
    SCMP_SYS(sched_getaffinity), SCMP_SYS(sched_yield), SCMP_SYS(set_robust_list),
    // Signals.
    SCMP_SYS(restart_syscall), SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn),
    SCMP_SYS(sigaltstack),
    // Time, randomness, and the memory size by which qsort chooses its algorithm.
    SCMP_SYS(clock_gettime), SCMP_SYS(clock_nanosleep), SCMP_SYS(gettimeofday), SCMP_SYS(nanosleep),
    SCMP_SYS(getrandom), SCMP_SYS(sysinfo)};
// clang-format on

void check_seccomp_call(int result) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(), "cannot install the seccomp filter");
  }
}

/// The limit is relative to this size, because sanitizers reserve terabytes at start.
rlim_t get_data_size() {
  std::ifstream statistics("/proc/self/statm");
  std::array<rlim_t, 6> page_counts{};
  for (rlim_t& page_count : page_counts) {
    statistics >> page_count;
  }
  return page_counts.back() * ::getpagesize();
}

void set_resource_limit(int resource, rlim_t value) {
  rlimit limit{};
  check_system_call(::getrlimit(resource, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_cur, value);
  check_system_call(::setrlimit(resource, &limit), "setrlimit");
}

/// Other calls fail with ENOSYS, which also makes glibc replace clone3, whose flags a filter cannot read, with clone.
void install_system_call_filter() {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ERRNO(ENOSYS)),
                                                                 &seccomp_release);
  const auto allow = [&filter](int system_call, std::initializer_list<scmp_arg_cmp> conditions) {
    check_seccomp_call(
        seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, system_call, conditions.size(), conditions.begin()));
  };
  for (const int system_call : allowed_system_calls) {
    allow(system_call, {});
  }
  allow(SCMP_SYS(clone), {{.arg = 0, .op = SCMP_CMP_MASKED_EQ, .datum_a = CLONE_THREAD, .datum_b = CLONE_THREAD}});
  allow(SCMP_SYS(tgkill), {{.arg = 0, .op = SCMP_CMP_EQ, .datum_a = static_cast<scmp_datum_t>(::getpid())}});
  check_seccomp_call(seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1));
  check_seccomp_call(seccomp_load(filter.get()));
}

}  // namespace

void enter_sandbox() {
  set_resource_limit(RLIMIT_DATA, get_data_size() + memory_limit_bytes);
  set_resource_limit(RLIMIT_NOFILE, descriptor_limit);
  set_resource_limit(RLIMIT_CORE, 0);
  install_system_call_filter();
}

}  // namespace playhead
