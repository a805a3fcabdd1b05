#include "encoder/worker/sandbox.hpp"

#include <csignal>
#include <future>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "core/file.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {
namespace {

/// Runs `operation`, which returns whether it succeeded, in a sandboxed copy of this process.
void expect_in_sandbox(const std::function<bool()>& operation, bool expected_success) {
  EXPECT_EXIT(
      {
        enter_sandbox();
        std::_Exit(operation() == expected_success ? EXIT_SUCCESS : EXIT_FAILURE);
      },
      testing::ExitedWithCode(EXIT_SUCCESS), "");
}

TEST(SandboxDeathTest, DeniesOpeningTheSecretFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path secret_file = directory.get_path() / "secret";
  write_file(secret_file, "value");
  expect_in_sandbox([&] { return ::open(secret_file.c_str(), O_RDONLY) >= 0; }, false);
}

TEST(SandboxDeathTest, DeniesSocketsProcessesAndSignals) {
  expect_in_sandbox([] { return ::socket(AF_INET, SOCK_STREAM, 0) >= 0; }, false);
  expect_in_sandbox([] { return ::fork() >= 0; }, false);
  expect_in_sandbox([test_pid = ::getpid()] { return ::tgkill(test_pid, test_pid, 0) == 0; }, false);
}

TEST(SandboxDeathTest, LimitsMemory) {
  const auto map_memory = [](std::size_t size) {
    return ::mmap(nullptr, size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
  };
  expect_in_sandbox([&] { return map_memory(3UL << 30); }, true);
  expect_in_sandbox([&] { return map_memory(5UL << 30); }, false);
}

TEST(SandboxDeathTest, AllowsThreads) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  expect_in_sandbox([] { return std::async(std::launch::async, [] { return true; }).get(); }, true);
}

}  // namespace
}  // namespace playhead
