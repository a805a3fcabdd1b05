#include <fstream>
#include <ranges>

#include <gtest/gtest-spi.h>

#include "core/file.hpp"
#include "member_fleet.hpp"

namespace playhead {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::IsEmpty;
using testing::Lt;
using testing::SizeIs;

constexpr std::size_t record_count = 40;

class ReplicaSetTest : public testing::Test, public MemberFleet {
 public:
  void fill_fleet(int host_count) {
    grow_to(host_count);
    ASSERT_TRUE(wait_until_settled());
    write_records(0, record_count, 1);
  }
  void kill_hosts(const std::vector<int>& numbers) {
    std::ranges::for_each(numbers, [this](int number) { kill(number); });
    ASSERT_TRUE(wait_for_host_count(hosts.size()));
  }
  void retire_hosts(const std::vector<int>& numbers) {
    std::vector<Future<>> retirements;
    std::ranges::transform(numbers, std::back_inserter(retirements), [this](int n) { return begin_retirement(n); });
    ASSERT_TRUE(time.advance_until([&] { return std::ranges::all_of(retirements, &Future<>::is_ready); }, 1min));
    kill_hosts(numbers);
  }
  void forget_host(int number) { hosts.begin()->second.membership.forget_lost_host(get_host_id(number)); }
  void set_blocked(int first, int second, bool is_blocked) {
    network.set_link_blocked(get_host_id(first), get_host_id(second), is_blocked);
    network.set_link_blocked(get_host_id(second), get_host_id(first), is_blocked);
  }
};

TEST_F(ReplicaSetTest, TheGroupsOfANewFleetShareTheWritesOfTheirFirstSets) {
  grow_to(3);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_LT(get_table_write_count(), group_count);
}

TEST_F(ReplicaSetTest, TheLastSiteOfThreeConfirmsNothingAfterTheOthersLeasesHaveEnded) {
  site_count = 3;
  fill_fleet(6);
  kill_hosts({0, 1, 3, 4});
  time.advance(1min);
  EXPECT_THROW(write(2, "member-0", 2), Error);
  EXPECT_THROW(write(5, "new", 2), Error);
  EXPECT_EQ(count_refused_records(2), record_count);
}

TEST_F(ReplicaSetTest, NoWriteMakesARecordOfLostHostsKnown) {
  fill_fleet(5);
  kill_hosts({2, 3, 4});
  for (const std::string& record : std::views::keys(expected)) {
    start_task(get_host(0).loop, stores.at(0).write_record(record, {{"other", 1}}, ++timestamp));
  }
  time.advance(2 * write_back_time);
  EXPECT_THAT(count_refused_records(0), AllOf(Gt(0), Lt(record_count)));
}

TEST_F(ReplicaSetTest, HeldHostsHideNoMissingRecord) {
  site_count = 3;
  fill_fleet(6);
  kill_hosts({0, 1, 2});
  EXPECT_GT(count_refused_records(3), 0);
  kill_hosts({3});
  EXPECT_GT(count_refused_records(4), 0);
}

TEST_F(ReplicaSetTest, HostsThatHaveStoppedTogetherStayMissing) {
  fill_fleet(5);
  stop({0, 1, 2, 3, 4});
  grow_to(2);
  time.advance(6min);
  EXPECT_THAT(count_refused_records(0), AllOf(Gt(0), Lt(record_count)));
  grow_to(5);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, TheLastRunningHostConfirmsNoWriteAlone) {
  fill_fleet(3);
  stop({1});
  write(0, "ada", 1);
  stop({2});
  time.advance(1min);
  EXPECT_THROW(write(0, "bob", 1), Error);
}

TEST_F(ReplicaSetTest, OfTwoHostsEitherReadsAndOnlyBothWrite) {
  fill_fleet(2);
  stop({1});
  EXPECT_THROW(write(0, "new", 1), Error);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
  start(1);
  ASSERT_TRUE(wait_for_host_count(2));
  write_records(1, record_count, 2);
  kill_hosts({0});
  EXPECT_THAT(list_wrong_records(1), IsEmpty());
  forget_host(0);
  ASSERT_TRUE(wait_until_settled());
  write_records(1, record_count, 3);
}

TEST_F(ReplicaSetTest, OfTwoSitesOneServesThePartOfWhichItHasTwoReplicas) {
  site_count = 2;
  fill_fleet(4);
  kill_hosts({1, 3});
  EXPECT_THAT(count_refused_records(0), AllOf(Gt(record_count / 4), Lt(3 * record_count / 4)));
  forget_host(1);
  forget_host(3);
  time.advance(10s);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, AWriteWaitsForASecondSiteThatAnswers) {
  site_count = 2;
  fill_fleet(4);
  time.advance(5s);
  network.set_added_delay([this](const HostId& /*sender*/, const HostId& receiver) {
    return receiver == get_host_id(1) || receiver == get_host_id(3) ? Duration(400ms) : Duration();
  });
  for (const std::string& record : std::views::keys(expected)) {
    const TimePoint start_time = time.now();
    write(0, record, 2);
    EXPECT_GE(time.now() - start_time, 400ms);
  }
}

TEST_F(ReplicaSetTest, AHostThatWasCutOffReadsNoOldValue) {
  fill_fleet(6);
  set_isolated(0, true);
  EXPECT_EQ(count_refused_records(0), record_count);
  write_records(1, record_count, 2);
  for (int other = 1; other < 6; ++other) {
    set_blocked(0, other, false);
    time.advance(3s);
    count_refused_records(0);
  }
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, AnOldDiskDoesNotOutvoteASlowerReplica) {
  fill_fleet(3);
  time.advance(5s);
  save_state(0, true);
  kill(2);
  write_records(0, record_count, 2);
  kill(0);
  restore_state(0);
  network.set_added_delay([this](const HostId& sender, const HostId& /*receiver*/) {
    return sender == get_host_id(1) ? Duration(300ms) : Duration();
  });
  launch(2);
  start(0);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, ADiskThatIsRestoredFromItsFilesHasNoVoteUntilItHasAllWrites) {
  fill_fleet(3);
  time.advance(10s);
  save_state(0, false);
  kill(2);
  write_records(0, record_count, 2);
  kill(0);
  kill(1);
  restore_state(0);
  start(0);
  start(2);
  time.advance(15s);
  EXPECT_EQ(count_refused_records(2), record_count);
  start(1);
  time.advance(15s);
  kill(1);
  EXPECT_THAT(list_wrong_records(2), IsEmpty());
}

class CopiedFleetTest : public ReplicaSetTest, public testing::WithParamInterface<int> {};

TEST_P(CopiedFleetTest, AFleetWhoseDirectoriesAreAllCopiedKeepsEveryRecord) {
  const int host_count = GetParam();
  fill_fleet(host_count);
  time.advance(10s);
  for (int number = 0; number < host_count; ++number) {
    kill(number);
    save_state(number, false);
    restore_state(number);
  }
  grow_to(host_count);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
  write_records(0, record_count, 2);
  EXPECT_THAT(list_wrong_records(host_count - 1), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(HostCounts, CopiedFleetTest, testing::Values(1, 2, 5));

TEST_F(ReplicaSetTest, ARestoreThatOverwritesOnlyTheChangedFilesIsDetected) {
  fill_fleet(2);
  time.advance(10s);
  save_state(0, false);
  write_records(0, record_count, 2);
  time.advance(6s);
  kill(0);
  kill(1);
  for (const auto& saved : std::filesystem::directory_iterator(get_data_directory(0) / "old")) {
    const std::filesystem::path path = get_data_directory(0) / "members" / saved.path().filename();
    if (read_file(path) != read_file(saved.path())) {
      write_file(path, read_file(saved.path()));
    }
  }
  start(0);
  EXPECT_EQ(count_refused_records(0), record_count);
}

TEST_F(ReplicaSetTest, AFleetWhoseDisksAreAllCopiedKeepsItsRecords) {
  fill_fleet(3);
  stop({0, 1, 2});
  for (const int number : {0, 1, 2}) {
    save_state(number, false);
    restore_state(number);
  }
  grow_to(3);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, AnEmptyOrDamagedDiskHasNoVoteUntilItHasAllWrites) {
  fill_fleet(3);
  for (const bool is_damaged : {false, true}) {
    kill(2);
    write_records(0, record_count, is_damaged ? 3 : 2);
    kill(0);
    kill(1);
    if (is_damaged) {
      std::ofstream(get_data_directory(0) / "members/journal", std::ios::app) << "damage";
    } else {
      std::filesystem::remove_all(get_data_directory(0) / "members");
    }
    start(0);
    start(2);
    time.advance(30s);
    EXPECT_EQ(count_refused_records(2), record_count);
    start(1);
    time.advance(15s);
    kill(1);
    EXPECT_THAT(list_wrong_records(2), IsEmpty());
    grow_to(3);
  }
}

TEST_F(ReplicaSetTest, TheRemainingReplicaSufficesAfterTheLossOfTwoDisks) {
  fill_fleet(3);
  time.advance(5s);
  for (const int number : {0, 1}) {
    kill(number);
    std::filesystem::remove_all(get_data_directory(number));
  }
  grow_to(3);
  time.advance(15s);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, RetirementShrinksAFleetToOneHostThatConfirmsAlone) {
  fill_fleet(6);
  retire_hosts({1, 2, 3, 4});
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
  retire_hosts({0});
  EXPECT_THAT(list_wrong_records(5), IsEmpty());
  write_records(5, record_count, 2);
}

TEST_F(ReplicaSetTest, ARetirementWaitsWhileItWouldLeaveNoQuorum) {
  fill_fleet(3);
  stop({2});
  const Future<> retirement = begin_retirement(1);
  time.advance(1min);
  EXPECT_FALSE(retirement.is_ready());
  write_records(0, record_count, 2);
  start(2);
  ASSERT_TRUE(time.advance_until([&retirement] { return retirement.is_ready(); }, 1min));
  kill_hosts({0, 1});
  EXPECT_THAT(list_wrong_records(2), IsEmpty());
}

TEST_F(ReplicaSetTest, ARetiringHostThatIsCutOffAnswersNoReadAlone) {
  fill_fleet(2);
  set_isolated(1, true);
  run_task(1, get_host(1).cluster.begin_retirement());
  run_task(1, get_host(1).cluster.complete_retirement());
  etcd.set_cut_off(get_host(1).loop, true);
  time.advance(40s);
  write_records(0, record_count, 2);
  EXPECT_EQ(count_refused_records(1), record_count);
}

TEST_F(ReplicaSetTest, TwoHostsThatCrashDuringTheirRetirementsStayReplicas) {
  fill_fleet(3);
  kill(2);
  write_records(0, record_count, 2);
  for (const int number : {0, 1}) {
    run_task(number, get_host(number).cluster.begin_retirement());
  }
  kill(0);
  kill(1);
  start(2);
  time.advance(1min);
  EXPECT_EQ(count_refused_records(2), record_count);
  start(0);
  time.advance(30s);
  EXPECT_THAT(list_wrong_records(2), IsEmpty());
}

TEST_F(ReplicaSetTest, AFleetWhoseHostsAllChangeTheirAddressesKeepsItsRecords) {
  fill_fleet(3);
  stop({0, 1, 2});
  port = 9090;
  grow_to(3);
  count_refused_records(0);
  time.advance(20s);
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

TEST_F(ReplicaSetTest, AJoiningHostBringsItsRecordsFromRunningAloneOrFromAnotherFleet) {
  start(3, false);
  write(3, "ada", 3);
  kill(3);
  FakeEtcd other_etcd(time.add_loop());
  configured_etcd = &other_etcd;
  start(4);
  write(4, "bob", 4);
  stop({4});
  configured_etcd = &etcd;
  fill_fleet(3);

  grow_to(5);
  time.advance(2 * write_back_time);

  EXPECT_THAT(list_wrong_records(0), IsEmpty());
  EXPECT_THAT(list_wrong_records(4), IsEmpty());
  EXPECT_THAT(list_all_holders(), Each(SizeIs(3)));
  std::ranges::for_each(std::views::iota(0, 5), [this](int number) { kill(number); });
}

TEST_F(ReplicaSetTest, ANewHostDoesNotTakeAFleetWhoseOnlyHostIsLostForAnEmptyOne) {
  fill_fleet(1);
  kill(0);
  time.advance(20s);
  start(1);
  time.advance(20s);
  EXPECT_THROW(read(1, "member-0"), Error);
  start(0);
  time.advance(5s);
  EXPECT_THAT(list_wrong_records(1), IsEmpty());
}

TEST_F(ReplicaSetTest, ARestoreWorksAfterAllHostsHaveBeenLostAndReplaced) {
  fill_fleet(3);
  const std::string backup = run_task(0, stores.at(0).export_shard(get_member_shard("member-0")));
  write(0, "member-0", 2);
  kill_hosts({0, 1, 2});
  time.advance(20s);
  std::ranges::for_each(std::array{3, 4, 5, 6}, [this](int number) { start(number); });
  time.advance(1min);
  EXPECT_THAT([this] { read(3, "member-0"); }, testing::ThrowsMessage<Error>(testing::HasSubstr("status --forget")));

  const auto import_backup = [&] {
    return start_task(get_host(3).loop, stores.at(3).import_fields(backup, [](auto&&...) { return true; }));
  };
  // The command repeats a refused import.
  import_backup();
  time.advance(15s);
  time.run_task(get_host(3).loop, import_backup().get());

  EXPECT_EQ(read(4, "member-0"), "1");
  grow_to(7);
  time.advance(90s);
  EXPECT_THAT(list_wrong_records(4), IsEmpty());
}

TEST_F(ReplicaSetTest, TheOnlyHostStaysReadableIfASecondDiesWhileItJoins) {
  network.set_conditions({5ms, 20ms});
  group_count = 1;
  fill_fleet(1);
  launch(1);
  const auto is_sealed = [this] {
    return read_file(get_data_directory(0) / "members/groups").find("successor") != std::string::npos;
  };
  ASSERT_TRUE(time.advance_until(is_sealed, 1min));
  kill_hosts({1});
  ASSERT_TRUE(is_sealed());
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
  EXPECT_THROW(write(0, "new", 1), Error);
}

TEST_F(ReplicaSetTest, EveryStepOfARollingUpgradeAcceptsAndKeepsWrites) {
  constexpr int host_count = 7;
  has_replica_sets = false;
  grow_to(host_count);
  write_records(0, record_count, 100);
  time.advance(write_back_time);
  has_replica_sets = true;
  for (int number = 0; number < host_count; ++number) {
    EXPECT_FALSE(stores.at(0).is_settled());
    stop({number});
    write_records((number + 1) % host_count, 30 - number, 50 + number);
    start(number);
    write_records(number, 20 - number, number);
    ASSERT_THAT(list_wrong_records(0), IsEmpty());
    ASSERT_THAT(list_wrong_records(host_count - 1), IsEmpty());
  }
  ASSERT_TRUE(wait_until_settled());
  time.advance(2 * write_back_time);
  EXPECT_THAT(list_wrong_records(3), IsEmpty());
  EXPECT_THAT(list_all_holders(), Each(SizeIs(3)));
}

TEST_F(ReplicaSetTest, AnUpgradeFormsNoSetsWhileHostsWithRecordsAreMissing) {
  has_replica_sets = false;
  grow_to(6);
  write_records(0, record_count, 1);
  time.advance(write_back_time);
  stop({0, 1, 2, 3, 4, 5});
  has_replica_sets = true;
  grow_to(2);
  time.advance(10min);
  EXPECT_FALSE(stores.at(0).is_settled());
  count_refused_records(0);
  grow_to(6);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_THAT(list_wrong_records(0), IsEmpty());
}

/// Known faults. Each test is expected to fail, and must be changed when it no longer does.
class MemberLimitTest : public ReplicaSetTest {
 public:
  void expect_refusal_or(int number, const std::string& value) {
    try {
      EXPECT_EQ(read(number, "ada"), value) << "stale read";
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::no_quorum);
    }
  }
};

TEST_F(MemberLimitTest, ARolledBackBlockDeviceHidesNoWriteWhileItsOtherReplicaIsDown) {
  fill_fleet(3);
  save_state(0, true);
  kill(2);
  write(0, "ada", 1);
  kill(0);
  kill(1);
  restore_state(0);
  start(0);
  start(2);
  time.advance(15s);
  EXPECT_NONFATAL_FAILURE(expect_refusal_or(2, "1"), "stale read");
}

TEST_F(MemberLimitTest, ANewHostDoesNotTakeAnEtcdThatHasLostItsDataForANewFleet) {
  fill_fleet(1);
  write(0, "ada", 1);
  kill(0);
  etcd.erase_data();
  start(1);
  time.advance(15s);
  EXPECT_NONFATAL_FAILURE(expect_refusal_or(1, "1"), "stale read");
  start(0);
  time.advance(30s);
  EXPECT_EQ(read(1, "ada"), "1");
}

TEST_F(MemberLimitTest, TwoHostsStoreWritesAgainOnceTheLostOneIsReplaced) {
  fill_fleet(2);
  kill_hosts({1});
  start(2);
  time.advance(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(write(0, "ada", 1)), "status --forget");
  forget_host(1);
  time.advance(15s);
  write(0, "ada", 1);
}

}  // namespace
}  // namespace playhead
