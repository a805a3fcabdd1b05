#include <gtest/gtest.h>

#include "media/container/index/indexer.hpp"
#include "media/container/scan/source_scan.hpp"
#include "sim/film/synthetic_film.hpp"
#include "support/recording_reader.hpp"

namespace playhead {
namespace {

class SyntheticIndexTest : public testing::TestWithParam<sim::Container> {};

TEST_P(SyntheticIndexTest, RangesCoverEachSegmentFromItsKeyframe) {
  for (const double maximum_interval_s : {2, 10}) {
    sim::SyntheticFilm film({.seed = 1, .container = GetParam(), .keyframe_interval_s = {2, maximum_interval_s}});
    const MediaIndex media = build_media_index(film);

    const Timeline& timeline = media.info.timeline;
    ASSERT_EQ(timeline.frame_count, film.get_timeline().frame_count);
    ASSERT_EQ(timeline.get_duration_s(), film.get_timeline().get_duration_s());
    for (SegmentIndex index; const SegmentSource& actual : media.segments) {
      const SegmentSource expected =
          film.get_frame_source({timeline.get_first_frame(index), timeline.get_first_frame(index + 1)});
      ASSERT_EQ(timeline.is_seek_point(index), expected.preroll_s == 0) << index.value;
      // The end of the last keyframe interval is unknown, so its ranges can extend into the index.
      const std::int64_t tolerance = index.value + 6 < std::ssize(media.segments) ? 100 : 200'000;
      ASSERT_EQ(actual.range.intersect(expected.range), expected.range) << index.value;
      ASSERT_LE(actual.range.size(), expected.range.size() + tolerance) << index.value;
      ASSERT_NEAR(actual.preroll_s, expected.preroll_s, 1e-6) << index.value;
      ++index;
    }
  }
}

TEST_P(SyntheticIndexTest, AScanConfirmsTheIndex) {
  sim::SyntheticFilm film({.seed = 1, .duration_s = 600, .size_bytes = 30'000'000, .container = GetParam()});
  const ScanResult result = scan_source(film, build_media_index(film), "");
  EXPECT_EQ(result.corrections, "");
  EXPECT_NEAR(result.source_bits_per_second, 350'000, 100'000);
}

TEST_P(SyntheticIndexTest, ReadsOnlyTheHeaderTheIndexAndTheLastFrame) {
  sim::SyntheticFilm film({.seed = 1, .container = GetParam(), .chapters_s = {600, 1200}});
  RecordingReader reader(film);
  const MediaIndex media = build_media_index(reader);

  // Matroska has the time of its last frame only in that frame's block and in the header of its cluster.
  if (GetParam() == sim::Container::mkv) {
    const std::int64_t frame_count = film.get_timeline().frame_count;
    const ByteRange interval = film.get_frame_source({frame_count - 1, frame_count}).range;
    const std::int64_t frame_offset = film.get_frame_source({frame_count - 2, frame_count - 1}).range.end;
    reader.requested_bytes.erase({interval.begin, interval.begin + (16 << 10)});
    reader.requested_bytes.erase({frame_offset, interval.end});
  }
  EXPECT_LT(count_bytes(reader.requested_bytes), GetParam() == sim::Container::mkv ? 150'000 : 1'000'000);
  EXPECT_EQ(reader.unannounced_read_count, 0);
  ASSERT_EQ(media.info.chapters.size(), 2);
  EXPECT_DOUBLE_EQ(media.info.chapters[1].start_s, 1200);
}

INSTANTIATE_TEST_SUITE_P(Containers, SyntheticIndexTest,
                         testing::Values(sim::Container::mkv, sim::Container::mp4, sim::Container::mp4_tail));

}  // namespace
}  // namespace playhead
