#include "catalogue/torrent_store.hpp"
#include "catalogue_fixture.hpp"
#include "core/hash.hpp"
#include "migration/data_directory.hpp"
#include "migration/legacy_entry.hpp"
#include "support/error_matchers.hpp"
#include "support/power_loss_disk.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp clock_version = 1'700'000'000'000;

struct MigrationTest : CatalogueFixture {
  MigrationTest() {
    time.run_task(operator_loop, operator_client->write_key({"epoch", "epoch"}));
    time.run_task(operator_loop, operator_client->write_key({fmt::format("torrents/{}/0", torrent.digest),
                                                             std::string(torrent.bytes.view())}));
  }

  /// Release 0.3.0 and the earlier ones write no `version`.
  Json make_legacy_entry(const std::string& title, Timestamp version = 0) const {
    Json entry{{"record", {{"id", film}, {"title", title}, {"state", "ready"}, {"profile", "old"}, {"was_kept", true}}},
               {"torrent_digest", torrent.digest},
               {"is_local", false}};
    entry["record"]["info"] = UniformFilm().media.info;
    if (version != 0) {
      entry["version"] = version;
    }
    return entry;
  }

  static Json make_legacy_removal(Timestamp version = 0) {
    return {{"record", nullptr}, {"torrent_digest", ""}, {"is_local", false}, {"version", version}};
  }

  void write_legacy_disk(int number, const std::map<std::string, Json>& entries, const std::string& epoch = "epoch",
                         Disk& disk = get_system_disk()) {
    const StateFiles files(disk, get_data_directory(number));
    std::filesystem::create_directories(get_data_directory(number));
    files.write_json("catalogue/cursor", {{"epoch", epoch}, {"revision", 1}});
    std::map<std::size_t, Json> shards;
    for (const auto& [id, entry] : entries) {
      shards[compute_checksum(id) % 64].push_back(Json::array({id, entry}));
    }
    for (const auto& [shard_index, shard] : shards) {
      files.write_json(fmt::format("catalogue/films-{}", shard_index), shard);
    }
  }

  /// Registers a host of the previous release, which answers no call, and returns its key.
  std::string register_previous_release() {
    const std::string key = get_host_key(get_host_id(9));
    write_key(key, {{"id", get_host_id(9)}, {"profile", "old"}});
    return key;
  }

  const EncodedTorrent torrent{film, make_test_torrent("film")};
};

TEST_F(MigrationTest, JoinOfConvertedStatesIsTheLatestOne) {
  Json released = make_legacy_entry("Released", clock_version + 1);
  released["record"]["keep"] = false;
  const std::vector states{make_legacy_entry("First"), released, make_legacy_removal(clock_version + 2),
                           make_legacy_entry("Last", clock_version + 3)};
  FilmEntry entry{"fleet"};
  for (const int index : {3, 0, 2, 1}) {
    entry = join_entries(entry, convert_legacy_entry(states.at(index), "fleet"));
  }
  EXPECT_EQ(Json(*derive_record(film, entry)).at("title"), "Last");
  EXPECT_EQ(derive_record(film, entry)->keep, std::nullopt);

  const std::set<PinId> pins = list_live_pins(entry);
  entry = join_entries(entry, convert_legacy_entry(make_legacy_removal(clock_version + 4), "fleet"));
  EXPECT_EQ(derive_record(film, entry), nullptr);
  EXPECT_EQ(get_pin_status(entry, pins), PinStatus::suspended);
}

TEST_F(MigrationTest, ConversionThatLosesPowerAtAnyOperationIsCompletedByTheNextStart) {
  for (std::int64_t operation_limit = 0;; ++operation_limit) {
    std::filesystem::remove_all(get_data_directory(0));
    PowerLossDisk disk(get_data_directory(0), std::numeric_limits<std::int64_t>::max());
    write_legacy_disk(0, {{"a", make_legacy_entry("A")}, {"b", make_legacy_entry("B")}, {"c", make_legacy_removal()}},
                      "", disk);
    disk.set_operation_limit(operation_limit);
    try {
      convert_data_directory(disk, get_data_directory(0));
    } catch (const std::system_error&) {
      ASSERT_TRUE(disk.has_reached_limit());
    }
    disk.lose_power(operation_limit, 0.5);

    EXPECT_THAT(start_single_host(0, get_system_disk()).catalogue.list_removed_films(), ElementsAre(FilmId("c")));
    EXPECT_THAT(list_films(0), ElementsAre("a", "b")) << operation_limit;
    kill_host(0);
    if (!disk.has_reached_limit()) {
      EXPECT_GT(operation_limit, 10);
      break;
    }
  }
}

TEST_F(MigrationTest, StoppedFleetIsConvertedWithoutAnImportAndDeletesTheLegacyKeys) {
  write_key("films/film", make_legacy_entry("Current"));
  write_legacy_disk(0, {{"film", make_legacy_entry("Outdated")}});

  start_hosts(2);

  expect_convergence();
  EXPECT_EQ(get_record(0).title, "Current");
  EXPECT_EQ(get_entry(0).additions.size(), 1);
  EXPECT_EQ(etcd.count_keys("films/"), 0);
  stop_hosts();
  start_host(2);
  EXPECT_TRUE(has_torrent(2, "film"));
}

TEST_F(MigrationTest, HostThatMissedTheUpgradeRevivesNoFilm) {
  write_key("films/film", make_legacy_removal());
  write_legacy_disk(1, {{"film", make_legacy_entry("Outdated")}});
  write_legacy_disk(2, {{"film", make_legacy_entry("Outdated")}}, "earlier-epoch");
  start_and_settle(0);

  start_hosts(3);

  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(MigrationTest, ConvertedDiskGetsLaterChangesFromPeersAfterADataLoss) {
  write_key("films/film", make_legacy_entry("Title"));
  write_legacy_disk(1, {{"film", make_legacy_entry("Title")}});
  start_and_settle(0);
  rename_film(0, "New");
  etcd.erase_data();
  time.advance(5s);

  start_host(1);

  expect_convergence();
  EXPECT_EQ(get_record(1).title, "New");
}

TEST_F(MigrationTest, SnapshotFromBeforeTheUpgradeUndoesNoRemoval) {
  write_key("films/film", make_legacy_entry("Title"));
  const auto restore_etcd = etcd.save_snapshot();
  write_key("films/film", make_legacy_entry("Renamed by the earlier release"));
  start_and_settle(0);
  remove_film(0, "film");
  stop_hosts();
  restore_etcd();

  start_and_settle(1);
  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_F(MigrationTest, ExportOfAnEarlierReleaseUndoesNoRemoval) {
  start_with_film(1);
  Json exported = export_film(0);
  exported.merge_patch({{"version", 1}, {"entry", nullptr}});
  remove_film(0, "film");
  EXPECT_EQ(restore_film(0, exported).at("is_removed"), true);
}

TEST_F(MigrationTest, BothReleasesSeeEachOthersChangesWhileOtherCommandsWait) {
  const std::string registration_key = register_previous_release();
  write_key("films/film", make_legacy_entry("Title", clock_version));
  start_and_settle(0);

  EXPECT_THAT([&] { remove_film(0, "film"); }, throws_error(ErrorCode::catalogue_unavailable));
  EXPECT_THAT([&] { add_film(0, "other"); }, throws_error(ErrorCode::catalogue_unavailable));
  modify_film(0, [](FilmRecord& record) {
    record.profile = ProfileId("new");
    record.scanned_profile = ProfileId("member that the previous release drops");
  });
  Json legacy_entry = Json::parse(read_key("films/film").value);
  EXPECT_EQ(legacy_entry.at("record").at("profile"), "new");

  const Timestamp move_version = legacy_entry.at("version");
  legacy_entry.merge_patch(
      {{"version", move_version + 1},
       {"change_versions", {{"index", move_version}, {"source", move_version}}},
       {"record", {{"title", "Renamed"}, {"has_custom_title", true}, {"scanned_profile", nullptr}}}});
  write_key("films/film", legacy_entry);
  time.advance(5s);
  EXPECT_EQ(get_record(0).title, "Renamed");
  EXPECT_NE(get_record(0).scanned_profile, ProfileId());

  etcd.delete_prefix(registration_key);
  expect_convergence();
  EXPECT_EQ(etcd.count_keys("films/"), 0);
  remove_film(0, "film");
}

/// Host 0 is upgraded, and host 9 has the previous release, when etcd loses its data.
struct MixedFleetDataLossTest : MigrationTest, testing::WithParamInterface<std::tuple<bool, bool>> {
  MixedFleetDataLossTest() {
    register_previous_release();
    write_key("films/film", previous_entry);
    start_and_settle(0);
    if (restarts_upgraded_host) {
      stop_hosts();
    }
    etcd.erase_data();
    time.run_task(operator_loop, operator_client->write_key({"epoch", "second-epoch"}));
    register_previous_release();
    restarts_upgraded_host ? start_and_settle(0) : time.advance(20s);
  }

  /// Host 9 stores what etcd has.
  void follow_etcd() {
    if (const EtcdEntry stored = read_key("films/film"); !stored.value.empty()) {
      previous_entry = Json::parse(stored.value);
    }
  }

  /// Host 9 writes its whole entry, in which it has changed only the library's progress.
  void write_progress() {
    const Timestamp version = previous_entry.at("version");
    previous_entry.merge_patch({{"version", 2 * clock_version},
                                {"change_versions", {{"title", version}, {"keep", version}}},
                                {"record", {{"was_stalled", true}}}});
    write_key("films/film", previous_entry);
    time.advance(5s);
  }

  void stop_previous_release() {
    etcd.delete_prefix(get_host_key(get_host_id(9)));
    time.advance(20s);
  }

  void rename_and_release_film() {
    rename_film(0, "Renamed");
    modify_film(0, [](FilmRecord& record) { record.set_keep(false); });
  }

  void finish_upgrade_and_expect_commands() {
    write_legacy_disk(9, {{"film", previous_entry}}, "second-epoch");
    start_and_settle(9);
    expect_convergence();
    EXPECT_EQ(get_record(9).title, "Renamed");
    EXPECT_EQ(get_record(9).keep, false);
    EXPECT_EQ(etcd.count_keys("films/"), 0);
  }

  const bool restarts_upgraded_host = std::get<0>(GetParam());
  const bool writes_progress = std::get<1>(GetParam());
  Json previous_entry = make_legacy_entry("Title", clock_version);
};

TEST_P(MixedFleetDataLossTest, CommandsReachThePreviousReleaseAndSurviveItsUpgrade) {
  rename_and_release_film();
  follow_etcd();
  EXPECT_EQ(previous_entry.at("record").at("title"), "Renamed");
  if (writes_progress) {
    write_progress();
  }
  stop_previous_release();
  finish_upgrade_and_expect_commands();
}

TEST_P(MixedFleetDataLossTest, CommandsSurviveAWriteOfAHostThatHasMissedThem) {
  rename_and_release_film();
  if (writes_progress) {
    write_progress();
  }
  stop_previous_release();
  finish_upgrade_and_expect_commands();
}

TEST_P(MixedFleetDataLossTest, CommandsWhileTheLastHostIsBeingUpgradedSurvive) {
  if (writes_progress) {
    write_progress();
  }
  stop_previous_release();
  rename_and_release_film();
  finish_upgrade_and_expect_commands();
}

INSTANTIATE_TEST_SUITE_P(RestartAndProgress, MixedFleetDataLossTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(MigrationTest, UpgradedHostsPollNoRelayOfThePreviousRelease) {
  constexpr int previous_host_count = 20;
  fleet_version = 0;
  start_hosts(previous_host_count);
  fleet_version = current_fleet_version;
  start_hosts(previous_host_count + 4);
  time.advance(15s);
  int poll_count = 0;
  for (int number = 0; number < previous_host_count; ++number) {
    get_host(number).rpc->register_method(
        catalogue_topic.poll_method, [&](const ChangeCursor&, const RpcContext& context) -> EncodedChangeBatch {
          poll_count += get_host(0).membership.get_hosts().at(context.caller).fleet_version;
          throw Error(ErrorCode::catalogue_unavailable, "the previous release lacks this topic");
        });
  }

  time.advance(15s);

  EXPECT_EQ(poll_count, 0);
  hosts.clear();
}

}  // namespace
}  // namespace playhead
