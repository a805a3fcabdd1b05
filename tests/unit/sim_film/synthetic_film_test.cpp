#include "sim/film/synthetic_film.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "media/container/index/indexer.hpp"
#include "support/error_matchers.hpp"

namespace playhead::sim {
namespace {

ContentSpec make_spec(Container container) {
  return {.seed = 1,
          .duration_s = 61,
          .size_bytes = 300'000,
          .container = container,
          .keyframe_interval_s = {1, 10},
          .chapters_s = {0, 30}};
}

TEST(SyntheticFilm, TheIndexerFindsTheCodecTheSizeAndTheDynamicRange) {
  for (const Container container : {Container::mkv, Container::mp4}) {
    for (const int height : {720, 1080, 2160}) {
      for (const VideoSpec video : {VideoSpec{VideoCodec::h264, height}, VideoSpec{VideoCodec::hevc, height},
                                    VideoSpec{VideoCodec::hevc, height, true}}) {
        ContentSpec spec = make_spec(container);
        spec.video = video;
        SyntheticFilm film(spec);
        const FilmInfo info = build_media_index(film).info;
        const Rendition& source = info.get_rendition(source_rendition);
        EXPECT_THAT(source.codecs, testing::StartsWith(video.codec == VideoCodec::h264 ? "avc1" : "hvc1"));
        EXPECT_EQ(source.height, height);
        EXPECT_EQ(source.video_range, video.is_hdr ? VideoRange::pq : VideoRange::sdr);
        EXPECT_EQ(info.source_pixel_count, video.get_width() * height);
        EXPECT_EQ(info.timeline.frame_count, film.get_timeline().frame_count);
      }
    }
  }
}

std::string read_bytes(SyntheticFilm& film, std::int64_t offset, std::int64_t size) {
  std::string bytes(size, '\0');
  bytes.resize(film.read(offset, bytes));
  return bytes;
}

RC_GTEST_PROP(SyntheticFilm, AnyReadEqualsThatRangeOfTheWholeFile, ()) {
  ContentSpec spec = make_spec(*rc::gen::element(Container::mkv, Container::mp4, Container::mp4_tail));
  spec.seed = *rc::gen::arbitrary<std::uint64_t>();
  spec.size_bytes = *rc::gen::inRange(60'000, 300'000);
  const std::int64_t read_size = *rc::gen::inRange(1, 3000);
  SyntheticFilm film(spec);
  std::string joined;
  for (std::int64_t offset = 0; offset < spec.size_bytes + read_size; offset += read_size) {
    joined += read_bytes(film, offset, read_size);
  }
  SyntheticFilm same_film(spec);
  RC_ASSERT(std::ssize(joined) == spec.size_bytes);
  RC_ASSERT(joined == read_bytes(same_film, 0, spec.size_bytes));
}

TEST(SyntheticFilm, SegmentSourcesAgreeWithTheIndexThatTheProxyBuilds) {
  for (const Container container : {Container::mkv, Container::mp4, Container::mp4_tail}) {
    for (const std::int64_t size : {30'000'000L, 3'000'000'000L, 9'000'000'000L}) {
      SCOPED_TRACE(fmt::format("container {}, size {}", static_cast<int>(container), size));
      SyntheticFilm film(
          {.size_bytes = size, .container = container, .keyframe_interval_s = {1, 10}, .chapters_s = {9}});
      const MediaIndex media = build_media_index(film);
      ASSERT_EQ(media.info.timeline.frame_count, 7200 * 24);
      const Timeline& timeline = media.info.timeline;
      ASSERT_EQ(media.segments.size(), timeline.get_segment_count());
      EXPECT_EQ(media.info.chapters.at(0).start_s, 9);
      // The proxy interpolates within a Matroska cluster. The last segment may extend over the cues.
      const double tolerance = static_cast<double>(size) / 7200;
      for (SegmentIndex index(0); index + 1 < timeline.get_end(); ++index) {
        const SegmentSource expected =
            film.get_frame_source({timeline.get_first_frame(index), timeline.get_first_frame(index + 1)});
        const SegmentSource& actual = media.segments[index.value];
        ASSERT_NEAR(actual.preroll_s, expected.preroll_s, 0.001);
        ASSERT_EQ(actual.range.begin, expected.range.begin);
        ASSERT_NEAR(actual.range.end, expected.range.end, tolerance);
      }
    }
  }
}

TEST(SyntheticFilm, FingerprintDependsOnEveryParameter) {
  std::vector<ContentSpec> specs(8, make_spec(Container::mkv));
  specs[1].seed = 2;
  specs[2].duration_s = 62;
  specs[3].size_bytes += 1;
  specs[4].container = Container::mp4;
  specs[5].keyframe_interval_s = {2, 2};
  specs[6].bitrate_variation = 0;
  specs[7].chapters_s = {0, 31};
  std::set<std::string> fingerprints;
  for (const ContentSpec& spec : specs) {
    fingerprints.insert(SyntheticFilm(spec).compute_fingerprint());
  }
  EXPECT_EQ(fingerprints.size(), specs.size());
}

TEST(SyntheticFilm, RejectsASizeThatCannotHoldTheFrames) {
  EXPECT_THAT([] { return SyntheticFilm({.size_bytes = 1'000'000}); }, throws_error(ErrorCode::bad_request));
}

}  // namespace
}  // namespace playhead::sim
