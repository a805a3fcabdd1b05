#include <bit>

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/index/indexer.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

/// These films are larger than what indexing reads at their ends, so it has to search.
class LongFilmTest : public testing::Test {
 protected:
  static constexpr int frame_rate = 8;
  static constexpr int duration_s = 120;

  /// Writes a.mkv, of about 30 MB.
  LongFilmTest() {
    workspace.generate_film({"a.mkv", "-c:v mpeg4 -q:v 2 -g 16 -sc_threshold 1000000000", "-c:a mp2",
                             std::to_string(frame_rate), "noise=c0s=12:c0f=t", duration_s});
  }

  /// Expects the segment at `time_s` to begin with the right frame, and to have the tone of that time or silence.
  /// Returns the size of the source that it took.
  std::int64_t expect_segment(IndexedFilm& film, int time_s, bool has_sound = true) const {
    SCOPED_TRACE(time_s);
    const Timeline& timeline = film.media.info.timeline;
    const SegmentIndex index = timeline.find_segment(time_s + 0.1);
    RecordingReader reader(film.source);
    const RenditionBytes segment = film.encode_segment(*film.backend->open_film(film.media, reader), index.value);
    EXPECT_EQ(workspace.decode_barcodes(film.join_segments({segment}, video_rendition)).at(0),
              timeline.get_first_frame(index));

    // The tone's frequency tells its time, to 0.02 s per zero crossing in this second.
    const std::vector<float> samples = workspace.decode_samples(film.join_segments({segment}, audio_rendition));
    int crossing_count = 0;
    for (std::size_t offset = 24000; offset < 72000; ++offset) {
      crossing_count += samples.at(offset) < 0 && samples.at(offset + 1) >= 0 ? 1 : 0;
    }
    EXPECT_NEAR(crossing_count, has_sound ? 300 + 60 * (timeline.get_segment_start_s(index) + 1) : 0, 9);
    return count_bytes(reader.requested_bytes);
  }

  /// Returns the fraction of the file that indexing reads.
  static double measure_indexing_share(IndexedFilm& film) {
    RecordingReader reader(film.source);
    build_media_index(reader);
    return static_cast<double>(count_bytes(reader.requested_bytes)) / static_cast<double>(reader.get_size());
  }

  FilmWorkspace workspace;
};

TEST_F(LongFilmTest, JoinedPartsAreFoundWithoutReadingThemAll) {
  // The timestamps restart, go back by a part's length, and jump ahead.
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -c copy -f segment -segment_frames 304,368,640 -reset_timestamps 1 part%d.mkv && "
      "for part in '0 100' '1 0' '2 0' '3 5000'; do set -- $part; "
      "ffmpeg -v error -i part$1.mkv -c copy -bsf:v dump_extra -output_ts_offset $2 -f mpegts - >> film; done");
  IndexedFilm film(workspace.get_path("film"));
  EXPECT_EQ(film.media.info.timeline.frame_count, duration_s * frame_rate);
  EXPECT_LT(measure_indexing_share(film), 0.3);
  for (const int time_s : {36, 38, 44, 46, 80, 118}) {
    EXPECT_LT(expect_segment(film, time_s), film.source.get_size() / 8);
  }
}

TEST_F(LongFilmTest, AudioThatIsStoredApartFromTheVideoPlays) {
  for (const char* format : {"mpegts -bsf:v dump_extra", "matroska"}) {
    SCOPED_TRACE(format);
    workspace.run_command(fmt::format(
        "ffmpeg -v error -y -i a.mkv -c copy -max_interleave_delta 0 -audio_preload 60000000 -f {} film", format));
    IndexedFilm film(workspace.get_path("film"));
    for (const int time_s : {2, 50, 70, 116}) {
      EXPECT_LT(expect_segment(film, time_s), film.source.get_size() / 4) << time_s;
    }
  }
  IndexedFilm matroska(workspace.get_path("film"));
  EXPECT_LT(expect_segment(matroska, 100), matroska.source.get_size() / 4);
  // The end of this file has no audio but the last packet.
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -c copy -max_interleave_delta 0 -audio_preload 100000000 -bsf:v dump_extra film.ts");
  IndexedFilm transport_stream(workspace.get_path("film.ts"));
  EXPECT_LT(expect_segment(transport_stream, 116), transport_stream.source.get_size() / 4);
}

TEST_F(LongFilmTest, ASeekOutsideAShortAudioTrackDoesNotSearchForIt) {
  workspace.run_command("ffmpeg -v error -i a.mkv -c:v copy -c:a mp2 -af atrim=50:70 -max_interleave_delta 0 film.mkv");
  IndexedFilm film(workspace.get_path("film.mkv"));
  for (const int time_s : {10, 46, 50, 68, 72, 110}) {
    EXPECT_LT(expect_segment(film, time_s, time_s >= 50 && time_s < 70), film.source.get_size() / 15);
  }
}

TEST_F(LongFilmTest, SparseAudioThatIndexingHasMissedPlays) {
  workspace.run_command(
      R"(ffmpeg -v error -i a.mkv -c:v copy -c:a mp2 -af 'aselect=between(t\,0\,4)+between(t\,41.9\,44.1)' -max_interleave_delta 0 film.mkv)");
  IndexedFilm film(workspace.get_path("film.mkv"));
  for (const int time_s : {2, 20, 42, 100}) {
    expect_segment(film, time_s, time_s == 2 || time_s == 42);
  }
}

TEST(StatedDurationTest, AMatroskaFileWithoutAudioIsNotBelievedAboutIt) {
  const FilmWorkspace workspace;
  std::string film = read_file(workspace.generate_film(
      {"film.mkv", "-c:v mpeg4 -q:v 2 -g 120 -sc_threshold 1000000000", "-an", "24", "noise=c0s=12:c0f=t", 10}));
  // The element Duration, a big-endian double of 10,000 ms.
  const std::string element = "\x44\x89\x88";
  for (const double duration_ms : {5001.0, 7000.0, 9958.0, 10000.0, 10042.0, 12000.0}) {
    film.replace(film.find(element) + element.size(), 8, encode_integer<8>(std::bit_cast<std::uint64_t>(duration_ms)));
    write_file(workspace.get_path("film.mkv"), film);
    EXPECT_EQ(IndexedFilm(workspace.get_path("film.mkv")).media.info.timeline.frame_count, 240) << duration_ms;
  }
}

TEST_F(LongFilmTest, ASmallBackwardJumpLosesNoFrame) {
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -c copy -f segment -segment_frames 304 -reset_timestamps 1 part%d.mkv && "
      "for part in '0 100' '1 134'; do set -- $part; "
      "ffmpeg -v error -i part$1.mkv -c copy -bsf:v dump_extra -output_ts_offset $2 -f mpegts - >> film; done");
  IndexedFilm film(workspace.get_path("film"));
  EXPECT_EQ(film.media.info.timeline.frame_count, duration_s * frame_rate);
  EXPECT_LT(measure_indexing_share(film), 0.3);
  for (const int time_s : {34, 36, 38, 40}) {
    expect_segment(film, time_s);
  }
}

TEST(JoinedRecordingsTest, APartWithAFarLowerBitRateIsFoundAtEitherEnd) {
  const FilmWorkspace workspace;
  workspace.generate_film({"a.mkv", "-c:v libx264 -preset veryfast -g 48 -b:v 60k", "-c:a ac3 -b:a 64k"});
  workspace.run_command(
      "for rate in 20M 300k 1M 2M; do ffmpeg -v error -i a.mkv -c copy -muxrate $rate $rate.m2ts; done");
  for (const std::string part : {"300k.m2ts", "1M.m2ts", "2M.m2ts"}) {
    for (const std::string& parts : {"20M.m2ts " + part, part + " 20M.m2ts"}) {
      workspace.run_command(fmt::format("cat {} > film", parts));
      EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 2 * 9 * 24) << parts;
    }
  }
}

TEST(JoinedRecordingsTest, APartWithALowBitRateAndALargeFirstKeyframeIsFound) {
  const FilmWorkspace workspace;
  for (const std::string options :
       {"smptebars=s=320x180 -vf scale=1280:720,noise=alls=12 -b:v 2M -maxrate 2M -bufsize 2M",
        "testsrc2=s=320x180 -b:v 20M -maxrate 20M -bufsize 4M"}) {
    workspace.run_command(
        fmt::format("ffmpeg -v error -f lavfi -i {} -t 12 -c:v libx264 -preset veryfast -threads 1 "
                    "-g 25 -nal-hrd cbr -f mpegts - >> film",
                    options));
  }
  const double duration_s = IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s();
  EXPECT_NEAR(duration_s, 24, 0.5);
}

TEST(JoinedRecordingsTest, ADamagedTimestampBeforeAJoinDoesNotExtendTheFilm) {
  const FilmWorkspace workspace;
  const std::string intact = read_file(workspace.generate_film({.file_name = "part.ts", .duration_s = 30}));
  const std::string_view video_start_code("\0\0\1\xE0", 4);
  std::size_t offset = intact.size();
  for (int frame_count = 0; frame_count < 25; ++frame_count) {
    offset = intact.rfind(video_start_code, offset - 1);
  }
  std::string damaged = intact;
  // This sets bit 28 of the PTS, which adds 2,983 s.
  damaged.at(offset + 10) ^= 0x40;
  write_file(workspace.get_path("film"), damaged + intact);
  const double duration_s = IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s();
  EXPECT_NEAR(duration_s, 60, 1);
}

TEST(JoinedRecordingsTest, ADamagedTimestampOfAnyFrameAroundAJoinKeepsTheDuration) {
  const FilmWorkspace workspace;
  const std::string part = read_file(workspace.generate_film({.file_name = "part.ts", .duration_s = 3}));
  const std::string intact = part + part;
  const std::string_view video_start_code("\0\0\1\xE0", 4);
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; (offset = intact.find(video_start_code, offset + 1)) != std::string::npos;) {
    offsets.push_back(offset);
  }
  ASSERT_EQ(offsets.size(), 144);
  for (std::size_t index = 54; index < 76; ++index) {
    const bool has_dts = (intact.at(offsets[index] + 7) & 0x40) != 0;
    // The bytes with bit 28 of the PTS and of the DTS.
    for (const int field_offset : {10, has_dts ? 15 : 10}) {
      std::string damaged = intact;
      damaged.at(offsets[index] + field_offset) ^= 0x40;
      write_file(workspace.get_path("film"), damaged);
      EXPECT_NEAR(IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s(), 6, 0.5)
          << index << ' ' << field_offset;
    }
  }
}

TEST(JoinedRecordingsTest, ALongSilentStillPictureBeforeAJoinKeepsItsDuration) {
  const FilmWorkspace workspace;
  workspace.run_command(
      R"(ffmpeg -v error -f lavfi -i 'testsrc2=r=25:d=2,setpts=PTS+eq(N\,49)*16/TB' -vsync passthrough )"
      "-c:v libx264 part.ts && cat part.ts part.ts > film");
  const double duration_s = IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s();
  EXPECT_NEAR(duration_s, 36, 0.5);
}

TEST(JoinedRecordingsTest, ASilentStillPictureBeforeAJoinPlaysBetweenPartsWithSound) {
  const FilmWorkspace workspace;
  workspace.run_command(
      R"(ffmpeg -v error -f lavfi -i 'testsrc2=r=25:d=2,setpts=PTS+eq(N\,49)*16/TB' -f lavfi -i sine=d=1.9 )"
      "-vsync passthrough -c:v libx264 -c:a mp2 part.ts && cat part.ts part.ts > film");
  IndexedFilm film(workspace.get_path("film"));
  const SegmentIndex index = film.media.info.timeline.find_segment(10);
  EXPECT_NO_THROW(film.encode_segment(*film.open_encoder(), index.value));
  EXPECT_NEAR(film.media.info.timeline.get_duration_s(), 36, 0.5);
}

TEST(JoinedRecordingsTest, ASilentStillPictureBeforeAJoinPlaysIfBFramesAreDecodedAfterItsLastFrame) {
  const FilmWorkspace workspace;
  workspace.run_command(
      R"(ffmpeg -v error -f lavfi -i 'testsrc2=r=25:d=1.96,setpts=PTS+eq(N\,48)*16/TB' -f lavfi -i sine=d=1.9 )"
      "-vsync passthrough -c:v libx264 -bf 3 -b_strategy 0 -qp 4 -g 20 -c:a mp2 part.ts && cat part.ts part.ts > film");
  IndexedFilm film(workspace.get_path("film"));
  EXPECT_NEAR(film.media.info.timeline.get_duration_s(), 36, 0.5);
  for (const double time_s : {5, 10, 15}) {
    const SegmentIndex index = film.media.info.timeline.find_segment(time_s);
    EXPECT_NO_THROW(film.encode_segment(*film.open_encoder(), index.value)) << time_s;
  }
}

TEST(JoinedRecordingsTest, ALastFrameWithoutAPresentationTimeIsShownBeforeAJoinAndAtTheEnd) {
  const FilmWorkspace workspace;
  // Whether that frame begins a PES packet, and so has a timestamp, depends on the sizes of the frames before it.
  for (const int frame_count : {48, 49, 50, 51, 52, 53}) {
    workspace.generate_film(
        {"part.mpg", "-c:v mpeg2video -q:v 8 -bf 2 -g 15 -f vob", "-an", "25", "null", frame_count / 25.0});
    workspace.run_command("cat part.mpg part.mpg > film");
    EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 2 * frame_count);
  }
}

TEST(JoinedRecordingsTest, ManyPartsWithAnIdleTrackFitIntoTheIndex) {
  const FilmWorkspace workspace;
  workspace.generate_film({.audio_options = "-c:a ac3", .duration_s = 3});
  workspace.run_command(
      "for pid in 256 512; do ffmpeg -v error -i film.mkv -c copy -bsf:a noise=drop=1 -muxrate 16M "
      "-mpegts_start_pid $pid $pid.ts; done; for count in $(seq 8); do cat 256.ts 512.ts; done > film");
  IndexedFilm film(workspace.get_path("film"));
  film.scan_and_correct();
  EXPECT_LT(film.media.container_state.size(), 48UL << 20);
  const Timeline& timeline = film.media.info.timeline;
  ASSERT_EQ(timeline.frame_count, 16 * 72);
  const RenditionBytes segment = film.encode_segment(*film.open_encoder(), 20);
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments({segment}, video_rendition)).at(0),
            timeline.get_first_frame(SegmentIndex(20)) % 72);
}

/// A recording of two parts, of which the first lasts 68 s. Padding hides the jump between them from the probes.
class HiddenJumpTest : public LongFilmTest {
 protected:
  /// The bit rate is 6 Mbit/s, and `uneven_rate` for the 4 s around the jump.
  void write_film(int jump_s, int uneven_rate) const {
    workspace.run_command(fmt::format(
        "ffmpeg -v error -i a.mkv -c copy -f segment -segment_frames 528,544,560 -reset_timestamps 1 part%d.mkv && "
        "for part in '0 100 6M' '1 166 {0}' '2 {1} {0}' '3 {2} 6M'; do set -- $part; "
        "ffmpeg -v error -i part$1.mkv -c copy -bsf:v dump_extra -output_ts_offset $2 -muxrate $3 -f mpegts - >> film; "
        "done",
        uneven_rate, 168 + jump_s, 170 + jump_s));
  }
};

TEST_F(HiddenJumpTest, AForwardJumpIsReportedInPlaceOfAHeldPictureAndSilence) {
  // Audio frames of 2.5 ms are too short for their phase to show the jump.
  workspace.run_command("ffmpeg -v error -i a.mkv -c:v copy -c:a libopus -frame_duration 2.5 b.mkv && mv b.mkv a.mkv");
  write_film(11, 22'500'000);
  IndexedFilm film(workspace.get_path("film"));
  expect_segment(film, 66);
  EncodeMonitor monitor;
  for (const RenditionId& rendition : {video_rendition, audio_rendition}) {
    for (const int index : {35, 38}) {
      EXPECT_THAT([&] { film.open_encoder()->encode_segment(SegmentIndex(index), {rendition}, monitor); },
                  testing::ThrowsMessage<Error>(testing::HasSubstr("timestamps jump from 67.9 s to 79.0 s")));
    }
  }
  const RenditionBytes next = film.encode_segment(*film.open_encoder(), 40);
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments({next}, video_rendition)).at(0), 552);
}

TEST_F(HiddenJumpTest, WithoutAudioAGapIsAStillPicture) {
  workspace.run_command("ffmpeg -v error -i a.mkv -c copy -an b.mkv && mv b.mkv a.mkv");
  write_film(11, 22'500'000);
  IndexedFilm film(workspace.get_path("film"));
  const RenditionBytes segment = film.encode_segment(*film.open_encoder(), 36);
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments({segment}, video_rendition)).at(0), 543);
}

TEST_F(HiddenJumpTest, AJumpThatShiftsTheAudioFramesLosesNoFrame) {
  for (const auto& [jump_s, uneven_rate] : {std::pair(-2, 3'000'000), {11, 22'500'000}}) {
    std::filesystem::remove(workspace.get_path("film"));
    write_film(jump_s, uneven_rate);
    IndexedFilm film(workspace.get_path("film"));
    EXPECT_EQ(film.media.info.timeline.frame_count, duration_s * frame_rate);
    EXPECT_LT(measure_indexing_share(film), 0.3);
    expect_segment(film, 66);
    expect_segment(film, 68);
  }
}

TEST_F(HiddenJumpTest, AfterAScanAJumpInEitherDirectionLosesNoFrame) {
  // Audio frames of 2.5 ms are too short for their phase to show the jump.
  workspace.run_command("ffmpeg -v error -i a.mkv -c:v copy -c:a libopus -frame_duration 2.5 b.mkv && mv b.mkv a.mkv");
  for (const auto& [jump_s, uneven_rate] : {std::pair(-2, 3'000'000), {11, 22'500'000}}) {
    std::filesystem::remove(workspace.get_path("film"));
    write_film(jump_s, uneven_rate);
    IndexedFilm film(workspace.get_path("film"));
    film.scan_and_correct();
    EXPECT_EQ(film.media.info.timeline.frame_count, duration_s * frame_rate);
    EXPECT_LT(measure_indexing_share(film), 0.3);
    expect_segment(film, 66);
    expect_segment(film, 68);
  }
}

TEST_F(HiddenJumpTest, ABackwardJumpWithoutAudioLosesNoFrame) {
  workspace.run_command("ffmpeg -v error -i a.mkv -c copy -an b.mkv && mv b.mkv a.mkv");
  write_film(-2, 3'000'000);
  IndexedFilm film(workspace.get_path("film"));
  // Every probe finds the time that it would find in a film without a jump.
  film.scan_and_correct();
  EXPECT_EQ(film.media.info.timeline.frame_count, duration_s * frame_rate);
  for (const int index : {33, 34, 35}) {
    const RenditionBytes segment = film.encode_segment(*film.open_encoder(), index);
    EXPECT_EQ(workspace.decode_barcodes(film.join_segments({segment}, video_rendition)).at(0), 2 * frame_rate * index);
  }
}

TEST_F(LongFilmTest, AFileWithoutAnIndexIsReadOnceAndThenSought) {
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -c copy a.avi -c:v flv1 -q:v 2 -g 16 -c:a aac film.flv && "
      "head -c $(grep -abo idx1 a.avi | tail -1 | cut -d: -f1) a.avi > film.avi");
  for (const char* file_name : {"film.avi", "film.flv"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    EXPECT_LT(expect_segment(film, 100), film.source.get_size() / 8);
  }
}

TEST_F(LongFilmTest, AFormatThatFfmpegCanSeekInIsNotReadWhole) {
  workspace.run_command("ffmpeg -v error -i a.mkv -c copy film.asf -c copy film.nut");
  for (const char* file_name : {"film.asf", "film.nut"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    EXPECT_LT(measure_indexing_share(film), 0.2);
    EXPECT_LT(expect_segment(film, 100), film.source.get_size() / 8);
  }
}

}  // namespace
}  // namespace playhead
