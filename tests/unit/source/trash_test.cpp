// When the source of a removed or released film leaves a disk.

#include "library_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using enum SourceState;
using std::chrono::days;
using testing::Pair;

constexpr std::int64_t trashed_film_size = 1'200'000;

struct TrashTest : testing::Test, LibraryFleet {
  TrashTest() { options.check_interval = 6h; }

  void set_library_capacity(int film_count) {
    quota_bytes = (film_count * trashed_film_size + trashed_film_size / 2) * 10 / 7;
  }

  /// The film's swarm ends once it is kept.
  FilmId keep_film() {
    const FilmId film = add_film(trashed_film_size, {1000});
    EXPECT_TRUE(wait_for_state(film, kept));
    torrents.at(film).bytes_per_second = 0;
    time.advance(2s);
    return film;
  }

  void undelete_film(const FilmId& film) {
    removed_films.erase(film);
    catalogue.change_entry(film, apply_undeletion);
    add_film(film);
  }

  fs::path get_manifest_path(int number, const FilmId& film) const {
    return SourceFiles(get_data_directory(number)).get_path(get_copy_key(film)) / "manifest";
  }
};

TEST_F(TrashTest, RemovedAndReleasedFilmsStayForTheRetentionPeriodOfRunningTime) {
  start_hosts(1);
  const FilmId removed = keep_film();
  const FilmId released = keep_film();
  remove_film(removed);
  set_keep(released, false);
  time.advance(days(3) + 1min);
  restart_host(0, [this] { time.advance(days(30)); });

  time.advance(days(4) - 2min);
  save_segments(0, 10 * trashed_film_size);
  EXPECT_THAT(count_copies(removed), Pair(1, 1));
  EXPECT_TRUE(read_film(0, released));
  time.advance(4min);
  EXPECT_TRUE(fs::is_empty(get_data_directory(0) / "source-replicas"));
}

TEST_F(TrashTest, UndeletedFilmIsKeptWithoutItsSwarmAndGetsANewPeriodAtItsNextRemoval) {
  start_hosts(3);
  const FilmId film = keep_film();
  remove_film(film);
  time.advance(days(6));

  // This holder misses the period in which the film was back.
  const int holder = find_copies(list_chunk_keys(film).front()).back();
  kill_host(holder);
  undelete_film(film);
  EXPECT_TRUE(wait_for_state(film, kept));
  EXPECT_TRUE(read_film(rank_hosts(film).back(), film));
  remove_film(film);
  start_host(holder);

  time.advance(days(6));
  EXPECT_THAT(count_copies(film), Pair(3, 3));
  time.advance(days(2));
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, RemovalOfAReleasedFilmRestartsTheRetentionPeriodAlsoOnAHostThatWasDown) {
  start_hosts(2);
  const FilmId film = keep_film();
  set_keep(film, false);
  time.advance(days(6));

  restart_host(1, [&] { remove_film(film); });

  time.advance(days(7) - 1min);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
  time.advance(2min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, CopyExpiresOnlyAfterItsHolderHasRefreshedTheEntry) {
  trash_retention = 1min;
  start_hosts(1);
  const std::array films{keep_film(), keep_film()};
  remove_film(films[0]);
  set_keep(films[1], false);
  catalogue.is_unavailable = catalogue.has_stale_peer = true;

  time.advance(5min);
  EXPECT_THAT(count_copies(films[0]), Pair(1, 1));
  EXPECT_THAT(count_copies(films[1]), Pair(1, 1));

  catalogue.is_unavailable = false;
  time.advance(1min);
  EXPECT_TRUE(fs::is_empty(get_data_directory(0) / "source-replicas"));
}

TEST_F(TrashTest, PurgeSkipsTheRetentionPeriodAlsoOnAHostThatWasDown) {
  start_hosts(2);
  const FilmId film = keep_film();
  remove_film(film);
  time.advance(1h);

  restart_host(1, [&] { remove_film(film, PinStatus::purged); });
  time.advance(1s);

  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, OldestTrashGivesWayToANewFilmOnlyWhenItsBytesArrive) {
  set_library_capacity(3);
  start_hosts(1);
  const std::array films{keep_film(), keep_film(), keep_film()};
  for (const std::size_t index : {1, 0, 2}) {
    remove_film(films.at(index));
    time.advance(1min);
  }
  const FilmId added = make_torrent(trashed_film_size);
  torrents.at(added).bytes_per_second = 0;
  add_film(added);
  time.advance(1min);
  EXPECT_THAT(count_copies(films[1]), Pair(1, 1));

  torrents.at(added).bytes_per_second = trashed_film_size;
  EXPECT_TRUE(wait_for_state(added, kept));
  EXPECT_THAT(count_copies(films[1]), Pair(0, 0));
  EXPECT_THAT(count_copies(films[0]), Pair(1, 1));
  EXPECT_THAT(count_copies(films[2]), Pair(1, 1));
}

TEST_F(TrashTest, TrashGivesWayOnlyAfterItsHolderHasRefreshedTheEntry) {
  set_library_capacity(1);
  start_hosts(1);
  const FilmId removed = keep_film();
  remove_film(removed);
  catalogue.is_unavailable = catalogue.has_stale_peer = true;

  const FilmId added = add_film(trashed_film_size);
  time.advance(5min);
  EXPECT_THAT(count_copies(removed), Pair(1, 1));
  EXPECT_THAT(count_copies(added), Pair(0, 0));

  catalogue.is_unavailable = false;
  EXPECT_TRUE(wait_for_state(added, kept, 15min));
  EXPECT_THAT(count_copies(removed), Pair(0, 0));
}

TEST_F(TrashTest, OldestTrashGivesWayAlsoAfterARestart) {
  set_library_capacity(2);
  start_hosts(1);
  std::array films{keep_film(), keep_film()};
  std::ranges::sort(films, std::greater());
  for (const FilmId& film : films) {
    remove_film(film);
    time.advance(20s);
  }
  restart_host(0);
  time.advance(1min);

  keep_film();

  EXPECT_THAT(count_copies(films[0]), Pair(0, 0));
  EXPECT_THAT(count_copies(films[1]), Pair(1, 1));
}

TEST_F(TrashTest, RepairDoesNotTakeTheSpaceOfTheTrash) {
  set_library_capacity(1);
  start_hosts(2);
  const FilmId removed = keep_film();
  remove_film(removed);
  start_hosts(4);
  time.advance(1min);
  const FilmId film = keep_film();

  kill_host(3);
  time.advance(5min);
  EXPECT_THAT(count_copies(removed), Pair(2, 2));
  EXPECT_EQ(get_state(film), degraded);

  remove_film(removed, PinStatus::purged);
  EXPECT_TRUE(wait_for_state(film, kept));
}

TEST_F(TrashTest, OldestTrashGivesWayToALoweredQuotaButNotToAnotherProgram) {
  set_library_capacity(3);
  start_hosts(1);
  const std::array films{keep_film(), keep_film(), keep_film()};
  remove_film(films[0]);
  remove_film(films[1]);
  time.advance(1s);
  restart_host(0);
  get_host(0).file_system_bytes = trashed_film_size;
  time.advance(1min);
  EXPECT_THAT(count_copies(films[0]), Pair(1, 1));

  set_library_capacity(2);
  restart_host(0);
  time.advance(1min);
  EXPECT_THAT(count_copies(films[0]), Pair(0, 0));
  EXPECT_THAT(count_copies(films[1]), Pair(1, 1));
}

TEST_F(TrashTest, TrashIsListedWhileAnyHostHasItWhateverTheClockAndTheFleetsSize) {
  start_hosts(2);
  std::vector<FilmId> films(6);
  std::ranges::generate(films, [this] { return keep_film(); });
  // By the clock, the timestamps of SharedCatalogue have long expired.
  std::ranges::for_each(films, [this](const FilmId& film) { remove_film(film); });
  start_hosts(40);
  Host& host = get_host(39);
  const auto list_films = [&] {
    Library& library = host.manager.get_library();
    return time.run_task(host.loop,
                         library.count_removed_copies(time.run_task(host.loop, library.list_removed_films())));
  };

  EXPECT_THAT(list_films(),
              testing::AllOf(testing::SizeIs(6), testing::Each(testing::Field(&RemovedFilm::copy_count, 2))));
  std::ranges::for_each(films, [this](const FilmId& film) { remove_film(film, PinStatus::purged); });
  EXPECT_THAT(list_films(), testing::IsEmpty());
}

TEST_F(TrashTest, CopyThatIsLostWithItsDiskIsReplaced) {
  start_hosts(2);
  const FilmId film = keep_film();
  remove_film(film);
  restart_host(1, [&] { fs::remove_all(get_data_directory(1)); });
  time.advance(days(1));

  EXPECT_THAT(count_copies(film), Pair(2, 2));
  time.advance(days(6) + 1min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, CopyOfAHostThatIsAbsentForTwoChecksIsReplaced) {
  start_hosts(3);
  const FilmId film = keep_film();
  time.advance(1min);
  remove_film(film);
  const int holder = rank_hosts(film).front();
  ASSERT_THAT(count_copies(film), Pair(2, 2));

  kill_host(holder);
  time.advance(options.check_interval);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  time.advance(options.check_interval);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(TrashTest, HostWithFreeSpaceIsPreferredToOneWithTrash) {
  set_library_capacity(1);
  start_hosts(2);
  const FilmId removed = keep_film();
  remove_film(removed);
  start_hosts(4);
  time.advance(1min);

  keep_film();

  EXPECT_THAT(count_copies(removed), Pair(2, 2));
}

TEST_F(TrashTest, PinnedCopyThatAnotherFleetHasRemovedIsNeitherReclaimedNorExpired) {
  set_library_capacity(1);
  start_hosts(1);
  const FilmId removed = keep_film();
  remove_film(removed, PinStatus::withdrawn_elsewhere);

  const FilmId added = add_film(trashed_film_size);
  time.advance(days(8));
  EXPECT_EQ(get_state(added), not_kept);
  EXPECT_THAT(count_copies(removed), Pair(1, 1));
  remove_film(removed, PinStatus::purged);
  time.advance(days(1));
  EXPECT_EQ(get_state(added), kept);
}

TEST_F(TrashTest, UndeletionTakesBackTheSpaceThatANewFilmHasReserved) {
  set_library_capacity(1);
  start_hosts(1);
  const FilmId removed = keep_film();
  remove_film(removed);
  const FilmId added = make_torrent(trashed_film_size);
  torrents.at(added).bytes_per_second = 0;
  add_film(added);
  time.advance(10s);

  undelete_film(removed);
  torrents.at(added).bytes_per_second = trashed_film_size;

  EXPECT_TRUE(wait_for_state(added, not_kept));
  EXPECT_EQ(get_state(removed), kept);
  EXPECT_LE(get_host(0).space.get_reserved_bytes(), get_host(0).space.get_limit_bytes());
}

TEST_F(TrashTest, ProjectedSizeOmitsTheTrashThatAReservationReplaces) {
  set_library_capacity(1);
  start_hosts(1);
  remove_film(keep_film());
  const FilmId added = make_torrent(trashed_film_size);
  torrents.at(added).bytes_per_second = 0;
  add_film(added);
  time.advance(10s);

  const LibrarySpace& space = get_host(0).space;
  ASSERT_TRUE(space.is_reserved(get_copy_key(added)));
  EXPECT_THAT(space.get_projected_bytes(),
              testing::AllOf(testing::Ge(trashed_film_size), testing::Le(space.get_limit_bytes())));
}

TEST_F(TrashTest, CopyCountsAsKeptOnlyOnceItsHolderHasSyncedThePin) {
  start_hosts(2);
  const FilmId film = keep_film();
  get_host(1).disk.is_failing = true;

  set_keep(film, true);
  time.advance(1min);
  EXPECT_EQ(get_state(film), degraded);

  get_host(1).disk.is_failing = false;
  EXPECT_TRUE(wait_for_state(film, kept, 10s));
}

TEST_F(TrashTest, DamagedManifestCostsNoChunkAndIsWrittenAgain) {
  start_hosts(1);
  const FilmId film = keep_film();

  restart_host(0, [&] { fs::resize_file(get_manifest_path(0, film), 30); });

  EXPECT_TRUE(wait_for_state(film, kept));
  EXPECT_TRUE(SourceFiles(get_data_directory(0)).read_document(get_copy_key(film), SourceStore::Document::manifest));
}

TEST_F(TrashTest, RunningHostWritesALostManifestAgain) {
  start_hosts(1);
  const FilmId film = keep_film();

  fs::remove(get_manifest_path(0, film));
  time.advance(options.check_interval);

  EXPECT_TRUE(fs::exists(get_manifest_path(0, film)));
  EXPECT_EQ(get_state(film), kept);
}

TEST_F(TrashTest, CopyWhoseManifestCannotBeReadIsNotPurged) {
  start_hosts(1);
  const FilmId film = keep_film();
  restart_host(0, [&] { remove_film(film, PinStatus::purged); });
  get_host(0).disk.is_unreadable = true;

  time.advance(1min);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  get_host(0).disk.is_unreadable = false;
  time.advance(1min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, PurgeWaitsUntilTheHostKnowsThatItsDiskHasNotBeenMoved) {
  start_hosts(1);
  const FilmId film = keep_film();
  is_fleet_known = false;
  restart_host(0, [&] { remove_film(film, PinStatus::purged); });

  time.advance(1min);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  is_fleet_known = true;
  time.advance(1min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, TrashDoesNotExpireUntilTheHostKnowsThatItsDiskHasNotBeenMoved) {
  trash_retention = 10min;
  start_hosts(1);
  const FilmId film = keep_film();
  is_fleet_known = false;
  restart_host(0, [&] { remove_film(film); });

  time.advance(2 * trash_retention);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  is_fleet_known = true;
  time.advance(1min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(TrashTest, CopyOfAnEarlierReleaseGetsItsSourceIdAndItsManifest) {
  const FilmId film = make_torrent(trashed_film_size, {1000});
  torrents.at(film).bytes_per_second = 0;
  fs::create_directories(get_data_directory(0));
  for (SegmentKey key : list_chunk_keys(film)) {
    key.track.profile = source_chunk_profile;
    presave_segment(get_data_directory(0), key, get_chunk(key));
  }
  add_film(film);
  start_hosts(1);

  EXPECT_TRUE(wait_for_state(film, kept));
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  EXPECT_TRUE(fs::exists(get_manifest_path(0, film)));
  EXPECT_EQ(get_host(0).disk.write_count, 0);
  EXPECT_EQ(get_host(0).sources.get_copies().size(), 1);
}

TEST_F(TrashTest, OwnerCannotDemoteAWholeCopyOfWhichTheCatalogueHasForgottenThatItWasKept) {
  set_library_capacity(1);
  start_hosts(1);
  const FilmId film = keep_film();
  options.keep = false;

  restart_host(0, [&] {
    FilmRecord record = *catalogue.find_film(film);
    record.was_kept = false;
    catalogue.put_film(record);
  });
  time.advance(1min);
  save_segments(0, 2 * quota_bytes);

  EXPECT_EQ(get_state(film), not_kept);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
}

}  // namespace
}  // namespace playhead
