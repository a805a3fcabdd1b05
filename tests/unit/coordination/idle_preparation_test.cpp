#include "coordination_test.hpp"
#include "film_owner/idle_preparer.hpp"
#include "replication/spare_space.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Lt;

/// "film" is kept and has just been added.
class IdlePreparationTest : public CoordinationTest {
 protected:
  IdlePreparationTest() {
    segment_count = 200;
    has_source_rendition = true;
    options.idle_delay = 60s;
  }

  void start_fleet(int host_count = 1) {
    start_hosts(host_count, {"film", "other"});
    Catalogue& catalogue = cluster.get_host(0).catalogue;
    FilmRecord record = *catalogue.find_film(FilmId("film"));
    record.was_kept = true;
    record.scanned_profile = record.profile;
    cluster.run_task(0, catalogue.update_film(record, {}));
    for (auto& [number, host] : cluster.hosts) {
      SpareSpace& space = spaces_.emplace_back(host.loop, *host.rpc, host.cluster.get_host_directory(), host.storage);
      const std::size_t owned_count = number == find_owner() ? 1 : 0;
      get_host(number).coordination.start_idle_preparation(
          {[owned_count] { return std::vector(owned_count, FilmId("film")); },
           std::bind_front(&SpareSpace::can_store, &space), false});
    }
  }

  std::int64_t count_saved(const std::string& rendition) {
    SegmentKey key = make_test_key(0);
    key.track.rendition = RenditionId(rendition);
    std::int64_t count = 0;
    for (const SegmentRange range : cluster.run_task(
             0, cluster.get_host(0).segments.list_saved(key.track, make_segment_range(0, segment_count)))) {
      count += range.size();
    }
    return count;
  }

  void view_briefly(double position_s) {
    ModelViewer& viewer = open_viewing(0, position_s, "480p");
    advance_time(100ms);
    viewer.close_viewing();
  }

  std::list<SpareSpace> spaces_;
};

TEST_F(IdlePreparationTest, NewFilmGetsOnlyItsStartAndThenCostsNothing) {
  start_fleet(3);
  advance_time(55s);
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
  advance_time(10min);
  EXPECT_EQ(encoders.begun_segments.size(), 8);
  EXPECT_EQ(count_saved("1080p"), 8);
  EXPECT_EQ(count_saved("360p"), 8);
  EXPECT_THAT(get_host(find_owner()).coordination.describe_host()["films"], IsEmpty());
}

TEST_F(IdlePreparationTest, ViewingsAddSeekPointsAndThenTheWholeRendition) {
  start_fleet();
  view_briefly(0);
  advance_time(10min);
  // The start, and every fourth segment after it.
  EXPECT_EQ(count_saved("480p"), 8 + 48);
  view_briefly(0);
  view_briefly(0);
  advance_time(10min);
  EXPECT_EQ(count_saved("480p"), 200);
  EXPECT_EQ(count_saved("720p"), 8);
}

TEST_F(IdlePreparationTest, ShortViewingBeginsTheDelayAgain) {
  start_fleet();
  advance_time(51s);
  ModelViewer& viewer = open_viewing(0, 0, "360p", "other");
  advance_time(1s);
  viewer.close_viewing();
  advance_time(55s);
  EXPECT_EQ(count_saved("1080p"), 0);
  advance_time(1min);
  EXPECT_EQ(count_saved("1080p"), 8);
}

TEST_F(IdlePreparationTest, CostlyFilmGetsItsLadderFromOneDecode) {
  encoders.decoding_costs[FilmId("film")] = 2;
  start_fleet(3);
  advance_time(20min);
  EXPECT_EQ(encoders.begun_segments.size(), 200);
  for (const char* rendition : {"1080p", "720p", "480p", "360p"}) {
    EXPECT_EQ(count_saved(rendition), 200) << rendition;
  }
}

TEST_F(IdlePreparationTest, YieldsToAViewerAtOnceAndResumesAfterTheDelay) {
  encoders.decoding_costs[FilmId("film")] = 2;
  start_fleet();
  advance_time(200s);
  ASSERT_GT(count_saved("1080p"), 8);
  ModelViewer& viewer = open_viewing(0, 0, "1080p", "other");
  advance_time(10s);
  const std::int64_t saved_count = count_saved("1080p");
  advance_time(100s);
  // An idle host takes 0.9 s.
  EXPECT_THAT(viewer.waits_s, ElementsAre(Lt(0.95)));
  EXPECT_THAT(viewer, is_playing_without_stalls());
  viewer.close_viewing();
  advance_time(50s);
  EXPECT_EQ(count_saved("1080p"), saved_count);
  advance_time(20min);
  EXPECT_EQ(count_saved("1080p"), 200);
}

TEST_F(IdlePreparationTest, ViewerOfTheSameFilmGetsARunOfItsOwn) {
  encoders.decoding_costs[FilmId("film")] = 2;
  start_fleet(3);
  advance_time(200s);
  const std::string idle_run = encoders.begun_segments.back().run_id;
  const ModelViewer& viewer = open_viewing(0, 0, "1080p");
  advance_time(1s);
  encoders.begun_segments.clear();
  advance_time(300s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
  EXPECT_EQ(std::ranges::count(encoders.begun_segments, idle_run, &EncoderWorld::BegunSegment::run_id), 0);
}

TEST_F(IdlePreparationTest, FullCacheKeepsItsSegments) {
  cluster.store_options.quota_bytes = 100 * 1024;
  start_fleet();
  save_segments(make_segment_range(100, 200));
  advance_time(10min);
  EXPECT_THAT(encoders.begun_segments, IsEmpty());
}

}  // namespace
}  // namespace playhead
