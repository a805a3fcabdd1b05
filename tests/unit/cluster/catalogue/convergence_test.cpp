#include <random>
#include <thread>

#include "catalogue_fixture.hpp"

// Losses and snapshots of etcd, moved hosts and foreign exports.
namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The parameter is `cluster.fleet_id`.
struct DataLossTest : CatalogueFixture, testing::WithParamInterface<const char*> {
  DataLossTest() { cluster_options.fleet_id = GetParam(); }

  /// Stops every host, erases etcd, and adds the film at host `number`, whose disk is empty.
  void add_film_after_data_loss(int number) {
    stop_hosts();
    etcd.erase_data();
    start_host(number);
    add_film(number, "film");
  }
};

TEST_P(DataLossTest, RunningHostsKeepTheFleetIdAndWriteEveryEntryBack) {
  start_with_film(3);
  const FilmEntry expected = get_entry(0);
  etcd.erase_data();

  expect_convergence();
  EXPECT_EQ(read_key("catalogue/film").value, dump_json(expected));
  stop_hosts();
  start_host(3);
  EXPECT_TRUE(has_torrent(3, "film"));
}

TEST_P(DataLossTest, RemovalAppliesWhicheverStoppedHostReturnsFirst) {
  start_with_film(2);
  kill_host(1);
  remove_film(0, "film");
  stop_hosts();
  etcd.erase_data();

  start_and_settle(1);
  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_P(DataLossTest, RemovalDeletesNoAdditionThatItHasNotRead) {
  start_with_film(1);
  remove_film(0, "film");
  add_film_after_data_loss(1);
  const std::set<PinId> pins = list_live_pins(get_entry(1));

  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_pin_status(get_entry(0), pins), PinStatus::live);
}

TEST_P(DataLossTest, CommandsOfARemovedFilmDoNotApplyToTheNextAddition) {
  start_with_film(2);
  rename_film(0, "Removed");
  modify_film(0, [](FilmRecord& record) { record.set_keep(false); });
  time.advance(5s);
  kill_host(1);
  remove_film(0, "film");
  add_film_after_data_loss(2);

  start_and_settle(1);
  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_record(2).title, "Title");
  EXPECT_EQ(get_record(2).keep, std::nullopt);
}

TEST_P(DataLossTest, SnapshotUndoesNoCommandAndNoAdditionThatFollowsARemoval) {
  start_with_film(2);
  const auto restore_etcd = etcd.save_snapshot();
  rename_film(0, "Later");
  restore_etcd();
  expect_convergence();
  EXPECT_EQ(get_record(1).title, "Later");

  remove_film(0, "film");
  stop_hosts();
  restore_etcd();
  start_and_settle(2);
  add_film(2, "film");
  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(list_films(0), ElementsAre("film"));
}

TEST_P(DataLossTest, KeepSurvivesAReleaseThatHasNotReadItButNotTheNextOne) {
  start_with_film(2);
  const auto restore_etcd = etcd.save_snapshot();
  kill_host(1);
  modify_film(0, [](FilmRecord& record) { record.set_keep(true); });
  stop_hosts();
  restore_etcd();
  start_and_settle(1);
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });

  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_record(0).keep, true);
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });
  expect_convergence();
  EXPECT_EQ(get_record(0).keep, false);
}

TEST_P(DataLossTest, ConcurrentTrackersAreMerged) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  const auto add_tracker = [&](int number, const std::string& tracker) {
    run_task(number, get_host(number).catalogue.add_film({{film}}, make_test_torrent("film", 100, tracker)));
  };
  add_tracker(0, "http://first.test/announce");
  stop_hosts();
  restore_etcd();
  start_and_settle(1);
  add_tracker(1, "http://second.test/announce");

  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(std::string(run_task(1, get_host(1).catalogue.load_torrent(film)).metainfo.view()),
              testing::AllOf(testing::HasSubstr("first.test"), testing::HasSubstr("second.test")));
}

TEST_P(DataLossTest, RestoredFilmThatAnotherFleetAddedAgainUndoesNoCommand) {
  start_with_film(1);
  rename_film(0, "Custom");
  // Additions that have not seen each other are ordered by the real clock.
  std::this_thread::sleep_for(20ms);
  add_film_after_data_loss(1);
  remove_film(1, "film");
  add_film(1, "film");
  time.advance(5s);
  etcd.erase_data();
  restore_film(1, export_film(1));

  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_record(0).title, "Custom");
  rename_film(1, "Later");
  expect_convergence();
  EXPECT_EQ(get_record(0).title, "Later");
}

TEST_P(DataLossTest, AdditionSurvivesARemovalThatHasNotReadItButNotTheNextOne) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  add_film_after_data_loss(1);
  remove_film(1, "film");
  stop_hosts();
  restore_etcd();

  start_and_settle(1);

  expect_convergence();
  EXPECT_THAT(list_films(1), ElementsAre("film"));
  remove_film(1, "film");
  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
}

TEST_P(DataLossTest, SnapshotFromBeforeADataLossUndoesNoRemoval) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  remove_film(0, "film");
  stop_hosts();
  etcd.erase_data();
  start_and_settle(0);
  stop_hosts();
  restore_etcd();

  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(list_films(0), IsEmpty());
}

TEST_P(DataLossTest, OldDiskGetsARemovalThatHasReusedARevisionOfItsCursor) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  for (int count = 0; count < 10; ++count) {
    add_film(0, "other");
  }
  stop_hosts();
  restore_etcd();
  start_host(1);
  remove_film(1, "film");
  for (int count = 0; count < 10; ++count) {
    add_film(1, "other");
  }
  stop_hosts();

  start_and_settle(0);

  EXPECT_THAT(list_films(0), ElementsAre("other"));
}

TEST_P(DataLossTest, RemovalThatEtcdHasLostIsWrittenAgainBeforeARepetitionReturns) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  remove_film(0, "film");
  restore_etcd();

  remove_film(0, "film");

  EXPECT_EQ(read_key("catalogue/film").value, dump_json(get_entry(0)));
}

TEST_P(DataLossTest, RunningHostFollowsASnapshotThatIsRestoredJustAfterADataLoss) {
  start_with_film(1);
  const std::string fleet_id = get_entry(0).fleet_id;
  for (Duration delay = 20ms; delay < 400ms; delay += 20ms) {
    const auto restore_etcd = etcd.save_snapshot();
    etcd.erase_data();
    // A host that starts at this moment chooses an id.
    time.run_task(operator_loop, operator_client->write_key({"catalogue/.fleet", "0123456789abcdef"}));
    time.advance(delay);
    restore_etcd();
    time.advance(20s);
    EXPECT_EQ(get_entry(0).fleet_id, fleet_id) << to_seconds(delay);
  }
}

TEST_P(DataLossTest, JoiningHostReleasesNoFilmOfAnotherOrigin) {
  start_with_film(1);
  const auto restore_etcd = etcd.save_snapshot();
  // Additions that have not seen each other are ordered by the real clock.
  std::this_thread::sleep_for(20ms);
  add_film_after_data_loss(1);
  modify_film(1, [](FilmRecord& record) { record.set_keep(false); });
  stop_hosts();
  restore_etcd();
  std::filesystem::remove(get_data_directory(1) / "hosts");

  start_and_settle(1);
  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_record(0).keep, true);
}

INSTANTIATE_TEST_SUITE_P(FleetIds, DataLossTest, testing::Values("", "club"));

struct ConfiguredFleetIdTest : CatalogueFixture {
  ConfiguredFleetIdTest() { cluster_options.fleet_id = "club"; }
};

TEST_F(ConfiguredFleetIdTest, SnapshotFromBeforeADataLossUndoesNoCommand) {
  start_with_film(2);
  const auto restore_etcd = etcd.save_snapshot();
  stop_hosts();
  etcd.erase_data();
  start_host(1);
  rename_film(1, "Later");
  stop_hosts();
  restore_etcd();
  std::filesystem::remove(get_data_directory(1) / "hosts");

  start_and_settle(0);
  start_and_settle(1);

  expect_convergence();
  EXPECT_EQ(get_record(0).title, "Later");
}

TEST_F(ConfiguredFleetIdTest, OldExportUndoesNoRemovalOfAStoppedHost) {
  start_with_film(1);
  const Json exported = export_film(0);
  remove_film(0, "film");
  stop_hosts();
  etcd.erase_data();
  start_host(1);
  restore_film(1, exported);

  start_and_settle(0);

  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
}

struct DefaultFleetIdTest : CatalogueFixture {
  DefaultFleetIdTest() {
    cluster_options.etcd.endpoints = {"http://127.0.0.1:2379"};
    start_with_film(2);
    fleet_id = get_fleet_id(0);
    stop_hosts();
    etcd.erase_data();
  }

  std::string get_fleet_id(int number) { return get_host(number).cluster.find_fleet_id().value(); }

  std::string fleet_id;
};

TEST_F(DefaultFleetIdTest, OutlastsTheLossOfEtcdsDataWhileAllHostsAreStopped) {
  start_and_settle(0);
  EXPECT_EQ(get_fleet_id(0), fleet_id);
}

TEST_F(DefaultFleetIdTest, ReplacesTheIdOfAHostWithAnEmptyDiskThatStartedFirst) {
  start_and_settle(2);
  start_and_settle(0);
  EXPECT_EQ(get_fleet_id(0), fleet_id);
  EXPECT_EQ(get_fleet_id(2), fleet_id);
  EXPECT_THAT(list_films(2), testing::ElementsAre("film"));
}

TEST_F(DefaultFleetIdTest, IsNotGivenToAnotherEtcd) {
  cluster_options.etcd.endpoints = {"http://127.0.0.1:12379"};
  start_and_settle(0);
  EXPECT_NE(get_fleet_id(0), fleet_id);
}

TEST_F(DefaultFleetIdTest, IsNotGivenByACopyOfTheDiskUnderAnotherAddress) {
  ++port;
  start_and_settle(0);
  EXPECT_NE(get_fleet_id(0), fleet_id);
}

/// Host 0 is the fleet, and host 1 runs in a trial fleet.
struct ForeignStateTest : CatalogueFixture {
  void start_trial_host() {
    configured_etcd = &trial_etcd;
    start_host(1);
    configured_etcd = &etcd;
    time.advance(30s);
  }

  void expect_unchanged_film(const FilmEntry& original) {
    expect_convergence();
    EXPECT_EQ(get_record(0).title, "Title");
    EXPECT_EQ(list_live_pins(get_entry(0)), list_live_pins(original));
  }

  FakeEtcd trial_etcd{time.add_loop()};

  ~ForeignStateTest() override { hosts.clear(); }
};

TEST_F(ForeignStateTest, HostThatReturnsFromATrialFleetBringsNoneOfItsCommands) {
  start_with_film(2);
  const FilmEntry original = get_entry(0);
  kill_host(1);
  start_trial_host();
  rename_film(1, "Trial");
  purge_film(1, "film");
  add_film(1, "other");
  time.advance(5s);
  kill_host(1);

  start_and_settle(1);

  expect_unchanged_film(original);
  EXPECT_THAT(list_films(0), ElementsAre("film", "other"));
}

TEST_F(ForeignStateTest, TitleFromATrialFleetDoesNotApplyToTheOriginal) {
  start_with_film(1);
  const FilmEntry original = get_entry(0);
  start_trial_host();
  add_film(1, "film");
  // The title must be later than the original's addition by the real clock.
  std::this_thread::sleep_for(20ms);
  rename_film(1, "Trial");
  time.advance(5s);
  kill_host(1);

  start_and_settle(1);

  expect_unchanged_film(original);
}

TEST_F(ForeignStateTest, ExportOfATrialFleetRemovesNothingEvenInAnEmptiedEtcd) {
  start_with_film(1);
  start_trial_host();
  restore_film(1, export_film(0));
  purge_film(1, "film");
  const Json removal = export_film(1);
  stop_hosts();
  etcd.erase_data();
  start_host(2);
  restore_film(2, removal);

  start_and_settle(0);

  expect_convergence();
  EXPECT_EQ(get_record(2).keep, true);
}

TEST_F(ForeignStateTest, FleetThatWasFilledFromAnExportIgnoresTheExportersLaterRemoval) {
  start_trial_host();
  add_film(1, "film");
  start_host(0);
  restore_film(0, export_film(1));
  const FilmEntry original = get_entry(0);
  purge_film(1, "film");
  time.advance(5s);
  kill_host(1);

  start_and_settle(1);

  expect_convergence();
  EXPECT_EQ(get_pin_status(get_entry(0), list_live_pins(original)), PinStatus::live);
}

TEST_F(ForeignStateTest, JoiningSingleHostUndoesNoRemovalAndKeepsItsOwnPin) {
  start_single_host(1, get_system_disk());
  add_film(1, "film");
  const FilmEntry single = get_entry(1);
  kill_host(1);
  start_with_film(1);
  remove_film(0, "film");

  start_and_settle(1);

  expect_convergence();
  EXPECT_THAT(list_films(1), IsEmpty());
  EXPECT_EQ(get_pin_status(get_entry(0), list_live_pins(import_entry(single, get_entry(0).fleet_id))), PinStatus::live);
}

struct RandomCommandTest : ConfiguredFleetIdTest, testing::WithParamInterface<int> {};

TEST_P(RandomCommandTest, LastRenameSurvivesSnapshotsLossesAndStaleHosts) {
  std::mt19937 random(GetParam());
  start_with_film(3);
  auto restore_etcd = etcd.save_snapshot();
  std::string expected_title = "Title";
  for (int step = 0; step < 20; ++step) {
    const int number = static_cast<int>(random() % 3);
    if (!hosts.contains(number)) {
      start_and_settle(number);
    }
    switch (random() % 5) {
      case 0:
        restore_etcd = etcd.save_snapshot();
        break;
      case 1:
        random() % 2 == 0 ? restore_etcd() : etcd.erase_data();
        break;
      case 2:
        time.advance(5s);
        kill_host(number);
        break;
      default:
        // Hosts that have not seen each other's writes order them by the real clock.
        std::this_thread::sleep_for(3ms);
        rename_film(number, expected_title = std::to_string(step));
    }
  }
  start_hosts(3);

  expect_convergence();
  EXPECT_EQ(get_record(0).title, expected_title);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCommandTest, testing::Range(0, 10));

/// The parameters are `cluster.fleet_id` and the seed.
struct RandomSnapshotTest : CatalogueFixture, testing::WithParamInterface<std::tuple<std::string, int>> {
  RandomSnapshotTest() { cluster_options.fleet_id = std::get<0>(GetParam()); }
};

TEST_P(RandomSnapshotTest, LastCommandOfEachKindSurvivesSnapshotsAndStaleHosts) {
  std::mt19937 generator(static_cast<unsigned>(std::get<1>(GetParam())));
  start_with_film(3);
  auto restore_etcd = etcd.save_snapshot();
  bool is_removed = false;
  std::string expected_title = "Title";
  std::optional<bool> expected_keep = true;
  for (int round = 0; round < 6; ++round) {
    // One host writes alone, and is stale if it has missed the previous round.
    const auto number = static_cast<int>(generator() % 3);
    hosts.clear();
    restore_etcd();
    start_and_settle(number);
    // Hosts that have not seen each other's writes order them by the real clock.
    std::this_thread::sleep_for(3ms);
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
    if (generator() % 3 == 0) {
      restore_etcd = etcd.save_snapshot();
    }
    // A command for a film that has since been removed or added again has no defined outcome, so all hosts learn of
    // these.
    if (!record || operation == 0) {
      start_hosts(3);
    }
    time.advance(20s);
  }

  start_hosts(3);

  expect_convergence();
  for (int number = 0; number < 3; ++number) {
    const std::shared_ptr<const FilmRecord> record = get_host(number).catalogue.find_film(film);
    ASSERT_EQ(record == nullptr, is_removed);
    if (record) {
      EXPECT_EQ(record->title, expected_title);
      EXPECT_EQ(record->keep, expected_keep);
      EXPECT_EQ(Json(*record), Json(get_record(0)));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSnapshotTest,
                         testing::Combine(testing::Values("", "club"), testing::Range(0, 10)));

}  // namespace
}  // namespace playhead
