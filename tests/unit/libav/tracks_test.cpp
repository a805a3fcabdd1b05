#include <gmock/gmock.h>

#include "support/error_matchers.hpp"
#include "unit/libav/test_film.hpp"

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

TEST(TracksTest, AMatroskaTrackHasItsBcp47Language) {
  const FilmWorkspace workspace;
  workspace.generate_film({.file_name = "a.mkv", .duration_s = 2});
  write_file(workspace.get_path("cues.srt"), "1\n00:00:01,000 --> 00:00:02,000\nText\n");
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -vn b.ac3 && "
      "mkvmerge -q -o film.mkv --language 1:es-419 a.mkv --language 0:zh-Hant cues.srt --language 0:yue cues.srt "
      "--language 0:pt-BR b.ac3 --language 0:fr cues.srt --language 0:und cues.srt");
  const IndexedFilm film(workspace.get_path("film.mkv"));
  std::vector<std::string> languages;
  for (const Rendition& track : film.media.info.renditions) {
    if (track.kind != RenditionKind::video) {
      languages.push_back(track.language);
    }
  }
  EXPECT_THAT(languages, testing::ElementsAre("es-419", "pt-BR", "zh-Hant", "yue", "fre", ""));
}

TEST(TracksTest, TheDefaultAudioIsTheMainTrack) {
  const FilmWorkspace workspace;
  for (const char* first_track : {"-disposition:a:0 default+comment", "-disposition:a:0 default+visual_impaired",
                                  "-disposition:a:0 default -metadata:s:a:0 title='Director Commentary'"}) {
    const IndexedFilm film(workspace.generate_film(
        {.audio_options = fmt::format("-map 0 -map 1 -map 1 -c:a ac3 -disposition:a:1 0 {}", first_track),
         .duration_s = 1}));
    EXPECT_FALSE(film.media.info.find_rendition(audio_rendition)->is_default) << first_track;
    EXPECT_TRUE(film.media.info.find_rendition(RenditionId("audio-1"))->is_default) << first_track;
  }
}

TEST(TracksTest, ATrackThatFailsAffectsNoOther) {
  const FilmWorkspace workspace;
  const auto path =
      workspace.generate_film({.audio_options = "-map 0 -map 1 -map 1 -c:a:0 libvorbis -c:a:1 ac3", .duration_s = 4});
  const RenditionBytes expected = IndexedFilm(path).play_through().at(1);
  // Without its setup header, the default track's decoder does not open.
  std::string content = read_file(path);
  write_file(path, content.replace(content.find("\5vorbis"), 7, "damaged"));

  IndexedFilm film(path);
  const auto encoder = film.open_encoder();
  EncodeMonitor monitor;
  const RenditionId second("audio-1");
  const RenditionBytes outputs =
      encoder->encode_segment(SegmentIndex(1), {audio_rendition, second, video_rendition}, monitor);
  EXPECT_FALSE(outputs.contains(audio_rendition));
  EXPECT_TRUE(outputs.at(video_rendition) == expected.at(video_rendition));
  EXPECT_TRUE(encoder->encode_segment(SegmentIndex(1), {second}, monitor).at(second) == expected.at(second));
  EXPECT_THAT([&] { encoder->encode_segment(SegmentIndex(1), {audio_rendition}, monitor); },
              throws_error(ErrorCode::source_damaged));
}

TEST(AudioTest, TheDownmixKeepsTheLevelOfDialogueAndDoesNotClip) {
  const FilmWorkspace workspace;
  const auto decode_left_channel = [&](const std::string& channels) {
    IndexedFilm film(workspace.generate_film(
        {.audio_options = fmt::format("-c:a flac -af 'pan=7.1|{}'", channels), .duration_s = 5}));
    write_file(workspace.get_path("audio.mp4"), film.join_segments(film.play_through_and_seek(), audio_rendition));
    return workspace.decode_source_samples("audio.mp4", "pan=mono|c0=c0");
  };
  // The centre goes to both sides at half its power.
  EXPECT_NEAR(find_peak(decode_left_channel("FC=c0"), 1, 4), 0.4 * std::sqrt(0.5), 0.01);
  // These add up to 2.5 times full scale.
  const std::vector<float> loud = decode_left_channel("FL=2*c0|FC=2*c0|SL=2*c0|BL=2*c0");
  EXPECT_THAT(find_peak(loud, 0, 4.9), testing::AllOf(testing::Gt(0.7), testing::Lt(1)));
  // A decoder lacks the packet that overlaps the first frame.
  for (std::size_t index = 1024; index + 6000 < loud.size(); ++index) {
    ASSERT_NEAR(loud[index], 0.8 * compute_tone(static_cast<double>(index) / 48000), 0.08) << index;
  }
}

TEST(AudioTest, ALoudToneThatFollowsSilenceIsNotDistorted) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {.audio_options = "-c:a pcm_s16le -af 'aeval=1.95*val(0)*gt(mod(t\\,1.3)\\,0.7)'", .duration_s = 6}));
  const std::vector<float> samples = workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition));
  const std::vector<float> expected = workspace.decode_source_samples("film.mkv", "anull");
  for (std::size_t index = 0; index + 6000 < expected.size(); ++index) {
    // Each abrupt edge has an error of its own.
    if (const double time_s = std::fmod(static_cast<double>(index) / 48000, 1.3); time_s > 0.72 && time_s < 1.27) {
      ASSERT_NEAR(samples.at(index), expected[index], 0.05) << index;
    }
  }
}

TEST(AudioTest, FullScaleNoiseAndSquareWavesStayBelowFullScale) {
  const FilmWorkspace workspace;
  for (const char* signal : {"2*random(0)-1|2*random(1)-1", "sgn(val(0))|sgn(val(0))"}) {
    IndexedFilm film(workspace.generate_film(
        {.audio_options = fmt::format("-c:a flac -af 'aeval={}:c=stereo'", signal), .duration_s = 6}));
    write_file(workspace.get_path("audio.mp4"), film.join_segments(film.play_through_and_seek(), audio_rendition));
    EXPECT_THAT(find_peak(workspace.decode_source_samples("audio.mp4", "anull"), 0, 11.9),
                testing::AllOf(testing::Gt(0.7), testing::Le(1)))
        << signal;
  }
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
