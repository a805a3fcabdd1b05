#include "cluster/membership/change_follower.hpp"
#include "cluster/membership/host_roster.hpp"
#include "core/metrics.hpp"
#include "support/power_loss_disk.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

struct MembershipTest : testing::Test, TestFleet {
  bool wait_for_reachability(int observer, int target, bool is_reachable, Duration timeout) {
    return time.advance_until(
        [&] { return get_host(observer).membership.is_reachable(get_host_id(target)) == is_reachable; }, timeout);
  }

  bool is_any_host_dropped(Duration duration) {
    const auto has_dropped = [this](const auto& entry) {
      return entry.second.membership.get_hosts().size() < hosts.size();
    };
    return time.advance_until([&] { return std::ranges::any_of(hosts, has_dropped); }, duration);
  }
};

TEST(RendezvousHashTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfARemovedHost) {
  std::vector<HostId> ids;
  for (int port = 8000; port < 8020; ++port) {
    ids.emplace_back(fmt::format("10.0.0.1:{}", port));
  }
  const RendezvousHash all_hosts(ids);
  const RendezvousHash without_first({ids.rbegin(), std::prev(ids.rend())});
  std::map<HostId, int> key_counts;
  for (int key = 0; key < 20'000; ++key) {
    std::vector<HostId> ranking = all_hosts.rank_hosts(std::to_string(key), 3);
    ++key_counts[ranking.front()];
    std::erase(ranking, ids.front());
    ASSERT_EQ(without_first.rank_hosts(std::to_string(key), ranking.size()), ranking);
  }
  for (const HostId& id : ids) {
    EXPECT_NEAR(key_counts[id], 1000, 120);
  }
}

TEST_F(MembershipTest, SingleHostRanksItselfEvenWhileDraining) {
  Host& host = start_single_host(0, get_system_disk());
  run_task(0, host.cluster.begin_drain());
  EXPECT_THAT(host.membership.rank_hosts("key", 3), ElementsAre(get_host_id(0)));
}

TEST_F(MembershipTest, HostThatMayOnlyRenewItsLeaseIsNotConnected) {
  start_hosts(1);
  const auto is_connected = [this] { return get_host(0).cluster.describe_host().at("etcd") == "connected"; };
  etcd.set_keys_forbidden(true);
  ASSERT_TRUE(time.advance_until(std::not_fn(is_connected), 12s));
  EXPECT_FALSE(time.advance_until(is_connected, 30s));
  etcd.set_keys_forbidden(false);
  EXPECT_TRUE(time.advance_until(is_connected, 5s));
}

TEST_F(MembershipTest, KilledHostLeavesWhenItsLeaseExpires) {
  start_hosts(4);
  time.advance(20s);
  kill_host(3);
  EXPECT_TRUE(wait_for_host_count(3, 10s));
  EXPECT_EQ(start_host(3).membership.get_hosts().size(), 4);
  EXPECT_TRUE(wait_for_host_count(4, 100ms));
}

TEST_F(MembershipTest, DrainingHostIsNotRankedAndLeavesAtOnce) {
  start_hosts(3);
  run_task(2, get_host(2).cluster.begin_drain());
  time.advance(10ms);
  EXPECT_THAT(get_host(0).membership.rank_hosts("key", 3), Not(Contains(get_host_id(2))));
  EXPECT_TRUE(get_host(0).membership.is_reachable(get_host_id(2)));
  run_task(2, get_host(2).cluster.leave());
  kill_host(2);
  EXPECT_TRUE(wait_for_host_count(2, 100ms));
}

TEST_F(MembershipTest, ChangeOfHealthRewritesNoRosterEntry) {
  start_hosts(2);
  const std::unique_ptr<Etcd> client = etcd.connect_client(get_host(0).loop);
  const auto read_revision = [&] { return run_task(0, client->read_key("roster/" + get_host_id(1).value)).revision; };
  const std::int64_t revision = read_revision();
  ASSERT_GT(revision, 0);
  get_host(1).cluster.set_slow_resource("cpu");
  get_host(1).cluster.set_unhealthy(true);
  time.advance(1s);
  EXPECT_TRUE(get_host(0).membership.get_hosts().at(get_host_id(1)).is_sick);
  EXPECT_EQ(read_revision(), revision);
}

TEST_F(MembershipTest, CopiesAreComparedOnlyOnceChangesStopArriving) {
  start_hosts(2);
  const prometheus::Counter& comparisons = get_counter("playhead_rpc_calls_total", "Calls that this host has served.",
                                                       {{"method", "replica.compare_roster"}});
  const std::unique_ptr<Etcd> client = etcd.connect_client(get_host(0).loop);
  const double initial_count = comparisons.Value();
  for (int second = 1; second <= 90; ++second) {
    run_task(0, client->write_key({"roster/former:1", dump_json(Register<HostState>{second, HostState::retired})}));
    time.advance(1s);
  }
  EXPECT_EQ(comparisons.Value(), initial_count);
  time.advance(5s);
  EXPECT_GT(comparisons.Value(), initial_count);
}

TEST_F(MembershipTest, DetectsAPausedHostInAboutASecondAndItsReturn) {
  start_hosts(3);
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  time.advance(1010ms);
  time.set_paused(get_host(1).loop, true);
  EXPECT_TRUE(wait_for_reachability(0, 1, false, 1300ms));
  EXPECT_THAT(get_host(0).membership.rank_hosts("key", 3), Not(Contains(get_host_id(1))));
  time.set_paused(get_host(1).loop, false);
  EXPECT_TRUE(wait_for_reachability(0, 1, true, 500ms));
}

TEST_F(MembershipTest, CongestedLinkRaisesNoSuspicionAndAFailureOnItIsStillDetected) {
  start_hosts(2);
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  for (const Duration delay : {50ms, 150ms, 400ms, 600ms}) {
    network.set_conditions({.minimum_delay = delay / 2, .maximum_delay = delay});
    ASSERT_FALSE(wait_for_reachability(0, 1, false, 20s));
  }
  time.set_paused(get_host(1).loop, true);
  EXPECT_TRUE(wait_for_reachability(0, 1, false, 4s));
}

TEST_F(MembershipTest, HostThatAnswersOtherCallsIsNotSuspectedForLostPings) {
  start_hosts(2);
  Rpc& caller = *get_host(0).rpc;
  Rpc& callee = *get_host(1).rpc;
  constexpr RpcMethod<NoMessage, NoMessage> method{"test.answer"};
  callee.register_method(method, [](NoMessage, const RpcContext&) { return NoMessage(); });
  callee.register_untyped_method("cluster.ping_host", [&callee](const RpcMessage&, const RpcContext& context) {
    return Future<RpcMessage>(callee.get_loop()).get(no_deadline, context.stop);
  });
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  for (int call_count = 0; call_count < 10; ++call_count) {
    run_task(0, caller.call(get_host_id(1), method, {}));
    ASSERT_FALSE(wait_for_reachability(0, 1, false, 800ms));
  }
  EXPECT_TRUE(wait_for_reachability(0, 1, false, 600ms));
}

TEST_F(MembershipTest, ReportedHostIsSuspectedOnlyIfItDoesNotAnswer) {
  start_hosts(3);
  set_isolated(2, true);
  get_host(0).membership.report_failure(get_host_id(1));
  get_host(0).membership.report_failure(get_host_id(2));
  EXPECT_FALSE(wait_for_reachability(0, 1, false, 2s));
  EXPECT_FALSE(get_host(0).membership.is_reachable(get_host_id(2)));
  set_isolated(2, false);
  EXPECT_TRUE(wait_for_reachability(0, 2, true, 3s));
  time.advance(1s);
  const std::int64_t message_count = network.get_message_count();
  const prometheus::Counter& ping_counter =
      get_counter("playhead_rpc_calls_total", "Calls that this host has served.", {{"method", "cluster.ping_host"}});
  const double ping_count = ping_counter.Value();
  ASSERT_GT(ping_count, 0);
  time.advance(45s);
  EXPECT_EQ(network.get_message_count(), message_count);
  // Hosts compare their replicated maps a minute after their start, so only pings are counted from here on.
  time.advance(15s);
  EXPECT_EQ(ping_counter.Value(), ping_count);
}

TEST_F(MembershipTest, AllSuspicionsEndSoonAfterAPartitionHeals) {
  constexpr int host_count = 100;
  start_hosts(host_count);
  Membership& membership = get_host(0).membership;
  set_isolated(0, true);
  for (int number = 1; number < host_count; ++number) {
    membership.report_failure(get_host_id(number));
    time.advance(250ms);
  }
  time.advance(5s);
  ASSERT_TRUE(membership.get_minority_start_time());
  set_isolated(0, false);
  time.advance(3s);
  EXPECT_FALSE(membership.get_minority_start_time());
  EXPECT_EQ(membership.rank_hosts("key", host_count).size(), host_count);
}

TEST_F(MembershipTest, RestartedHostIsReachableAsSoonAsItIsReady) {
  start_hosts(2);
  kill_host(1);
  get_host(0).membership.report_failure(get_host_id(1));
  EXPECT_TRUE(wait_for_reachability(0, 1, false, 10ms));
  start_host(1);
  EXPECT_FALSE(wait_for_reachability(0, 1, false, 2s));
}

TEST_F(MembershipTest, HostThatWasPausedSuspectsNobody) {
  network.set_conditions({.minimum_delay = 100ms, .maximum_delay = 200ms});
  start_hosts(2);
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  for (Duration running_time = 10ms; running_time < 900ms; running_time += 70ms) {
    time.set_paused(get_host(0).loop, true);
    time.advance(2s);
    time.set_paused(get_host(0).loop, false);
    ASSERT_FALSE(wait_for_reachability(0, 1, false, running_time));
  }
}

TEST_F(MembershipTest, HostThatWasPausedIsToldOfNoOneWayLinkByAHostThatSuspectsIt) {
  network.set_conditions({.minimum_delay = 100ms, .maximum_delay = 200ms});
  start_hosts(2);
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  const Subscription reverse_monitoring = get_host(1).membership.monitor_host(get_host_id(0));
  for (const Duration pause_duration : {1800ms, 2000ms, 2300ms, 2600ms}) {
    for (Duration running_time = 10ms; running_time < 900ms; running_time += 30ms) {
      time.set_paused(get_host(0).loop, true);
      time.advance(pause_duration);
      time.set_paused(get_host(0).loop, false);
      ASSERT_FALSE(wait_for_reachability(0, 1, false, running_time));
    }
  }
}

TEST_F(MembershipTest, HostThatWasPausedStillDetectsAOneWayLink) {
  start_hosts(2);
  const Subscription monitoring = get_host(0).membership.monitor_host(get_host_id(1));
  network.set_calls_blocked(get_host_id(1), true);
  get_host(1).membership.report_failure(get_host_id(0));
  time.advance(1s);
  time.set_paused(get_host(0).loop, true);
  time.advance(2s);
  time.set_paused(get_host(0).loop, false);
  EXPECT_TRUE(wait_for_reachability(0, 1, false, 4s));
}

TEST_F(MembershipTest, NobodyIsDroppedWhenEtcdReturnsWithExpiredLeases) {
  start_hosts(5);
  time.advance(20s);
  for (Duration outage = 1s; outage < 20s; outage += 1300ms) {
    etcd.set_available(false);
    EXPECT_FALSE(is_any_host_dropped(outage));
    etcd.set_available(true);
    EXPECT_FALSE(is_any_host_dropped(20s));
  }
}

TEST_F(MembershipTest, NobodyIsDroppedWhenEtcdRevokesTheLeasesOfLiveHosts) {
  start_hosts(12);
  time.advance(20s);
  // Host 11 needs several seconds to register again.
  time.set_paused(get_host(11).loop, true);
  for (int number = 11; number >= 6; --number) {
    etcd.revoke_key_lease(get_host_key(get_host_id(number)));
    ASSERT_FALSE(is_any_host_dropped(50ms));
  }
  ASSERT_FALSE(is_any_host_dropped(5s));
  time.set_paused(get_host(11).loop, false);
  EXPECT_FALSE(is_any_host_dropped(30s));
}

TEST_F(MembershipTest, NobodyIsDroppedWhenEtcdRevokesTheLeasesOfSlowHostsAfterASiteHasReturned) {
  site_count = 3;
  start_hosts(9);
  time.advance(20s);
  const auto set_hosts_paused = [this](const std::vector<int>& numbers, bool is_paused) {
    std::ranges::for_each(numbers, [&](int number) { time.set_paused(get_host(number).loop, is_paused); });
  };
  set_hosts_paused({2, 5, 8}, true);
  time.advance(30s);
  ASSERT_THAT(get_host(0).membership.get_silent_sites(), ElementsAre(get_site(2)));
  set_hosts_paused({2, 5, 8}, false);
  time.advance(7s);
  ASSERT_TRUE(wait_for_host_count(9, 1ms));

  set_hosts_paused({1, 3}, true);
  for (const int number : {1, 3}) {
    etcd.revoke_key_lease(get_host_key(get_host_id(number)));
  }
  ASSERT_FALSE(is_any_host_dropped(4s));
  set_hosts_paused({1, 3}, false);
  EXPECT_FALSE(is_any_host_dropped(30s));
}

TEST_F(MembershipTest, DeadHostIsDroppedWhileEtcdKeepsRevokingTheLeaseOfALiveHost) {
  start_hosts(4);
  time.advance(20s);
  kill_host(3);
  etcd.revoke_key_lease(get_host_key(get_host_id(3)));
  for (int round = 0; round < 4; ++round) {
    etcd.revoke_key_lease(get_host_key(get_host_id(2)));
    time.advance(3s);
  }
  EXPECT_THAT(get_host(0).membership.get_hosts(), testing::SizeIs(3));
}

TEST_F(MembershipTest, OnlyDeadHostsAreDroppedWhenEtcdReturnsEmpty) {
  start_hosts(5);
  time.advance(20s);
  kill_host(4);
  etcd.erase_data();
  EXPECT_FALSE(is_any_host_dropped(30s));
  EXPECT_TRUE(wait_for_host_count(4, 0s));
  EXPECT_EQ(etcd.count_keys("hosts/"), 4);
}

TEST_F(MembershipTest, RestartsFromItsSnapshotWhileEtcdIsDown) {
  start_hosts(4);
  time.advance(1s);
  etcd.set_available(false);
  kill_host(0);
  const TimePoint start_time = time.now();
  EXPECT_EQ(start_host(0).membership.get_hosts().size(), 4);
  EXPECT_LT(time.now() - start_time, 100ms);
  EXPECT_EQ(get_host(0).cluster.describe_host().at("etcd"), "unavailable");
}

TEST_F(MembershipTest, LargeFleetFollowsEtcdThroughRelaysAndSurvivesTheLossOfATenth) {
  constexpr int host_count = 150;
  network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 1ms});
  start_hosts(host_count);
  time.advance(45s);
  EXPECT_LE(etcd.get_watch_count(), 4 * relay_count);

  const std::size_t sent_entry_count = etcd.get_sent_entry_count();
  for (int number = 0; number < host_count; number += 10) {
    kill_host(number);
  }
  EXPECT_TRUE(wait_for_host_count(hosts.size(), 11s));
  EXPECT_LT(etcd.get_sent_entry_count() - sent_entry_count, hosts.size() * host_count / 10);
  add_film(1, "film");
  time.advance(1s);
  for (const auto& [number, host] : hosts) {
    EXPECT_THAT(list_films(number), ElementsAre("film"));
  }
}

TEST_F(MembershipTest, SnapshotIsSavedOnceAFullDiskHasSpace) {
  FillableDisk disk;
  disk.set_full(true);
  run_task(0, hosts.try_emplace(0, *this, 0, disk, true).first->second.cluster.start());
  start_hosts(3);
  time.advance(10s);
  disk.set_full(false);
  time.advance(10s);
  etcd.set_available(false);
  kill_host(0);
  EXPECT_EQ(start_host(0).membership.get_hosts().size(), 3);
}

TEST_F(MembershipTest, LostHostCountsAfterEveryWitnessHasRestartedUntilItIsForgotten) {
  const auto restart_survivors = [this] {
    hosts.clear();
    start_hosts(2);
    time.advance(15s);
  };
  start_hosts(3);
  time.advance(15s);
  kill_host(2);
  time.advance(15s);
  restart_survivors();
  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), ElementsAre(get_host_id(2)));
  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 3);

  get_host(0).membership.forget_lost_host(get_host_id(2));
  time.advance(2min);
  EXPECT_THAT(get_host(1).membership.get_lost_hosts(), testing::IsEmpty());
  restart_survivors();
  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), testing::IsEmpty());
  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 2);
}

TEST_F(MembershipTest, HostThatRetiresDuringAnotherHostsOutageIsNotLost) {
  start_hosts(3);
  time.advance(15s);
  set_isolated(0, true);
  etcd.set_cut_off(get_host(0).loop, true);
  run_task(2, get_host(2).cluster.begin_retirement());
  run_task(2, get_host(2).cluster.complete_retirement());
  run_task(2, get_host(2).cluster.leave());
  kill_host(2);
  time.advance(30s);
  set_isolated(0, false);
  etcd.set_cut_off(get_host(0).loop, false);
  ASSERT_TRUE(wait_for_host_count(2, 1min));
  time.advance(1s);

  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), testing::IsEmpty());
  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 2);
}

TEST_F(MembershipTest, HostThatLeavesBeforeItsRetirementIsCompleteIsLost) {
  start_hosts(4);
  time.advance(15s);
  for (const int number : {2, 3}) {
    run_task(number, get_host(number).cluster.begin_retirement());
  }
  run_task(2, get_host(2).cluster.leave());
  kill_host(2);
  kill_host(3);
  time.advance(30s);

  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), ElementsAre(get_host_id(2), get_host_id(3)));
  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 4);
}

/// Host 2 of three has retired after a snapshot of etcd was saved.
class RetirementTest : public MembershipTest {
 protected:
  RetirementTest() {
    start_hosts(3);
    time.advance(15s);
    restore_etcd_ = etcd.save_snapshot();
    run_task(2, get_host(2).cluster.begin_retirement());
    run_task(2, get_host(2).cluster.complete_retirement());
    run_task(2, get_host(2).cluster.leave());
    kill_host(2);
    time.advance(15s);
  }

  void restore_snapshot() {
    restore_etcd_();
    etcd.delete_prefix("epoch");
  }

  void expect_lost_host_count(std::size_t count) {
    time.advance(2min);
    for (auto& [number, host] : hosts) {
      EXPECT_EQ(host.membership.get_lost_hosts().size(), count) << number;
      EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), 2 + count) << number;
    }
  }

 private:
  std::function<void()> restore_etcd_;
};

TEST_F(RetirementTest, OutlastsRepeatedRestores) {
  restore_snapshot();
  expect_lost_host_count(0);
  hosts.clear();
  restore_snapshot();
  time.advance(1min);
  start_hosts(2);
  expect_lost_host_count(0);
}

TEST_F(MembershipTest, RestoredRegistrationReplacesNoLostHost) {
  start_hosts(3);
  time.advance(15s);
  kill_host(1);
  time.advance(2min);
  const auto restore_etcd = etcd.save_snapshot();
  run_task(2, get_host(2).cluster.begin_retirement());
  run_task(2, get_host(2).cluster.complete_retirement());
  run_task(2, get_host(2).cluster.leave());
  kill_host(2);
  time.advance(15s);
  kill_host(0);
  start_host(0);
  time.advance(15s);
  ASSERT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 2);

  restore_etcd();
  etcd.delete_prefix("epoch");
  time.advance(2min);

  EXPECT_EQ(get_host(0).membership.get_lost_hosts().size(), 1);
  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 2);
}

TEST_F(RetirementTest, DoesNotHideTheLossOfAHostThatReturnsAfterTheRestore) {
  hosts.clear();
  restore_snapshot();
  start_host(2);
  time.advance(1s);
  kill_host(2);
  time.advance(1min);
  start_hosts(2);
  expect_lost_host_count(1);
}

TEST_F(RetirementTest, DoesNotHideALossBeforeTheRestoreUnlessItWasForgotten) {
  start_hosts(3);
  time.advance(15s);
  kill_host(2);
  expect_lost_host_count(1);
  restore_snapshot();
  expect_lost_host_count(1);

  get_host(0).membership.forget_lost_host(get_host_id(2));
  expect_lost_host_count(0);
  restore_snapshot();
  expect_lost_host_count(0);
}

TEST_F(MembershipTest, RestartsDoNotRenewThePeakFleetSize) {
  const auto restart_host = [this] {
    kill_host(0);
    start_host(0);
  };
  const auto retire_host = [this](int number) {
    run_task(number, get_host(number).cluster.begin_retirement());
    run_task(number, get_host(number).cluster.complete_retirement());
    run_task(number, get_host(number).cluster.leave());
    kill_host(number);
  };
  const auto get_peak_size = [this] { return get_host(0).cluster.get_host_directory().get_peak_fleet_size(); };
  start_hosts(3);
  retire_host(2);
  retire_host(1);
  time.advance(23h);
  start_hosts(2);
  retire_host(1);
  time.advance(1min);
  restart_host();
  EXPECT_EQ(get_peak_size(), 3);

  time.advance(2h);
  EXPECT_EQ(get_peak_size(), 2);
  restart_host();
  EXPECT_EQ(get_peak_size(), 2);
}

TEST_F(MembershipTest, StoppedHostCountsUntilItIsForgotten) {
  const auto expect_stopped_count = [this](std::size_t count) {
    time.advance(1min);
    for (auto& [number, host] : hosts) {
      EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), 2 + count) << number;
      EXPECT_EQ(host.membership.get_lost_hosts().size(), count) << number;
      EXPECT_EQ(host.membership.is_stopped(get_host_id(2)), count == 1) << number;
    }
  };
  start_hosts(3);
  time.advance(15s);
  // This host misses the departure.
  kill_host(1);
  run_task(2, get_host(2).cluster.begin_drain());
  run_task(2, get_host(2).cluster.leave());
  kill_host(2);
  start_host(1);
  expect_stopped_count(1);

  hosts.clear();
  etcd.erase_data();
  start_hosts(2);
  expect_stopped_count(1);

  get_host(0).membership.forget_lost_host(get_host_id(2));
  expect_stopped_count(0);
}

TEST_F(MembershipTest, LostHostCountsAfterARollingRestart) {
  start_hosts(4);
  time.advance(15s);
  kill_host(3);
  time.advance(15s);
  for (const int number : {0, 1, 2}) {
    run_task(number, get_host(number).cluster.begin_drain());
    run_task(number, get_host(number).cluster.leave());
    kill_host(number);
    time.advance(5s);
    start_hosts(3);
    time.advance(15s);

    for (auto& [other_number, host] : hosts) {
      EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), 4) << other_number;
    }
  }
}

/// Host 4 of five is lost, and hosts 1, 2 and 3 have drained in that order.
class OverlappingRestartTest : public MembershipTest {
 protected:
  OverlappingRestartTest() {
    start_hosts(5);
    time.advance(15s);
    kill_host(4);
    time.advance(15s);
    for (const int number : {1, 2, 3}) {
      stop_host(number);
    }
  }

  void stop_host(int number) {
    run_task(number, get_host(number).cluster.begin_drain());
    run_task(number, get_host(number).cluster.leave());
    kill_host(number);
    time.advance(1s);
  }

  void start_hosts_in_order(std::initializer_list<int> numbers) {
    for (const int number : numbers) {
      start_host(number);
      time.advance(15s);
    }
  }

  void expect_fleet_size(std::size_t expected_size) {
    for (auto& [number, host] : hosts) {
      EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), expected_size) << number;
    }
  }
};

TEST_F(OverlappingRestartTest, LostHostCountsUntilANewHostReplacesIt) {
  start_hosts_in_order({3, 2, 1});
  expect_fleet_size(5);
  start_hosts_in_order({5});
  expect_fleet_size(5);
}

TEST_F(OverlappingRestartTest, HostWithoutARecordOfTheDeparturesCountsTheLostHost) {
  std::filesystem::remove_all(get_data_directory(3));
  start_hosts_in_order({3, 2, 1});
  expect_fleet_size(5);
}

TEST_F(OverlappingRestartTest, HostThatLeftASmallerFleetReplacesNoLostHost) {
  std::filesystem::remove_all(get_data_directory(3));
  start_hosts_in_order({3});
  stop_host(0);
  start_hosts_in_order({1, 2, 0});
  expect_fleet_size(5);
}

TEST_F(MembershipTest, HostThatStartsWithoutEtcdCountsALostHost) {
  start_hosts(4);
  time.advance(15s);
  kill_host(3);
  time.advance(15s);
  for (const bool is_etcd_available : {true, false, false}) {
    etcd.set_available(is_etcd_available);
    kill_host(0);
    start_host(0);
    time.advance(5s);
    EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), 4);
  }
}

TEST_F(MembershipTest, HostWithAnEmptyDiskCountsALostHost) {
  start_hosts(4);
  time.advance(15s);
  kill_host(3);
  kill_host(2);
  time.advance(15s);
  std::filesystem::remove_all(get_data_directory(2));
  start_hosts(3);
  time.advance(1s);

  EXPECT_EQ(get_host(2).cluster.get_host_directory().get_fleet_size(), 4);
}

TEST_F(MembershipTest, HostThatReturnsUnderAnotherAddressAfterACrashCountsOnce) {
  start_hosts(2);
  for (const Duration downtime : {1s, 30s}) {
    time.advance(15s);
    kill_host(1);
    time.advance(downtime);
    ++port;
    start_host(1);
    time.advance(30s);

    for (auto& [number, host] : hosts) {
      EXPECT_THAT(host.membership.get_lost_hosts(), testing::IsEmpty());
      EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), 2);
    }
  }
}

TEST_F(MembershipTest, HostWithAnOldSnapshotAndNoEtcdCopiesTheFleetSize) {
  start_hosts(2);
  time.advance(15s);
  kill_host(0);
  start_host(2);
  start_host(3);
  start_host(4);
  time.advance(15s);
  kill_host(4);
  time.advance(15s);
  const std::size_t expected_size = get_host(1).cluster.get_host_directory().get_fleet_size();
  etcd.set_available(false);
  start_host(0);
  time.advance(5s);

  EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), expected_size);
}

TEST_F(MembershipTest, LostHostCountsAfterEveryHostsFileIsLost) {
  start_hosts(4);
  add_film(0, "film");
  time.advance(15s);
  hosts.clear();
  time.advance(15s);
  for (const int number : {0, 1, 2}) {
    std::filesystem::remove(get_data_directory(number) / "hosts");
  }
  start_hosts(3);
  time.advance(15s);

  for (auto& [number, host] : hosts) {
    EXPECT_EQ(host.cluster.get_host_directory().get_fleet_size(), 4) << number;
  }
}

/// Host 0 watches host 1.
class RosterTest : public MembershipTest {
 protected:
  void start_fleet() {
    start_host(0);
    start_other_host();
  }

  void start_other_host() {
    start_host(1);
    time.advance(15s);
  }

  void stop_other_host() {
    run_task(1, get_host(1).cluster.begin_retirement());
    run_task(1, get_host(1).cluster.complete_retirement());
    run_task(1, get_host(1).cluster.leave());
    kill_host(1);
    time.advance(15s);
  }

  void expect_fleet_size(std::size_t expected_size) {
    time.advance(2min);
    EXPECT_EQ(get_host(0).membership.get_lost_hosts().size(), expected_size - 1);
    EXPECT_EQ(get_host(0).cluster.get_host_directory().get_fleet_size(), expected_size);
  }
};

TEST_F(RosterTest, HostThatIsLostWithTheDataOfEtcdCountsUntilItIsForgotten) {
  start_fleet();
  hosts.clear();
  etcd.erase_data();
  start_host(0);
  expect_fleet_size(2);

  get_host(0).membership.forget_lost_host(get_host_id(1));
  expect_fleet_size(1);
  hosts.clear();
  etcd.erase_data();
  start_host(0);
  expect_fleet_size(1);
}

TEST_F(RosterTest, SnapshotFromTheMiddleOfARestartHidesNoLaterLoss) {
  start_fleet();
  stop_other_host();
  const auto restore_etcd = etcd.save_snapshot();
  start_other_host();
  kill_host(1);
  expect_fleet_size(2);

  restore_etcd();
  etcd.delete_prefix("epoch");
  expect_fleet_size(2);
}

TEST_F(RosterTest, SnapshotUndoesNoRetirementFromAnEmptiedEtcd) {
  start_host(0);
  // The snapshot's revisions are higher than those of the emptied etcd.
  for (int number = 0; number < 20; ++number) {
    kill_host(0);
    start_host(0);
  }
  start_other_host();
  const auto restore_etcd = etcd.save_snapshot();
  etcd.erase_data();
  time.advance(30s);
  stop_other_host();
  expect_fleet_size(1);

  restore_etcd();
  etcd.delete_prefix("epoch");
  time.advance(2min);

  EXPECT_THAT(get_host(0).membership.get_lost_hosts(), testing::IsEmpty());
}

TEST_F(RosterTest, SnapshotMakesNoRetiredHostLost) {
  start_fleet();
  const auto restore_etcd = etcd.save_snapshot();
  stop_other_host();

  restore_etcd();
  etcd.delete_prefix("epoch");
  expect_fleet_size(1);
}

TEST_F(RosterTest, HostThatMissedARetirementMakesNobodyLostAfterEtcdLosesItsData) {
  start_hosts(3);
  time.advance(15s);
  kill_host(2);
  stop_other_host();
  etcd.erase_data();
  time.advance(30s);
  // The new revisions overtake that of the retirement.
  for (int number = 0; number < 20; ++number) {
    add_film(0, std::to_string(number));
  }

  start_host(2);
  time.advance(2min);

  for (auto& [number, host] : hosts) {
    EXPECT_THAT(host.membership.get_lost_hosts(), testing::IsEmpty()) << number;
  }
}

}  // namespace
}  // namespace playhead
