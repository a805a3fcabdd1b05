#include "planner/idle_plan.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

using testing::ElementsAre;
using enum IdleTaskKind;

const RenditionId high("1080p");
const RenditionId low("360p");

std::vector<std::int64_t> list_indexes(const SegmentSet& segments) {
  std::vector<std::int64_t> indexes;
  for (const SegmentRange range : segments) {
    for (SegmentIndex index = range.begin; index < range.end; ++index) {
      indexes.push_back(index.value);
    }
  }
  return indexes;
}

TEST(IdlePlanTest, TasksFollowFromAgeCostAndViewings) {
  IdleFilm film{.transcodes = {high, low}, .age = std::chrono::days(15)};
  EXPECT_THAT(list_idle_tasks(film), ElementsAre(IdleTask{thumbnails}));
  film.is_costly = true;
  EXPECT_THAT(list_idle_tasks(film), ElementsAre(IdleTask{thumbnails}, IdleTask{fallback_ladder, {high, low}}));
  film.is_costly = false;
  film.viewing_counts = {{high, 1}, {low, 3}, {source_rendition, 9}};
  EXPECT_THAT(list_idle_tasks(film),
              ElementsAre(IdleTask{thumbnails}, IdleTask{starts, {high, low}}, IdleTask{seek_points, {high, low}},
                          IdleTask{popular_renditions, {low}}));
}

TEST(IdlePlanTest, ViewingCountsHalveInAWeek) {
  FilmDemandHistory history;
  history.record_viewing(low, TimePoint());
  history.record_viewing(low, TimePoint() + std::chrono::days(7));
  EXPECT_DOUBLE_EQ(history.get_viewing_counts(TimePoint() + std::chrono::days(14)).at(low), 0.75);
}

TEST(IdlePlanTest, SegmentsAreThoseOfStartsAndOfSpacedSeekPoints) {
  Timeline timeline{.frame_count = 30 * 48};
  TimelineCuts cuts;
  for (std::int64_t index = 0; index < 30; ++index) {
    cuts.first_frames.push_back(48 * index);
  }
  for (const std::int64_t index : {0, 2, 4, 10, 11, 20}) {
    cuts.seek_points.emplace_back(index);
  }
  timeline.set_cuts(cuts);
  EXPECT_THAT(list_indexes(list_idle_segments(starts, timeline, std::vector<double>{31, 59.5, 1000})),
              ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 15, 16, 17, 29));
  EXPECT_THAT(list_indexes(list_idle_segments(seek_points, timeline, {})), ElementsAre(0, 4, 10, 20));
}

}  // namespace
}  // namespace playhead
