#include <gmock/gmock.h>

#include "media/ladder.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

const std::string white_noise = "noise=alls=100:allf=t+u,lutyuv=y='255*gt(val,128)'";

/// Returns each segment's bit rate as a fraction of that of `rendition`.
std::vector<double> measure_relative_rates(IndexedFilm& film, const RenditionId& rendition) {
  const FilmInfo& info = film.media.info;
  std::vector<double> rates;
  for (SegmentIndex index; const RenditionBytes& segment : film.play_through_and_seek()) {
    const double duration_s = info.timeline.get_segment_duration_s(index);
    rates.push_back(8.0 * static_cast<double>(segment.at(rendition).size()) / duration_s /
                    static_cast<double>(info.find_rendition(rendition)->bits_per_second));
    ++index;
  }
  return rates;
}

std::filesystem::path generate_clip(const FilmWorkspace& workspace, const std::string& filter, double duration_s) {
  return workspace.generate_film({"film.avi", "-c:v mpeg4 -q:v 2 -g 48 -sc_threshold 1000000000", "-an", "24",
                                  "scale=640:360," + filter, duration_s});
}

TEST(BitRateTest, NoSegmentExceedsThePeak) {
  const FilmWorkspace workspace;
  // The noise lasts throughout, begins in the last frames of a segment, or fills a short last segment.
  for (const auto& [filter, duration_s] : {std::pair(white_noise, 4.0),
                                           {"noise=alls=100:allf=t:enable='between(n,42,47)'", 4},
                                           {"noise=alls=60:allf=t", 2.2}}) {
    IndexedFilm film(generate_clip(workspace, filter, duration_s));
    EXPECT_THAT(measure_relative_rates(film, video_rendition), testing::Each(testing::Le(peak_bit_rate_factor)))
        << filter;
  }
}

TEST(BitRateTest, GrainUsesTheMeanRateAndAStillFarLess) {
  const FilmWorkspace workspace;
  IndexedFilm grain(generate_clip(workspace, "noise=alls=12:allf=t", 4));
  EXPECT_THAT(measure_relative_rates(grain, video_rendition), testing::Each(testing::DoubleNear(1, 0.15)));
  IndexedFilm still(generate_clip(workspace, "trim=end_frame=1,loop=95:1,setpts=N/24/TB", 4));
  EXPECT_THAT(measure_relative_rates(still, video_rendition), testing::ElementsAre(testing::Lt(0.1), testing::Lt(0.1)));
}

TEST(BitRateTest, LoudNoiseKeepsTheAudioBelowThePeak) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {.audio_options = "-c:a flac -af 'aeval=2*random(0)-1|2*random(1)-1:c=stereo'", .duration_s = 4}));
  EXPECT_THAT(measure_relative_rates(film, audio_rendition), testing::Each(testing::Le(peak_bit_rate_factor)));
}

TEST(BitRateTest, TheQualityStepAtAJoinIsSmall) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {"film.mkv", "-c:v libx264 -qp 0 -preset ultrafast -g 48", "-an", "24", "scale=640:360,noise=alls=4:allf=t", 6}));
  std::istringstream lines(workspace.decode_output(
      film.join_segments(film.play_through(), video_rendition),
      "-i film.mkv -lavfi '[0]setpts=N/24/TB[output];[1]setpts=N/24/TB[source];[output][source]psnr=f=-' -f null"));
  std::vector<double> psnr_db;
  for (std::string field; lines >> field;) {
    if (field.starts_with("psnr_y:")) {
      psnr_db.push_back(std::stod(field.substr(field.find(':') + 1)));
    }
  }
  for (const int index : {48, 96}) {
    EXPECT_NEAR(psnr_db.at(index), psnr_db.at(index - 1), 2) << index;
  }
}

}  // namespace
}  // namespace playhead
