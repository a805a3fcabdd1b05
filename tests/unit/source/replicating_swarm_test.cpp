#include "source/replicating_swarm.hpp"

#include <gmock/gmock.h>

#include "core/hash.hpp"
#include "store/source_chunks.hpp"
#include "support/production_fakes.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct ReplicatingSwarmTest : testing::Test {
  ReplicatingSwarmTest() {
    for (std::size_t offset = 0; offset < content.size(); ++offset) {
      content[offset] = static_cast<char>(offset % 251);
    }
  }
  ~ReplicatingSwarmTest() override { loop.shut_down(); }

  /// Opens the film as a new owner does, whose swarm has supplied nothing.
  void open_source() {
    source.reset();
    swarm.sources[film] = peers = std::make_shared<FakeFilmSource>(loop, content);
    source = replicating_swarm.open_source(film, {});
  }

  void replicate_range(ByteRange range) {
    open_source();
    peers->verify_range(range);
    time.advance(5s);
  }

  Future<SourceChunk> start_read(ByteRange range) {
    return start_task(loop, source->read({range, Urgency::waiting}, true, {}));
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  const FilmId film{"film"};
  std::string content = std::string(3 * source_chunk_size + 100, '\0');
  const ByteRange whole_file{0, std::ssize(content)};
  FakeSwarm swarm;
  FakeSegments segments;
  SpareQuota quota;
  ReplicatingSwarm replicating_swarm{loop, swarm, segments, quota, {}};
  std::shared_ptr<FakeFilmSource> peers;
  std::shared_ptr<FilmSource> source;
};

TEST_F(ReplicatingSwarmTest, PublishesOnlyWholeVerifiedChunksAndOnlyIntoSpareSpace) {
  quota.is_spare = false;
  replicate_range({10, 2 * source_chunk_size + 10});
  peers->receive_range(whole_file);
  EXPECT_THAT(segments.saved, testing::IsEmpty());

  quota.is_spare = true;
  time.inject_task_failure("source.replicate_chunks");
  time.advance(5s);
  ASSERT_THAT(segments.saved, testing::SizeIs(1));
  EXPECT_TRUE(segments.saved.begin()->second.view() == content.substr(source_chunk_size, source_chunk_size));
  EXPECT_FALSE(time.has_pending_task_failures());
}

TEST_F(ReplicatingSwarmTest, RateCountsOnlyTheChunksThatArePublished) {
  // As in an import, which closes each film as soon as it is indexed.
  for (int number = 0; number < 1000; ++number) {
    const FilmId indexed_film(std::to_string(number));
    const auto file = swarm.sources[indexed_film] = std::make_shared<FakeFilmSource>(loop, "content");
    file->verify_range(file->get_whole_range());
    const auto indexed_source = replicating_swarm.open_source(indexed_film, {});
    time.advance(10ms);
  }
  EXPECT_LE(segments.saved.size(), 10 * SourceOptions().bytes_per_second / source_chunk_size + 1);

  segments.saved.clear();
  replicate_range(whole_file);
  EXPECT_THAT(segments.saved, testing::SizeIs(4));
}

TEST_F(ReplicatingSwarmTest, NewOwnerReadsAndVerifiesWithoutItsSwarm) {
  replicate_range(whole_file);
  open_source();
  const ByteRange range{source_chunk_size - 5, source_chunk_size + 5};
  const std::uint64_t checksum = compute_checksum(content.substr(range.begin, range.size()));
  const auto read = start_read({whole_file.end - 50, whole_file.end + 50});
  const auto intact = start_task(loop, source->verify({{range, checksum}}, Urgency::waiting, loop.now(), {}));
  const auto corrupt = start_task(loop, source->verify({{range, checksum + 1}}, Urgency::waiting, loop.now(), {}));
  time.advance(1ms);

  EXPECT_EQ(read.get_result().bytes.view(), content.substr(whole_file.end - 50));
  EXPECT_TRUE(intact.get_result());
  EXPECT_FALSE(corrupt.get_result());
  EXPECT_TRUE(source->get_status().verified.contains(whole_file));
  EXPECT_TRUE(replicating_swarm.has_spare_bandwidth());
}

TEST_F(ReplicatingSwarmTest, LostChunkComesFromTheSwarmAndIsPublishedAgain) {
  replicate_range(whole_file);
  open_source();
  time.advance(1s);
  segments.saved.erase(segments.saved.begin());
  const auto read = start_read({0, 100});
  time.advance(1s);
  EXPECT_FALSE(read.is_ready());
  EXPECT_FALSE(replicating_swarm.has_spare_bandwidth());

  peers->verify_range({0, source_chunk_size});
  time.advance(1s);
  EXPECT_EQ(read.get_result().bytes.view(), content.substr(0, 100));
  EXPECT_THAT(segments.saved, testing::SizeIs(4));
}

TEST_F(ReplicatingSwarmTest, FileBesideTheFilmIsPublishedAfterItsClosureAndThenReleased) {
  const auto subtitles = swarm.sources[FilmId("film/1")] = std::make_shared<FakeFilmSource>(loop, "subtitles");
  auto file = replicating_swarm.open_file(film, {}, 1);
  time.advance(100ms);
  subtitles->verify_range({0, 9});
  file.reset();
  time.advance(1s);

  EXPECT_EQ(segments.saved.at({make_source_track(film, 1, 9), SegmentIndex(0)}).view(), "subtitles");
  EXPECT_EQ(subtitles.use_count(), 2);
}

}  // namespace
}  // namespace playhead
