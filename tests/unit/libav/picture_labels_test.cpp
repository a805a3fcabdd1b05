#include <numeric>

#include <gmock/gmock.h>

#include "media/release/release_format.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

class PictureLabelsTest : public testing::Test {
 protected:
  std::string transcode_film(const std::string& file_name) const {
    IndexedFilm film(workspace.get_path(file_name));
    return film.join_segments(film.play_through(), video_rendition);
  }

  FilmInfo index_film(const std::string& file_name) const {
    return IndexedFilm(workspace.get_path(file_name)).media.info;
  }

  FilmWorkspace workspace;
};

TEST_F(PictureLabelsTest, HlgByAnSeiMessageIsToneMappedLikeHlgInTheSequenceSet) {
  using namespace std::string_view_literals;
  workspace.generate_film(
      {.file_name = "film.mp4",
       .video_options = "-c:v libx264 -preset veryfast -x264-params keyint=60:scenecut=0:b-adapt=0:colorprim=bt2020:"
                        "colormatrix=bt2020nc:transfer=bt2020-10:alternative-transfer=arib-std-b67",
       .audio_options = "-an",
       .duration_s = 6});
  // The later messages become ones of an unknown type.
  constexpr std::string_view message = "\6\x93\1\x12\x80"sv;
  std::string content = read_file(workspace.get_path("film.mp4"));
  for (std::size_t offset = content.find(message); (offset = content.find(message, offset + 1)) != std::string::npos;) {
    content.at(offset + 1) = '\xF0';
  }
  write_file(workspace.get_path("once.mp4"), content);
  workspace.run_command(
      "ffmpeg -v error -i once.mp4 -c copy once.ts && ffmpeg -v error -i film.mp4 -c copy film.ts -c copy "
      "-bsf:v h264_metadata=transfer_characteristics=18 plain.mp4 && ffmpeg -v error -i plain.mp4 -c copy plain.ts");
  for (const std::string file_name : {"film.mp4", "once.mp4", "film.ts", "once.ts"}) {
    EXPECT_TRUE(transcode_film(file_name) == transcode_film("plain" + file_name.substr(4))) << file_name;
    EXPECT_EQ(describe_release(index_film(file_name)).hdr, "HLG") << file_name;
  }
}

TEST_F(PictureLabelsTest, HlgByAnSeiMessageDoesNotOverrideTheLabelOfAnAppendedPart) {
  const auto generate_part = [this](const std::string& file_name, const std::string& transfer) {
    workspace.generate_film(
        {file_name,
         "-c:v libx264 -preset ultrafast -x264-params keyint=48:colorprim=bt2020:colormatrix=bt2020nc:transfer=" +
             transfer,
         "-an", "24", "null", 2});
  };
  const auto transcode_second_part = [this](const std::string& first, const std::string& second) {
    workspace.run_command(fmt::format("cat {} {} > film.h264", first, second));
    return IndexedFilm(workspace.get_path("film.h264")).play_through().at(1).at(video_rendition);
  };
  generate_part("hlg.h264", "bt2020-10:alternative-transfer=arib-std-b67");
  for (const char* transfer : {"smpte2084", "bt709"}) {
    generate_part("other.h264", transfer);
    EXPECT_TRUE(transcode_second_part("hlg.h264", "other.h264") == transcode_second_part("other.h264", "other.h264"))
        << transfer;
  }
}

TEST_F(PictureLabelsTest, AnSdrLabelOfTheBitstreamOverridesTheContainers) {
  workspace.generate_film(
      {.video_options = "-c:v libx264 -preset veryfast -g 48 -color_primaries bt709 -color_trc bt709 -colorspace bt709",
       .audio_options = "-an",
       .video_filter = "setparams=color_primaries=bt709:color_trc=bt709:colorspace=bt709",
       .duration_s = 3});
  workspace.run_command(
      "mkvmerge -q -o cued.mkv --colour-transfer-characteristics 0:16 film.mkv && "
      "mkvmerge -q -o uncued.mkv --no-cues cued.mkv");
  EXPECT_TRUE(transcode_film("cued.mkv") == transcode_film("film.mkv"));
  EXPECT_EQ(index_film("cued.mkv").get_rendition(source_rendition).video_range, VideoRange::sdr);
  EXPECT_EQ(describe_release(index_film("uncued.mkv")).hdr, "");
}

TEST_F(PictureLabelsTest, AFieldOfHevcFillsTheFrameThatMkvmergeStates) {
  workspace.generate_film({"film.hevc",
                           "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2:interlace=tff", "-an",
                           "25", "setfield=tff,separatefields,setsar=1", 1});
  workspace.run_command("mkvmerge -q -o film.mkv film.hevc");
  std::vector<int> expected(25);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(workspace.decode_barcodes(transcode_film("film.mkv")), expected);
}

}  // namespace
}  // namespace playhead
