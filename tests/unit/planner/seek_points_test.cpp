#include "planner/seek_points.hpp"

#include <gmock/gmock.h>

#include "seekable_source.hpp"
#include "support/test_segments.hpp"

namespace playhead {
namespace {

class SeekPointTest : public testing::Test {
 protected:
  std::int64_t select_index() const { return select_seek_point(query, source, progress).value().value; }

  SourceMap source = make_source(3600, 3);
  RenditionProgress progress{.cost = 0.55};
  /// The seek points are the segments 93, 96, 99, 102 and 105.
  SeekQuery query{RenditionId("720p"), 200, 185, 215};
};

TEST_F(SeekPointTest, RangeWithoutASeekPointHasNoResult) {
  query = {query.rendition, 200, 199, 203};
  EXPECT_EQ(select_seek_point(query, source, progress), std::nullopt);
  query.max_s = 204;
  EXPECT_EQ(select_index(), 102);
}

TEST_F(SeekPointTest, PrefersSavedThenInProgressThenFetchedThenFewestPieces) {
  // Segment 105 begins 5% into its piece, which so holds two whole segments.
  EXPECT_EQ(select_index(), 105);
  source.verified.insert({source.get_unit_range(SegmentIndex(93)).begin, source.get_unit_range(SegmentIndex(95)).end});
  EXPECT_EQ(select_index(), 93);
  source.verified.insert({0, source.file_size});
  progress.in_progress.insert(make_segment_range(102, 105));
  EXPECT_EQ(select_index(), 102);
  progress.saved.insert(make_segment_range(96, 99));
  EXPECT_EQ(select_index(), 96);
}

TEST_F(SeekPointTest, SavedSegmentThatAStallFollowsLosesToAStartWithoutOne) {
  progress.saved.insert(SegmentIndex(99));
  source.capacity_bytes_per_second = 500'000;
  source.verified.insert({source.get_unit_range(SegmentIndex(105)).begin, source.file_size});
  EXPECT_EQ(select_index(), 105);
}

TEST_F(SeekPointTest, AvoidsAPieceThatTheFastPeersLack) {
  const std::int64_t rare_offset = source.ranges[105].begin;
  source.get_supply_fraction = [rare_offset](ByteRange range) { return range.contains(rare_offset) ? 0.4 : 1; };
  EXPECT_NE(select_index(), 105);
}

TEST_F(SeekPointTest, NearestWinsWhenAllAreEquallyFast) {
  source.verified.insert({0, source.file_size});
  EXPECT_EQ(select_index(), 99);
  EXPECT_EQ(find_nearest_seek_point(query, source.timeline), SegmentIndex(99));
  progress.saved.insert(make_segment_range(90, 106));
  EXPECT_EQ(find_saved_seek_point(query, source.timeline, progress.saved), SegmentIndex(96));
}

TEST_F(SeekPointTest, UnitsCountFromTheStartOfTheTorrent) {
  source.unit_offset = piece_size - 1000;
  EXPECT_EQ(source.get_unit_range(SegmentIndex(0)), (ByteRange{0, 1000 + piece_size}));
}

TEST_F(SeekPointTest, UsualWaitBeatsAStartAtOnceThatStalls) {
  // The piece in which segment 99 ends holds no further whole segment.
  source.ranges[99] = {30 * piece_size + 1'200'000, 30 * piece_size + 2'000'000};
  source.ranges[100] = {source.ranges[99].begin, 32 * piece_size + 1};
  source.verified.insert(source.get_unit_range(SegmentIndex(99)));
  EXPECT_LT(estimate_start_delay(SegmentIndex(99), source, progress).wait_s, 1);
  EXPECT_EQ(select_index(), 105);
}

}  // namespace

}  // namespace playhead
