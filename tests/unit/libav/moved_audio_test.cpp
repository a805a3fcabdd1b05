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

TEST_F(MovedAudioTest, AMoveMayOverlap) {
  // The overlap of 1.4 s touches 6 or 7 slots of TimeCoverage.
  for (const double start_s : {3.0, 3.1, 3.2}) {
    IndexedFilm film(
        generate_film(fmt::format("-f lavfi -i sine=r=48000:d={} -itsoffset {} -f lavfi -i sine=r=48000:d=4.8",
                                  start_s + 1.4, start_s),
                      ""));
    film.scan_and_correct();
    EXPECT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::audio, &Rendition::kind), 1) << start_s;
  }
}

TEST_F(MovedAudioTest, MovesThatTogetherWouldMixTwoTracksAreRefused) {
  // The second PID continues the first, and the third continues the second. The first may resume beside the third.
  for (const auto& [filter, expected_track_count] : {std::pair{"lt(t,3)", 1}, {"not(between(t,3,9))", 3}}) {
    workspace.run_command(fmt::format(
        "ffmpeg -v error -y -copyts -f lavfi -i testsrc2=s=128x72:r=24:d=20 -f lavfi -i sine=r=48000:d=20 "
        "-itsoffset 3 -f lavfi -i sine=r=48000:d=3 -itsoffset 6 -f lavfi -i sine=r=48000:d=14 -map 0 -map 1 -map 2 "
        "-map 3 -filter:a:0 \"aselect='{}'\" -c:v libx264 -preset ultrafast -g 24 -c:a ac3 -pes_payload_size 0 film.ts",
        filter));
    IndexedFilm film(workspace.get_path("film.ts"));
    film.scan_and_correct();
    EXPECT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::audio, &Rendition::kind),
              expected_track_count)
        << filter;
  }
}

TEST_F(MovedAudioTest, TracksThatMoveTogetherKeepTheirLanguages) {
  const auto generate_part = [this](int start_s, int english_id, int french_id) {
    return read_file(
        generate_film("-f lavfi -i sine=f=600:r=48000:d=8 -f lavfi -i sine=f=900:r=48000:d=8",
                      fmt::format("-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -streamid 1:{} "
                                  "-streamid 2:{} -output_ts_offset {}",
                                  english_id, french_id, start_s)));
  };
  const std::string first_part = generate_part(10, 300, 301);
  for (const auto& [english_id, french_id] : {std::pair{310, 311}, {311, 310}}) {
    write_file(workspace.get_path("joined.ts"), first_part + generate_part(18, english_id, french_id));
    IndexedFilm film(workspace.get_path("joined.ts"));
    std::map<int, int> continued_ids;
    for (const LateStream& stream : parse_index_corrections(film.scan_and_correct().corrections).late_streams) {
      continued_ids[stream.id] = stream.continued_id;
    }
    EXPECT_EQ(continued_ids, (std::map<int, int>{{english_id, 300}, {french_id, 301}}));
  }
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
