#include <csignal>

#include "job_queue_test.hpp"

namespace playhead {
namespace {

using VerificationTest = JobQueueTest;

TEST_F(VerificationTest, EncodesAheadOfVerificationAndPublishesAfterIt) {
  start_queue();
  const auto job = start_blocked_job(1);
  source->receive_range(get_range(1));
  wait_for(job.encoded);
  source->verify_range({0, get_range(1).end - 1});
  run_for(50ms);
  EXPECT_THAT(segments.saved, testing::IsEmpty());

  source->verify_range(get_range(1));
  ASSERT_TRUE(wait_for(job.saved));
  expect_reference_saved(1);
  EXPECT_THAT(segments.publication_order, testing::ElementsAre("audio-0", "1080p"));
}

TEST_F(VerificationTest, DiscardsOutputsThatOneCorruptByteWentInto) {
  start_queue();
  source->corrupt_range({100, 101});
  source->receive_range(get_range(0));
  const auto job = start_job(0);
  wait_for(job.encoded);
  source->verify_range(get_range(0));

  EXPECT_FALSE(wait_for(job.saved));
  EXPECT_THAT(segments.saved, testing::IsEmpty());
  expect_job_saves_reference(0);
}

TEST_F(VerificationTest, DiscardsTheSuccessorsOfACorruptSegmentButNotAJobThatStartsAfresh) {
  start_queue();
  source->corrupt_range({100, 101});
  source->receive_range(get_range(1));
  source->verify_range({get_range(1).end, film.media.source_size});
  std::vector<StartedJob> jobs;
  for (const std::int64_t index : {1, 2, 3}) {
    wait_for(jobs.emplace_back(start_job(index)).encoded);
  }
  EXPECT_TRUE(wait_for(start_job(6).saved));

  source->verify_range(get_range(1));
  for (const auto& job : jobs) {
    EXPECT_FALSE(wait_for(job.saved));
  }
}

TEST_F(VerificationTest, VerifiedReadsOnlyKeepsCorruptBytesFromTheWorker) {
  options.verified_reads_only = true;
  start_queue();
  source->corrupt_range({100, 101});
  source->receive_range(get_range(0));
  const auto job = start_job(0);
  wait_until([&] { return queue->get_slot_status(0).is_waiting_for_source && !source->demands.empty(); });
  source->verify_range(get_range(0));

  ASSERT_TRUE(wait_for(job.saved));
  expect_reference_saved(0);
}

TEST_F(VerificationTest, CrashesOnCorruptBytesDoNotMarkTheSourceAsDamaged) {
  start_queue();
  source->corrupt_range({100, 101});
  std::vector<StartedJob> jobs;
  for (int attempt = 0; attempt < 4; ++attempt) {
    jobs.push_back(start_blocked_job(0));
    ::kill(list_children().at(0), SIGABRT);
    wait_for(jobs.back().encoded);
  }
  source->verify_range(get_range(0));

  for (const auto& job : jobs) {
    EXPECT_FALSE(wait_for(job.saved));
  }
  expect_job_saves_reference(0);
}

TEST_F(VerificationTest, CrashesOnVerifiedBytesDoNotMarkTheSegmentAsDamaged) {
  start_queue();
  source->verify_range({0, get_range(0).size() / 2});
  for (int attempt = 0; attempt < 4; ++attempt) {
    const auto job = start_blocked_job(0);
    ::kill(list_children().at(0), SIGABRT);
    EXPECT_THAT([&] { wait_for(job.encoded); }, throws_error(ErrorCode::encoder_failed));
  }
  // A companion may have been the cause.
  source->verify_range(source->get_whole_range());
  EXPECT_THAT(wait_for(start_job(0).saved), testing::Optional(testing::ElementsAre(RenditionId("audio-0"))));
  SegmentJob audio = make_job(0);
  audio.key.track.rendition = std::exchange(audio.companions, {}).front();
  wait_for(start_task(loop, queue->run_remux_job(audio, {})));
  expect_reference_saved(0);
}

TEST_F(VerificationTest, AJobKeepsItsProgressAndVerifiesAtTheNewOwner) {
  start_queue();
  const auto job = start_blocked_job(0);

  SegmentJob update = make_job(0);
  update.source_host = HostId("runner-up");
  queue->update_job(update);
  run_for(100ms);

  const auto new_source = runner_up.swarm.sources[film_id] = std::make_shared<FakeFilmSource>(loop, film.content);
  new_source->verify_range(get_range(0));

  ASSERT_TRUE(wait_for(job.saved));
  expect_reference_saved(0);
  EXPECT_EQ(new_source->demands.front().range.begin, get_range(0).size() / 2);
}

TEST_F(VerificationTest, ANewUrgencyReachesAPendingReadAndAPendingVerification) {
  start_queue();
  const auto expect_urgency_applied = [this](Urgency urgency) {
    SegmentJob update = make_job(0);
    update.priority.urgency = urgency;
    queue->update_job(update);
    EXPECT_NO_THROW(wait_until([&] { return source->demands.back().urgency == urgency; }));
  };
  const auto job = start_blocked_job(0);
  expect_urgency_applied(Urgency::waiting);
  source->receive_range(get_range(0));
  wait_for(job.encoded);
  expect_urgency_applied(Urgency::speculative);
}

TEST_F(VerificationTest, ReportsAFullDiskAndAnotherProfile) {
  start_queue();
  source->verify_range(get_range(0));
  segments.is_full = true;
  EXPECT_THAT([&] { wait_for(start_job(0).saved); }, throws_error(ErrorCode::disk_full));
  profile = ProfileId("other");
  EXPECT_THAT([&] { wait_for(start_job(0).encoded); }, throws_error(ErrorCode::profile_mismatch));
}

}  // namespace
}  // namespace playhead
