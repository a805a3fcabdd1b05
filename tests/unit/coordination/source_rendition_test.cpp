#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;

class SourceRenditionTest : public CoordinationTest {
 protected:
  SourceRenditionTest() { has_source_rendition = true; }

  static SegmentKey make_key(const std::string& rendition, std::int64_t index) {
    SegmentKey key = make_test_key(index);
    key.track.rendition = RenditionId(rendition);
    return key;
  }

  std::vector<std::int64_t> list_remuxed_indexes(const std::string& rendition = "source") const {
    std::vector<std::int64_t> indexes;
    for (const auto& segment : encoders.remuxed_segments) {
      if (segment.key.track.rendition.value == rendition) {
        indexes.push_back(segment.key.index.value);
      }
    }
    return indexes;
  }

  std::optional<SegmentIndex> find_seek_point(int edge, const std::string& rendition, double position_s) {
    const SeekQuery query{RenditionId(rendition), position_s, position_s - 15, position_s + 15};
    return cluster.run_task(edge,
                            get_host(edge).coordination.get_owner_client().find_seek_point(FilmId("film"), query));
  }
};

TEST_F(SourceRenditionTest, ManyMoreViewersThanSlotsPlayWithoutAnEncoderAndEachSegmentIsMadeOnce) {
  start_hosts(1);
  for (int index = 0; index < 20; ++index) {
    open_viewing(0, 300 * index + 6, "source");
  }
  advance_time(120s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  const std::vector<std::int64_t> indexes = list_remuxed_indexes();
  EXPECT_EQ(std::set(indexes.begin(), indexes.end()).size(), indexes.size());
  // The first viewer's run begins at the seek point before it, and stays 40 s ahead.
  EXPECT_THAT(indexes, testing::AllOf(Contains(0), Contains(82), testing::Not(Contains(85))));
}

TEST_F(SourceRenditionTest, PlaybackSurvivesTheOwner) {
  start_hosts(4);
  const int owner = find_owner();
  const ModelViewer& viewer = open_viewing((owner + 1) % 4, 0, "source");
  advance_time(30s);
  kill_host(owner);
  advance_time(90s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, SeekAwayFromADeadRangeEndsItsJob) {
  start_hosts(1);
  is_swarm_dead[FilmId("film")] = true;
  ModelViewer& viewer = open_viewing(0, 0, "source");
  advance_time(2s);
  viewer.seek_to(800);
  advance_time(1s);
  is_swarm_dead[FilmId("film")] = false;
  advance_time(10s);
  EXPECT_THAT(list_remuxed_indexes(), testing::AllOf(Contains(400), Each(testing::Ge(400))));
}

TEST_F(SourceRenditionTest, HostFailureIsARetryableRefusalUntilItEnds) {
  start_hosts(1);
  encoders.failures[make_key("source", 0)] = ErrorCode::disk_full;
  const ModelViewer& viewer = open_viewing(0, 0, "source");
  advance_time(5s);
  EXPECT_THAT(viewer.refusals, testing::AllOf(testing::Not(IsEmpty()), Each(has_error_code(ErrorCode::disk_full))));
  encoders.failures.clear();
  advance_time(4s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(SourceRenditionTest, SeekPointQueryFindsSavedSegmentsAndSteersNothing) {
  start_hosts(3);
  save_segments(make_segment_range(496, 520));
  for (int edge = 0; edge < 3; ++edge) {
    EXPECT_EQ(find_seek_point(edge, "720p", 980), SegmentIndex(496));
  }
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  EXPECT_EQ(find_seek_point(0, "360p", 2001), SegmentIndex(1000));
  advance_time(10s);
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
}

TEST_F(SourceRenditionTest, ViewersWhoSeekNearEachOtherLandOnOneRun) {
  start_hosts(1);
  open_viewing(0, 992, "1080p");
  advance_time(100ms);
  EXPECT_EQ(find_seek_point(0, "1080p", 1005), SegmentIndex(496));
}

}  // namespace

}  // namespace playhead
