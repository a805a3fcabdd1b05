// Which evidence moves a film or a run.

#include "coordination/protocol.hpp"
#include "coordination_test.hpp"
#include "unit/cluster/site_network.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

/// The owner encodes the run of one viewer, whose buffer is full.
class SlowOwnerTest : public CoordinationTest {
 protected:
  static constexpr int host_count = 4;

  SlowOwnerTest() {
    start_hosts(host_count);
    owner = find_owner();
    runner_up = find_host_number(cluster.get_host(0).membership.rank_hosts("film", 2).back());
    edge = find_host_number(cluster.get_host(0).membership.rank_hosts("film", 3).back());
    open_viewing(edge, 0);
    advance_time(30s);
  }

  Json list_runs(int number) { return get_host(number).coordination.describe_placement()["runs"]; }
  Json list_owned_films(int number) { return get_host(number).coordination.describe_host()["films"]; }

  int owner = 0;
  int runner_up = 0;
  int edge = 0;
};

TEST_F(SlowOwnerTest, MildlySlowHostKeepsItsFilmAndItsRunAndGetsNoNewRun) {
  const Json runs = list_runs(owner);
  ASSERT_EQ(runs.size(), 1);
  cluster.get_host(owner).cluster.set_slow_resource("cpu");
  advance_time(5s);
  for (const double position_s : {1000, 2000, 3000, 4000}) {
    open_viewing(edge, position_s, "360p");
  }
  advance_time(30s);
  EXPECT_EQ(list_runs(owner), runs);
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(owner));
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SlowOwnerTest, RunThatFallsBehindOnAMildlySlowHostMovesBeforeItsViewerStalls) {
  cluster.get_host(owner).cluster.set_slow_resource("cpu");
  encoders.speed_factors[cluster.get_host_id(owner)] = 0.05;
  advance_time(90s);
  EXPECT_THAT(list_runs(owner), IsEmpty());
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(SlowOwnerTest, SeverelySlowHostLosesItsFilmAndItsRunAtOnce) {
  cluster.get_host(owner).cluster.set_slow_resource("cpu", false);
  advance_time(3s);
  EXPECT_THAT(list_owned_films(owner), IsEmpty());
  EXPECT_THAT(list_runs(owner), IsEmpty());
}

TEST_F(SlowOwnerTest, OwnerThatMissesOneProbeAndThatNobodySuspectsKeepsItsFilm) {
  cluster.time.set_paused(get_host(owner).loop, true);
  const auto reply = start_task(
      get_host(edge).loop,
      cluster.get_host(edge).rpc->call(cluster.get_host_id(runner_up), update_playheads_method, {FilmId("film"), {}}));
  advance_time(500ms);
  cluster.time.set_paused(get_host(owner).loop, false);
  advance_time(100ms);
  EXPECT_THAT(list_owned_films(runner_up), IsEmpty());
  EXPECT_EQ(reply.get_result().owner, cluster.get_host_id(owner));
}

TEST_F(SlowOwnerTest, RunnerUpTakesTheFilmOfASuspectedOwnerAfterOneProbe) {
  cluster.time.set_paused(get_host(owner).loop, true);
  Membership& membership = cluster.get_host(edge).membership;
  membership.report_failure(cluster.get_host_id(owner));
  ASSERT_TRUE(cluster.time.advance_until([&] { return !membership.is_reachable(cluster.get_host_id(owner)); }, 2s));
  advance_time(350ms);
  EXPECT_THAT(list_owned_films(runner_up), Not(IsEmpty()));
}

TEST_F(SlowOwnerTest, ChangesOfTheMembershipStartNoSecondHandoverDuringTheFirst) {
  int handover_count = 0;
  cluster.get_host(runner_up).rpc->register_method(
      adopt_runs_method, [&](const OwnerRequest<RunHandover>&, const RpcContext& context) {
        ++handover_count;
        return Future<NoMessage>(get_host(runner_up).loop).get(no_deadline, context.stop);
      });
  cluster.get_host(owner).cluster.set_unhealthy(true);
  for (const char* slow_resource : {"cpu", "", "disk", ""}) {
    cluster.get_host(edge).cluster.set_slow_resource(slow_resource);
    advance_time(200ms);
  }
  EXPECT_EQ(handover_count, 1);
  advance_time(2s);
  EXPECT_GT(handover_count, 1);
}

TEST_F(CoordinationTest, SavedSegmentIsLostOnlyAfterASecondFetchHasTimedOut) {
  start_hosts(5);
  const int owner = find_owner();
  SegmentKey key = make_test_key(0);
  while (std::ranges::count(cluster.find_replica_hosts(key), owner) > 0) {
    ++key.index;
  }
  cluster.publish_segment(cluster.find_replica_hosts(key).front(), key);
  advance_time(1s);
  for (const int replica : cluster.find_replica_hosts(key)) {
    cluster.get_host(replica).rpc->register_untyped_method(
        "segments.fetch_segment", [&loop = get_host(replica).loop](const RpcMessage&, const RpcContext& context) {
          return Future<RpcMessage>(loop).get(no_deadline, context.stop);
        });
  }
  const auto recover_segment = [&] {
    return cluster.run_task(owner, cluster.get_host(owner).rpc->call(cluster.get_host_id(owner), recover_segment_method,
                                                                     {FilmId("film"), key}, {1min}));
  };
  open_viewing(owner, 5000);
  EXPECT_THAT(recover_segment, testing::Throws<Error>(has_error_code(ErrorCode::host_unreachable)));
  EXPECT_TRUE(recover_segment().empty());
}

class DistantSitesTest : public CoordinationTest {
 protected:
  DistantSitesTest() {
    cluster.site_count = 3;
    set_site_round_trip(cluster, 110ms);
    start_hosts(3);
  }
};

TEST_F(DistantSitesTest, HostsOfOtherSitesEncodeWhatTheOwnerHasNoRoomFor) {
  for (int index = 0; index < 6; ++index) {
    open_viewing(0, 1000 * index, "1080p", "film", std::to_string(index));
    advance_time(1s);
  }
  advance_time(20s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(viewers, Each(testing::Field(&ModelViewer::refusals, IsEmpty())));
}

TEST_F(DistantSitesTest, HostOfAnotherSiteTakesALateSegment) {
  encoders.speed_factors[cluster.get_host_id(find_owner())] = 0.05;
  const ModelViewer& viewer = open_viewing(find_owner(), 1000);
  advance_time(10s);
  EXPECT_THAT(viewer.waits_s, ElementsAre(testing::Lt(4)));
}

}  // namespace
}  // namespace playhead
