#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::Lt;
using testing::SizeIs;

class HedgingTest : public CoordinationTest {
 protected:
  HedgingTest() { has_source_rendition = true; }

  /// Returns the hosts that have begun `index`, in order.
  std::vector<int> list_encoder_hosts(std::int64_t index) const {
    std::vector<int> hosts;
    for (const EncoderWorld::BegunSegment& begun : encoders.begun_segments) {
      if (begun.key.index == SegmentIndex(index)) {
        hosts.push_back(find_host_number(begun.host));
      }
    }
    return hosts;
  }
};

TEST_F(HedgingTest, LateSegmentBeginsOnASecondHostWhichKeepsTheRun) {
  start_hosts(3);
  const int owner = find_owner();
  encoders.speed_factors[cluster.get_host_id(owner)] = 0.05;
  const ModelViewer& viewer = open_viewing(0, 1000);
  advance_time(60s);
  EXPECT_THAT(viewer.waits_s, ElementsAre(Lt(2.5)));
  EXPECT_THAT(viewer, is_playing_without_stalls());
  ASSERT_THAT(list_encoder_hosts(500), ElementsAre(owner, testing::Ne(owner)));
  EXPECT_THAT(list_encoder_hosts(520), ElementsAre(list_encoder_hosts(500).back()));
}

TEST_F(HedgingTest, FirstHostAnswersTheWaitIfItIsSooner) {
  start_hosts(3);
  for (int number = 0; number < 3; ++number) {
    encoders.speed_factors[cluster.get_host_id(number)] = number == find_owner() ? 0.1 : 0.02;
  }
  const ModelViewer& viewer = open_viewing(0, 1000);
  // The job takes 5 s, so it outlasts the 2 s that a cancelled one gets.
  advance_time(8s);
  EXPECT_THAT(list_encoder_hosts(500), SizeIs(2));
  EXPECT_THAT(viewer.waits_s, SizeIs(1));
}

TEST_F(HedgingTest, SegmentIsHedgedOnlyOnce) {
  start_hosts(4);
  for (int number = 0; number < 4; ++number) {
    encoders.speed_factors[cluster.get_host_id(number)] = 0.05;
  }
  const ModelViewer& viewer = open_viewing(0, 1000);
  advance_time(25s);
  EXPECT_THAT(viewer.waits_s, SizeIs(1));
  EXPECT_THAT(list_encoder_hosts(500), SizeIs(2));
}

TEST_F(HedgingTest, PunctualAndDownloadingSegmentsAreNotHedged) {
  swarm_throughput_ratio = 0.5;
  start_hosts(3);
  const ModelViewer& viewer = open_viewing(0, 1006, "1080p");
  advance_time(10s);
  EXPECT_THAT(viewer.waits_s, ElementsAre(testing::Gt(3)));
  EXPECT_THAT(list_encoder_hosts(503), SizeIs(1));
}

TEST_F(HedgingTest, NothingIsHedgedWhileOtherWorkTakesEveryHostsCores) {
  encoders.available_core_count = 1;
  start_hosts(3);
  advance_time(60s);
  const ModelViewer& viewer = open_viewing(0, 1000, "720p");
  encoders.speed_factors[cluster.get_host_id(find_owner())] = 0.2;
  advance_time(10s);
  EXPECT_THAT(viewer.waits_s, ElementsAre(testing::Gt(3)));
  EXPECT_THAT(list_encoder_hosts(500), SizeIs(1));
}

}  // namespace
}  // namespace playhead
