#include "job_queue_test.hpp"

namespace playhead {
namespace {

/// Like the x264 back end with burnt-in subtitles, it sends the audio and then loads a file beside the film.
struct FileLoadingWorker final : Worker {
  explicit FileLoadingWorker(EventLoop& host_loop) : loop(host_loop) {}

  Task<WorkerResult> run_job(WorkerJob job, std::stop_token /*stop*/) override {
    const auto renditions = job.request.get<EncodeRequest>().renditions;
    const RenditionBytes outputs{{renditions.front(), Bytes(std::string("audio"))},
                                 {renditions.back(), Bytes(std::string("video"))}};
    if (job.on_fragment) {
      job.on_fragment(renditions.front(), outputs.at(renditions.front()));
    }
    co_await loop.sleep_for(1ms);
    job.load_file(0);
    co_return WorkerResult{outputs};
  }
  void set_paused(bool /*is_paused*/) override {}
  void set_core_share(double /*core_count*/) override {}
  double get_progress() const override { return 0; }

  EventLoop& loop;
};

struct SingleWorkerPool final : WorkerPool {
  std::size_t get_slot_count() const override { return 1; }
  Task<std::shared_ptr<Worker>> acquire_worker(std::size_t /*slot*/, std::stop_token /*stop*/) override {
    co_return worker;
  }
  std::optional<SpareCpuTime> read_spare_cpu_time() override { return std::nullopt; }

  std::shared_ptr<Worker> worker;
};

Task<Bytes> load_subtitle_file() { co_return Bytes(std::string("subtitles")); }

struct FragmentVerificationTest : JobQueueTest {
  SegmentJob make_streamed_job(std::int64_t index) {
    SegmentJob job = make_job(index);
    job.on_fragment = [this](const RenditionId& rendition, const Bytes& fragment) {
      streamed[rendition] += fragment.view();
      ++fragment_count;
    };
    return job;
  }

  StartedJob start_streamed_job(std::int64_t index) { return queue->start_job(0, make_streamed_job(index)); }

  void expect_reference_streamed(std::int64_t index) {
    for (const auto& [rendition, expected] : encode_reference(film.content, index)) {
      EXPECT_TRUE(streamed[rendition] == expected.view()) << rendition.value;
    }
    EXPECT_EQ(fragment_count, 17) << "16 of the video and one of the audio";
  }

  std::map<RenditionId, std::string> streamed;
  int fragment_count = 0;
  SingleWorkerPool pool;
};

TEST_F(FragmentVerificationTest, AJobThatRunsAgainForAFileRepeatsNoFragment) {
  start_queue();
  source->verify_range(source->get_whole_range());
  pool.worker = std::make_shared<FileLoadingWorker>(loop);
  queue.emplace(JobDependencies{loop, local.sources, indexes, segments, *launcher}, pool, *remux_pool,
                get_nominal_cost);
  SegmentJob job = make_streamed_job(1);
  job.load_file = [](int /*file_index*/, Priority, const std::stop_token&) { return load_subtitle_file(); };
  ASSERT_TRUE(wait_for(queue->start_job(0, job).saved));
  EXPECT_EQ(streamed[job.companions.front()], "audio");
}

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
