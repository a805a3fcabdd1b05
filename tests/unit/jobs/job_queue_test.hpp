#pragma once

#include "encoder/cost_model.hpp"
#include "encoder/worker/jobs.hpp"
#include "jobs/segment_job_queue.hpp"
#include "support/memory_source_reader.hpp"
#include "support/production_fakes.hpp"
#include "support/real_time_test.hpp"
#include "support/uniform_film.hpp"

namespace playhead {

/// A queue with real worker processes that reads its source from another host.
struct JobQueueTest : RealTimeTest {
  struct Host {
    Host(JobQueueTest& test, const std::string& name)
        : rpc(test.network.add_host(test.loop, HostId(name))), sources(*rpc, swarm) {}

    std::unique_ptr<Rpc> rpc;
    FakeSwarm swarm;
    SourceService sources;
  };

  ~JobQueueTest() override { loop.shut_down(); }

  void start_queue() {
    profile = query_encoder_profile(options);
    indexes.media = std::make_shared<MediaIndex>(film.media);
    source = owner.swarm.sources[film_id] = std::make_shared<FakeFilmSource>(loop, film.content);
    launcher.emplace(loop, options, profile);
    encoder_pool.emplace(loop, directory.get_path(), *launcher, ProcessPool::Kind::encoder);
    // The remux pool starts its workers on demand, so that tests of the encoder pool see no other child process.
    remux_options = options;
    remux_options.prestart_workers = false;
    remux_pool.emplace(loop, directory.get_path(), remux_launcher.emplace(loop, remux_options, profile),
                       ProcessPool::Kind::remux);
    queue.emplace(JobDependencies{loop, local.sources, indexes, segments, *launcher}, *encoder_pool, *remux_pool,
                  get_nominal_cost);
  }

  SegmentJob make_job(std::int64_t index) const {
    return {{{film_id, profile, film.media.info.renditions.front().id}, SegmentIndex(index)},
            {film.media.info.renditions.back().id},
            HostId("owner")};
  }

  StartedJob start_job(std::int64_t index) { return queue->start_job(0, make_job(index)); }

  /// Starts a job, and waits until it has used the first half of its source, unverified, and blocks.
  StartedJob start_blocked_job(std::int64_t index) {
    const ByteRange range = get_range(index);
    source->receive_range({range.begin, range.begin + range.size() / 2});
    source->demands.clear();
    const auto job = start_job(index);
    wait_until([&] { return source->demands.size() > 1 && queue->get_slot_status(0).is_waiting_for_source; });
    return job;
  }

  ByteRange get_range(std::int64_t index) const { return film.media.segments.at(index).range; }

  /// Returns the segment and its audio as a fresh encoder in this process makes them from `content`.
  RenditionBytes encode_reference(std::string_view content, std::int64_t index) const {
    MemorySourceReader reader(content);
    EncodeMonitor monitor;
    const SegmentJob job = make_job(index);
    return make_backend(options.backend)
        ->open_film(film.media, reader)
        ->encode_segment(job.key.index, {job.companions.front(), job.key.track.rendition}, monitor);
  }

  void expect_reference_saved(std::int64_t index) {
    for (const auto& [rendition, expected] : encode_reference(film.content, index)) {
      EXPECT_TRUE(segments.saved.at({{film_id, profile, rendition}, SegmentIndex(index)}) == expected)
          << rendition.value << " segment " << index;
    }
  }

  void expect_job_saves_reference(std::int64_t index) {
    source->verify_range(source->get_whole_range());
    ASSERT_TRUE(wait_for(start_job(index).saved));
    expect_reference_saved(index);
  }

  UniformFilm film;
  FilmId film_id{"film"};
  ProfileId profile;
  Host local{*this, "local"};
  Host owner{*this, "owner"};
  Host runner_up{*this, "runner-up"};
  std::shared_ptr<FakeFilmSource> source;
  FakeIndexes indexes;
  FakeSegments segments;
  std::optional<WorkerLauncher> launcher;
  EncoderOptions remux_options;
  std::optional<WorkerLauncher> remux_launcher;
  std::optional<ProcessPool> encoder_pool;
  std::optional<ProcessPool> remux_pool;
  std::optional<SegmentJobQueue> queue;
};

}  // namespace playhead
