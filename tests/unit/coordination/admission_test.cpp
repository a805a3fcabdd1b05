#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;

using AdmissionTest = CoordinationTest;

TEST_F(AdmissionTest, CostlySourceTakesItsRealShareAndItsViewerLearnsWhatKeepsUp) {
  encoders.decoding_costs[FilmId("film")] = 2;
  start_hosts(1, {"film", "other"});
  open_viewing(0, 0, "1080p");
  advance_time(5s);
  const ModelViewer& second = open_viewing(0, 3000, "1080p");
  const ModelViewer& other = open_viewing(0, 0, "360p", "other");
  advance_time(5s);
  EXPECT_THAT(second.refusals, Contains(has_error_code(ErrorCode::over_capacity)));
  EXPECT_THAT(other, is_playing_without_stalls());

  SegmentKey key = make_test_key(std::lround(viewers.front().get_position_s() / 2) + 2);
  key.track.rendition = RenditionId("1080p");
  OwnerClient& client = get_host(0).coordination.get_owner_client();
  EXPECT_EQ(cluster.run_task(0, client.explain_wait(key))["available_renditions"], Json::array({"480p", "360p"}));
}

TEST_F(AdmissionTest, RunWhoseCostTurnsOutHigherYieldsBeforeOthersStall) {
  start_hosts(1, {"film", "other"});
  const ModelViewer& first = open_viewing(0, 0, "1080p", "other");
  advance_time(5s);
  const ModelViewer& second = open_viewing(0, 0, "1080p");
  advance_time(5s);
  const ModelViewer& last = open_viewing(0, 3000, "1080p");
  // The host learns a cost from about ten segments, which the buffers must cover.
  advance_time(40s);
  encoders.decoding_costs[FilmId("film")] = 1.2;
  advance_time(200s);
  EXPECT_THAT(first, is_playing_without_stalls());
  EXPECT_THAT(second, is_playing_without_stalls());
  EXPECT_THAT(last.refusals, Contains(has_error_code(ErrorCode::over_capacity)));
}

TEST_F(AdmissionTest, SavedSegmentsCostNothing) {
  start_hosts(1);
  for (int index = 0; index < 3600; index += 10) {
    save_segments(make_segment_range(index, index + 9));
  }
  for (int index = 0; index < 12; ++index) {
    open_viewing(0, 500 * index);
    advance_time(2300ms);
  }
  advance_time(120s);
  EXPECT_THAT(viewers, Each(testing::Field(&ModelViewer::refusals, IsEmpty())));
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

class SwarmAdmissionTest : public CoordinationTest, public testing::WithParamInterface<const char*> {};

TEST_P(SwarmAdmissionTest, AdmitsAsManyPositionsAsTheThroughputAllows) {
  has_source_rendition = true;
  swarm_throughput_ratio = 4;
  start_hosts(1);
  for (const double position_s : {0, 1000}) {
    open_viewing(0, position_s, GetParam());
    advance_time(30s);
  }
  ModelViewer& nearby_viewer = open_viewing(0, 1040, "480p");
  const ModelViewer& late_viewer = open_viewing(0, 3000, GetParam());
  advance_time(2s);
  viewers.front().seek_to(5000);
  advance_time(5s);
  EXPECT_THAT(late_viewer.refusals, Contains(has_error_code(ErrorCode::over_capacity)));
  EXPECT_FALSE(late_viewer.is_playing());
  EXPECT_THAT(nearby_viewer.refusals, IsEmpty());
  EXPECT_THAT(viewers.front().refusals, IsEmpty());
  nearby_viewer.close_viewing();
  advance_time(3s);
  EXPECT_FALSE(late_viewer.is_playing());
  swarm_throughput_ratio = 4.5;
  advance_time(3s);
  EXPECT_TRUE(late_viewer.is_playing());
}
INSTANTIATE_TEST_SUITE_P(Renditions, SwarmAdmissionTest, testing::Values("360p", "source"));

}  // namespace
}  // namespace playhead
