#include <ranges>

#include "library_fleet.hpp"

namespace playhead {
namespace {

using enum SourceState;

struct DownloadTest : testing::Test, LibraryFleet {
  FilmId add_film_at_rate(std::int64_t size, std::int64_t bytes_per_second) {
    const FilmId film = add_film(size);
    torrents.at(film).bytes_per_second = bytes_per_second;
    return film;
  }

  std::shared_ptr<FilmSource> open_source(const FilmId& film) {
    return get_host(0).manager.open_source(film, torrents.at(film).description);
  }

  bool is_in_swarm(const FilmId& film) { return get_host(0).swarm.is_joined(film); }
};

TEST_F(DownloadTest, UnwatchedFilmGetsTheWholeSwarmAndThenLeavesIt) {
  start_hosts(1);
  const FilmId film = add_film_at_rate(20'000'000, 1'000'000);

  EXPECT_TRUE(wait_for_state(film, kept, 22s));
  time.advance(1s);
  EXPECT_FALSE(is_in_swarm(film));
}

TEST_F(DownloadTest, ASlowPieceIsNoStall) {
  start_hosts(1);
  const FilmId film = add_film_at_rate(100'000, 300);
  time.advance(3min);

  EXPECT_EQ(fetch_status(film), SourceStatus(fetching, 100'000, 0, 0, "", false));
  EXPECT_TRUE(wait_for_state(film, kept, 5min));
  EXPECT_EQ(get_host(0).swarm.join_count, 1);
}

TEST_F(DownloadTest, FilmThatWaitsForOthersOfItsTorrentHasNotStalled) {
  start_hosts(1);
  const FilmId film = make_torrent(1'000'000, {}, true);
  torrents.at(film).is_serving_other_films = true;
  add_film(film);
  time.advance(5min);
  EXPECT_EQ(fetch_status(film), SourceStatus(fetching, 1'001'000, 0, 0, "", false));

  torrents.at(film).is_serving_other_films = false;
  ASSERT_TRUE(wait_for_state(film, kept, 5s));
  EXPECT_EQ(count_copies(film).first, 1);
}

TEST_F(DownloadTest, WatchedFilmsPrecedeSidecarsWhichPrecedeUnwatchedFilms) {
  start_hosts(1);
  const FilmId watched = add_film_at_rate(20'000'000, 1000);
  const FilmId unwatched = add_film(20'000'000, {1'000'000});
  torrents.at(unwatched).bytes_per_second = 1000;
  const auto source = open_source(watched);
  SegmentSet positions;
  positions.insert(SegmentIndex(5));
  get_host(0).manager.set_viewer_positions(watched, positions);
  time.advance(5s);
  const auto find_order_bounds = [this](const FilmId& film, int file_index) {
    const std::vector<ByteDemand> demands = get_host(0).swarm.get_demands(film, file_index);
    return std::ranges::minmax(demands | std::views::transform(&ByteDemand::deadline));
  };

  EXPECT_LT(find_order_bounds(watched, 0).max, find_order_bounds(unwatched, 1).min);
  EXPECT_LT(find_order_bounds(unwatched, 1).max, find_order_bounds(unwatched, 0).min);
}

TEST_F(DownloadTest, FormerOwnerDoesNotLinger) {
  options.keep = false;
  start_hosts(2);
  FilmId film = make_torrent(1'000'000);
  while (rank_hosts(film).front() != 1) {
    film = make_torrent(1'000'000);
  }
  kill_host(1);
  time.run_task(get_host(0).loop, open_source(add_film(film))->read({{0, 1}}, false, {}));
  time.advance(5s);
  ASSERT_TRUE(is_in_swarm(film));

  start_host(1);
  time.advance(1s);
  EXPECT_FALSE(is_in_swarm(film));
}

TEST_F(DownloadTest, LossOfTheLastPeerIsReportedAtTheEndOfTheSlice) {
  start_hosts(1);
  const FilmId film = add_film_at_rate(20'000'000, 100'000);
  time.advance(5s);
  torrents.at(film).bytes_per_second = 0;
  time.advance(20s);

  EXPECT_EQ(fetch_status(film)->reason, "its swarm has no peers");
}

TEST_F(DownloadTest, QueuedFilmSaysSoUntilItsTurn) {
  start_hosts(1);
  for (int number = 0; number < 8; ++number) {
    add_film_at_rate(2'000'000, 10'000);
  }
  time.advance(2s);
  const FilmId film = add_film_at_rate(2'000'000, 10'000);
  time.advance(5s);
  EXPECT_EQ(fetch_status(film),
            SourceStatus(fetching, 2'000'000, 0, 0, "its download waits for those of other films", false));

  time.advance(25s);
  EXPECT_EQ(fetch_status(film)->reason, "");
}

TEST_F(DownloadTest, DownloadsKeepToTheHostsRate) {
  options.bytes_per_second = 500'000;
  start_hosts(1);
  const FilmId film = add_film_at_rate(40'000'000, 100'000'000);
  time.advance(40s);

  EXPECT_NEAR(fetch_status(film)->stored_bytes, 20'000'000, 2'000'000);
  EXPECT_LE(torrents.at(film).sent_bytes, 32'000'000);
}

TEST_F(DownloadTest, SlowAndDeadFilmsHoldUpNoOther) {
  start_hosts(1);
  std::vector<FilmId> slow_films;
  slow_films.reserve(12);
  for (int number = 0; number < 12; ++number) {
    slow_films.push_back(add_film_at_rate(6'000'000, number % 2 == 0 ? 10'000 : 0));
  }
  time.advance(50s);
  std::vector<FilmId> films;
  films.reserve(9);
  for (int number = 0; number < 9; ++number) {
    films.push_back(add_film(1'000'000));
  }
  time.advance(40s);

  for (const FilmId& film : films) {
    EXPECT_EQ(get_state(film), kept);
  }
  EXPECT_FALSE(fetch_status(slow_films[0])->is_at_risk);
  EXPECT_EQ(fetch_status(slow_films[1]), SourceStatus(fetching, 6'000'000, 0, 0, "its swarm has no peers", true));
  EXPECT_LE(std::ranges::count_if(slow_films, [this](const FilmId& film) { return is_in_swarm(film); }), 8);
}

TEST_F(DownloadTest, FilmOfADeadSwarmYieldsItsReservationAndKeepsItsChunks) {
  quota_bytes = 20'000'000;
  start_hosts(2);
  const FilmId stalled = add_film_at_rate(12'000'000, 100'000);
  time.advance(35s);
  torrents.at(stalled).bytes_per_second = 0;
  const FilmId other = add_film(8'000'000);
  time.advance(50min);
  const std::int64_t stored_bytes = fetch_status(stalled)->stored_bytes;
  ASSERT_GT(stored_bytes, 0);
  EXPECT_EQ(get_state(other), not_kept);

  EXPECT_TRUE(wait_for_state(other, kept, 20min));
  time.advance(3h);
  save_segments(0, quota_bytes);
  save_segments(1, quota_bytes);
  EXPECT_EQ(fetch_status(stalled), SourceStatus(fetching, 12'000'000, stored_bytes, 0, "its swarm has no peers", true));

  remove_film(other);
  torrents.at(stalled).bytes_per_second = 1'000'000;
  EXPECT_TRUE(wait_for_state(stalled, kept, 15min));
}

TEST_F(DownloadTest, QueuedFilmsProgressAlthoughUnchokingTakesAMinute) {
  options.check_interval = 10s;
  start_hosts(1);
  for (int number = 0; number < 40; ++number) {
    torrents.at(add_film(100'000)).unchoke_delay = 1min;
  }
  time.advance(15min);

  for (const auto& [film, torrent] : torrents) {
    EXPECT_EQ(get_state(film), kept);
  }
}

TEST_F(DownloadTest, FailedStartReleasesItsSlot) {
  start_hosts(1);
  const FilmId film = make_torrent(100'000);
  torrents.at(film).is_open_failing = true;
  add_film(film);
  time.advance(5s);
  EXPECT_EQ(get_state(film), fetching);

  torrents.at(film).is_open_failing = false;
  EXPECT_TRUE(wait_for_state(film, kept, 2 * options.check_interval));
}

TEST_F(DownloadTest, DownloadsPauseWhileAViewerNeedsALiveSwarm) {
  start_hosts(1);
  const FilmId watched = add_film_at_rate(5'000'000, 100'000);
  const auto source = open_source(watched);
  source->set_demands({{{0, 5'000'000}, Urgency::playback, time.now()}}, 100'000);
  time.advance(2s);
  const FilmId other = add_film(1'000'000);
  time.advance(30s);
  EXPECT_EQ(torrents.at(other).sent_bytes, 0);
  EXPECT_FALSE(fetch_status(other)->is_at_risk);

  torrents.at(watched).bytes_per_second = 0;
  EXPECT_TRUE(wait_for_state(other, kept, 5s));
}

TEST_F(DownloadTest, WatchedFilmIsKeptAlthoughNothingIsFetchedWithoutViewers) {
  options.fetch_without_viewers = false;
  start_hosts(1);
  const FilmId film = add_film(5'000'000, {1000});
  time.advance(1min);
  EXPECT_EQ(torrents.at(film).sent_bytes, 0);

  const auto source = open_source(film);
  get_host(0).manager.set_viewer_positions(film, {});
  EXPECT_TRUE(wait_for_state(film, kept, 5s));
}

TEST_F(DownloadTest, SmallCacheStillLetsAFilmThrough) {
  quota_bytes = 12'000'000;
  start_hosts(1);
  save_segments(0, quota_bytes);

  EXPECT_TRUE(wait_for_state(add_film(8'000'000), kept));
}

TEST_F(DownloadTest, PrefetchOfAFilmThatIsNotKeptTakesOnlyAPartOfAFullCache) {
  quota_bytes = 12'000'000;
  start_hosts(1);
  save_segments(0, quota_bytes);
  const FilmId film = add_film(20'000'000);
  const auto source = open_source(film);
  get_host(0).manager.set_viewer_positions(film, {});
  time.advance(1min);

  EXPECT_NEAR(torrents.at(film).sent_bytes, 3'000'000, 500'000);
}

TEST_F(DownloadTest, LatestFilmsLingerInTheirSwarmsAndFetchALittle) {
  options.keep = false;
  start_hosts(1);
  std::vector<FilmId> films;
  films.reserve(5);
  for (const std::int64_t size : {1'000'000, 1'000'000, 1'000'000, 1'000'000, 40'000'000}) {
    const auto source = open_source(films.emplace_back(add_film(size)));
    time.run_task(get_host(0).loop, source->read({{0, 1}}, false, {}));
  }
  time.advance(options.linger_time / 2);

  EXPECT_FALSE(is_in_swarm(films[0]));
  EXPECT_TRUE(is_in_swarm(films[1]));
  EXPECT_EQ(get_host(0).manager.find_source(films[4]), nullptr);
  EXPECT_NEAR(torrents.at(films[4]).sent_bytes, 32 << 20, 1 << 20);
  const std::int64_t join_count = get_host(0).swarm.join_count;
  const auto source = open_source(films[4]);
  time.advance(options.linger_time);
  EXPECT_EQ(get_host(0).swarm.join_count, join_count);
  EXPECT_TRUE(is_in_swarm(films[4]));
  EXPECT_FALSE(is_in_swarm(films[1]));
}

}  // namespace
}  // namespace playhead
