#include "job_queue_test.hpp"

namespace playhead {
namespace {

struct RemuxPoolTest : JobQueueTest {
  RemuxPoolTest() { start_queue(); }

  Future<OmittedTracks> request_job(std::int64_t index, Urgency urgency, std::stop_token stop = {}) {
    SegmentJob job = make_job(index);
    job.priority = {urgency, loop.now()};
    return start_task(loop, queue->run_remux_job(job, std::move(stop)));
  }
};

TEST_F(RemuxPoolTest, BlockedJobsGiveUpTheirProcessesAndFinishWhenTheirBytesArrive) {
  std::vector<Future<OmittedTracks>> blocked;
  for (const std::int64_t index : {2, 4}) {
    source->verify_range({get_range(index).begin, get_range(index).end - 1});
    blocked.push_back(request_job(index, Urgency::waiting));
  }
  wait_until(
      [this] { return list_children().size() == encoder_pool->get_slot_count() + remux_pool->get_slot_count(); });
  const std::vector<pid_t> workers = list_children();

  source->verify_range(get_range(0));
  wait_for(request_job(0, Urgency::speculative));
  expect_reference_saved(0);

  source->verify_range(source->get_whole_range());
  for (const Future<OmittedTracks>& job : blocked) {
    EXPECT_THAT(wait_for(job), testing::IsEmpty());
  }
  expect_reference_saved(2);
  expect_reference_saved(4);
  EXPECT_EQ(list_children(), workers);
}

TEST_F(RemuxPoolTest, JobHasTheHighestPriorityOfItsCallersAndEndsWithTheLast) {
  const auto wait_for_urgency = [this](Urgency urgency) {
    wait_until([&] { return !source->demands.empty() && source->demands.back().urgency == urgency; });
  };
  const std::stop_source backfill;
  const std::stop_source viewer;
  request_job(0, Urgency::speculative, backfill.get_token());
  wait_for_urgency(Urgency::speculative);
  request_job(0, Urgency::playback, viewer.get_token());
  wait_for_urgency(Urgency::playback);
  viewer.request_stop();
  wait_for_urgency(Urgency::speculative);

  backfill.request_stop();
  run_for(50ms);
  source->verify_range(source->get_whole_range());
  wait_for(request_job(2, Urgency::speculative));
  EXPECT_FALSE(segments.saved.contains(make_job(0).key));
  wait_for(request_job(0, Urgency::speculative));
  expect_reference_saved(0);
}

TEST_F(RemuxPoolTest, WorkerGetsNoUnverifiedByte) {
  source->corrupt_range({100, 101});
  source->receive_range(get_range(0));
  const auto job = request_job(0, Urgency::waiting);
  run_for(100ms);
  source->verify_range(get_range(0));
  wait_for(job);
  expect_reference_saved(0);
}

}  // namespace
}  // namespace playhead
