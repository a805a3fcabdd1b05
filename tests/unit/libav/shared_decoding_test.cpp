#include <gmock/gmock.h>

#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

/// The parameter is the film's video options and its filter.
class SharedDecodingTest : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(SharedDecodingTest, EachRenditionEqualsThatOfAJobOfItsOwn) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {.video_options = GetParam().first, .video_filter = GetParam().second, .duration_s = 2.6}));
  const std::vector renditions{audio_rendition, video_rendition, RenditionId("480p")};
  const auto shared_encoder = film.open_encoder();
  EncodeMonitor monitor;
  ASSERT_GT(film.media.info.timeline.get_segment_count(), 1);
  for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
    const RenditionBytes outputs = shared_encoder->encode_segment(index, renditions, monitor);
    for (const RenditionId& id : renditions) {
      EXPECT_TRUE(outputs.at(id).view() == film.open_encoder()->encode_segment(index, {id}, monitor).at(id).view())
          << id.value << " " << index.value;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Sources, SharedDecodingTest,
    testing::Values(std::pair("-c:v libx264 -preset ultrafast -g 100 -pix_fmt yuv420p10le -colorspace bt2020nc",
                              "scale=854:480,setparams=color_primaries=bt2020:color_trc=smpte2084"),
                    // The noise exceeds the peak bit rate, so each rendition is encoded again.
                    std::pair("-c:v mpeg4 -q:v 2 -g 100", "scale=854:480,noise=alls=100:allf=t:enable='gt(n,56)'")));

}  // namespace
}  // namespace playhead
