#include "library_fleet.hpp"

namespace playhead {
namespace {

constexpr std::int64_t chunk_count = 4;

struct ChunkTreeTest : testing::TestWithParam<int>, LibraryFleet {
  ChunkTreeTest() {
    start_hosts(GetParam());
    film = add_film(chunk_count * source_chunk_size);
    EXPECT_TRUE(wait_for_state(film, SourceState::kept));
    torrents.at(film).bytes_per_second = 0;
    time.advance(2s);
    holders = find_copies(list_chunk_keys(film).front());
  }

  std::int64_t count_disk_reads() const {
    std::int64_t count = 0;
    for (const auto& [number, host] : hosts) {
      count += host.disk.read_count;
    }
    return count;
  }

  bool is_holder(int number) const { return std::ranges::count(holders, number) > 0; }

  /// Returns the time that the read took.
  Duration expect_chunk(int number, std::int64_t index) {
    Host& host = get_host(number);
    const ByteRange range{index * source_chunk_size, (index + 1) * source_chunk_size};
    const TimePoint start_time = time.now();
    const Bytes bytes = time.run_task(host.loop, host.manager.read_stored(film, range, {}));
    EXPECT_TRUE(bytes == torrents.at(film).files[0].slice(range.begin, range.size())) << number << ", " << index;
    return time.now() - start_time;
  }

  FilmId film;
  std::vector<int> holders;
};

// The larger fleet has groups.
INSTANTIATE_TEST_SUITE_P(HostCounts, ChunkTreeTest, testing::Values(40, 70));

TEST_P(ChunkTreeTest, HoldersSendAChunkThatEveryHostReadsOnlyAFewTimes) {
  const std::int64_t earlier_count = count_disk_reads();
  for (int number = 0; number < GetParam(); ++number) {
    for (std::int64_t index = 0; index < chunk_count && !is_holder(number); ++index) {
      expect_chunk(number, index);
    }
  }
  EXPECT_LE((count_disk_reads() - earlier_count) / chunk_count, 7);
}

TEST_P(ChunkTreeTest, HungRelaysCostAReadAtMostTheirHedgeDelays) {
  const std::vector<int> ranking = rank_hosts(film);
  std::vector<int> readers;
  std::ranges::copy_if(ranking, std::back_inserter(readers), [&](int number) { return !is_holder(number); });
  for (const int number : std::span(readers).first(30)) {
    expect_chunk(number, 0);
  }
  const int reader = readers[29];
  for (const int number : readers) {
    time.set_paused(get_host(number).loop, number != reader && number != ranking.front());
  }
  for (std::int64_t index = 1; index < chunk_count; ++index) {
    EXPECT_LT(expect_chunk(reader, index), 1100ms);
  }
}

}  // namespace
}  // namespace playhead
