#include <random>

#include <gtest/gtest-spi.h>

#include "catalogue/catalogue_entry.hpp"
#include "catalogue/catalogue_maintenance.hpp"
#include "catalogue/catalogue_snapshot.hpp"
#include "core/hash.hpp"
#include "store/file_names.hpp"
#include "store/source_chunks.hpp"
#include "support/error_matchers.hpp"
#include "support/uniform_film.hpp"
#include "swarm/torrent_contents.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const FilmId film("film");

struct EntryOrderTest : testing::Test, TestFleet {
  void mark_kept(int number) {
    const auto modify = [](FilmRecord& record) {
      record.state = FilmState::ready;
      record.info = UniformFilm().media.info;
      record.source = SourceChoice{.file_index = 0, .size = 5L * 16384, .tag = "tag"};
      return record.set_keep(true);
    };
    run_task(number, get_host(number).catalogue.modify_film(film, modify, std::nullopt));
  }

  /// Writes the film's key as another program would.
  void patch_etcd_entry(const char* patch) {
    const std::unique_ptr<Etcd> client = etcd.connect_client(get_host(0).loop);
    Json entry = Json::parse(run_task(0, client->read_key("films/film")).value);
    entry.merge_patch(Json::parse(patch));
    run_task(0, client->write_key({"films/film", dump_json(entry)}));
    time.advance(2s);
  }

  void modify_film(int number, const std::function<void(FilmRecord&)>& modify) {
    const auto modify_always = [&modify](FilmRecord& record) {
      modify(record);
      return true;
    };
    run_task(number, get_host(number).catalogue.modify_film(film, modify_always, std::nullopt));
  }

  void rename_film(int number, const std::string& title) {
    modify_film(number, [&title](FilmRecord& record) { record.set_custom_title(title); });
  }

  Json read_etcd_entry(int number) {
    return Json::parse(run_task(number, etcd.connect_client(get_host(number).loop)->read_key("films/film")).value);
  }

  /// Stops every host, restores etcd with `entry` alone, and starts host 2, whose disk is empty.
  void restore_snapshot(const Json& entry) {
    time.advance(5s);
    hosts.clear();
    etcd.erase_data();
    const std::unique_ptr<Etcd> client = etcd.connect_client(start_host(2).loop);
    run_task(2, client->write_key({"films/film", dump_json(entry)}));
    time.advance(2s);
  }

  /// Returns the entry as release 0.3.0 writes it.
  static Json remove_new_members(Json entry) {
    entry.merge_patch(Json::parse(R"({"version": null, "change_versions": null, "record": {"source": null,
        "addition_version": null, "removal_version": null, "is_source_undecided": null}})"));
    return entry;
  }

  /// Rewrites the entry on the disk of a stopped host as release 0.3.0 stores it.
  void downgrade_stored_entry(int number) {
    const StateFiles files(get_system_disk(), get_data_directory(number));
    const std::string name =
        fmt::format("catalogue/films-{}", compute_checksum(film.value) % CatalogueSnapshot::shard_count);
    Json shard = files.read_json(name).value_or(Json());
    shard[0][1] = remove_new_members(shard.at(0).at(1));
    shard[0][1].erase("accepted_revision");
    files.write_json(name, shard);
  }

  /// Starts hosts 0 and 1 with a ready film of release 0.3.0.
  void start_with_unversioned_film() {
    start_with_film(1);
    const Json entry = remove_new_members(read_etcd_entry(0));
    kill_host(0);
    std::filesystem::remove_all(get_data_directory(0) / "catalogue");
    etcd.erase_data();
    start_hosts(2);
    run_task(0, etcd.connect_client(get_host(0).loop)->write_key({"films/film", dump_json(entry)}));
    time.advance(5s);
  }

  Json export_film(int number) {
    return run_task(number, export_catalogue_page(get_host(number).catalogue, {})).at("entries").at(0);
  }

  FilmRecord get_record(int number) { return *get_host(number).catalogue.get_films().at(film); }

  void start_with_film(int host_count) {
    start_hosts(host_count);
    add_film(0, "film");
    mark_kept(0);
    time.advance(5s);
  }
};

TEST_F(EntryOrderTest, EpisodeOfAnEarlierRequestStaysRemoved) {
  start_with_film(1);
  const FilmRecord episode{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version};
  const auto add_episode = [&] { run_task(0, get_host(0).catalogue.add_film(episode, make_test_torrent("film"))); };
  add_episode();
  EXPECT_THAT(list_films(0), ElementsAre("film", "film-1"));

  remove_film(0, "film-1");
  add_episode();
  EXPECT_THAT(list_films(0), ElementsAre("film"));
  add_film(0, "film-1");
  EXPECT_THAT(list_films(0), ElementsAre("film", "film-1"));
}

TEST_F(EntryOrderTest, RemovalOfAPackEndsTheAdditionOfEpisodesForEarlierRequestsOnly) {
  start_host(0);
  start_single_host(1, get_system_disk());
  for (const int number : {0, 1}) {
    Catalogue& catalogue = get_host(number).catalogue;
    add_film(number, "film");
    FilmRecord episode{.id = FilmId("film-1"), .addition_version = get_record(number).addition_version};
    remove_film(number, "film");
    run_task(number, catalogue.remove_with_pending_episodes(film));
    add_film(number, "film");

    run_task(number, catalogue.add_film(episode, make_test_torrent("film")));
    EXPECT_THAT(list_films(number), ElementsAre("film"));

    episode.addition_version = get_record(number).addition_version;
    run_task(number, catalogue.add_film(episode, make_test_torrent("film")));
    EXPECT_THAT(list_films(number), ElementsAre("film", "film-1"));
  }
}

TEST_F(EntryOrderTest, RemovedRequestAddsNoTrackerToAnEpisodeThatWasAddedAgain) {
  start_with_film(1);
  Catalogue& catalogue = get_host(0).catalogue;
  const FilmRecord episode{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version};
  run_task(0, catalogue.remove_with_pending_episodes(film));
  add_film(0, "film-1");
  const Json expected = run_task(0, export_catalogue_page(catalogue, {}));
  const std::string info_hash = inspect_torrent(run_task(0, catalogue.load_torrent(episode.id))).info_hash;

  run_task(0, catalogue.add_film(
                  episode, {.magnet = fmt::format("magnet:?xt=urn:btih:{}&tr=http://127.0.0.1:1/removed", info_hash)}));

  EXPECT_EQ(run_task(0, export_catalogue_page(catalogue, {})), expected);
}

TEST_F(EntryOrderTest, EpisodeIsNotWrittenIfItsPackIsRemovedWhileItsTorrentIsSaved) {
  start_with_film(3);
  const FilmRecord episode{.id = FilmId("film-1"), .addition_version = get_record(0).addition_version};
  // The addition of a large torrent waits for this host.
  set_isolated(2, true);
  const Future<> addition =
      start_task(get_host(0).loop, get_host(0).catalogue.add_film(episode, make_test_torrent("film", 100'000)));
  time.advance(100ms);
  run_task(1, get_host(1).catalogue.remove_with_pending_episodes(film));
  ASSERT_FALSE(addition.is_ready());

  run_task(0, addition.get());

  time.advance(30s);
  EXPECT_THAT(list_films(0), IsEmpty());
}

TEST_F(EntryOrderTest, RestoreRefusesARecordThatCannotBePlayed) {
  start_with_film(1);
  const Json valid_entry = export_film(0);
  Catalogue& catalogue = start_single_host(1, get_system_disk()).catalogue;
  for (const char* patch : {R"({"record": {"info": {"renditions": []}}})", R"({"record": {"profile": "../a"}})",
                            R"({"record": {"info": {"timeline": {"frame_rate_numerator": 0}}}})",
                            R"({"record": {"state": "failed"}})", R"({"appended_file_indexes": [7]})",
                            R"({"file_index": 7})", R"({"metainfo_base64": "AAAA"})", R"({"entry_version": 1e18})"}) {
    Json entry = valid_entry;
    entry.merge_patch(Json::parse(patch));
    EXPECT_THAT([&] { run_task(1, restore_catalogue_entry(catalogue, entry)); }, throws_error(ErrorCode::bad_request))
        << patch;
  }
  EXPECT_EQ(run_task(1, restore_catalogue_entry(catalogue, valid_entry)).at("restored"), true);
}

TEST_F(EntryOrderTest, StoredInvalidRecordIsAFailedFilmUntilItIsAddedAgain) {
  start_with_film(1);
  patch_etcd_entry(R"({"record": {"info": {"renditions": []}}})");
  EXPECT_EQ(get_record(0).state, FilmState::failed);
  add_film(0, "film");
  EXPECT_EQ(get_record(0).state, FilmState::indexing);
}

TEST_F(EntryOrderTest, MembersThatAnEarlierReleaseDropsAreWrittenBack) {
  start_with_film(1);
  patch_etcd_entry(R"({"version": null, "record": {"title": "New", "keep": null, "source": null}})");
  kill_host(0);
  start_host(1);

  EXPECT_EQ(get_record(1).title, "New");
  EXPECT_EQ(get_record(1).keep, true);
  EXPECT_EQ(get_record(1).get_source_tag(), "tag");
}

TEST_F(EntryOrderTest, MembersThatAnEarlierReleaseDropsFromARenditionAreWrittenBack) {
  start_with_film(1);
  modify_film(0, [](FilmRecord& record) { record.info.renditions.at(0).is_full_range = true; });
  Json entry = remove_new_members(read_etcd_entry(0));
  entry["record"].erase("keep");
  ASSERT_EQ(entry["record"]["info"]["renditions"][0].erase("is_full_range"), 1U);
  entry["torrent_digest"] = std::string(32, '0');
  run_task(0, etcd.connect_client(get_host(0).loop)->write_key({"films/film", dump_json(entry)}));
  time.advance(5s);

  const FilmRecord record = read_etcd_entry(0).at("record");
  EXPECT_EQ(record.keep, true);
  EXPECT_TRUE(record.info.renditions.at(0).is_full_range);
}

TEST_F(EntryOrderTest, WriteOnAnOutdatedEntryUndoesNoRemoval) {
  start_with_film(1);
  const Json snapshot = read_etcd_entry(0);
  remove_film(0, "film");
  restore_snapshot(snapshot);
  rename_film(2, "New");

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), IsEmpty());
  EXPECT_THAT(list_films(2), IsEmpty());
}

TEST_F(EntryOrderTest, AdditionOnAnOutdatedEntryFollowsTheRemoval) {
  start_with_film(1);
  const Json snapshot = read_etcd_entry(0);
  remove_film(0, "film");
  restore_snapshot(snapshot);
  add_film(2, "film");

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
  EXPECT_THAT(list_films(2), ElementsAre("film"));
}

TEST_F(EntryOrderTest, AdditionAfterARemovalSurvivesASecondRestoreOfTheSnapshot) {
  start_with_film(1);
  const Json snapshot = read_etcd_entry(0);
  remove_film(0, "film");
  restore_snapshot(snapshot);
  kill_host(2);
  start_host(1);
  add_film(1, "film");
  restore_snapshot(snapshot);
  rename_film(2, "New");
  start_host(1);
  time.advance(10s);

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
  EXPECT_THAT(list_films(2), ElementsAre("film"));
}

TEST_F(EntryOrderTest, WriteOnAnOutdatedEntryUndoesNoLaterAddition) {
  start_with_film(1);
  const Json snapshot = read_etcd_entry(0);
  remove_film(0, "film");
  add_film(0, "film");
  const Json expected = get_record(0);
  restore_snapshot(snapshot);
  rename_film(2, "New");

  start_host(0);
  time.advance(10s);

  EXPECT_EQ(Json(get_record(0)), expected);
  EXPECT_EQ(Json(get_record(2)), expected);
}

TEST_F(EntryOrderTest, ChangesBeforeAndAfterASnapshotIsRestoredAreMerged) {
  start_hosts(1);
  add_film(0, "film");
  const Json snapshot = read_etcd_entry(0);
  mark_kept(0);
  rename_film(0, "Earlier");
  modify_film(0, [](FilmRecord& record) { record.preparation.emplace(); });
  FilmRecord expected = get_record(0);
  expected.title = "Later";
  restore_snapshot(snapshot);
  modify_film(2, [](FilmRecord& record) {
    record.state = FilmState::ready;
    record.info = UniformFilm().media.info;
    record.source = SourceChoice{.file_index = 1, .tag = "other"};
  });
  rename_film(2, "Later");

  start_host(0);
  time.advance(10s);

  EXPECT_EQ(Json(get_record(0)), Json(expected));
  EXPECT_EQ(Json(get_record(2)), Json(expected));
  const Json settled_entry = read_etcd_entry(0);
  time.advance(60s);
  EXPECT_EQ(read_etcd_entry(0), settled_entry);
}

TEST_F(EntryOrderTest, CommandThatRepeatsTheValueOfAnOutdatedEntryIsTheLatest) {
  start_with_film(1);
  rename_film(0, "Final");
  const Json snapshot = read_etcd_entry(0);
  rename_film(0, "Intermediate");
  modify_film(0, [](FilmRecord& record) { record.set_keep(false); });
  restore_snapshot(snapshot);
  rename_film(2, "Final");
  modify_film(2, [](FilmRecord& record) { record.set_keep(true); });

  start_host(0);
  time.advance(10s);

  EXPECT_EQ(get_record(0).title, "Final");
  EXPECT_EQ(get_record(0).keep, true);
}

TEST_F(EntryOrderTest, WriteOfAnEarlierReleaseFollowsOneThatOnlyAStoppedHostKnows) {
  start_with_film(2);
  for (const std::string title : {"After a rename", "After a removal"}) {
    Json entry = remove_new_members(read_etcd_entry(0));
    entry["record"].update({{"title", title}, {"has_custom_title", true}});
    kill_host(1);
    time.advance(1s);
    title == "After a rename" ? rename_film(0, "Earlier") : remove_film(0, "film");
    time.advance(5s);
    kill_host(0);
    EventLoop& loop = time.add_loop();
    time.run_task(loop, etcd.connect_client(loop)->write_key({"films/film", dump_json(entry)}));

    start_host(1);
    time.advance(20s);
    start_host(0);
    time.advance(20s);

    ASSERT_THAT(list_films(0), ElementsAre("film"));
    EXPECT_EQ(get_record(0).title, title);
    EXPECT_EQ(get_record(1).title, title);
  }
}

TEST_F(EntryOrderTest, RestoredRemovalDeletesNoFilmThatAnEarlierReleaseHasAddedSince) {
  supports_source_tags = false;
  start_with_film(1);
  const Json entry = remove_new_members(read_etcd_entry(0));
  remove_film(0, "film");
  const Json removal = read_etcd_entry(0);
  kill_host(0);
  EventLoop& loop = time.add_loop();
  time.run_task(loop, etcd.connect_client(loop)->write_key({"films/film", dump_json(entry)}));
  start_host(1);
  restore_snapshot(removal);

  start_host(1);
  time.advance(10s);

  EXPECT_THAT(list_films(1), ElementsAre("film"));
  EXPECT_THAT(list_films(2), ElementsAre("film"));
}

TEST_F(EntryOrderTest, PeersRemovalDeletesNoFilmOnTheDiskOfAnEarlierRelease) {
  start_with_film(2);
  kill_host(1);
  remove_film(0, "film");
  time.advance(5s);
  downgrade_stored_entry(1);
  etcd.set_available(false);

  start_host(1);
  time.advance(10s);

  EXPECT_THAT(list_films(1), ElementsAre("film"));
}

TEST_F(EntryOrderTest, DiskOfAnEarlierReleaseGetsLaterChangesFromPeers) {
  start_with_film(2);
  kill_host(1);
  rename_film(0, "New");
  downgrade_stored_entry(1);
  etcd.erase_data();

  start_host(1);
  time.advance(60s);

  // Expected to fail: that disk has neither a version nor a revision, so its entry may be the later one.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_record(1).title, "New"), "title");
}

TEST_F(EntryOrderTest, AdditionAtAHostThatLacksTheFilmUndoesNoCommandOrChoiceOfFiles) {
  start_with_film(1);
  rename_film(0, "Custom");
  modify_film(0, [](FilmRecord& record) { record.prepared_renditions = {record.info.renditions.front().id}; });
  const Json expected = get_record(0);
  for (int number = 1;
       const auto& source : {get_record(0).source, {}, {SourceChoice{.file_index = 1, .tag = "other"}}}) {
    time.advance(5s);
    hosts.clear();
    etcd.erase_data();
    start_host(number);
    add_film(number, "film");
    if (source) {
      modify_film(number, [&source](FilmRecord& record) {
        record.state = FilmState::ready;
        record.info = UniformFilm().media.info;
        record.source = source;
      });
    }

    start_host(0);
    time.advance(10s);

    for (const char* member : {"title", "keep", "prepared_renditions", "source"}) {
      EXPECT_EQ(Json(get_record(0)).at(member), expected.at(member)) << number;
      EXPECT_EQ(Json(get_record(number)).at(member), expected.at(member)) << number;
    }
    const Json settled_entry = read_etcd_entry(0);
    time.advance(60s);
    EXPECT_EQ(read_etcd_entry(0), settled_entry);
    ++number;
  }
}

/// The parameters: whether the joining host has had an etcd, and whether the fleet's etcd has lost the film.
struct ForeignRemovalTest : EntryOrderTest, testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(ForeignRemovalTest, JoiningHostAndItsExportDeleteNoFilmOfTheFleet) {
  const auto [had_etcd, is_entry_lost] = GetParam();
  start_with_film(1);
  const Json fleet_entry = read_etcd_entry(0);
  hosts.clear();
  etcd.erase_data();
  had_etcd ? start_host(1) : start_single_host(1, get_system_disk());
  // Versions follow the real clock, so this one must exceed the fleet's whatever the test's speed.
  run_task(1, restore_catalogue_entry(get_host(1).catalogue, {{"version", 1},
                                                              {"film", "other"},
                                                              {"record", nullptr},
                                                              {"metainfo_base64", ""},
                                                              {"magnet", ""},
                                                              {"file_index", nullptr},
                                                              {"entry_version", fleet_entry.at("version")}}));
  add_film(1, "film");
  remove_film(1, "film");
  const Json removal = export_film(1);
  restore_snapshot(fleet_entry);
  if (is_entry_lost) {
    etcd.erase_data();
  }

  start_host(0);
  run_task(0, restore_catalogue_entry(get_host(0).catalogue, removal));
  if (is_entry_lost) {
    etcd.erase_data();
  }
  start_host(1);
  time.advance(30s);
  run_task(1, restore_catalogue_entry(get_host(1).catalogue, export_film(1)));
  time.advance(10s);

  for (int number = 0; number < 3; ++number) {
    EXPECT_THAT(list_films(number), ElementsAre("film")) << number;
  }
}

INSTANTIATE_TEST_SUITE_P(Histories, ForeignRemovalTest, testing::Combine(testing::Bool(), testing::Bool()));

/// Histories in which one film id has two values of `origin_checksum`.
struct SecondOriginTest : EntryOrderTest {
  /// Stops every host, erases etcd, and adds the film at host `number`, whose disk is empty.
  void add_film_after_data_loss(int number) {
    // Versions follow the real clock, so the next one must exceed this one whatever the test's speed.
    const EntryVersion version = get_host(0).catalogue.get_entry_version(film);
    time.advance(5s);
    hosts.clear();
    etcd.erase_data();
    Catalogue& catalogue = start_host(number).catalogue;
    run_task(number, catalogue.restore_film(FilmId("other"), nullptr, {}, version, {}));
    add_film(number, "film");
  }

  void expect_no_further_write(int number) {
    const std::unique_ptr<Etcd> client = etcd.connect_client(get_host(number).loop);
    const std::int64_t expected = run_task(number, client->read_key("films/film")).revision;
    time.advance(60s);
    EXPECT_EQ(run_task(number, client->read_key("films/film")).revision, expected);
  }

  /// Leaves the origin that follows a write by release 0.3.0.
  void replace_origin() { patch_etcd_entry(R"({"origin_checksum": 9000000000000000000})"); }
};

TEST_F(SecondOriginTest, SnapshotDoesNotReplaceAFilmThatWasAddedAgain) {
  start_with_film(1);
  const Json snapshot_entry = read_etcd_entry(0);
  remove_film(0, "film");
  add_film(0, "film");
  replace_origin();
  rename_film(0, "Custom");

  restore_snapshot(snapshot_entry);
  start_host(0);
  time.advance(10s);

  EXPECT_EQ(get_record(0).title, "Custom");
  EXPECT_EQ(get_record(2).title, "Custom");
}

TEST_F(SecondOriginTest, JoiningSingleHostUndoesNoRemovalOfARunningFleet) {
  start_single_host(1, get_system_disk());
  add_film(1, "film");
  const EntryVersion version = get_host(1).catalogue.get_entry_version(film);
  kill_host(1);
  start_host(0);
  run_task(0, get_host(0).catalogue.restore_film(FilmId("other"), nullptr, {}, version, {}));
  add_film(0, "film");
  remove_film(0, "film");
  etcd.erase_data();
  time.advance(30s);

  start_host(1);
  time.advance(30s);

  EXPECT_THAT(list_films(0), IsEmpty());
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(SecondOriginTest, JoiningSingleHostReleasesNoFilmThatOnlyTheRunningHostsHave) {
  start_with_film(1);
  Catalogue& catalogue = start_single_host(1, get_system_disk()).catalogue;
  run_task(1, catalogue.restore_film(FilmId("other"), nullptr, {}, get_host(0).catalogue.get_entry_version(film), {}));
  add_film(1, "film");
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });
  kill_host(1);
  etcd.erase_data();
  time.advance(30s);

  start_host(1);
  time.advance(30s);

  EXPECT_EQ(get_record(0).keep, true);
  EXPECT_EQ(get_record(1).keep, true);
}

TEST_F(SecondOriginTest, SecondAdditionContinuesUnderTheFirstOrigin) {
  start_with_film(1);
  const Json expected = read_etcd_entry(0).at("origin_checksum");
  add_film_after_data_loss(1);

  start_host(0);
  time.advance(10s);
  remove_film(1, "film");

  EXPECT_EQ(read_etcd_entry(1).at("origin_checksum"), expected);
}

TEST_F(SecondOriginTest, SecondAdditionKeepsTheFilesOfAFilmThatWasOnceRemoved) {
  start_with_film(1);
  remove_film(0, "film");
  add_film(0, "film");
  mark_kept(0);
  const Json expected = get_record(0);
  add_film_after_data_loss(1);

  start_host(0);
  time.advance(10s);

  EXPECT_EQ(Json(get_record(0)), expected);
  EXPECT_EQ(Json(get_record(1)), expected);
  expect_no_further_write(0);
}

TEST_F(SecondOriginTest, PeersRemovalAppliesAfterAWriteOfAnEarlierRelease) {
  start_with_film(2);
  kill_host(1);
  replace_origin();
  remove_film(0, "film");
  etcd.set_available(false);

  start_host(1);
  time.advance(60s);

  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(SecondOriginTest, CommandsOfARemovedFilmDoNotApplyToTheNextAddition) {
  start_with_film(2);
  rename_film(0, "Removed");
  time.advance(5s);
  kill_host(1);
  remove_film(0, "film");
  add_film_after_data_loss(2);
  mark_kept(2);
  const std::string expected = get_record(2).title;

  for (const int number : {0, 1}) {
    start_host(number);
    time.advance(10s);
  }

  EXPECT_EQ(get_record(1).title, expected);
  EXPECT_EQ(get_record(2).title, expected);
}

TEST_F(SecondOriginTest, CancellationAfterASecondAdditionIsNotUndone) {
  start_with_film(1);
  modify_film(0, [](FilmRecord& record) { record.prepared_renditions = {record.info.renditions.front().id}; });
  add_film_after_data_loss(1);
  mark_kept(1);
  modify_film(1, [](FilmRecord& record) { record.prepared_renditions.clear(); });

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(get_record(0).prepared_renditions, IsEmpty());
}

TEST_F(SecondOriginTest, RemovalInEtcdDeletesNoFilmOfAnotherOrigin) {
  start_with_film(1);
  add_film_after_data_loss(1);
  remove_film(1, "film");
  etcd.erase_data();
  run_task(1, restore_catalogue_entry(get_host(1).catalogue, export_film(1)));

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
  EXPECT_THAT(list_films(1), ElementsAre("film"));
  expect_no_further_write(0);
}

TEST_F(SecondOriginTest, RemovalThatIsWrittenOverAnEarlierOneDeletesNoFilmThatWasAddedSince) {
  start_with_film(1);
  remove_film(0, "film");
  const Json first_removal = read_etcd_entry(0);
  add_film(0, "film");
  add_film_after_data_loss(1);
  remove_film(1, "film");
  restore_snapshot(first_removal);

  for (const int number : {1, 0}) {
    start_host(number);
    time.advance(10s);
  }

  for (const int number : {0, 1, 2}) {
    EXPECT_THAT(list_films(number), ElementsAre("film")) << number;
  }
  expect_no_further_write(0);
}

TEST_F(SecondOriginTest, PeersRemovalOfAnEarlierReleasesFilmDeletesNoFilmOfAnotherOrigin) {
  start_with_film(1);
  add_film_after_data_loss(1);
  // The other etcd has the higher revision.
  Json entry = read_etcd_entry(1);
  entry["origin_checksum"] = 9'000'000'000'000'000'000U;
  for (int write_count = 0; write_count < 50; ++write_count) {
    run_task(1, etcd.connect_client(get_host(1).loop)->write_key({"films/film", dump_json(entry)}));
  }
  remove_film(1, "film");
  etcd.erase_data();

  start_host(0);
  time.advance(30s);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
}

TEST_F(SecondOriginTest, RestoredRemovalDeletesAFilmThatItHasObservedUnderAnotherOrigin) {
  start_with_film(2);
  kill_host(1);
  replace_origin();
  remove_film(0, "film");
  const Json removal = export_film(0);
  kill_host(0);
  etcd.erase_data();
  run_task(2, restore_catalogue_entry(start_host(2).catalogue, removal));

  start_host(1);
  time.advance(10s);

  EXPECT_THAT(list_films(1), IsEmpty());
  expect_no_further_write(1);
}

TEST_F(SecondOriginTest, RemovalByACommandUnderThisEtcdAppliesToEveryOrigin) {
  start_with_film(1);
  add_film_after_data_loss(1);
  remove_film(1, "film");

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), IsEmpty());
}

TEST_F(SecondOriginTest, FilmThatAnotherFleetAddedAgainUndoesNoCommand) {
  start_with_film(1);
  rename_film(0, "Custom");
  const Json fleet_entry = read_etcd_entry(0);
  add_film_after_data_loss(1);
  remove_film(1, "film");
  add_film(1, "film");
  modify_film(1, [](FilmRecord& record) { record.source = SourceChoice{.file_index = 1, .tag = "other"}; });
  start_host(3);
  restore_snapshot(fleet_entry);

  for (const int number : {1, 3}) {
    start_host(number);
    time.advance(10s);
  }

  for (const char* member : {"title", "keep", "source"}) {
    EXPECT_EQ(Json(get_record(1)).at(member), fleet_entry.at("record").at(member));
    EXPECT_EQ(Json(get_record(2)).at(member), fleet_entry.at("record").at(member));
  }
  expect_no_further_write(1);
}

TEST_F(SecondOriginTest, RestoredFilmThatAnotherFleetAddedAgainUndoesNoCommand) {
  start_with_film(1);
  rename_film(0, "Custom");
  add_film_after_data_loss(1);
  remove_film(1, "film");
  add_film(1, "film");
  time.advance(5s);
  etcd.erase_data();
  run_task(1, restore_catalogue_entry(get_host(1).catalogue, export_film(1)));

  start_host(0);
  time.advance(10s);

  // Expected to fail: either film may be the fleet's, so the later one stays.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_record(0).title, "Custom"), "title");
}

TEST_F(SecondOriginTest, ReleaseOfARemovedFilmEndsWhenItsRemovalReturns) {
  start_with_film(2);
  modify_film(0, [](FilmRecord& record) { record.set_keep(false); });
  time.advance(5s);
  kill_host(1);
  remove_film(0, "film");
  add_film_after_data_loss(2);

  for (const int number : {1, 0}) {
    start_host(number);
    time.advance(10s);
  }

  for (const int number : {0, 1, 2}) {
    EXPECT_EQ(get_record(number).keep, std::nullopt) << number;
  }
  expect_no_further_write(0);
}

TEST_F(SecondOriginTest, RestartedHostWritesItsRemovalOverAFilmOfAnotherOrigin) {
  start_with_film(1);
  const Json first_entry = read_etcd_entry(0);
  add_film_after_data_loss(1);
  remove_film(1, "film");
  restore_snapshot(first_entry);

  start_host(1);
  time.advance(10s);

  // Expected to fail: after a restart, nothing distinguishes this fleet's removal from another fleet's.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_films(1), IsEmpty()), "list_films");
}

TEST_F(SecondOriginTest, CommandsOfARemovedFilmDoNotApplyIfItsHostReturnsBeforeTheRemoval) {
  start_with_film(2);
  rename_film(0, "Removed");
  time.advance(5s);
  kill_host(1);
  remove_film(0, "film");
  add_film_after_data_loss(2);
  mark_kept(2);

  for (const int number : {1, 0}) {
    start_host(number);
    time.advance(10s);
  }

  // Expected to fail: the two additions are merged before any running host has the removal.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_record(2).title, "Removed"), "title");
}

// Expected failure: the removal equals one from another fleet of release 0.3.0.
TEST_F(SecondOriginTest, RestoredRemovalAppliesToAHostThatMissedAWriteOfAnEarlierRelease) {
  start_with_unversioned_film();
  kill_host(1);
  replace_origin();
  remove_film(0, "film");
  Json removal = export_film(0);
  // A host that still ran release 0.3.0 has observed no earlier origin.
  removal["observed_versions"] = Json::object();
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();
  run_task(2, restore_catalogue_entry(start_host(2).catalogue, removal));

  start_host(1);
  time.advance(30s);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_films(1), IsEmpty()), "film");
}

// Expected failure: the removal equals one from another fleet of release 0.3.0.
TEST_F(SecondOriginTest, PeersRemovalAppliesToAHostThatMissedAWriteOfAnEarlierRelease) {
  start_with_unversioned_film();
  kill_host(1);
  replace_origin();
  // Like a host that still ran release 0.3.0, host 2 observes no earlier origin.
  kill_host(0);
  start_host(2);
  remove_film(2, "film");
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();

  start_host(2);
  start_host(1);
  time.advance(30s);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_films(1), IsEmpty()), "film");
}

// Expected failure: the restored film gets a current version of `addition`, like any film of release 0.3.0.
TEST_F(SecondOriginTest, ExportOfAnEarlierReleaseDoesNotUndoAStoppedHostsRemoval) {
  start_with_unversioned_film();
  Json exported = export_film(0);
  exported.merge_patch(Json::parse(R"({"entry_version": null, "origin": null, "observed_versions": null})"));
  remove_film(0, "film");
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();
  run_task(2, restore_catalogue_entry(start_host(2).catalogue, exported));
  time.advance(5s);

  start_host(0);
  time.advance(30s);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_films(0), IsEmpty()), "film");
}

/// Host 1 moves to the fleet of host 0 as documented, without its `hosts` file.
struct FleetChangeTest : SecondOriginTest {
  /// Unlike in move_host(), etcd is up, so no peer copies the entries of host 1 before they are compared with etcd's.
  void restart_without_hosts_file(const Json& etcd_entry) {
    restore_snapshot(etcd_entry);
    std::filesystem::remove(get_data_directory(1) / "hosts");
    start_host(1);
    time.advance(10s);
    start_host(0);
    time.advance(30s);
  }

  void move_host(const Json& fleet_entry) {
    restore_snapshot(fleet_entry);
    start_host(0);
    const std::filesystem::path directory = get_data_directory(1);
    std::filesystem::rename(directory / "hosts", directory / "previous-hosts");
    etcd.set_available(false);
    start_host(1);
    time.advance(10s);
    kill_host(1);
    // As if the host had written that file again just before its crash.
    std::filesystem::rename(directory / "previous-hosts", directory / "hosts");
    etcd.set_available(true);
    start_host(1);
    time.advance(30s);
  }
};

TEST_F(FleetChangeTest, RemovalInAFleetThatWasFilledFromAnExportDeletesNothing) {
  start_with_film(1);
  const Json fleet_entry = read_etcd_entry(0);
  const Json exported = export_film(0);
  hosts.clear();
  etcd.erase_data();
  run_task(1, restore_catalogue_entry(start_host(1).catalogue, exported));
  remove_film(1, "film");

  move_host(fleet_entry);

  EXPECT_EQ(read_etcd_entry(0), fleet_entry);
  EXPECT_THAT(list_films(0), ElementsAre("film"));
  EXPECT_THAT(list_films(1), ElementsAre("film"));
}

TEST_F(FleetChangeTest, JoiningHostBringsItsOtherFilmsAndChangesNoneOfTheFleet) {
  start_with_film(1);
  const Json fleet_entry = read_etcd_entry(0);
  add_film_after_data_loss(1);
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });
  add_film(1, "later");

  move_host(fleet_entry);

  for (const int number : {0, 1}) {
    EXPECT_THAT(list_films(number), ElementsAre("film", "later"));
    EXPECT_EQ(Json(get_record(number)), fleet_entry.at("record"));
  }
  EXPECT_FALSE(std::filesystem::exists(get_data_directory(1) / "catalogue/fleet-change"));
}

TEST_F(FleetChangeTest, SnapshotDeletesNoLaterFilmOfAHostThatHasLostItsHostsFile) {
  start_with_film(1);
  remove_film(0, "film");
  const Json removal = read_etcd_entry(0);
  start_host(1);
  kill_host(0);
  add_film(1, "film");

  move_host(removal);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
  EXPECT_THAT(list_films(1), ElementsAre("film"));
}

TEST_F(FleetChangeTest, HostWithoutItsHostsFileWritesItsCommandsOverASnapshot) {
  start_with_film(2);
  const Json snapshot_entry = read_etcd_entry(0);
  kill_host(0);
  rename_film(1, "Later");

  restart_without_hosts_file(snapshot_entry);

  EXPECT_EQ(get_record(0).title, "Later");
  EXPECT_EQ(get_record(1).title, "Later");
}

TEST_F(FleetChangeTest, HostWithoutItsHostsFileWritesItsRemovalOverAStaleHostsCopy) {
  start_with_film(2);
  time.advance(5s);
  kill_host(0);
  remove_film(1, "film");
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();
  start_host(0);
  rename_film(0, "Stale");

  restart_without_hosts_file(read_etcd_entry(0));

  EXPECT_THAT(list_films(0), IsEmpty());
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(FleetChangeTest, HostWithoutItsHostsFileSharesItsEntriesWhileEtcdIsDown) {
  start_with_film(2);
  time.advance(5s);
  kill_host(0);
  remove_film(1, "film");
  add_film(1, "later");
  time.advance(5s);
  hosts.clear();
  etcd.set_available(false);
  std::filesystem::remove(get_data_directory(1) / "hosts");

  start_host(1);
  start_host(0);
  time.advance(20s);

  EXPECT_THAT(list_films(0), ElementsAre("later"));
}

// Expected failure: the entries equal those of a fleet that was filled from this fleet's export.
TEST_F(FleetChangeTest, SnapshotFromBeforeADataLossUndoesNoCommandOfAHostWithoutItsHostsFile) {
  start_with_film(2);
  const Json snapshot_entry = read_etcd_entry(0);
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();
  start_host(1);
  rename_film(1, "Later");

  restart_without_hosts_file(snapshot_entry);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_record(1).title, "Later"), "title");
}

// Expected failure: a write of release 0.3.0 also changes the origin within one fleet.
TEST_F(FleetChangeTest, JoiningHostReleasesNoFilmOfAnEarlierRelease) {
  start_with_film(1);
  replace_origin();
  const Json fleet_entry = read_etcd_entry(0);
  add_film_after_data_loss(1);
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });

  restart_without_hosts_file(fleet_entry);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_record(0).keep, true), "keep");
}

struct RandomForeignRemovalTest : SecondOriginTest, testing::WithParamInterface<int> {};

TEST_P(RandomForeignRemovalTest, NoOrderOfRestartsDataLossesAndRestoresDeletesTheFleetsChunk) {
  std::mt19937 generator(static_cast<unsigned>(GetParam()));
  start_with_film(1);
  const SegmentKey chunk{get_record(0).make_track(RenditionId("360p"))};
  publish_segment(0, chunk);
  add_film_after_data_loss(1);
  remove_film(1, "film");
  const Json removal = export_film(1);
  time.advance(5s);
  hosts.clear();
  etcd.erase_data();

  for (int round = 0; round < 8; ++round) {
    const auto number = static_cast<int>(generator() % 3);
    if (generator() % 3 == 0) {
      hosts.clear();
    }
    if (generator() % 3 == 0) {
      etcd.erase_data();
    }
    kill_host(number);
    Catalogue& catalogue = start_host(number).catalogue;
    if (generator() % 2 == 0) {
      run_task(number, restore_catalogue_entry(catalogue, removal));
    }
    time.advance(15s);
  }
  hosts.clear();
  start_hosts(3);
  time.advance(30s);

  for (int number = 0; number < 3; ++number) {
    EXPECT_THAT(list_films(number), ElementsAre("film")) << number;
  }
  EXPECT_THAT(find_copies(chunk), testing::Not(IsEmpty()));
  expect_no_further_write(0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomForeignRemovalTest, testing::Range(0, 10));

struct RandomEntryOrderTest : EntryOrderTest, testing::WithParamInterface<int> {};

TEST_P(RandomEntryOrderTest, LastCommandOfEachKindSurvivesSnapshotsAndStaleHosts) {
  std::mt19937 generator(static_cast<unsigned>(GetParam()));
  start_with_film(3);
  Json snapshot = read_etcd_entry(0);
  bool is_removed = false;
  std::string expected_title = "Title";
  std::optional<bool> expected_keep = true;
  for (int round = 0; round < 6; ++round) {
    // One host writes alone, and is stale if it has missed the previous round.
    const auto number = static_cast<int>(generator() % 3);
    hosts.clear();
    etcd.erase_data();
    run_task(3, etcd.connect_client(start_host(3).loop)->write_key({"films/film", dump_json(snapshot)}));
    kill_host(3);
    std::filesystem::remove_all(get_data_directory(3));
    start_host(number);
    time.advance(15s);
    const std::shared_ptr<const FilmRecord> record = get_host(number).catalogue.find_film(film);
    const auto operation = generator() % 5;
    if (!record) {
      add_film(number, "film");
      is_removed = false;
      expected_title = "Title";
      expected_keep.reset();
    } else if (operation == 0) {
      remove_film(number, "film");
      is_removed = true;
    } else if (operation == 1) {
      expected_title = std::to_string(round);
      rename_film(number, expected_title);
    } else if (operation == 2) {
      expected_keep = !record->keep.value_or(false);
      modify_film(number, [&](FilmRecord& current) { current.keep = expected_keep; });
    } else {
      modify_film(number, [](FilmRecord& current) { current.was_kept = !current.was_kept; });
    }
    snapshot = generator() % 3 == 0 ? read_etcd_entry(number) : snapshot;
    // A command for a film that has since been removed or added again has no defined outcome, so all hosts learn of
    // these.
    if (!record || operation == 0) {
      start_hosts(3);
    }
    time.advance(20s);
  }

  start_hosts(3);
  time.advance(60s);

  const Json settled_entry = read_etcd_entry(0);
  for (int number = 0; number < 3; ++number) {
    const std::shared_ptr<const FilmRecord> record = get_host(number).catalogue.find_film(film);
    ASSERT_EQ(record == nullptr, is_removed);
    if (record) {
      EXPECT_EQ(record->title, expected_title);
      EXPECT_EQ(record->keep, expected_keep);
      EXPECT_EQ(Json(*record), settled_entry.at("record"));
    }
  }
  time.advance(60s);
  EXPECT_EQ(read_etcd_entry(0), settled_entry);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomEntryOrderTest, testing::Range(0, 10));

TEST_F(EntryOrderTest, SnapshotAfterAnUpgradeUndoesNoRemoval) {
  start_with_unversioned_film();
  const Json snapshot = read_etcd_entry(0);
  remove_film(0, "film");
  restore_snapshot(snapshot);

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(2), IsEmpty());
}

/// As with a real snapshot, a restored entry has its original revision.
struct SnapshotBeforeUpgradeTest : EntryOrderTest {
  void SetUp() override {
    start_with_film(1);
    snapshot = remove_new_members(read_etcd_entry(0));
    kill_host(0);
    std::filesystem::remove_all(get_data_directory(0));
    restore_entry();
  }

  void write_entry(const Json& entry) {
    EventLoop& loop = time.add_loop();
    time.run_task(loop, etcd.connect_client(loop)->write_key({"films/film", dump_json(entry)}));
  }

  void restore_entry() {
    time.advance(10s);
    hosts.clear();
    etcd.erase_data();
    write_entry(snapshot);
  }

  void start_and_settle(int number) {
    start_host(number);
    time.advance(20s);
  }

  Json snapshot;
};

TEST_F(SnapshotBeforeUpgradeTest, UndoesNoRemovalWhicheverHostStartsFirst) {
  start_and_settle(0);
  rename_film(0, "New");
  remove_film(0, "film");
  for (const auto [first, second] : {std::pair(1, 0), std::pair(0, 2)}) {
    restore_entry();
    start_and_settle(first);
    start_and_settle(second);

    EXPECT_THAT(list_films(first), IsEmpty());
    EXPECT_THAT(list_films(second), IsEmpty());
    EXPECT_EQ(read_etcd_entry(0).at("record"), nullptr);
  }
}

TEST_F(SnapshotBeforeUpgradeTest, UndoesNoAdditionThatFollowsTheRemoval) {
  start_and_settle(0);
  remove_film(0, "film");
  restore_entry();
  start_and_settle(1);
  add_film(1, "film");
  restore_entry();

  for (const int number : {2, 1, 0}) {
    start_and_settle(number);
  }

  for (const int number : {2, 1, 0}) {
    EXPECT_THAT(list_films(number), ElementsAre("film"));
  }
}

// A known issue: nothing tells this entry from one that release 0.3.0 has written after a loss of etcd.
TEST_F(SnapshotBeforeUpgradeTest, UndoesNoRemovalIfTheEarlierReleaseHasChangedTheFilmSince) {
  Json renamed = snapshot;
  renamed["record"]["title"] = "New";
  write_entry(renamed);
  start_and_settle(0);
  remove_film(0, "film");
  restore_entry();
  start_and_settle(0);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_films(0), IsEmpty()), "list_films");
}

TEST_F(EntryOrderTest, SnapshotFromBeforeAnUpgradeUndoesNoRename) {
  start_with_unversioned_film();
  const Json snapshot = remove_new_members(read_etcd_entry(0));
  rename_film(0, "New");
  restore_snapshot(snapshot);

  start_host(0);
  time.advance(10s);

  EXPECT_EQ(get_record(2).title, "New");
}

TEST_F(EntryOrderTest, FilmThatAnEarlierReleaseAddsAgainSurvivesAHostThatKnowsOnlyItsRemoval) {
  start_with_film(1);
  const Json entry = remove_new_members(read_etcd_entry(0));
  remove_film(0, "film");
  restore_snapshot(entry);
  ASSERT_TRUE(read_etcd_entry(2).contains("version"));

  start_host(0);
  time.advance(10s);

  EXPECT_THAT(list_films(0), ElementsAre("film"));
}

TEST_F(EntryOrderTest, EntryStaysUnversionedBesideAnEarlierRelease) {
  supports_source_tags = false;
  start_with_unversioned_film();
  EXPECT_FALSE(read_etcd_entry(0).contains("version"));
}

TEST_F(EntryOrderTest, RemovalByAnEarlierReleaseTakesEffect) {
  start_with_film(2);
  const std::unique_ptr<Etcd> client = etcd.connect_client(get_host(0).loop);
  kill_host(1);
  run_task(0, client->write_key({"films/film", R"({"record": null, "torrent_digest": "", "is_local": false})"}));
  start_host(1);
  time.advance(10s);

  EXPECT_THAT(list_films(0), IsEmpty());
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(EntryOrderTest, OldRemovalThatAnEmptyHostRestoresDeletesNothing) {
  start_with_film(1);
  remove_film(0, "film");
  const Json removal = export_film(0);
  add_film(0, "film");
  publish_segment(0, make_test_key(0));
  time.advance(5s);
  kill_host(0);
  etcd.erase_data();
  run_task(1, restore_catalogue_entry(start_host(1).catalogue, removal));

  start_host(0);
  time.advance(5s);

  EXPECT_THAT(list_films(1), ElementsAre("film"));
  EXPECT_TRUE(fetch_segment(1, make_test_key(0)));
}

TEST_F(EntryOrderTest, HostThatReturnsWithoutEtcdLearnsRemovalsFromItsPeers) {
  start_with_film(3);
  kill_host(2);
  remove_film(0, "film");
  time.advance(1s);
  etcd.set_available(false);

  start_host(2);

  EXPECT_THAT(list_films(2), IsEmpty());
}

TEST_F(EntryOrderTest, EmptyHostLearnsTheFilmsThatEtcdHasLostWhicheverStartsFirst) {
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

TEST_F(EntryOrderTest, ExportListsAFilmThatIsRemovedWhileItsTorrentIsLoaded) {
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

TEST_F(EntryOrderTest, ExportReportsAFilmOfWhichOnlyTheMagnetLinkIsReachable) {
  start_hosts(1);
  add_film(0, "film", 100'000);
  kill_host(0);
  Catalogue& catalogue = start_host(1).catalogue;

  const Json page = run_task(1, export_catalogue_page(catalogue, {}, true));

  EXPECT_NE(page.at("entries").at(0).at("magnet"), "");
  EXPECT_THAT(dump_json(page.at("failures")), testing::HasSubstr("torrent of film film"));
  EXPECT_THAT([this] { export_film(1); }, throws_error(ErrorCode::catalogue_unavailable));
}

TEST_F(EntryOrderTest, ChangeWritesBackAFilmThatASnapshotLacks) {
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

TEST_F(EntryOrderTest, ChangeOfAFilmThatEtcdLacksUndoesNoRemoval) {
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

TEST_F(EntryOrderTest, RemovalsSurviveACrashWithoutEtcd) {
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

TEST_F(EntryOrderTest, KeepAndNewTrackersSurviveACrashWithoutEtcd) {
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
                    : catalogue.add_film({.id = id}, torrent));
  }
  time.advance(1s);
  const Json expected = run_task(0, export_catalogue_page(get_host(0).catalogue, {}));
  etcd.set_available(false);
  kill_host(0);

  start_host(0);

  EXPECT_EQ(Json::diff(expected, run_task(0, export_catalogue_page(get_host(0).catalogue, {}))), Json::array());
}

TEST_F(EntryOrderTest, RestoredRemovalDeletesNoSourceOfAFilmWhoseEntryIsLost) {
  start_single_host(0, get_system_disk());
  add_film(0, "film");
  remove_film(0, "film");
  const Json removal = export_film(0);
  add_film(0, "film");
  time.advance(1s);
  kill_host(0);
  const SegmentKey chunk{make_source_track({film}, std::nullopt, 100)};
  presave_segment(get_data_directory(0), chunk, make_test_bytes(chunk));
  std::filesystem::remove_all(get_data_directory(0) / "catalogue");
  Catalogue& catalogue = start_single_host(0, get_system_disk()).catalogue;

  const Json reply = run_task(0, restore_catalogue_entry(catalogue, removal));

  EXPECT_EQ(reply.at("restored"), false);
  EXPECT_EQ(reply.at("is_removal_skipped"), true);
  time.advance(5s);
  EXPECT_THAT(find_copies(chunk), ElementsAre(0));
}

TEST_F(EntryOrderTest, MoveRestartsAPreparationOfAllRenditionsThatHasFailed) {
  start_with_film(1);
  modify_film(0, [](FilmRecord& record) {
    record.preparation = Preparation{.failure = Error(ErrorCode::disk_full, "the film does not fit").to_json()};
  });

  run_task(0, move_film_to_profile(get_host(0).catalogue, get_record(0), {.profile = ProfileId("next")}));

  EXPECT_EQ(Json(get_record(0).preparation), Json(Preparation()));
}

TEST_F(EntryOrderTest, MissingShardIsReadAgain) {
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

TEST_F(EntryOrderTest, FleetEntryReplacesTheRemovalOfAHostThatRanAlone) {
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

TEST_F(EntryOrderTest, HostThatLosesOnlyEtcdLearnsRemovalsFromItsPeers) {
  start_with_film(3);
  time.advance(30s);
  etcd.set_cut_off(get_host(2).loop, true);
  remove_film(0, "film");

  EXPECT_TRUE(time.advance_until([this] { return list_films(2).empty(); }, 20s));
}

TEST_F(EntryOrderTest, HostThatHasJustLostEtcdFindsAFilmThatWasAddedAgain) {
  start_with_film(3);
  remove_film(0, "film");
  time.advance(30s);
  etcd.set_cut_off(get_host(2).loop, true);
  add_film(0, "film");

  EXPECT_NE(run_task(2, get_host(2).catalogue.fetch_film(FilmId("film"))), nullptr);
}

}  // namespace
}  // namespace playhead
