#include "catalogue/catalogue_maintenance.hpp"
#include "catalogue/catalogue_replica.hpp"
#include "catalogue_fixture.hpp"
#include "store/file_names.hpp"
#include "support/error_matchers.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct CatalogueCommandTest : CatalogueFixture {};

Task<FilmEntry> remove_and_read_disk(Catalogue& catalogue, FilmId film, StateFiles files) {
  co_await catalogue.remove_film(film);
  const std::string name = ShardedMap::get_shard_name(film_map_name, ShardedMap::get_shard_index(film.value));
  co_return parse_entry(ShardedMap::decode_shard(files.read_file(name).value().view()).at(film.value).value.get());
}

TEST_F(CatalogueCommandTest, RemovalIsOnTheDiskWhenItIsConfirmed) {
  start_with_film(1);
  const StateFiles files(get_system_disk(), get_data_directory(0));
  // The watch would deliver the removal before the reply to its write.
  etcd.drop_watches(get_host(0).loop);

  const FilmEntry stored = run_task(0, remove_and_read_disk(get_host(0).catalogue, film, files));

  EXPECT_EQ(stored.find_current_addition(), nullptr);
}

TEST_F(CatalogueCommandTest, EpisodeOfAnEarlierRequestStaysRemoved) {
  start_with_film(1);
  const FilmRecord episode{{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version}};
  const auto add_episode = [&] { run_task(0, get_host(0).catalogue.add_film(episode, make_test_torrent("film"))); };
  add_episode();
  EXPECT_THAT(list_films(0), ElementsAre("film", "film-1"));

  remove_film(0, "film-1");
  add_episode();
  EXPECT_THAT(list_films(0), ElementsAre("film"));
  add_film(0, "film-1");
  EXPECT_THAT(list_films(0), ElementsAre("film", "film-1"));
}

TEST_F(CatalogueCommandTest, RemovalOfAPackEndsTheAdditionOfEpisodesForEarlierRequestsOnly) {
  start_host(0);
  start_single_host(1, get_system_disk());
  for (const int number : {0, 1}) {
    Catalogue& catalogue = get_host(number).catalogue;
    add_film(number, "film");
    FilmRecord episode{{.id = FilmId("film-1"), .addition_version = get_record(number).addition_version}};
    remove_film(number, "film");
    run_task(number, catalogue.remove_film(film, {.ends_episodes = true}));
    add_film(number, "film");

    run_task(number, catalogue.add_film(episode, make_test_torrent("film")));
    EXPECT_THAT(list_films(number), ElementsAre("film"));

    episode.addition_version = get_record(number).addition_version;
    run_task(number, catalogue.add_film(episode, make_test_torrent("film")));
    EXPECT_THAT(list_films(number), ElementsAre("film", "film-1"));
  }
}

TEST_F(CatalogueCommandTest, RemovedRequestAddsNoTrackerToAnEpisodeThatWasAddedAgain) {
  start_with_film(1);
  Catalogue& catalogue = get_host(0).catalogue;
  const FilmRecord episode{{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version}};
  run_task(0, catalogue.remove_film(film, {.ends_episodes = true}));
  add_film(0, "film-1");
  const Json expected = run_task(0, export_catalogue_page(catalogue, {}));
  const std::string info_hash = inspect_torrent(run_task(0, catalogue.load_torrent(episode.id))).info_hash;

  run_task(0, catalogue.add_film(
                  episode, {.magnet = fmt::format("magnet:?xt=urn:btih:{}&tr=http://127.0.0.1:1/removed", info_hash)}));

  EXPECT_EQ(run_task(0, export_catalogue_page(catalogue, {})), expected);
}

TEST_F(CatalogueCommandTest, EpisodeIsNotWrittenIfItsPackIsRemovedWhileItsTorrentIsSaved) {
  start_with_film(3);
  const FilmRecord episode{{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version}};
  // The addition of a large torrent waits for this host.
  set_isolated(2, true);
  const Future<> addition =
      start_task(get_host(0).loop, get_host(0).catalogue.add_film(episode, make_test_torrent("film", 100'000)));
  time.advance(100ms);
  run_task(1, get_host(1).catalogue.remove_film(film, {.ends_episodes = true}));
  ASSERT_FALSE(addition.is_ready());

  run_task(0, addition.get());

  time.advance(30s);
  EXPECT_THAT(list_films(0), IsEmpty());
}

TEST_F(CatalogueCommandTest, RestoreRefusesARecordThatCannotBePlayed) {
  start_with_film(1);
  const Json valid_entry = export_film(0);
  Catalogue& catalogue = start_single_host(1, get_system_disk()).catalogue;
  for (const char* patch :
       {R"({"record": {"info": {"renditions": []}}})", R"({"record": {"profile": "../a"}})",
        R"({"record": {"info": {"timeline": {"frame_rate_numerator": 0}}}})", R"({"record": {"state": "failed"}})",
        R"({"appended_file_indexes": [7]})", R"({"file_index": 7})", R"({"metainfo_base64": "AAAA"})",
        R"({"entry": null, "entry_version": 1e18})"}) {
    Json entry = valid_entry;
    entry.merge_patch(Json::parse(patch));
    EXPECT_THAT([&] { run_task(1, restore_catalogue_entry(catalogue, entry)); }, throws_error(ErrorCode::bad_request))
        << patch;
  }
  EXPECT_EQ(run_task(1, restore_catalogue_entry(catalogue, valid_entry)).at("restored"), true);
}

TEST_F(CatalogueCommandTest, HostThatReturnsWithoutEtcdLearnsRemovalsFromItsPeers) {
  start_with_film(3);
  kill_host(2);
  remove_film(0, "film");
  time.advance(1s);
  etcd.set_available(false);

  start_host(2);

  EXPECT_THAT(list_films(2), IsEmpty());
}

TEST_F(CatalogueCommandTest, EmptyHostLearnsTheFilmsThatEtcdHasLostWhicheverStartsFirst) {
  start_with_film(1);
  kill_host(0);
  etcd.erase_data();
  start_host(1);
  start_host(0);
  start_host(2);

  EXPECT_THAT(list_films(2), ElementsAre("film"));
  time.advance(10s);
  EXPECT_THAT(list_films(1), ElementsAre("film"));
}

TEST_F(CatalogueCommandTest, ExportListsAFilmThatIsRemovedWhileItsTorrentIsLoaded) {
  start_hosts(2);
  add_film(0, "film", 100'000);
  time.advance(5s);
  std::filesystem::remove_all(get_data_directory(1) / "torrents");
  set_isolated(0, true);
  Host& host = get_host(1);
  const Future<Json> page = start_task(host.loop, export_catalogue_page(host.catalogue, {}, false));
  remove_film(1, "film");

  EXPECT_EQ(run_task(1, page.get()).at("entries").at(0).at("record"), nullptr);
}

TEST_F(CatalogueCommandTest, ExportReportsAFilmOfWhichOnlyTheMagnetLinkIsReachable) {
  start_hosts(1);
  add_film(0, "film", 100'000);
  kill_host(0);
  Catalogue& catalogue = start_host(1).catalogue;

  const Json page = run_task(1, export_catalogue_page(catalogue, {}, true));

  EXPECT_NE(page.at("entries").at(0).at("magnet"), "");
  EXPECT_THAT(dump_json(page.at("failures")), testing::HasSubstr("torrent of film film"));
  EXPECT_THAT([this] { export_film(1); }, throws_error(ErrorCode::catalogue_unavailable));
}

TEST_F(CatalogueCommandTest, ChangeWritesBackAFilmThatASnapshotLacks) {
  start_with_film(1);
  kill_host(0);
  etcd.erase_data();
  start_host(0);

  rename_film(0, "New");

  kill_host(0);
  start_host(1);
  EXPECT_EQ(get_record(1).title, "New");
  EXPECT_TRUE(has_torrent(1, "film"));
}

TEST_F(CatalogueCommandTest, ChangeOfAFilmThatEtcdLacksUndoesNoRemoval) {
  start_with_film(2);
  kill_host(1);
  remove_film(0, "film");
  time.advance(5s);
  kill_host(0);
  etcd.erase_data();
  start_host(1);
  rename_film(1, "New");

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(CatalogueCommandTest, RemovalsSurviveACrashWithoutEtcd) {
  start_hosts(1);
  for (int number = 0; number < 50; ++number) {
    add_film(0, std::to_string(number));
  }
  time.advance(2min);
  for (int number = 0; number < 50; ++number) {
    remove_film(0, std::to_string(number));
  }
  time.advance(1s);
  etcd.set_available(false);
  kill_host(0);

  start_host(0);

  EXPECT_THAT(list_films(0), IsEmpty());
}

TEST_F(CatalogueCommandTest, KeepAndNewTrackersSurviveACrashWithoutEtcd) {
  constexpr int film_count = 80;
  start_hosts(1);
  for (int number = 0; number < film_count; ++number) {
    add_film(0, std::to_string(number));
  }
  time.advance(2min);
  for (int number = 0; number < film_count; ++number) {
    const FilmId id(std::to_string(number));
    Catalogue& catalogue = get_host(0).catalogue;
    TorrentDescription torrent = run_task(0, catalogue.load_torrent(id));
    torrent.magnet =
        fmt::format("magnet:?xt=urn:btih:{}&tr=http://127.0.0.1:1/new", inspect_torrent(torrent).info_hash);
    torrent.metainfo = {};
    run_task(0, number % 2 == 0
                    ? catalogue.modify_film(id, [](FilmRecord& record) { return record.set_keep(true); }, {})
                    : catalogue.add_film({{.id = id}}, torrent));
  }
  time.advance(1s);
  const Json expected = run_task(0, export_catalogue_page(get_host(0).catalogue, {}));
  etcd.set_available(false);
  kill_host(0);

  start_host(0);

  EXPECT_EQ(Json::diff(expected, run_task(0, export_catalogue_page(get_host(0).catalogue, {}))), Json::array());
}

TEST_F(CatalogueCommandTest, MoveRestartsAPreparationOfAllRenditionsThatHasFailed) {
  start_with_film(1);
  modify_film(0, [](FilmRecord& record) {
    record.preparation = Preparation{.failure = Error(ErrorCode::disk_full, "the film does not fit").to_json()};
  });

  run_task(0, move_film_to_profile(get_host(0).catalogue, get_record(0), {{.profile = ProfileId("next")}}));

  EXPECT_EQ(Json(get_record(0).preparation), Json(Preparation()));
}

TEST_F(CatalogueCommandTest, MissingShardIsReadAgain) {
  start_with_film(1);
  add_film(0, "later");
  time.advance(5s);
  kill_host(0);
  const std::filesystem::path directory = get_data_directory(0) / "catalogue";
  for (const std::string& name : list_file_names(directory)) {
    if (name.starts_with("films")) {
      std::filesystem::remove(directory / name);
    }
  }

  start_host(0);

  EXPECT_THAT(list_films(0), ElementsAre("film", "later"));
}

TEST_F(CatalogueCommandTest, FleetEntryReplacesTheRemovalOfAHostThatRanAlone) {
  start_with_film(2);
  add_film(0, "later");
  time.advance(5s);
  kill_host(1);
  start_single_host(1, get_system_disk());
  remove_film(1, "film");
  kill_host(1);

  start_host(1);

  EXPECT_THAT(list_films(1), ElementsAre("film", "later"));
}

TEST_F(CatalogueCommandTest, HostThatHasJustLostEtcdFindsAFilmThatWasAddedAgain) {
  start_with_film(3);
  remove_film(0, "film");
  time.advance(30s);
  etcd.set_cut_off(get_host(2).loop, true);
  add_film(0, "film");

  EXPECT_NE(run_task(2, get_host(2).catalogue.fetch_film(FilmId("film"))), nullptr);
}

TEST_F(CatalogueCommandTest, StoredInvalidRecordIsAFailedFilmUntilItIsAddedAgain) {
  start_with_film(1);
  modify_film(0, [](FilmRecord& record) { record.info.renditions.clear(); });
  EXPECT_EQ(get_record(0).state, FilmState::failed);
  add_film(0, "film");
  EXPECT_EQ(get_record(0).state, FilmState::indexing);
}

TEST_F(CatalogueCommandTest, MalformedValueInEtcdIsReplaced) {
  start_with_film(2);
  Json entry = get_entry(0);
  entry["additions"].begin().value()["groups"]["library"] = Json::parse(R"([9e15, {"was_kept": "text"}])");
  write_key("catalogue/film", entry);
  expect_convergence();
  EXPECT_EQ(get_record(1).state, FilmState::ready);
}

TEST_F(CatalogueCommandTest, UndeletionNeedsNeitherTheTorrentFileNorTheSameHost) {
  start_with_film(3);
  rename_film(0, "Custom");
  remove_film(0, "film");
  stop_hosts();
  start_hosts(3);
  time.advance(5min);

  run_task(2, get_host(2).catalogue.undelete_film(film, std::nullopt));

  expect_convergence();
  EXPECT_EQ(get_record(0).title, "Custom");
  EXPECT_EQ(get_record(0).source->tag, "tag");
  EXPECT_TRUE(has_torrent(1, "film"));
}

TEST_F(CatalogueCommandTest, PurgedFilmCannotBeUndeleted) {
  start_with_film(1);
  remove_film(0, "film");
  purge_film(0, "film");
  EXPECT_THAT([&] { run_task(0, get_host(0).catalogue.undelete_film(film, make_test_torrent("film"))); },
              throws_error(ErrorCode::not_found));
}

TEST_F(CatalogueCommandTest, EmptyHostCopiesTheCatalogueFromADrainingPeer) {
  start_with_film(2);
  run_task(0, get_host(0).cluster.begin_drain());
  time.advance(2s);
  kill_host(1);
  std::filesystem::remove_all(get_data_directory(1) / "catalogue");
  etcd.set_available(false);

  start_host(1);

  EXPECT_THAT(list_films(1), ElementsAre("film"));
}

}  // namespace
}  // namespace playhead
