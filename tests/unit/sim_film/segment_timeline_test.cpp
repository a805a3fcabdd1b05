#include "sim/film/segment_timeline.hpp"

#include <gtest/gtest.h>

namespace playhead::sim {
namespace {

class SegmentTimelineTest : public testing::Test {
 protected:
  SyntheticFilm film{{.duration_s = 7, .size_bytes = 100'000, .keyframe_interval_s = {5, 5}}};
  SegmentTimeline timeline{film, {0, 2.5, 5, 7}};
};

TEST_F(SegmentTimelineTest, FindsTheSegmentOfAPositionAndItsSeekPoint) {
  for (const auto& [position_s, index, seek_point] :
       {std::tuple(-1.0, 0, 0), {2.49, 0, 0}, {2.4999999, 1, 0}, {5.0, 2, 2}, {7.0, 2, 2}}) {
    EXPECT_EQ(timeline.find_segment(position_s).value, index);
    EXPECT_EQ(timeline.find_seek_point(SegmentIndex(index)).value, seek_point);
  }
}

TEST_F(SegmentTimelineTest, MatchesOnlyAPlaylistWithTheSameBoundaries) {
  EXPECT_TRUE(timeline.matches_playlist("#EXTM3U\n#EXTINF:2.500001,\n0.m4s\n#EXTINF:2.5,\n1.m4s\n#EXTINF:2,\n2.m4s\n"));
  EXPECT_FALSE(timeline.matches_playlist("#EXTINF:2.542,\n#EXTINF:2.458,\n#EXTINF:2,\n"));
  EXPECT_FALSE(timeline.matches_playlist("#EXTINF:2.5,\n#EXTINF:2.5,\n"));
}

TEST_F(SegmentTimelineTest, IntervalsBeginAtSeekPointsAndCoverTheFilm) {
  EXPECT_TRUE(timeline.matches_playlist("#EXTINF:5,\n#EXT-X-PLAYHEAD-SEEK-POINT\n#EXTINF:2,\n", true));
  EXPECT_FALSE(timeline.matches_playlist("#EXTINF:2.5,\n#EXTINF:4.5,\n", true));
  EXPECT_FALSE(timeline.matches_playlist("#EXTINF:5,\n", true));
}

TEST_F(SegmentTimelineTest, RejectsASeekPointTagOnASegmentWithoutAKeyframe) {
  EXPECT_TRUE(timeline.matches_playlist("#EXTINF:2.5,\n#EXTINF:2.5,\n#EXT-X-PLAYHEAD-SEEK-POINT\n#EXTINF:2,\n"));
  EXPECT_FALSE(timeline.matches_playlist("#EXTINF:2.5,\n#EXT-X-PLAYHEAD-SEEK-POINT\n#EXTINF:2.5,\n#EXTINF:2,\n"));
}

}  // namespace
}  // namespace playhead::sim
