#include <gmock/gmock.h>

#include "media/container/index/indexer.hpp"
#include "media/subtitles/text_encoding.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

TEST(InputConversionTest, AWebVttFileWithStyleAndRegionBlocksHasItsCues) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("film.vtt"),
             "WEBVTT\n\nSTYLE\n::cue { color: red }\n\nREGION\nid:top\n\n1\n00:00.500 --> 00:01.500\nHello\n");
  IndexedFilm film(workspace.generate_film({.duration_s = 2}));
  film.source.scan_directory();
  film.media = build_media_index(film.source);
  EXPECT_THAT(std::string(film.play_through().at(0).at(RenditionId("subtitles-0")).view()),
              testing::HasSubstr("Hello"));
}

TEST(InputConversionTest, TheLanguageDecidesTheScriptOfAShortCue) {
  const FilmWorkspace workspace;
  for (const std::string text : {"Да.", "Нет!", "Привет.", "Что?", "Где он?", "Стой!", "Это ты?", "Не надо."}) {
    EXPECT_EQ(convert_to_utf8(workspace.run_command("printf '" + text + "' | iconv -f UTF-8 -t CP1251"), "rus"), text);
  }
}

TEST(InputConversionTest, APaletteGivesTheSameColorsAsRgb) {
  const FilmWorkspace workspace;
  const auto measure_luma = [&](const std::string& format) {
    workspace.run_command("ffmpeg -v error -y -f lavfi -i color=lime:s=64x64:d=1,format=pal8 -c:v png -pix_fmt " +
                          format + " film.mkv");
    IndexedFilm film(workspace.get_path("film.mkv"));
    const std::string pixels = workspace.decode_output(film.join_segments(film.play_through(), video_rendition),
                                                       "-vf scale=2:2:flags=area -f rawvideo");
    return static_cast<std::uint8_t>(pixels.at(0));
  };
  EXPECT_NEAR(measure_luma("pal8"), measure_luma("rgb24"), 2);
}

}  // namespace
}  // namespace playhead
