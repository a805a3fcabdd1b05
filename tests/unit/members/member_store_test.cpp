#include <fstream>
#include <random>
#include <ranges>

#include "core/file.hpp"
#include "member_fleet.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;

bool accept_field(std::string_view /*key*/, const Json& /*value*/) { return true; }

class MemberStoreTest : public testing::Test, public MemberFleet {};

TEST(FieldsTest, SelectsOnlyTheLinesOfOneRecord) {
  const Fields fields{{"a/x", {1, "1"}}, {"ab/x", {2, "\"a/\""}}, {"ab/y", {3, "null"}}, {"b/x", {4, "4"}}};
  const std::string text = encode_fields(fields);
  EXPECT_EQ(encode_fields(decode_fields(text)), text);
  EXPECT_EQ(select_lines(text, "a/"), "a/x\t1\t1\n");
  EXPECT_EQ(select_lines(text, "ab/"), "ab/x\t2\t\"a/\"\nab/y\t3\tnull\n");
  EXPECT_EQ(select_lines(text, "c/"), "");
  EXPECT_EQ(select_lines(text, ""), text);
}

TEST_F(MemberStoreTest, ASingleHostKeepsConfirmedWritesAcrossCrashes) {
  grow_to(1);
  for (const Duration uptime : {Duration(0s), write_back_time, Duration(0s)}) {
    write_records(0, 5, static_cast<int>(timestamp));
    time.advance(uptime);
    kill(0);
    start(0);
    EXPECT_THAT(list_wrong_records(0), IsEmpty());
  }
}

TEST_F(MemberStoreTest, EachRecordIsInThreeSitesAndSurvivesTheLossOfOne) {
  site_count = 3;
  grow_to(9);
  write_records(0, 30, 1);
  time.advance(write_back_time);
  for (const std::vector<int>& holders : list_all_holders()) {
    ASSERT_THAT(holders, SizeIs(3));
    EXPECT_THAT((std::set{holders[0] % 3, holders[1] % 3, holders[2] % 3}), SizeIs(3));
  }
  write_records(0, 30, 2);
  for (const int number : {0, 3, 6}) {
    kill(number);
  }
  time.advance(2s);
  EXPECT_THAT(list_wrong_records(1), IsEmpty());
  write_records(1, 30, 3);
  EXPECT_THAT(list_wrong_records(2), IsEmpty());
}

TEST_F(MemberStoreTest, ReadsFindRecordsAtOnceAfterGrowthAndTheOldCopiesAreDeleted) {
  grow_to(2);
  write_records(0, 30, 1);
  time.advance(write_back_time);
  grow_to(20);
  // A write to a new replica host must not hide the rest of its shard.
  for (const std::string& record : std::views::keys(expected)) {
    start_task(get_host(19).loop, stores.at(19).write_record(record, {{"other", 1}}, ++timestamp));
  }
  EXPECT_THAT(list_wrong_records(19), IsEmpty());
  time.advance(2 * write_back_time);
  EXPECT_THAT(list_all_holders(), Each(SizeIs(3)));
  EXPECT_THAT(list_wrong_records(7), IsEmpty());
}

TEST_F(MemberStoreTest, HostsThatStopTogetherHandOverTheirRecords) {
  grow_to(10);
  write_records(0, 30, 1);
  time.advance(write_back_time);
  write_records(0, 15, 2);
  stop({2, 3, 4, 5, 6, 7, 8, 9});
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(MemberStoreTest, ADrainingHostTakesTheSecondCopyIfNoOtherCan) {
  grow_to(3);
  run_task(1, get_host(1).cluster.begin_drain());
  write(0, "ada", 1);
  run_task(2, get_host(2).cluster.begin_drain());
  time.advance(1s);
  write(0, "bob", 2);

  for (const int number : {0, 1, 2}) {
    kill(number);
  }
  std::filesystem::remove_all(get_data_directory(0) / "members");
  for (const int number : {0, 1, 2}) {
    start(number);
  }
  time.advance(10s);

  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(MemberStoreTest, WhatDrainingHostsConfirmIsNotHiddenByTheHostThatStays) {
  grow_to(3);
  run_task(1, get_host(1).cluster.begin_drain());
  run_task(2, get_host(2).cluster.begin_drain());
  time.advance(1s);
  set_isolated(0, true);
  write(1, "ada", 1);
  set_isolated(0, false);
  kill(1);
  kill(2);

  EXPECT_THROW(read(0, "ada"), Error);
  start(1);
  time.advance(5s);
  EXPECT_EQ(read(0, "ada"), "1");
}

TEST_F(MemberStoreTest, AnIsolatedHostConfirmsNoWriteAndAnswersNoRead) {
  grow_to(3);
  write(0, "ada", 1);
  set_isolated(0, true);
  EXPECT_THROW(write(0, "ada", 2), Error);
  EXPECT_THROW(read(0, "ada"), Error);
  write(1, "ada", 3);
  set_isolated(0, false);
  time.advance(5s);
  EXPECT_EQ(read(0, "ada"), "3");
}

TEST_F(MemberStoreTest, OneOfThreeSitesConfirmsNoWriteAndAnswersNoRead) {
  site_count = 3;
  grow_to(6);
  write(0, "ada", 1);
  time.advance(write_back_time);
  for (const int inside : {0, 3}) {
    for (const int outside : {1, 2, 4, 5}) {
      network.set_link_blocked(get_host_id(inside), get_host_id(outside), true);
      network.set_link_blocked(get_host_id(outside), get_host_id(inside), true);
    }
  }
  write(1, "ada", 2);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THROW(write(0, "ada", 3), Error);
    EXPECT_THROW(read(0, "ada"), Error);
  }
  EXPECT_EQ(read(2, "ada"), "2");
}

TEST_F(MemberStoreTest, ARecordWhoseHostsAreAllLostIsUnavailableAndNotEmpty) {
  grow_to(6);
  write(0, "ada", 1);
  time.advance(write_back_time);
  const std::vector<int> holders = list_holders("ada");
  std::ranges::for_each(holders, [this](int number) { kill(number); });
  ASSERT_TRUE(wait_for_host_count(3));
  const int survivor = hosts.begin()->first;
  EXPECT_THROW(read(survivor, "ada"), Error);
  start(holders[0]);
  ASSERT_TRUE(wait_for_host_count(4));
  EXPECT_THROW(read(survivor, "ada"), Error);
  start(holders[1]);
  ASSERT_TRUE(wait_for_host_count(5));
  EXPECT_EQ(read(survivor, "ada"), "1");
}

TEST_F(MemberStoreTest, ADamagedFileIsRepairedAndKept) {
  grow_to(3);
  write(0, "ada", 1);
  time.advance(write_back_time);
  std::ofstream(get_shard_path(1, "ada"), std::ios::app) << "damage";
  EXPECT_EQ(read(1, "ada"), "1");
  time.advance(write_back_time);
  EXPECT_TRUE(std::filesystem::exists(get_shard_path(1, "ada").string() + ".damaged"));
  EXPECT_THAT(read_file(get_shard_path(1, "ada")), testing::HasSubstr("ada/field"));
  kill(0);
  ASSERT_TRUE(wait_for_host_count(2));
  EXPECT_EQ(read(1, "ada"), "1");
}

TEST_F(MemberStoreTest, ADamagedOnlyCopyIsUnknownUntilABackupIsRestored) {
  for (const bool uses_etcd : {false, true}) {
    const int number = uses_etcd ? 1 : 0;
    start(number, uses_etcd);
    write(number, "ada", 1);
    write(number, "bob", 1);
    time.advance(write_back_time);
    const std::string backup = run_task(number, stores.at(number).export_shard(get_member_shard("ada")));
    std::ofstream(get_shard_path(number, "ada"), std::ios::app) << "damage";

    EXPECT_THROW(read(number, "ada"), Error);
    run_task(number, stores.at(number).write_record("ada", {{"other", 1}}, ++timestamp));
    kill(number);
    start(number, uses_etcd);
    EXPECT_THROW(read(number, "ada"), Error);
    EXPECT_THROW(run_task(number, stores.at(number).export_shard(get_member_shard("ada"))), Error);
    EXPECT_EQ(read(number, "bob"), "1");

    run_task(number, stores.at(number).import_fields(backup, accept_field));
    EXPECT_EQ(read(number, "ada"), "1");
    kill(number);
  }
}

TEST_F(MemberStoreTest, AWriteFromAClockThatIsAheadHidesNoLaterOne) {
  grow_to(3);
  write(0, "ada", 1, stores.at(0).make_timestamp() + 3'600'000);
  write(1, "ada", 2, stores.at(1).make_timestamp());
  EXPECT_EQ(read(2, "ada"), "2");
  write(1, "ada", 3, MemberStore::earliest_timestamp);
  EXPECT_EQ(read(2, "ada"), "2");
}

TEST_F(MemberStoreTest, OnlyAWriteWhoseClientWaitsSupersedesASlightlyLaterTimestamp) {
  grow_to(3);
  const Timestamp now = stores.at(0).make_timestamp();
  const auto write_for_client = [&](int value, const std::stop_source& client) {
    run_task(1, stores.at(1).write_record("ada", {{"field", value}}, now - 50, client.get_token()));
  };
  write(0, "ada", 1, now);
  const std::stop_source disconnected_client;
  disconnected_client.request_stop();
  write_for_client(2, disconnected_client);
  EXPECT_EQ(read(2, "ada"), "1");
  write_for_client(3, std::stop_source());
  EXPECT_EQ(read(2, "ada"), "3");
}

TEST_F(MemberStoreTest, ADelayedWriteIsNotRaisedAboveALaterEventAtAClockThatIsAhead) {
  grow_to(3);
  const Timestamp now = stores.at(0).make_timestamp();
  write(0, "ada", 1, now + 600'000);
  write(1, "ada", 2, now - 3'600'000);
  write(1, "ada", 3, now + 500'000);
  EXPECT_EQ(read(2, "ada"), "1");
}

TEST_F(MemberStoreTest, AnImportJoinsTheLinesOfOneKeyAndRefusesImpossibleTimestamps) {
  grow_to(1);
  const auto import_text = [this](const std::string& text) {
    run_task(0, stores.at(0).import_fields(text, accept_field));
  };
  import_text("ada/field\t5\t1\nbob/field\t7\t4\nada/field\t6\t2\nbob/field\t6\t3\n");
  EXPECT_EQ(read(0, "ada"), "2");
  EXPECT_EQ(read(0, "bob"), "4");
  EXPECT_THROW(import_text("ada/field\t9\t5\nbob/field\t9223372036854775807\t5\n"), Error);
  EXPECT_THROW(import_text("bob/field\t-1\t5\n"), Error);
  EXPECT_EQ(read(0, "ada"), "2");
}

TEST_F(MemberStoreTest, AnImportOfAnOldExportUndoesNothing) {
  grow_to(3);
  write(0, "ada", 1);
  const std::string exported = run_task(1, stores.at(1).export_shard(get_member_shard("ada")));
  write(0, "ada", 2);
  run_task(2, stores.at(2).import_fields(exported + "bob/field\t5\t7\n", accept_field));
  EXPECT_EQ(read(0, "ada"), "2");
  EXPECT_EQ(read(0, "bob"), "7");
  EXPECT_THROW(run_task(2, stores.at(2).import_fields("bob/field\t6\tnot json\n", accept_field)), Error);
  EXPECT_THROW(run_task(2, stores.at(2).import_fields("bob/field\tsoon\t1\n", accept_field)), Error);
}

TEST_F(MemberStoreTest, RandomRestartsAndLostDisksLoseNoConfirmedWrite) {
  constexpr int host_count = 7;
  std::mt19937 random(1);
  grow_to(host_count);
  for (int round = 0; round < 25; ++round) {
    const int victim = static_cast<int>(random() % host_count);
    const int client = (victim + 1) % host_count;
    write_records(victim, 1 + static_cast<int>(random() % 12), round);
    if (random() % 2 == 0) {
      stop({victim});
    } else {
      kill(victim);
    }
    if (random() % 2 == 0) {
      std::filesystem::remove_all(get_data_directory(victim) / "members");
    }
    write_records(client, 1 + static_cast<int>(random() % 6), 100 + round);
    ASSERT_THAT(list_wrong_records(client), IsEmpty()) << "round " << round;
    time.advance(std::chrono::seconds(random() % 20));
    start(victim);
    ASSERT_TRUE(wait_for_host_count(host_count));
    ASSERT_THAT(list_wrong_records(victim), IsEmpty()) << "round " << round;
    time.advance(5s);
  }
}

}  // namespace
}  // namespace playhead
