#include "coordination/protocol.hpp"
#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

/// One encoder makes 1080p at 0.8 of real time.
class SplitRunTest : public CoordinationTest {
 protected:
  SplitRunTest() {
    has_source_rendition = true;
    encoders.decoding_costs[FilmId("film")] = 2;
    encoders.reposition_cpu_s = 1;
  }

  /// Returns the hosts that have begun a segment of "film" in the last `duration`.
  std::set<int> list_encoder_hosts(Duration duration) {
    std::set<int> hosts;
    for (const EncoderWorld::BegunSegment& begun : encoders.begun_segments) {
      if (begun.time >= cluster.time.now() - duration && begun.key.track.film.value == "film") {
        hosts.insert(find_host_number(begun.host));
      }
    }
    return hosts;
  }

  Json describe_placements() {
    Json placements;
    for (const auto& [number, host] : cluster.hosts) {
      placements.push_back(get_host(number).coordination.describe_placement());
    }
    return placements;
  }
};

TEST_F(SplitRunTest, ViewerStallsOnOneHost) {
  start_hosts(1);
  const ModelViewer& viewer = open_viewing(0, 1000, "1080p");
  advance_time(120s);
  EXPECT_GT(viewer.stall_count, 5);
}

TEST_F(SplitRunTest, CostlyRunPlaysWithoutStallsOrChangesOfPlacement) {
  start_hosts(3);
  ModelViewer& viewer = open_viewing(0, 1002, "1080p");
  advance_time(5s);
  const Json placements = describe_placements();
  advance_time(300s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(2));
  EXPECT_EQ(describe_placements(), placements);
  EXPECT_EQ(encoders.count_duplicates(), 0);
  EXPECT_EQ(encoders.count_reversals(), 0);
  EXPECT_THAT(encoders.cancellation_times, IsEmpty());

  viewer.seek_to(4000);
  advance_time(60s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  viewer.close_viewing();
  advance_time(2s);
  for (const Json& placement : describe_placements()) {
    EXPECT_THAT(placement["runs"], IsEmpty());
  }
}

TEST_F(SplitRunTest, RunIsSplitWhileItsRateNeedsIt) {
  encoders.decoding_costs.clear();
  start_hosts(3);
  ModelViewer& viewer = open_viewing(0, 0, "1080p");
  advance_time(60s);
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(1));
  viewer.set_rate(3);
  advance_time(120s);
  EXPECT_THAT(list_encoder_hosts(30s), SizeIs(2));
  viewer.set_rate(1);
  advance_time(200s);
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(1));
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SplitRunTest, RunThatIsReachedByPlayingIsSplitAtItsDispatch) {
  start_hosts(3);
  save_segments(make_segment_range(0, 50), {"1080p", "audio-0"});
  const ModelViewer& viewer = open_viewing(0, 0, "1080p");
  advance_time(400s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SplitRunTest, CostAboveItsEstimateAddsHostsAtTheFirstStall) {
  encoders.decoding_costs.clear();
  start_hosts(3);
  const ModelViewer& viewer = open_viewing(0, 0, "1080p");
  // The hosts have loaded the index by then, which would reveal the cost.
  advance_time(1s);
  encoders.decoding_costs[FilmId("film")] = 3;
  advance_time(30s);
  const int stall_count = viewer.stall_count;
  advance_time(200s);
  EXPECT_EQ(viewer.stall_count, stall_count);
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(3));
}

TEST_F(SplitRunTest, PartsTakeNoCapacityFromOtherViewers) {
  start_hosts(2, {"film", "other"});
  open_viewing(0, 0, "1080p");
  advance_time(60s);
  for (int index = 0; index < 6; ++index) {
    open_viewing(0, 1000 * index, "1080p", "other", fmt::format("member-{}", index));
    advance_time(10s);
  }
  advance_time(120s);
  // The two parts leave room for one further run on each host, and count as one stream of their member.
  EXPECT_THAT(viewers.front(), is_playing_without_stalls());
  EXPECT_EQ(std::ranges::count_if(viewers, testing::Matches(is_playing_without_stalls())), 3);
}

TEST_F(SplitRunTest, RunThatNoHostAdmitsWholeIsAdmittedInParts) {
  start_hosts(3, {"film", "other"});
  for (int index = 0; index < 4; ++index) {
    open_viewing(0, 1000 * index, "1080p", "other", fmt::format("member-{}", index));
    advance_time(10s);
  }
  const ModelViewer& viewer = open_viewing(0, 0, "1080p");
  advance_time(200s);
  EXPECT_THAT(viewer.refusals, IsEmpty());
  EXPECT_THAT(viewers, testing::Each(is_playing_without_stalls()));
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(testing::Ge(2)));
}

TEST_F(SplitRunTest, ViewerIsNotStarvedByAThrottledPart) {
  start_hosts(2);
  const int helper = 1 - find_owner();
  const ModelViewer& viewer = open_viewing(find_owner(), 0, "1080p");
  advance_time(100ms);
  // The helper's part makes no progress, and is reported as throttled only after the viewer has begun to wait for it.
  bool is_throttled = false;
  cluster.get_host(helper).rpc->register_method(set_runs_method,
                                                [&](const RunAssignments& assignments, const RpcContext&) {
                                                  AssignmentReply reply{.costs = EncodingCosts{.core_count = 4}};
                                                  for (const playhead::Run& run : assignments.plan.runs) {
                                                    if (is_throttled) {
                                                      reply.throttled.push_back(run.id);
                                                    }
                                                  }
                                                  return reply;
                                                });
  advance_time(40s);
  ASSERT_EQ(viewer.get_state(), PlaybackState::waiting);
  const double position_s = viewer.get_position_s();
  is_throttled = true;
  advance_time(10s);
  EXPECT_GT(viewer.get_position_s(), position_s);
}

/// The parameter selects the run's own host or that of its part.
class SplitRunFaultTest : public SplitRunTest, public testing::WithParamInterface<int> {};

TEST_P(SplitRunFaultTest, LossOfAHostCausesNoStall) {
  start_hosts(5);
  const int edge = (find_owner() + 1) % 5;
  const ModelViewer& viewer = open_viewing(edge, 0, "1080p");
  advance_time(120s);
  const int lost_host = find_host_number(encoders.begun_segments.at(GetParam()).host);
  ASSERT_NE(lost_host, edge);
  kill_host(lost_host);
  advance_time(300s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_THAT(list_encoder_hosts(60s), SizeIs(2));
}

TEST_P(SplitRunFaultTest, FailedJobIsRepeated) {
  start_hosts(4);
  const ModelViewer& viewer = open_viewing(0, 0, "1080p");
  SegmentKey key = make_test_key(100 + 4 * GetParam());
  key.track.rendition = RenditionId("1080p");
  encoders.failures[key] = ErrorCode::encoder_failed;
  while (std::ranges::count(encoders.begun_segments, key, &EncoderWorld::BegunSegment::key) < 2) {
    advance_time(100ms);
    ASSERT_LT(viewer.get_position_s(), 200);
  }
  encoders.failures.clear();
  advance_time(300s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

INSTANTIATE_TEST_SUITE_P(Hosts, SplitRunFaultTest, testing::Values(0, 1));

}  // namespace
}  // namespace playhead
