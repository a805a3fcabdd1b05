#include <numeric>

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/index_corrections.hpp"
#include "media/container/scan/source_scan.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

class ScanTest : public testing::Test {
 protected:
  FilmWorkspace workspace;
};

TEST_F(ScanTest, ARightIndexNeedsNoCorrection) {
  workspace.generate_film({.file_name = "a.mkv", .audio_options = "-c:a ac3", .duration_s = 20});
  workspace.run_command(
      "ffmpeg -v error -i a.mkv -c copy film.mp4 -c copy film.ts -c copy -muxrate 8M film.m2ts "
      "-c copy -movflags frag_keyframe+delay_moov fragmented.mp4 -c:v mpeg4 -c:a copy film.avi -c:a copy film.vob && "
      "mkvmerge -q -o film.mkv a.mkv && cat film.m2ts film.m2ts > joined.m2ts");
  for (const char* file_name :
       {"film.mkv", "film.mp4", "fragmented.mp4", "film.ts", "film.m2ts", "joined.m2ts", "film.avi", "film.vob"}) {
    EXPECT_EQ(IndexedFilm(workspace.get_path(file_name)).scan_and_correct().corrections, "") << file_name;
  }
}

TEST_F(ScanTest, IntactAudioNeedsNoCorrectionAndStretchedAudioLosesOnlyItsCopy) {
  for (const std::string codec : {"aac", "aac -ar 44100", "eac3 -ar 44100", "libopus", "libvorbis", "flac",
                                  "libmp3lame", "pcm_s16le", "truehd -strict -2", "dca -strict -2"}) {
    workspace.run_command(fmt::format(
        "ffmpeg -v error -y -f lavfi -i color=s=32x32:r=24 -f lavfi -i sine=r=48000 -t 20 -c:v libx264 -g 50 -c:a {} "
        "film.mkv && mkvmerge -q -o laced.mkv film.mkv && mkvmerge -q -o stretched.mkv --sync 1:0,1001/1000 film.mkv",
        codec));
    for (const char* file_name : {"film.mkv", "laced.mkv"}) {
      EXPECT_EQ(IndexedFilm(workspace.get_path(file_name)).scan_and_correct().corrections, "")
          << codec << ' ' << file_name;
    }
    IndexedFilm stretched(workspace.get_path("stretched.mkv"));
    const bool has_copy = !stretched.media.info.alternate_audio.empty();
    const IndexCorrections expected =
        has_copy ? IndexCorrections{.off_grid_audio_tracks = {"audio-0"}} : IndexCorrections();
    EXPECT_TRUE(parse_index_corrections(stretched.scan_and_correct().corrections) == expected) << codec;
    EXPECT_THAT(stretched.media.info.alternate_audio, testing::IsEmpty()) << codec;
  }
}

TEST_F(ScanTest, ADamagedTimestampIsNoJump) {
  std::string film = read_file(
      workspace.generate_film({.file_name = "film.ts", .audio_options = "-c:a mp2 -muxrate 4M", .duration_s = 40}));
  const std::size_t offset = film.find(std::string_view("\0\0\1\xE0", 4), film.size() * 3 / 10);
  // The byte with bit 28 of the DTS, or of the PTS if that is the only timestamp.
  film.at(offset + ((film.at(offset + 7) & 0x40) != 0 ? 15 : 10)) ^= 0x40;
  write_file(workspace.get_path("film.ts"), film);
  EXPECT_EQ(IndexedFilm(workspace.get_path("film.ts")).scan_and_correct().corrections, "");
}

TEST_F(ScanTest, ASparseDvdTrackBetweenTheSamplesIsFound) {
  workspace.run_command(
      "ffmpeg -v error -copyts -f lavfi -i testsrc2=s=128x72:r=25:d=80 -itsoffset 43 -f lavfi -i sine=r=48000:d=0.7 "
      "-c:v mpeg2video -b:v 8M -minrate 8M -maxrate 8M -bufsize 1800k -c:a ac3 -b:a 448k -max_interleave_delta 0 "
      "-f dvd film.vob");
  IndexedFilm film(workspace.get_path("film.vob"));
  ASSERT_EQ(film.media.info.find_rendition(audio_rendition), nullptr);
  const ScanResult result = film.scan_and_correct();
  const RenditionBytes segment = film.encode_segment(*film.open_encoder(), 21);
  EXPECT_GT(std::ranges::max(workspace.decode_samples(film.join_segments({segment}, audio_rendition))), 0.05);
  // A later scan, as under another profile, starts from those corrections and keeps them.
  EXPECT_EQ(scan_source(film.source, film.media, result.corrections).corrections, result.corrections);
}

TEST_F(ScanTest, FalseKeyframesAreNoSeekPoints) {
  std::string content = read_file(workspace.generate_film(
      {.file_name = "film.mp4",
       .video_options = "-c:v libx264 -preset veryfast -bf 0 -g 999 -sc_threshold 0 -force_key_frames 0,4,7,12,16,21",
       .duration_s = 24}));
  // The third and the fifth entry of the table of sync samples.
  content.replace(content.rfind("stss") + 20, 4, encode_integer<4>(8 * 24 + 1));
  content.replace(content.rfind("stss") + 28, 4, encode_integer<4>(18 * 24 + 1));
  write_file(workspace.get_path("film.mp4"), content);
  IndexedFilm film(workspace.get_path("film.mp4"));
  const auto list_seek_times_s = [&timeline = film.media.info.timeline] {
    std::vector<double> times_s;
    for (const SegmentIndex point : timeline.get_seek_points()) {
      times_s.push_back(timeline.get_segment_start_s(point));
    }
    return times_s;
  };
  ASSERT_THAT(list_seek_times_s(), testing::ElementsAre(0, 4, 8, 12, 18, 21));
  film.scan_and_correct();
  EXPECT_THAT(list_seek_times_s(), testing::ElementsAre(0, 4, 12, 21));
  std::vector<RenditionBytes> segments;
  EncodeMonitor monitor;
  for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
    segments.push_back(film.open_encoder()->encode_segment(index, {source_rendition}, monitor));
  }
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments(segments, source_rendition)),
            workspace.decode_source_barcodes("film.mp4", "null"));
}

TEST_F(ScanTest, RecoveryPointsThatTheFirstKeyframesHideAreDeclared) {
  // Neither the options in x264's SEI message nor the second keyframe, an IDR picture, show the open GOPs.
  std::string content =
      read_file(workspace.generate_film({.video_options = "-c:v libx264 -preset veryfast -g 48 -sc_threshold 0 "
                                                          "-x264-params open-gop=1 -force_key_frames 1.5 -forced-idr 1",
                                         .duration_s = 16}));
  content.replace(content.find("open_gop=1"), 10, "open_gop=0");
  write_file(workspace.get_path("film.mkv"), content);
  IndexedFilm film(workspace.get_path("film.mkv"));
  ASSERT_FALSE(film.media.info.get_rendition(source_rendition).has_recovery_points);
  const std::size_t seek_point_count = film.media.info.timeline.get_seek_points().size();
  film.scan_and_correct();
  EXPECT_TRUE(film.media.info.get_rendition(source_rendition).has_recovery_points);
  EXPECT_EQ(film.media.info.timeline.get_seek_points().size(), seek_point_count);
}

TEST_F(ScanTest, TheBitRatesAreThoseOfTheSourceSegments) {
  IndexedFilm film(workspace.generate_film({.video_options = "-c:v libx264 -preset veryfast -g 240 -sc_threshold 0",
                                            .audio_options = "-c:a flac",
                                            .video_filter = R"(noise=alls=40:allf=t:enable=between(t\,12\,16))",
                                            .duration_s = 30}));
  const ScanResult result = film.scan_and_correct();
  std::vector<double> bit_counts;
  EncodeMonitor monitor;
  for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
    const Bytes segment = film.open_encoder()->encode_segment(index, {source_rendition}, monitor).at(source_rendition);
    bit_counts.push_back(8 * static_cast<double>(segment.size()));
  }
  ASSERT_EQ(bit_counts.size(), 15);
  const double mean = std::reduce(bit_counts.begin(), bit_counts.end()) / 30;
  const double peak = (bit_counts[6] + bit_counts[7]) / 4;
  EXPECT_NEAR(result.source_bits_per_second, mean, 0.02 * mean);
  EXPECT_NEAR(result.source_peak_bits_per_second, 1.01 * peak, 0.01 * peak);
}

}  // namespace
}  // namespace playhead
