#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/index_corrections.hpp"
#include "media/container/scan/source_scan.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

class MovedAudioTest : public testing::Test {
 protected:
  /// Writes 8 s of MPEG-TS, whose audio has the PIDs 257 and 258.
  std::filesystem::path generate_film(const std::string& audio_inputs, const std::string& options) const {
    workspace.run_command(
        fmt::format("ffmpeg -v error -y -copyts -f lavfi -i testsrc2=s=128x72:r=24:d=8 {} -map 0 -map 1 -map 2 "
                    "-c:v libx264 -preset ultrafast -g 24 -c:a ac3 -pes_payload_size 0 {} film.ts",
                    audio_inputs, options));
    return workspace.get_path("film.ts");
  }

  FilmWorkspace workspace;
};

TEST_F(MovedAudioTest, TracksThatEndEarlyAtAHighBitRateStay) {
  for (const int duration_s : {5, 8}) {
    IndexedFilm film(generate_film(
        fmt::format("-f lavfi -i sine=r=48000:d={} -f lavfi -i sine=r=48000:d=5", duration_s), "-muxrate 60M"));
    EXPECT_EQ(film.scan_and_correct().corrections, "") << duration_s;
  }
}

TEST_F(MovedAudioTest, ATrackOfAnotherLanguageIsNoSuccessor) {
  IndexedFilm film(generate_film("-f lavfi -i sine=r=48000:d=4 -itsoffset 4 -f lavfi -i sine=r=48000:d=4",
                                 "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"));
  EXPECT_EQ(film.scan_and_correct().corrections, "");
}

TEST_F(MovedAudioTest, AnotherCodeOfTheSameLanguageIsASuccessor) {
  IndexedFilm film(generate_film("-f lavfi -i sine=r=48000:d=4 -itsoffset 4 -f lavfi -i sine=r=48000:d=4",
                                 "-metadata:s:a:0 language=deu -metadata:s:a:1 language=ger"));
  film.scan_and_correct();
  EXPECT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::audio, &Rendition::kind), 1);
}

TEST_F(MovedAudioTest, ASubtitleStreamIsNoSuccessor) {
  // Five PGS display sets within a second of the sound's end: a presentation segment and an end segment each.
  using namespace std::string_literals;
  std::string subtitles;
  for (int index = 0; index < 5; ++index) {
    const std::string header = "PG" + encode_integer<4>(90'000 * 4 + 18'000 * index) + encode_integer<4>(0);
    subtitles.append(header).append("\x16\0\x0B\0\x80\0\x48\x10\0\0\x80\0\0\0"s).append(header).append("\x80\0\0"s);
  }
  write_file(workspace.get_path("film.sup"), subtitles);
  IndexedFilm film(generate_film("-f lavfi -i sine=r=48000:d=4 -f sup -i film.sup", "-c:s copy -mpegts_m2ts_mode 1"));
  ASSERT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::subtitles, &Rendition::kind), 1);
  EXPECT_EQ(film.scan_and_correct().corrections, "");
}

TEST_F(MovedAudioTest, AScanRevokesCorrectionsThatRemoveTracks) {
  IndexedFilm film(generate_film("-f lavfi -i sine=r=48000:d=5 -f lavfi -i sine=r=48000:d=5", ""));
  const std::string corrections = dump_json(IndexCorrections{.late_streams = {{258, 0, 257}, {257, 0, 258}}});
  const MediaIndex silent = build_media_index(film.source, corrections);
  ASSERT_EQ(silent.info.find_rendition(audio_rendition), nullptr);
  EXPECT_EQ(scan_source(film.source, silent, corrections).corrections, "");
}

}  // namespace
}  // namespace playhead
