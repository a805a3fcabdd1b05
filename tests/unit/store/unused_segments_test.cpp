#include <gtest/gtest.h>

#include "store/segment_table.hpp"
#include "support/test_segments.hpp"

namespace playhead {
namespace {

TEST(UnusedSegmentsTest, CountsOnlyThoseWithoutAUseSinceTheClockWasRead) {
  SegmentTable table(1);
  table.add_segment(make_test_key(0), 1, 0);
  table.add_segment(make_test_key(1), 10);
  table.add_segment(make_test_key(2), 100);
  const std::int64_t use_clock = table.get_use_clock();
  table.mark_used(make_test_key(1));
  table.add_segment(make_test_key(3), 1000);
  EXPECT_EQ(table.sum_unused_bytes(Content::encoded_segments, use_clock, 10'000), 101);
  EXPECT_EQ(table.sum_unused_bytes(Content::encoded_segments, use_clock, 1), 1);
}

}  // namespace
}  // namespace playhead
