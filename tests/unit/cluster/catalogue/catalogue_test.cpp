#include "catalogue/catalogue_maintenance.hpp"
#include "cluster/state_files.hpp"
#include "migration/catalogue_export.hpp"
#include "store/file_names.hpp"
#include "support/error_matchers.hpp"
#include "support/power_loss_disk.hpp"
#include "support/uniform_film.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

struct CatalogueTest : testing::Test, TestFleet {
  void mark_ready(int number, const std::string& film, std::optional<TorrentDescription> torrent = std::nullopt) {
    const FilmRecord record{{FilmId(film), "Title", FilmState::ready, ProfileId("profile")}, UniformFilm().media.info};
    run_task(number, get_host(number).catalogue.update_film(record, std::move(torrent)));
  }

  FilmRecord get_record(int number, const std::string& film) {
    return *get_host(number).catalogue.find_film(FilmId(film));
  }

  std::vector<Json> export_catalogue(int number) {
    std::vector<Json> entries;
    for (Json after = ""; !after.is_null();) {
      const Json page = run_task(number, export_catalogue_page(get_host(number).catalogue, after.get<FilmId>()));
      entries.insert(entries.end(), page.at("entries").begin(), page.at("entries").end());
      after = page.at("next");
    }
    return entries;
  }

  std::int64_t restore_catalogue(int number, const std::vector<Json>& entries) {
    return std::ranges::count_if(entries, [&](const Json& entry) {
      return run_task(number, restore_catalogue_entry(get_host(number).catalogue, entry)).at("restored").get<bool>();
    });
  }

  void damage_files(int number, const std::string& directory, const std::string& prefix) const {
    for (const std::string& name : list_file_names(get_data_directory(number) / directory)) {
      if (name.starts_with(prefix)) {
        flip_file_byte(get_data_directory(number) / directory / name, 30);
      }
    }
  }
};

/// Returns whether the power failed before the last operation.
bool check_power_loss(std::int64_t operation_limit, std::uint64_t seed) {
  const std::vector<std::vector<std::string>> states{{}, {"a"}, {"a", "b"}, {"b"}, {"a", "b"}, {"a", "b"}};
  TestFleet fleet;
  fs::create_directory(fleet.get_data_directory(0));
  PowerLossDisk disk(fleet.get_data_directory(0), operation_limit);
  fleet.start_single_host(0, disk);
  const std::vector<std::function<void()>> steps{[&] { fleet.add_film(0, "a"); }, [&] { fleet.add_film(0, "b"); },
                                                 [&] { fleet.remove_film(0, "a"); }, [&] { fleet.add_film(0, "a"); }};
  std::size_t step_count = 0;
  try {
    for (; step_count < steps.size(); ++step_count) {
      steps[step_count]();
    }
  } catch (const std::system_error&) {
    EXPECT_TRUE(disk.has_reached_limit());
  }
  fleet.kill_host(0);
  disk.lose_power(seed, static_cast<double>(seed) / 3);

  fleet.start_single_host(0, get_system_disk());
  EXPECT_THAT(fleet.list_films(0), testing::AnyOf(states[step_count], states[step_count + 1])) << operation_limit;
  for (const std::string& film : fleet.list_films(0)) {
    EXPECT_TRUE(fleet.has_torrent(0, film));
  }
  return disk.has_reached_limit();
}

TEST_F(CatalogueTest, PowerLossAtAnyOperationKeepsEveryConfirmedChange) {
  for (std::uint64_t seed = 0; seed <= 3; ++seed) {
    std::int64_t operation_limit = 0;
    while (check_power_loss(operation_limit, seed)) {
      ++operation_limit;
    }
    EXPECT_GT(operation_limit, 30);
  }
}

TEST_F(CatalogueTest, FullDiskRefusesAFilmAndKeepsTheOthers) {
  FillableDisk disk;
  start_single_host(0, disk);
  add_film(0, "a");
  disk.set_full(true);
  EXPECT_THAT([&] { add_film(0, "b"); }, throws_error(ErrorCode::disk_full));
  EXPECT_THAT([&] { mark_ready(0, "a"); }, throws_error(ErrorCode::disk_full));
  EXPECT_EQ(get_record(0, "a").state, FilmState::indexing);
  kill_host(0);
  start_single_host(0, get_system_disk());
  EXPECT_THAT(list_films(0), ElementsAre("a"));
}

TEST_F(CatalogueTest, SingleHostNamesDamagedFiles) {
  start_single_host(0, get_system_disk());
  add_film(0, "a");
  damage_files(0, "torrents", "");
  EXPECT_THAT([&] { has_torrent(0, "a"); }, throws_error(ErrorCode::catalogue_unavailable));
  add_film(0, "a");
  EXPECT_TRUE(has_torrent(0, "a"));
  kill_host(0);
  damage_files(0, "catalogue", "films");
  EXPECT_THAT([&] { start_single_host(0, get_system_disk()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("catalogue/films-")));
}

TEST_F(CatalogueTest, HostRefusesToStartOnAFileOfALaterVersionAndKeepsIt) {
  start_hosts(1);
  add_film(0, "a");
  time.advance(5s);
  kill_host(0);
  const fs::path directory = get_data_directory(0) / "catalogue";
  const fs::path path = directory / list_file_names(directory).back();
  set_file_version(path, 2);
  const std::string content = read_file(path);

  EXPECT_THAT([&] { start_host(0); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(path.filename().string() + " has format version 2")));
  EXPECT_EQ(read_file(path), content);
}

TEST_F(CatalogueTest, FleetHostReplacesDamagedFiles) {
  start_hosts(1);
  add_film(0, "a");
  add_film(0, "b");
  time.advance(1s);
  kill_host(0);
  damage_files(0, "torrents", "");
  damage_files(0, "catalogue", "films");
  start_host(0);
  EXPECT_THAT(list_films(0), ElementsAre("a", "b"));
  EXPECT_TRUE(has_torrent(0, "a"));
}

TEST_F(CatalogueTest, ReplicaWritesOneShardASecondDuringABulkImport) {
  start_hosts(1);
  for (int film = 0; film < 200; ++film) {
    add_film(0, std::to_string(film));
    time.advance(25ms);
  }
  EXPECT_THAT(list_file_names(get_data_directory(0) / "catalogue"),
              testing::Contains(testing::StartsWith("films-")).Times(testing::Lt(24)));

  time.advance(2min);
  etcd.set_available(false);
  kill_host(0);
  EXPECT_EQ(start_host(0).catalogue.get_films().size(), 200);
}

TEST_F(CatalogueTest, RecordStaysInMemoryOnlyWhileItIsHeld) {
  start_hosts(1);
  Catalogue& catalogue = get_host(0).catalogue;
  add_film(0, "held");
  add_film(0, "unused");
  const std::shared_ptr<const FilmRecord> held = catalogue.find_film(FilmId("held"));
  const std::weak_ptr<const FilmRecord> unused = catalogue.find_film(FilmId("unused"));

  time.advance(1min);

  EXPECT_TRUE(unused.expired());
  EXPECT_EQ(catalogue.find_film(FilmId("held")), held);
  EXPECT_EQ(catalogue.find_film(FilmId("unused"))->title, "Title");
}

TEST_F(CatalogueTest, TitleOrderFollowsUpdatesAndRemovals) {
  start_hosts(1);
  Catalogue& catalogue = get_host(0).catalogue;
  EXPECT_THAT(catalogue.get_films_by_title(), IsEmpty());
  for (const auto& [film, title] : std::map<std::string, std::string>{{"a", "Z"}, {"b", "Y"}, {"c", "Y"}, {"d", "X"}}) {
    add_film(0, film);
    run_task(0, catalogue.update_film({{FilmId(film), title}}, std::nullopt));
  }
  remove_film(0, "d");
  const auto find_film = [&](const char* film) { return catalogue.find_summary(FilmId(film)); };
  EXPECT_THAT(catalogue.get_films_by_title(), ElementsAre(find_film("b"), find_film("c"), find_film("a")));
}

TEST_F(CatalogueTest, ChangesReachEveryHostAndAddingAgainChangesNothing) {
  constexpr std::size_t torrent_size = 4'000'000;
  start_hosts(7);
  add_film(0, "a", torrent_size);
  mark_ready(1, "a");
  add_film(2, "a", torrent_size);
  time.advance(1s);
  int provider_count = 0;
  for (const auto& [number, host] : hosts) {
    EXPECT_EQ(get_record(number, "a").state, FilmState::ready);
    provider_count += number != 2 && fs::exists(get_data_directory(number) / "torrents") ? 1 : 0;
  }
  EXPECT_EQ(provider_count, 5 - std::ranges::count(get_host(0).membership.rank_hosts("a", 5), get_host_id(2)));

  etcd.set_available(false);
  kill_host(4);
  start_host(4);
  for (const auto& [number, host] : hosts) {
    EXPECT_TRUE(has_torrent(number, "a", torrent_size));
  }
  EXPECT_THAT([&] { add_film(0, "b"); }, throws_error(ErrorCode::catalogue_unavailable));
}

TEST_F(CatalogueTest, FilmIsMissingOnlyIfEtcdOrARemovalSaysSo) {
  const auto fetch_film = [&](const char* film) { return run_task(0, get_host(0).catalogue.fetch_film(FilmId(film))); };
  start_hosts(1);
  add_film(0, "removed");
  run_task(0, get_host(0).catalogue.remove_film(FilmId("removed")));
  EXPECT_EQ(fetch_film("unknown"), nullptr);
  etcd.set_available(false);
  EXPECT_THAT([&] { fetch_film("unknown"); }, throws_error(ErrorCode::catalogue_unavailable));
  EXPECT_EQ(fetch_film("removed"), nullptr);
}

TEST_F(CatalogueTest, PurgeDeletesSegmentsAndTorrentsEverywhere) {
  start_hosts(3);
  add_film(0, "film");
  mark_ready(0, "film", make_test_torrent("film", 200));
  publish_segment(0, make_test_key(0));
  time.advance(1s);
  EXPECT_EQ(etcd.count_keys("torrents/"), 1);
  purge_film(1, "film");
  time.advance(1s);

  EXPECT_EQ(etcd.count_keys("torrents/"), 0);
  EXPECT_THAT(list_file_names(get_data_directory(2) / "torrents"), IsEmpty());
  EXPECT_THAT([&] { mark_ready(2, "film"); }, throws_error(ErrorCode::not_found));
  EXPECT_THAT([&] { publish_segment(0, make_test_key(0)); }, throws_error(ErrorCode::not_found));
  EXPECT_THAT(find_copies(make_test_key(0)), IsEmpty());
  EXPECT_FALSE(fetch_segment(0, make_test_key(0)));
}

TEST_F(CatalogueTest, SingleHostBringsItsFilmsButItsOldDiskRevivesNone) {
  start_single_host(2, get_system_disk());
  add_film(2, "film");
  publish_segment(2, make_test_key(0));
  kill_host(2);
  const fs::path backup = get_data_directory(99);
  fs::copy(get_data_directory(2), backup, fs::copy_options::recursive);
  start_hosts(3);
  time.advance(1s);
  kill_host(2);
  EXPECT_TRUE(has_torrent(0, "film"));
  EXPECT_TRUE(fetch_segment(0, make_test_key(0)));

  remove_film(0, "film");
  fs::remove_all(get_data_directory(2));
  fs::rename(backup, get_data_directory(2));
  start_host(2);
  EXPECT_THAT(list_films(2), IsEmpty());
  time.advance(10s);
  EXPECT_THAT(list_films(0), IsEmpty());
  EXPECT_THAT(find_copies(make_test_key(0)), IsEmpty());
}

TEST_F(CatalogueTest, HostCatchesUpOnManyPagesAfterCompaction) {
  start_hosts(2);
  add_film(0, "removed");
  time.advance(1s);
  etcd.set_available(false);
  time.advance(100ms);
  time.set_paused(get_host(1).loop, true);
  etcd.set_available(true);
  remove_film(0, "removed");
  for (int film = 0; film < 600; ++film) {
    add_film(0, std::to_string(film));
  }
  etcd.compact_history();
  time.set_paused(get_host(1).loop, false);
  time.advance(3s);
  EXPECT_EQ(list_films(1), list_films(0));
  EXPECT_EQ(start_host(2).catalogue.get_films().size(), 600);
  EXPECT_EQ(export_catalogue(2).size(), 601);
}

TEST_F(CatalogueTest, EmptyEtcdDropsNothingAndIsRestoredFromTheHosts) {
  start_hosts(5);
  add_film(0, "film");
  add_film(0, "removed");
  const std::vector<Json> outdated_export = export_catalogue(0);
  mark_ready(0, "film");
  remove_film(0, "removed");
  add_film(0, "later");
  publish_segment(0, make_test_key(0));
  time.advance(1s);

  etcd.erase_data();
  kill_host(1);
  start_host(1);
  time.advance(1min);
  int change_count = 0;
  const Subscription subscription = get_host(1).catalogue.subscribe([&](const FilmId&) { ++change_count; });
  EXPECT_EQ(restore_catalogue(2, outdated_export), 0);
  EXPECT_EQ(restore_catalogue(3, export_catalogue(4)), 0);
  time.advance(1s);

  EXPECT_EQ(change_count, 0);
  EXPECT_THAT(find_copies(make_test_key(0)), testing::SizeIs(2));
  hosts.clear();
  start_host(5);
  EXPECT_THAT(list_films(5), ElementsAre("film", "later"));
  EXPECT_EQ(get_record(5, "film").state, FilmState::ready);
  EXPECT_TRUE(has_torrent(5, "later"));
}

TEST_F(CatalogueTest, WriteIsVisibleRightAfterEtcdHasLostItsData) {
  start_hosts(3);
  add_film(0, "film");
  time.advance(1s);
  etcd.erase_data();
  remove_film(0, "film");
  EXPECT_THAT(list_films(0), IsEmpty());
  time.advance(3s);
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(CatalogueTest, RestoreRefusesInvalidEntries) {
  start_single_host(0, get_system_disk());
  add_film(0, "film");
  const Json valid_entry = export_catalogue(0).at(0);
  for (const char* patch : {R"({"version": 4})", R"({"film": "other"})", R"({"metainfo_base64": "?"})", "[]",
                            R"({"film": "..", "record": {"id": ".."}})", R"({"metainfo_base64": "", "magnet": ""})"}) {
    Json entry = valid_entry;
    entry.merge_patch(Json::parse(patch));
    EXPECT_THAT([&] { run_task(0, restore_catalogue_entry(get_host(0).catalogue, entry)); },
                throws_error(ErrorCode::bad_request))
        << patch;
  }
}

TEST_F(CatalogueTest, MovingAFilmIndexesItAgainAndSharesNoSegments) {
  start_hosts(2);
  add_film(0, "film");
  mark_ready(0, "film");
  SegmentKey key = make_test_key(0);
  publish_segment(0, key);
  run_task(0, move_film_to_profile(get_host(0).catalogue, get_record(0, "film"), {{.profile = key.track.profile}}));
  EXPECT_EQ(get_record(0, "film").state, FilmState::ready);

  key.track.profile = ProfileId("next");
  run_task(0, move_film_to_profile(get_host(0).catalogue, get_record(0, "film"), {{.profile = key.track.profile}}));
  time.advance(1s);
  EXPECT_EQ(get_record(1, "film").state, FilmState::indexing);
  EXPECT_EQ(get_record(1, "film").profile, key.track.profile);
  EXPECT_FALSE(fetch_segment(1, key));
}

TEST_F(CatalogueTest, ShardThatWasDamagedAtTheStartIsReadFromEtcdAfterAScrubAndACrash) {
  start_hosts(1);
  add_film(0, "film");
  add_film(0, "later");
  time.advance(2min);
  kill_host(0);
  for (const auto& file : std::filesystem::directory_iterator(get_data_directory(0) / "catalogue")) {
    if (file.path().filename().string().starts_with("films-")) {
      flip_file_byte(file.path(), file.file_size() - 1);
    }
  }
  etcd.set_available(false);
  start_host(0).cluster.start_scrub(1s);
  time.advance(5s);
  kill_host(0);
  etcd.set_available(true);

  start_host(0);

  EXPECT_THAT(list_films(0), testing::ElementsAre("film", "later"));
}

}  // namespace
}  // namespace playhead
