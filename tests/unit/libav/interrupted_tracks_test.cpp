#include <gmock/gmock.h>

#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

class InterruptedTracksTest : public testing::Test {
 protected:
  FilmWorkspace workspace;
};

TEST_F(InterruptedTracksTest, ACutMp4WithOpenGopsKeepsTheFramesBeforeItsSecondKeyframe) {
  workspace.generate_film(
      {.video_options =
           "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2:keyint=100:scenecut=0:bframes=4",
       .audio_options = "-an",
       .frame_rate = "24000/1001",
       .duration_s = 20});
  workspace.run_command("ffmpeg -v error -ss 14 -i film.mkv -c copy cut.mp4");
  IndexedFilm film(workspace.get_path("cut.mp4"));
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments(film.play_through_and_seek(), video_rendition)),
            workspace.decode_source_barcodes("cut.mp4", "null"));
}

TEST_F(InterruptedTracksTest, AStillPictureWithReorderedFramesIsNoJoin) {
  for (const auto& [file_name, video] :
       {std::pair("film.ts", "libx264 -preset veryfast -x264-params b-adapt=0:scenecut=0"),
        {"film.vob", "mpeg2video -bf 2 -q:v 3"}}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.generate_film({file_name, fmt::format("-fps_mode vfr -g 50 -c:v {}", video), "-c:a ac3",
                                              "25", "select='not(between(t,3.1,17))'", 20}));
    EXPECT_EQ(film.scan_and_correct().corrections, "");
    EXPECT_NEAR(film.media.info.timeline.get_duration_s(), 20, 0.03);
    EXPECT_NE(film.media.info.find_rendition(RenditionId("audio-0-source")), nullptr);
    expect_continuous_sound(workspace, file_name);
  }
}

TEST_F(InterruptedTracksTest, SoundResumesWithinTheSegmentInWhichALongGapEnds) {
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i color=s=32x32:r=24:d=30 -f lavfi -i sine=r=48000:d=30 -c:v libx264 -g 48 -c:a ac3 "
      "-bsf:a \"noise=amount=0:drop='between(n,150,815)'\" film.mkv");
  IndexedFilm film(workspace.get_path("film.mkv"));
  for (const RenditionId& id : {audio_rendition, RenditionId("audio-0-source")}) {
    EncodeMonitor monitor;
    // The segment lasts from 26 s to 28 s, and the gap from 4.8 s to 26.1 s.
    const std::vector<float> samples = workspace.decode_samples(
        film.join_segments({film.open_encoder()->encode_segment(SegmentIndex(13), {id}, monitor)}, id));
    EXPECT_GT(std::ranges::max(std::span(samples).subspan(12'000, 2400)), 0.05) << id.value;
  }
}

}  // namespace
}  // namespace playhead
