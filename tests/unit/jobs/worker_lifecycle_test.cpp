#include <csignal>

#include <sys/file.h>

#include "job_queue_test.hpp"

namespace playhead {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using WorkerLifecycleTest = JobQueueTest;

std::string read_process_file(pid_t pid, std::string_view name) {
  return read_file(fmt::format("/proc/{}/{}", pid, name));
}

TEST_F(WorkerLifecycleTest, PrestartedWorkersAreReusedAcrossJobsAndFilms) {
  options.budget = 3;
  start_queue();
  wait_until([] { return list_children().size() == 3; });
  const std::vector<pid_t> workers = list_children();

  for (const std::string name : {"a", "b", "c", "d", "e", "a"}) {
    film_id = FilmId(name);
    film.content[0] = name[0];
    source = owner.swarm.sources[film_id] = std::make_shared<FakeFilmSource>(loop, film.content);
    expect_job_saves_reference(0);
  }
  EXPECT_EQ(list_children(), workers);
}

TEST_F(WorkerLifecycleTest, AWorkerStartsOnlyWhenNeededAndOnlyWithTheSlotLock) {
  options.prestart_workers = false;
  start_queue();
  run_for(50ms);
  EXPECT_THAT(list_children(), IsEmpty());

  std::filesystem::create_directory(directory.get_path() / "encoder-slots");
  const FileDescriptor lock = open_file(directory.get_path() / "encoder-slots/0.lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(::flock(lock.get(), LOCK_EX | LOCK_NB), 0);
  source->verify_range(get_range(0));
  const auto job = start_job(0);
  run_for(200ms);
  EXPECT_THAT(list_children(), IsEmpty());

  ::flock(lock.get(), LOCK_UN);
  EXPECT_TRUE(wait_for(job.saved));
  EXPECT_EQ(::flock(lock.get(), LOCK_EX | LOCK_NB), -1);
  ::kill(list_children().at(0), SIGKILL);
  EXPECT_EQ(::flock(lock.get(), LOCK_EX), 0);
}

TEST_F(WorkerLifecycleTest, ASlotGetsANewWorkerAfterItsSupervisorHasThrown) {
  start_queue();
  expect_job_saves_reference(0);
  failing_task = "encoder.supervise_slot";
  ::kill(list_children().at(0), SIGKILL);
  wait_until([this] { return failing_task.empty(); });

  expect_job_saves_reference(1);
}

TEST_F(WorkerLifecycleTest, AWorkerIsSandboxedAndInheritsNothing) {
  ::setenv("PLAYHEAD_TOKEN", "secret", 1);
  const FileDescriptor inheritable(::fcntl(STDERR_FILENO, F_DUPFD, 10));
  start_queue();
  expect_job_saves_reference(0);

  const pid_t worker = list_children().at(0);
  EXPECT_THAT(read_process_file(worker, "environ"), testing::Not(HasSubstr("secret")));
  EXPECT_THAT(read_process_file(worker, "status"), HasSubstr("Seccomp:\t2"));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", worker))), 5);
}

TEST_F(WorkerLifecycleTest, KilledWorkersAreReplacedAndNeverBlameTheSource) {
  start_queue();
  source->verify_range({0, get_range(0).size() / 2});
  for (int attempt = 0; attempt < 4; ++attempt) {
    const auto job = start_blocked_job(0);
    ASSERT_EQ(list_children().size(), 1);
    ::kill(list_children().at(0), SIGKILL);
    EXPECT_THAT([&] { wait_for(job.saved); }, throws_error(ErrorCode::encoder_failed));
  }
  expect_job_saves_reference(0);
}

TEST_F(WorkerLifecycleTest, AHungWorkerIsReplacedButAWaitingOrPausedOneIsNot) {
  start_queue();
  const auto job = start_blocked_job(0);
  const pid_t worker = list_children().at(0);
  options.hang_timeout = 100ms;
  run_for(300ms);
  queue->set_paused(0, true);
  wait_until([&] { return read_process_file(worker, "status").find("stopped") != std::string::npos; });
  source->verify_range(source->get_whole_range());
  run_for(300ms);
  EXPECT_FALSE(job.encoded.is_ready());
  options.hang_timeout = timeout;
  queue->set_paused(0, false);
  EXPECT_TRUE(wait_for(job.saved));

  options.hang_timeout = 100ms;
  ::kill(worker, SIGSTOP);
  EXPECT_THAT([&] { wait_for(start_job(1).encoded); }, throws_error(ErrorCode::encoder_failed));
  options.hang_timeout = timeout;
  expect_job_saves_reference(1);
  EXPECT_THAT(list_children(), testing::ElementsAre(testing::Ne(worker)));
}

TEST_F(WorkerLifecycleTest, CancellationKeepsTheWorkerInEveryState) {
  options.backend.simulated_cost = "sleep";
  options.cores = 1;
  start_queue();
  const auto expect_cancellation = [this](const StartedJob& job) {
    queue->cancel_job(0);
    EXPECT_THAT([&] { wait_for(job.encoded); }, throws_error(ErrorCode::cancelled));
    EXPECT_THAT([&] { wait_for(job.saved); }, throws_error(ErrorCode::cancelled));
  };
  expect_cancellation(start_blocked_job(0));
  const std::vector<pid_t> workers = list_children();

  source->verify_range(source->get_whole_range());
  expect_cancellation(start_job(0));
  for (const bool is_paused : {false, true}) {
    const auto job = start_job(0);
    wait_until([&] { return queue->get_slot_status(0).progress > 0; });
    queue->set_paused(0, is_paused);
    expect_cancellation(job);
  }
  EXPECT_THAT(segments.saved, IsEmpty());
  expect_job_saves_reference(0);
  EXPECT_EQ(list_children(), workers);
}

TEST_F(WorkerLifecycleTest, SleepingWorkersShareTheModelledCores) {
  options.backend.simulated_cost = "sleep";
  options.budget = 3;
  options.cores = 3;
  start_queue();
  source->verify_range(source->get_whole_range());
  const TimePoint start_time = loop.now();

  Duration cpu_time{};
  for (const auto& job : {start_job(0), queue->start_job(1, make_job(2)), queue->start_job(2, make_job(4))}) {
    cpu_time += wait_for(job.encoded);
  }

  EXPECT_GT(to_seconds(cpu_time), 3 * 2 * 0.7);
  EXPECT_GT(to_seconds(loop.now() - start_time), 0.85 * to_seconds(cpu_time) / options.cores);
}

}  // namespace
}  // namespace playhead
