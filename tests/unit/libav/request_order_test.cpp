#include "unit/libav/request_order.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

class RequestOrderTest : public testing::Test {
 protected:
  FilmWorkspace workspace;
};

TEST_F(RequestOrderTest, ALadderOfHlgByAnSeiMessageEqualsTheReference) {
  IndexedFilm film(workspace.generate_film(
      {.video_options = "-c:v libx264 -preset veryfast -x264-params keyint=150:scenecut=0:b-adapt=0:colorprim=bt2020:"
                        "colormatrix=bt2020nc:transfer=bt2020-10:alternative-transfer=arib-std-b67",
       .audio_options = "-c:a flac -ac 6",
       .video_filter = "scale=854:480",
       .duration_s = 6}));
  ASSERT_NE(film.media.info.find_rendition(RenditionId("480p")), nullptr);
  expect_order_independence(film, 2);
}

TEST_F(RequestOrderTest, SourceWithSoftPulldownAndTwoSequenceSetsEqualsTheReference) {
  using namespace std::string_view_literals;
  std::string stream;
  for (const int reference_count : {3, 4}) {
    stream += workspace.run_command(fmt::format(
        "ffmpeg -v error -f lavfi -i testsrc2=s=128x72:r=24000/1001:d=10 -c:v libx264 -preset veryfast -x264-params "
        "pic-struct=1:fake-interlaced=1:keyint=49:scenecut=0:bframes=0:ref={} -f h264 -",
        reference_count));
  }
  // The cadence of 3:2 pulldown in the picture timing messages, so that only some keyframes count as interlaced.
  constexpr std::string_view timing = "\0\0\1\6\1\1"sv;
  for (std::size_t count = 0, offset = stream.find(timing); offset != std::string::npos;
       offset = stream.find(timing, offset + 1)) {
    stream.at(offset + timing.size()) = std::array<char, 4>{0x51, 0x42, 0x61, 0x32}.at(count++ % 4);
  }
  write_file(workspace.get_path("film.h264"), stream);
  workspace.run_command("mkvmerge -q -o film.mkv --default-duration 0:24000/1001p film.h264");
  IndexedFilm film(workspace.get_path("film.mkv"));
  ASSERT_NE(film.media.info.find_rendition(source_rendition), nullptr);
  expect_order_independence(film, 8);
}

}  // namespace
}  // namespace playhead
