#include "planner/seek_points.hpp"

#include <gmock/gmock.h>

#include "support/test_segments.hpp"

namespace playhead {
namespace {

constexpr std::int64_t bytes_per_segment = 800'000;
constexpr std::int64_t piece_size = 2 << 20;

/// A film with segments of 2 s and a seek point every `interval` segments.
SourceMap make_source(std::int64_t segment_count, std::int64_t interval) {
  SourceMap source{{.frame_count = 48 * segment_count}, {}, segment_count * bytes_per_segment, piece_size};
  TimelineCuts cuts;
  for (std::int64_t index = 0; index < segment_count; ++index) {
    cuts.first_frames.push_back(48 * index);
    if (index % interval == 0) {
      cuts.seek_points.emplace_back(index);
    }
    source.ranges.push_back({(index - index % interval) * bytes_per_segment, (index + 1) * bytes_per_segment});
  }
  source.timeline.set_cuts(cuts);
  return source;
}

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

TEST_F(SeekPointTest, EachPrefixOfThePrefetchPlanIsSpreadOverTheFilmAndItEndsUpCoveringEverySeek) {
  const std::vector<ByteRange> plan = plan_seek_point_prefetch(source);
  std::set<std::int64_t> tenths;
  for (const ByteRange range : std::span(plan).first(20)) {
    tenths.insert(range.begin * 10 / source.file_size);
  }
  EXPECT_EQ(tenths.size(), 10);
  for (const ByteRange range : plan) {
    source.verified.insert(range);
  }
  for (int position_s = 15; position_s < 7180; position_s += 7) {
    query = {query.rendition, 1.0 * position_s, position_s - 15.0, position_s + 15.0};
    ASSERT_TRUE(source.is_fetched(SegmentIndex(select_index()))) << position_s;
  }
}

TEST_F(SeekPointTest, PrefetchBeginsWhereASeekWouldBeSlowest) {
  // From segment 1800 on, each of 21 segments is ten times as large.
  const auto stretch = [](std::int64_t offset) {
    return offset + 9 * std::clamp(offset - 1800 * bytes_per_segment, 0L, 21 * bytes_per_segment);
  };
  for (ByteRange& range : source.ranges) {
    range = {stretch(range.begin), stretch(range.end)};
  }
  source.file_size = stretch(source.file_size);
  const ByteRange first = plan_seek_point_prefetch(source).front();
  EXPECT_TRUE((ByteRange{source.ranges[1790].begin, source.ranges[1821].begin}.contains(first.begin)));
}

}  // namespace

}  // namespace playhead
