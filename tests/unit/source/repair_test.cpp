// What repair may delete, and whose turn it is when space is scarce.

#include <ranges>

#include "library_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using enum SourceState;
using testing::Pair;

constexpr std::int64_t repaired_film_size = 1'200'000;

struct RepairFleet : LibraryFleet {
  using LibraryFleet::LibraryFleet;

  void set_library_capacity(int film_count) {
    quota_bytes = (film_count * repaired_film_size + repaired_film_size / 2) * 10 / 7;
  }

  /// The films' swarms end once they are kept.
  std::vector<FilmId> keep_films(int count) {
    std::vector<FilmId> films;
    while (std::ssize(films) < count) {
      EXPECT_TRUE(wait_for_state(films.emplace_back(add_film(repaired_film_size)), kept));
      torrents.at(films.back()).bytes_per_second = 0;
    }
    return films;
  }

  std::int64_t count_in_state(const std::vector<FilmId>& films, SourceState state) {
    return std::ranges::count(films, state, [this](const FilmId& film) { return get_state(film); });
  }

  void replace_disk(int number, Duration downtime) {
    kill_host(number);
    fs::remove_all(get_data_directory(number));
    time.advance(downtime);
    start_host(number);
  }
};

struct RepairTest : testing::Test, RepairFleet {};

TEST_F(RepairTest, IntactCopyOutlastsAReturningCopyWithUndetectedDamage) {
  start_hosts(3);
  const FilmId film = add_film(20 * source_chunk_size);
  ASSERT_TRUE(wait_for_state(film, kept));
  torrents.at(film).bytes_per_second = 0;
  const int returning = rank_hosts(film)[1];
  kill_host(returning);
  time.advance(1min);
  const SegmentKey key = list_chunk_keys(film).back();
  damage_chunk(returning, key);
  start_host(returning);

  for (int step = 0; step < 300; ++step, time.advance(100ms)) {
    ASSERT_GE(find_copies(key).size(), 2);
  }
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(RepairTest, DeadDiskStopsCountingWithinTheCheckIntervalHoweverLongItsScrubTakes) {
  options.check_interval = 10s;
  start_hosts(2);
  const std::vector<FilmId> films = keep_films(3);
  save_segments(1, 60'000'000);
  time.advance(15s);
  get_host(1).disk.is_unreadable = get_host(1).disk.is_failing = true;
  time.advance(options.check_interval);
  EXPECT_EQ(count_in_state(films, degraded), 3);

  get_host(1).disk.is_unreadable = get_host(1).disk.is_failing = false;
  time.advance(options.check_interval);
  EXPECT_EQ(count_in_state(films, kept), 3);
}

TEST_F(RepairTest, ReplacedDiskGoesToKeptFilmsBeforeThoseThatDidNotFit) {
  start_host(0);
  set_library_capacity(4);
  start_host(1);
  const std::vector<FilmId> films = keep_films(4);
  std::vector<FilmId> refused_films(8);
  std::ranges::generate(refused_films, [this] { return add_film(repaired_film_size); });
  time.advance(10s);

  replace_disk(1, 1min);
  time.advance(1min);
  EXPECT_EQ(count_in_state(films, kept), 4);
  restart_host(1, [this] { fs::remove_all(get_data_directory(1)); });
  time.advance(1min);
  EXPECT_EQ(count_in_state(films, kept), 4);
  EXPECT_EQ(count_in_state(refused_films, not_kept), 8);
}

TEST(FullFleetTest, TwelveCopiesFitIntoTwelveSpacesAfterEachLoss) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    RepairFleet fleet(seed);
    fleet.set_library_capacity(3);
    fleet.start_hosts(4);
    const std::vector<FilmId> films = fleet.keep_films(6);
    fleet.start_host(4);
    fleet.replace_disk(0, seed * 2s);
    fleet.time.advance(1min);
    ASSERT_EQ(fleet.count_in_state(films, kept), 6);
    fleet.kill_host(seed % 5);
    fleet.time.advance(1min);
    ASSERT_EQ(fleet.count_in_state(films, kept), 6);
  }
}

TEST(FullFleetTest, FilmsOfAnySizesAreKeptAgainAfterEachReplacementOfADisk) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    RepairFleet fleet(seed);
    fleet.quota_bytes = 3'000'000;
    const int host_count = std::array{2, 3, 5, 10}.at(seed % 4);
    fleet.start_hosts(host_count);
    std::vector<FilmId> films(4UL * host_count);
    std::ranges::generate(films,
                          [&] { return fleet.add_film(100'000 + static_cast<std::int64_t>(random() % 1'000'000)); });
    for (int round = 0; round < 3; ++round) {
      fleet.time.advance(1min);
      std::vector<FilmId> kept_films = films;
      std::erase_if(kept_films, [&fleet](const FilmId& film) { return fleet.get_state(film) != kept; });
      ASSERT_LT(kept_films.size(), films.size());
      std::ranges::for_each(kept_films, [&fleet](const FilmId& film) { fleet.torrents.at(film).bytes_per_second = 0; });
      fleet.replace_disk(static_cast<int>(random() % host_count), 1s * (random() % 200));
      fleet.time.advance(3min);
      ASSERT_EQ(fleet.count_in_state(kept_films, kept), std::ssize(kept_films));
    }
  }
}

TEST_F(RepairTest, DownloadResumesSoonAfterAFailedWrite) {
  start_hosts(1);
  get_host(0).disk.is_failing = true;
  const FilmId film = add_film(repaired_film_size);
  time.advance(4s);
  get_host(0).disk.is_failing = false;

  EXPECT_TRUE(wait_for_state(film, kept, 30s));
}

TEST_F(RepairTest, KeptFilmWithAStaleReleaseMarkerIsNotEvictedBeforeItsOwnerChecksIt) {
  quota_bytes = 5 * repaired_film_size / 2;
  start_hosts(2);
  const FilmId film = keep_films(1).front();
  const int holder = rank_hosts(film)[1];
  time.set_paused(get_host(1 - holder).loop, true);
  restart_host(holder, [&] {
    const fs::path directory = SourceFiles(get_data_directory(holder)).get_path(get_copy_key(film));
    fs::remove(directory / "manifest");
    get_system_disk().write_file(directory.parent_path() / "released", {""});
  });
  save_segments(holder, quota_bytes);

  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(RepairTest, HostThatMissedKeepEvictsNoChunkBeforeTheOwnerChecksTheFilm) {
  quota_bytes = 5 * repaired_film_size / 2;
  start_hosts(2);
  const FilmId film = keep_films(1).front();
  const int holder = rank_hosts(film)[1];
  set_keep(film, false);
  time.advance(5s);
  ASSERT_GT(get_host(holder).sources.get_used_bytes(Retention::reclaimable_trash), 0);
  time.set_paused(get_host(1 - holder).loop, true);
  restart_host(holder, [&] { set_keep(film, true); });
  save_segments(holder, quota_bytes);

  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(RepairTest, StartingHostEvictsNoReleasedFilmBeforeItsCatalogueIsCurrent) {
  quota_bytes = 5 * repaired_film_size / 2;
  start_hosts(1);
  const FilmId film = keep_films(1).front();
  save_segments(0, quota_bytes);
  hosts.erase(0);
  set_keep(film, false);
  // Thus an earlier release has left a released film.
  const fs::path directory = SourceFiles(get_data_directory(0)).get_path(get_copy_key(film));
  fs::remove(directory / "manifest");
  get_system_disk().write_file(directory.parent_path() / "released", {""});
  Host& host = hosts.try_emplace(0, *this, 0).first->second;
  time.advance(1s);
  const auto reserve_space = [](DiskQuota& quota) -> Task<> {
    std::ignore = co_await quota.reserve(repaired_film_size / 2);
  };
  const Future<> reservation = start_task(host.loop, reserve_space(host.quota));
  time.advance(1s);

  set_keep(film, true);
  start_host(0);

  EXPECT_TRUE(wait_for_state(film, kept));
  EXPECT_TRUE(reservation.is_ready());
}

TEST_F(RepairTest, RestartGivesTheSpaceOfADownloadToNoOtherFilm) {
  quota_bytes = 5 * repaired_film_size / 2;
  start_hosts(1);
  // A host checks its films in the order of their ids.
  const auto [refused, admitted] = std::minmax({make_torrent(repaired_film_size), make_torrent(repaired_film_size)});
  torrents.at(admitted).bytes_per_second = repaired_film_size / 60;
  add_film(admitted);
  time.advance(5s);
  add_film(refused);
  ASSERT_TRUE(wait_for_state(refused, not_kept, 5s));

  restart_host(0);

  EXPECT_TRUE(wait_for_state(admitted, kept, 2min));
  EXPECT_EQ(get_state(refused), not_kept);
}

TEST_F(RepairTest, HolderKeepsToItsRateWhileManyOwnersReadFromIt) {
  repair_bytes_per_second = 1'000'000;
  start_hosts(1);
  const std::vector<FilmId> films = keep_films(18);
  start_hosts(6);
  time.advance(10s);

  std::int64_t copied_bytes = 0;
  for (const FilmId& film : films) {
    for (const SegmentKey& key : list_chunk_keys(film)) {
      copied_bytes += find_copies(key).size() > 1 ? std::ssize(get_chunk(key)) : 0;
    }
  }
  EXPECT_LE(copied_bytes, 10 * repair_bytes_per_second + source_chunk_size);
  time.advance(2min);
  EXPECT_EQ(count_in_state(films, kept), 18);
}

TEST(LostFilmTest, FilmReturnsWithAnyOneOfItsHolders) {
  for (std::size_t returning_index = 0; returning_index < 3; ++returning_index) {
    SCOPED_TRACE(returning_index);
    RepairFleet fleet;
    fleet.start_hosts(12);
    const FilmId film = fleet.keep_films(1).front();
    const std::vector<int> holders = fleet.find_copies(fleet.list_chunk_keys(film).front());
    std::ranges::for_each(holders, [&fleet](int number) { fleet.hosts.erase(number); });
    std::ranges::for_each(holders, [&fleet](int number) { fleet.kill_host(number); });
    fleet.time.advance(3h);
    ASSERT_EQ(fleet.get_state(film), incomplete);

    fleet.start_host(holders.at(returning_index));
    EXPECT_TRUE(fleet.wait_for_state(film, kept));
    EXPECT_THAT(fleet.count_copies(film), Pair(3, 3));
    EXPECT_TRUE(fleet.read_film(fleet.rank_hosts(film).back(), film));
  }
}

TEST_F(RepairTest, LostPosterIsFetchedAgainAndMakesTheFilmIncompleteUntilThen) {
  start_hosts(1);
  const FilmId film = add_film(make_torrent(repaired_film_size, {}, true));
  ASSERT_TRUE(wait_for_state(film, kept));
  torrents.at(film).bytes_per_second = 0;
  restart_host(0, [&] { damage_chunk(0, list_chunk_keys(film).back()); });
  time.advance(10min);
  EXPECT_EQ(get_state(film), incomplete);

  torrents.at(film).bytes_per_second = 1'000'000;
  EXPECT_TRUE(wait_for_state(film, kept, 5min));
  EXPECT_THAT(count_copies(film), Pair(1, 1));
}

TEST_F(RepairTest, StalledFilmKeepsItsChunksAfterARestartOfAFullLibrary) {
  quota_bytes = 20'000'000;
  start_hosts(1);
  const FilmId stalled = add_film(12'000'000);
  torrents.at(stalled).bytes_per_second = 100'000;
  time.advance(35s);
  torrents.at(stalled).bytes_per_second = 0;
  ASSERT_TRUE(wait_for_state(add_film(8'000'000), kept, 80min));
  const SegmentKey key = list_chunk_keys(stalled).front();
  ASSERT_EQ(find_copies(key).size(), 1);

  restart_host(0);
  time.advance(3h);
  save_segments(0, quota_bytes);
  EXPECT_EQ(find_copies(key).size(), 1);
}

TEST_F(RepairTest, SummaryCountsNoCopyOnADrainingHost) {
  start_hosts(3);
  const FilmId film = keep_films(1).front();
  const std::vector<int> ranking = rank_hosts(film);
  Host& owner = get_host(ranking[0]);
  HostInfo holder = get_host(ranking[1]).hosts.get_local_host();
  holder.is_draining = true;
  owner.hosts.update_hosts({{holder, owner.hosts.get_incarnation(holder.id)}}, {});

  EXPECT_EQ(owner.manager.get_library().summarize_owned_films().film_counts.at("degraded"), 1);
}

TEST_F(RepairTest, SummaryListsAFilmThatDoesNotFitBesideManyDegradedOnes) {
  quota_bytes = 50'000'000;
  start_hosts(2);
  keep_films(21);
  const FilmId refused = add_film(30'000'000);
  kill_host(1);
  time.advance(10s);

  EXPECT_THAT(get_host(0).manager.get_library().summarize_owned_films().films_at_risk,
              testing::Contains(testing::Key(refused)));
}

}  // namespace
}  // namespace playhead
