#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

class KnownFailuresTest : public testing::Test {
 protected:
  FilmWorkspace workspace;
};

TEST_F(KnownFailuresTest, AShortOverlapOfMpegTimestampsLosesNoFrame) {
  const std::string video = "-c:v libx264 -preset ultrafast -g 25";
  workspace.generate_film({"first.ts", video, "-an", "25", "null", 2});
  workspace.generate_film({"second.ts", video + " -output_ts_offset 1.8", "-an", "25", "null", 2});
  workspace.run_command("cat first.ts second.ts > film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  film.scan_and_correct();
  const std::size_t frame_count =
      workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition)).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 100), "frame_count");
}

TEST_F(KnownFailuresTest, ATrackThatIsStretchedByWholeFramesIsNotCopiedBeforeTheScan) {
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i color=s=32x32:r=24000/1001:d=32.03 -f lavfi -i sine=r=48000:d=32.03 -c:v libx264 "
      "-g 48 -c:a ac3 original.mkv && mkvmerge -q -o film.mkv --sync 1:0,1001/1000 original.mkv");
  const std::size_t copy_count = IndexedFilm(workspace.get_path("film.mkv")).media.info.alternate_audio.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copy_count, 0), "copy_count");
}

}  // namespace
}  // namespace playhead
