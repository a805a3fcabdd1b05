#include "planner/run_split.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

/// Has 200 segments, of which every `interval`th is a seek point.
Timeline make_timeline(std::int64_t interval) {
  Timeline timeline{.frame_count = 200 * 48};
  TimelineCuts cuts;
  for (std::int64_t index = 0; index < 200; ++index) {
    cuts.first_frames.push_back(48 * index);
    if (index % interval == 0) {
      cuts.seek_points.emplace_back(index);
    }
  }
  timeline.set_cuts(cuts);
  return timeline;
}

TEST(RunSplitTest, HostCountFollowsFromTheCostAndHasHysteresis) {
  EXPECT_EQ(count_split_hosts(2.3, 2.4, false), 1);
  EXPECT_EQ(count_split_hosts(2.3, 2.4, true), 2);
  EXPECT_EQ(count_split_hosts(1.7, 2.4, true), 1);
  EXPECT_EQ(count_split_hosts(4.6, 2.4, false), 3);
  EXPECT_EQ(count_split_hosts(1.2, 1, false), 2);
  EXPECT_EQ(count_split_hosts(100, 2.4, false), maximum_split_host_count);
}

TEST(RunSplitTest, EachSegmentHasOneHostAndLaterStripesBeginAtSeekPoints) {
  for (const std::int64_t interval : {1, 2, 5, 7}) {
    const Timeline timeline = make_timeline(interval);
    for (const std::int64_t host_count : {2, 3, 4}) {
      const std::vector<SegmentSet> hosts = assign_stripes(timeline, SegmentIndex(3), host_count);
      EXPECT_TRUE(hosts[0].contains(SegmentIndex(3)));
      EXPECT_TRUE(hosts[1].contains(SegmentIndex(4)));
      for (SegmentIndex index; index < timeline.get_end() + 1; ++index) {
        EXPECT_EQ(std::ranges::count_if(hosts, [&](const SegmentSet& segments) { return segments.contains(index); }),
                  index.value >= 3 && index < timeline.get_end() ? 1 : 0);
      }
      for (const SegmentRange stripe : hosts[1]) {
        EXPECT_TRUE(stripe.begin.value < 110 || timeline.is_seek_point(stripe.begin)) << stripe.begin.value;
      }
    }
  }
}

}  // namespace
}  // namespace playhead
