#include "planner/background_download.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

constexpr std::int64_t chunk_size = 1 << 20;
constexpr std::int64_t segment_size = 800'000;
constexpr double bytes_per_second = 5'000'000;

/// A film of 20 minutes whose swarm supplies every demand at once.
struct BackgroundDownloadTest : testing::Test {
  BackgroundDownloadTest() {
    TimelineCuts cuts;
    for (std::int64_t index = 0; index < 600; ++index) {
      source.ranges.push_back({index * segment_size, (index + 1) * segment_size});
      cuts.first_frames.push_back(48 * index);
      cuts.seek_points.emplace_back(index);
    }
    source.timeline.set_cuts(cuts);
  }

  void download_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 250ms) {
      for (const ByteDemand& demand : download.list_demands(source, now)) {
        EXPECT_EQ(demand.urgency, Urgency::speculative);
        source.verified.insert(demand.range);
        fetched_size += demand.range.size();
      }
    }
  }

  SourceMap source{.timeline = {.frame_count = 600 * 48}, .file_size = 600 * segment_size, .unit_size = 1 << 18};
  BackgroundDownload download{{1000}, bytes_per_second, chunk_size};
  TimePoint now;
  std::int64_t fetched_size = 0;
};

TEST_F(BackgroundDownloadTest, FetchesTheStartAndTheChaptersFirstAndThenSeekPointsAllOverTheFilm) {
  download_for(7s);
  EXPECT_TRUE(source.is_fetched(SegmentIndex(0)));
  EXPECT_TRUE(source.is_fetched(SegmentIndex(500)));

  download_for(20s);
  for (const ByteRange gap : source.verified.find_gaps({0, source.file_size})) {
    EXPECT_LT(gap.size(), source.file_size / 8);
  }
}

TEST_F(BackgroundDownloadTest, KeepsItsRateAndFetchesEachByteOnce) {
  download_for(60s);
  EXPECT_NEAR(static_cast<double>(fetched_size), 60 * bytes_per_second, 2.5 * bytes_per_second);
  download_for(60s);
  EXPECT_TRUE(source.verified.contains({0, source.file_size}));
  EXPECT_EQ(fetched_size, source.file_size);
}

}  // namespace
}  // namespace playhead
