#include <gmock/gmock.h>

#include "unit/x264/test_film.hpp"

namespace playhead {
namespace {

float find_peak(const std::vector<float>& samples, double begin_s, double end_s) {
  return *std::max_element(&samples.at(std::lround(begin_s * 48000)), &samples.at(std::lround(end_s * 48000)));
}

TEST(TracksTest, ListsAudioTracksAndChapters) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("chapters.txt"),
             ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/10\nSTART=0\nEND=25\ntitle=Opening \xFF<b>\n"
             "[CHAPTER]\nTIMEBASE=1/10\nSTART=25\nEND=40\ntitle=終\n");
  IndexedFilm film(workspace.generate_film(
      {.audio_options = "-map 0 -map 1 -map 2 -c:a flac -metadata:s:a:1 language=fra -metadata:s:a:1 title=Silence "
                        "-disposition:a:0 0 -disposition:a:1 default",
       .duration_s = 4,
       .extra_inputs = "-f lavfi -i anullsrc=d=4 -i chapters.txt"}));

  const FilmInfo& info = film.media.info;
  EXPECT_EQ(Json(info.chapters), Json(std::vector<Chapter>{{0, "Opening <b>"}, {2.5, "終"}}));
  ASSERT_EQ(info.renditions.size(), 4);
  EXPECT_FALSE(info.renditions[2].is_default);
  const Rendition& second = info.renditions[3];
  EXPECT_EQ(std::tie(second.id.value, second.language, second.name, second.is_default),
            std::tuple("audio-1", "fra", "Silence", true));
  const auto segments = film.play_through();
  EXPECT_GT(find_peak(workspace.decode_samples(film.join_segments(segments, audio_rendition)), 0, 3.9), 0.3);
  EXPECT_LT(find_peak(workspace.decode_samples(film.join_segments(segments, second.id)), 0, 3.9), 0.001);
}

TEST(AudioTest, GapsBecomeSilenceAtTheirOwnTimes) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {.audio_options = "-c:a pcm_s16le -af \"aselect='between(t,2.5,3)+between(t,3.5,6.5)'\""}));
  const std::vector<float> samples = workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition));

  for (const auto& [begin_s, end_s] : {std::pair(0.0, 2.45), {3.07, 3.45}, {6.57, 9}}) {
    EXPECT_LT(find_peak(samples, begin_s, end_s), 0.01) << begin_s;
  }
  for (const double time_s : {2.53, 2.97, 3.53, 6.47}) {
    EXPECT_GT(find_peak(samples, time_s, time_s + 0.01), 0.3) << time_s;
  }
}

TEST(AudioTest, ImpreciseTimestampsCauseNoClick) {
  const FilmWorkspace workspace;
  for (const char* options : {"-c:a libvorbis -q:a 8", "-c:a pcm_s16le -af asetpts=PTS*1.001"}) {
    IndexedFilm film(workspace.generate_film({.audio_options = options}));
    const std::vector<float> samples =
        workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition));
    for (std::size_t index = 6000; index + 6000 < samples.size(); ++index) {
      // The second difference of the tone itself is below 0.007.
      ASSERT_LT(std::abs(samples[index - 1] - 2 * samples[index] + samples[index + 1]), 0.015)
          << options << " at " << index;
    }
  }
}

}  // namespace
}  // namespace playhead
