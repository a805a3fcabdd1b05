// A library for LD_PRELOAD that makes fsync() take longer. The delay is the size, in milliseconds, of the file that
// PLAYHEAD_SIM_SYNC_DELAY_FILE names, so the simulator can change it while the host runs.

#include <cstdlib>
#include <ctime>

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  const char* path = std::getenv("PLAYHEAD_SIM_SYNC_DELAY_FILE");  // NOLINT(concurrency-mt-unsafe)
  if (struct stat status{}; path != nullptr && ::stat(path, &status) == 0 && status.st_size > 0) {
    const timespec delay{status.st_size / 1000, status.st_size % 1000 * 1'000'000};
    ::nanosleep(&delay, nullptr);
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
