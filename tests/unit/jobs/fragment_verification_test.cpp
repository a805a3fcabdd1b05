#include "job_queue_test.hpp"

namespace playhead {
namespace {

struct FragmentVerificationTest : JobQueueTest {
  StartedJob start_streamed_job(std::int64_t index) {
    SegmentJob job = make_job(index);
    job.on_fragment = [this](const RenditionId& rendition, const Bytes& fragment) {
      streamed[rendition] += fragment.view();
      ++fragment_count;
    };
    return queue->start_job(0, job);
  }

  void expect_reference_streamed(std::int64_t index) {
    for (const auto& [rendition, expected] : encode_reference(film.content, index)) {
      EXPECT_TRUE(streamed[rendition] == expected.view()) << rendition.value;
    }
    EXPECT_EQ(fragment_count, 17) << "16 of the video and one of the audio";
  }

  std::map<RenditionId, std::string> streamed;
  int fragment_count = 0;
};

TEST_F(FragmentVerificationTest, FragmentsOfVerifiedSourceAreTheSavedBytes) {
  start_queue();
  source->verify_range(source->get_whole_range());
  ASSERT_TRUE(wait_for(start_streamed_job(1).saved));
  expect_reference_saved(1);
  expect_reference_streamed(1);
}

TEST_F(FragmentVerificationTest, NoFragmentLeavesBeforeEveryReadIsVerified) {
  start_queue();
  source->receive_range(get_range(1));
  const auto job = start_streamed_job(1);
  wait_for(job.encoded);
  source->verify_range({0, get_range(1).end - 1});
  run_for(50ms);
  EXPECT_EQ(fragment_count, 0);

  source->verify_range(get_range(1));
  wait_until([&] { return fragment_count == 17; });
  expect_reference_streamed(1);
}

TEST_F(FragmentVerificationTest, NoFragmentLeavesThatACorruptByteMayHaveInfluenced) {
  start_queue();
  source->corrupt_range({100, 101});
  source->receive_range(get_range(1));
  source->verify_range({get_range(1).end, film.media.source_size});
  // The later jobs continue the decoder that has read the corrupt byte.
  std::vector<StartedJob> jobs;
  for (const std::int64_t index : {1, 2, 3}) {
    wait_for(jobs.emplace_back(start_streamed_job(index)).encoded);
  }
  source->verify_range(get_range(1));
  for (const auto& job : jobs) {
    EXPECT_FALSE(wait_for(job.saved));
  }
  run_for(50ms);
  EXPECT_EQ(fragment_count, 0);
}

}  // namespace
}  // namespace playhead
