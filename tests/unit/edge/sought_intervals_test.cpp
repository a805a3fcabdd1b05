#include "edge/links/sought_intervals.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(SoughtIntervalsTest, OnlyTheFirstIntervalAfterAStartOrASeekIsAwaited) {
  Timeline timeline{.frame_rate_numerator = 1, .frame_count = 8};
  timeline.set_cuts({{0, 1, 2, 3, 4, 5, 6, 7}, {SegmentIndex(0), SegmentIndex(2), SegmentIndex(4), SegmentIndex(6)}});
  SoughtIntervals intervals;
  std::string results;
  for (const int index : {0, 1, 2, 3, 4, 5, 4, 2, 3, 4, 7}) {
    results += intervals.record_request(ViewerKey("link"), timeline, source_rendition, SegmentIndex(index)) ? '1' : '0';
  }
  EXPECT_EQ(results, "11000001101");
}

}  // namespace
}  // namespace playhead
