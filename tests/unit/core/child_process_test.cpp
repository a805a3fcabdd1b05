#include "core/child_process.hpp"

#include <csignal>
#include <thread>

#include <fcntl.h>
#include <sys/wait.h>

#include "core/future.hpp"
#include "support/error_matchers.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {
namespace {

ChildOptions make_shell_command(const std::string& script) { return {.arguments = {"sh", "-c", script}}; }

TEST(ChildProcess, ReportsExitCodeAndSignal) {
  EXPECT_EQ(ChildProcess(make_shell_command("exit 7")).wait_for_exit().exit_code, 7);
  EXPECT_EQ(ChildProcess(make_shell_command("kill -TERM $$")).wait_for_exit().signal, SIGTERM);
  EXPECT_THAT([] { capture_output(make_shell_command("exit 1")); }, throws_error(ErrorCode::internal));
}

TEST(ChildProcess, NamesAMissingProgram) {
  EXPECT_THAT([] { ChildProcess({.arguments = {"/missing/program"}}); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("/missing/program: No such file")));
}

TEST(ChildProcess, AppliesEnvironmentAndAffinity) {
  EXPECT_EQ(capture_output({.arguments = {"env"}, .environment = {{"NAME=value"}}}), "NAME=value\n");
  const int cpu = list_allowed_cpus().back();
  EXPECT_EQ(capture_output({.arguments = {"grep", "Cpus_allowed_list", "/proc/self/status"}, .cpus = {cpu}}),
            fmt::format("Cpus_allowed_list:\t{}\n", cpu));
}

TEST(ChildProcess, InheritsOnlyTheListedDescriptorsEvenIfTheyAreSwapped) {
  const TemporaryDirectory directory;
  const FileDescriptor first = open_file(directory.get_path() / "first", O_RDWR | O_CREAT);
  const FileDescriptor second = open_file(directory.get_path() / "second", O_RDWR | O_CREAT);
  const FileDescriptor unlisted(::dup(open_file(directory.get_path() / "unlisted", O_RDWR | O_CREAT).get()));

  const std::string listing =
      capture_output({.arguments = {"ls", "-l", "/proc/self/fd/"},
                      .descriptors = {{first.get(), second.get()}, {second.get(), first.get()}}});

  EXPECT_THAT(listing, testing::HasSubstr(fmt::format(" {} -> {}/second", first.get(), directory.get_path().string())));
  EXPECT_THAT(listing, testing::HasSubstr(fmt::format(" {} -> {}/first", second.get(), directory.get_path().string())));
  EXPECT_THAT(listing, testing::Not(testing::HasSubstr("unlisted")));
}

TEST(ChildProcess, StoppedChildDiesWithTheThreadThatStartedIt) {
  std::optional<ChildProcess> child;
  std::thread([&child] {
    child.emplace(ChildOptions{.arguments = {"sleep", "600"}});
    child->send_signal(SIGSTOP);
    ::waitpid(child->get_pid(), nullptr, WUNTRACED);
  }).join();
  EXPECT_EQ(child->poll_exit(60s).value().signal, SIGKILL);
}

TEST(ChildProcess, DestructorReapsTheChildAfterACancelledWait) {
  EventLoop loop;
  std::optional<ChildProcess> child(ChildOptions{.arguments = {"sleep", "600"}});
  const pid_t pid = child->get_pid();
  const std::stop_source cancellation;
  cancellation.request_stop();
  EXPECT_THAT([&] { run_until_complete(loop, child->wait_for_exit(loop, cancellation.get_token())); },
              throws_error(ErrorCode::cancelled));
  EXPECT_FALSE(child->poll_exit());

  child.reset();
  EXPECT_EQ(::waitpid(pid, nullptr, WNOHANG), -1);
}

}  // namespace
}  // namespace playhead
