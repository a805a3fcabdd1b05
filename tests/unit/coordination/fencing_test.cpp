#include "coordination/protocol.hpp"
#include "coordination_test.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::IsEmpty;

class FencingTest : public CoordinationTest {
 protected:
  static constexpr int host_count = 6;

  Json describe_placement() {
    Json placement = Json::array();
    for (int number = 0; number < host_count; ++number) {
      placement.push_back(get_host(number).coordination.describe_placement());
    }
    return placement;
  }

  void expect_steady_playback() {
    advance_time(30s);
    const Json placement = describe_placement();
    for (int step = 0; step < 120; ++step) {
      advance_time(500ms);
      ASSERT_EQ(describe_placement(), placement);
    }
    EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  }

  Future<AssignmentReply> send_runs(int sender, int receiver, const PlanVersion& version, bool has_run) {
    RunAssignments assignments{FilmId("film"), ProfileId("profile"), version};
    if (has_run) {
      const SegmentRange range{SegmentIndex(0), SegmentIndex(10)};
      assignments.plan.runs.push_back({RunId(version.session), RenditionId("720p"), range});
      assignments.plan.missing[RenditionId("720p")].insert(range);
    }
    return start_task(get_host(sender).loop,
                      cluster.get_host(sender).rpc->call(cluster.get_host_id(receiver), set_runs_method, assignments));
  }
};

TEST_F(FencingTest, FirstHostWithoutEtcdLeavesItsFilmToTheRunnerUp) {
  start_hosts(host_count);
  const int owner = find_owner();
  FakeEtcd unavailable_etcd(cluster.time.add_loop());
  unavailable_etcd.set_available(false);
  cluster.configured_etcd = &unavailable_etcd;
  kill_host(owner);
  start_host(owner);
  for (int index = 0; index < 10; ++index) {
    open_viewing(index % host_count, 600 * index, "720p", "film", std::to_string(index));
  }
  expect_steady_playback();
  EXPECT_THAT(list_swarm_hosts(), testing::ElementsAre(testing::Ne(owner)));
  std::ranges::for_each(viewers, &ModelViewer::stop_activity);
  kill_host(owner);
}

TEST_F(FencingTest, FirstTwoHostsWithoutEtcdLeaveTheirFilmToTheThird) {
  start_hosts(host_count);
  const std::vector<HostId> ranking = cluster.get_host(0).membership.rank_hosts("film", 3);
  const int first = find_host_number(ranking.at(0));
  const int second = find_host_number(ranking.at(1));
  open_viewing(first, 0);
  advance_time(5s);
  for (const int number : {first, second}) {
    cluster.etcd.set_cut_off(cluster.get_host(number).loop, true);
  }
  advance_time(30s);
  open_viewing(first, 2000);
  open_viewing(second, 4000);
  expect_steady_playback();
  EXPECT_THAT(list_swarm_hosts(), testing::ElementsAre(find_host_number(ranking.at(2))));

  for (const int number : {first, second}) {
    cluster.etcd.set_cut_off(cluster.get_host(number).loop, false);
  }
  expect_steady_playback();
  for (int number = 0; number < host_count; ++number) {
    EXPECT_EQ(cluster.get_host(number).membership.rank_hosts("film", 3), ranking);
  }
}

TEST_F(FencingTest, OwnerThatCannotCallOtherHostsLosesItsFilmAndGetsItBack) {
  start_hosts(host_count);
  const int owner = find_owner();
  for (int index = 0; index < 10; ++index) {
    open_viewing((owner + 1 + index % 2) % host_count, 600 * index, "720p", "film", std::to_string(index));
    advance_time(2s);
  }
  advance_time(20s);
  cluster.network.set_calls_blocked(cluster.get_host_id(owner), true);
  expect_steady_playback();
  EXPECT_THAT(list_swarm_hosts(), testing::ElementsAre(testing::Ne(owner)));
  cluster.network.set_calls_blocked(cluster.get_host_id(owner), false);
  expect_steady_playback();
  EXPECT_THAT(list_swarm_hosts(), testing::ElementsAre(owner));
}

TEST_F(FencingTest, AssignmentThatACancellationOvertakesHasNoEffect) {
  start_hosts(1);
  timeline_latency = 200ms;
  send_runs(0, 0, {1, "session", 1}, true);
  send_runs(0, 0, {1, "session", 2}, false);
  advance_time(1s);
  EXPECT_THAT(get_host(0).coordination.describe_placement()["runs"], IsEmpty());
}

TEST_F(FencingTest, SupersededOwnerStaysFencedAfterTheLeaseHasExpired) {
  start_hosts(2);
  const int owner = find_owner();
  send_runs(1 - owner, owner, {1, "old", 1}, true);
  advance_time(1s);
  send_runs(owner, owner, {2, "new", 1}, false);
  advance_time(60s);
  send_runs(1 - owner, owner, {1, "old", 2}, true);
  advance_time(1s);
  EXPECT_THAT(get_host(owner).coordination.describe_placement()["runs"], IsEmpty());
}

TEST_F(FencingTest, DelayedBatchCreatesNoRunAtARestartedOwnerOrAfterItsViewingIsForgotten) {
  start_hosts(1);
  const auto send_batch = [&](const OwnerToken& token, bool has_playhead) {
    PlayheadBatch batch{.edge = cluster.get_host_id(0), .token = token};
    if (has_playhead) {
      batch.playheads[ViewerKey("late")] = {{.position_s = 3000, .rendition = RenditionId("360p")}, cluster.time.now()};
    }
    const OwnerToken next =
        cluster
            .run_task(0, cluster.get_host(0).rpc->call(cluster.get_host_id(0), update_playheads_method,
                                                       {FilmId("film"), {batch}}))
            .token;
    advance_time(1s);
    return next;
  };
  const auto count_runs = [&] { return get_host(0).coordination.describe_placement()["runs"].size(); };
  const OwnerToken before_restart = send_batch({}, false);
  kill_host(0);
  start_host(0);
  open_viewing(0, 0);
  advance_time(3s);
  const OwnerToken after_restart = send_batch(before_restart, true);
  EXPECT_EQ(count_runs(), 1);
  advance_time(playhead_lease);
  const OwnerToken current = send_batch(after_restart, true);
  EXPECT_EQ(count_runs(), 1);
  send_batch(current, true);
  EXPECT_EQ(count_runs(), 2);
}

TEST_F(FencingTest, RunThatAFullHostDeclinesIsNotLoggedAsMoved) {
  start_hosts(2, {"film", "second", "third", "fourth"});
  cluster.network.set_conditions({.minimum_delay = 5ms, .maximum_delay = 30ms});
  const prometheus::Counter& move_count =
      get_counter("playhead_placement_changes_total", "", {{"action", "moved"}, {"cause", "fault"}});
  const double initial_count = move_count.Value();
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 12; ++index) {
      open_viewing(index % 2, 500 * index + 45 * round, "1080p",
                   std::array{"film", "second", "third", "fourth"}.at(index % 4));
      advance_time(10ms);
    }
    advance_time(3s);
    std::ranges::for_each(viewers | std::views::drop(12 * round), &ModelViewer::close_viewing);
    advance_time(1s);
  }
  EXPECT_EQ(move_count.Value(), initial_count);
}

TEST_F(FencingTest, HostThatOnlyAnOldSnapshotListsIsHandedNoFilm) {
  start_hosts(host_count);
  const int first = find_owner();
  const int second = find_host_number(cluster.get_host(first).membership.rank_hosts("film", 2).at(1));
  advance_time(70s);
  kill_host(first);
  advance_time(5s);
  kill_host(second);
  // Only the lease of `first` expires.
  advance_time(5s);
  cluster.etcd.set_available(false);
  start_host(first);
  start_host(second);
  open_viewing(second, 0);
  open_viewing(first, 1000);
  expect_steady_playback();
}

TEST_F(FencingTest, HostsThatWereTooSlowForEachOthersPingsRecover) {
  start_hosts(2);
  const Subscription first = cluster.get_host(0).membership.monitor_host(cluster.get_host_id(1));
  const Subscription second = cluster.get_host(1).membership.monitor_host(cluster.get_host_id(0));
  cluster.network.set_conditions({.minimum_delay = 1800ms, .maximum_delay = 1800ms});
  advance_time(20s);
  ASSERT_FALSE(cluster.get_host(0).membership.is_reachable(cluster.get_host_id(1)));
  cluster.network.set_conditions({});
  advance_time(10s);
  EXPECT_TRUE(cluster.get_host(0).membership.is_reachable(cluster.get_host_id(1)));
  EXPECT_TRUE(cluster.get_host(1).membership.is_reachable(cluster.get_host_id(0)));
}

}  // namespace
}  // namespace playhead
