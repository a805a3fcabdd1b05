#include <gtest/gtest.h>

#include "media/container/demux/block_cache.hpp"
#include "media/container/index/indexer.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

/// The parameter holds the ffmpeg options that select the container.
class ReadVolumeTest : public testing::TestWithParam<const char*> {};

TEST_P(ReadVolumeTest, IndexingAndSeekingReadASmallPartOfTheFile) {
  const FilmWorkspace workspace;
  // The bit rate is lower while the picture is covered.
  IndexedFilm film(workspace.generate_film({"film", fmt::format("-c:v mpeg2video -q:v 3 -g 64 {}", GetParam()),
                                            "-c:a ac3", "24", "drawbox=y=100:t=fill:enable='between(t,60,170)'", 300}));
  RecordingReader reader(film.source);
  const std::int64_t bytes_per_second = reader.get_size() / 300;

  build_media_index(reader);
  EXPECT_LT(count_bytes(reader.requested_bytes), reader.get_size() / 20);
  const auto encoder = film.backend->open_film(film.media, reader);
  for (const int index : {100, 37, 148, 75}) {
    reader.requested_bytes = {};
    const RenditionBytes segment = film.encode_segment(*encoder, index);
    EXPECT_LT(count_bytes(reader.requested_bytes), 20 * bytes_per_second) << index;
    EXPECT_EQ(workspace.decode_barcodes(film.join_segments({segment}, video_rendition)).at(0),
              film.media.info.timeline.get_first_frame(SegmentIndex(index)) % 1024);
  }
}

INSTANTIATE_TEST_SUITE_P(Containers, ReadVolumeTest,
                         testing::Values("-f matroska", "-f matroska -live 1", "-f mp4",
                                         "-f mp4 -movflags frag_keyframe+delay_moov", "-f avi ", "-f mpegts "));

TEST(KeyframeIntervalTest, ConsecutiveSegmentsReadItOnce) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(
      {.video_options = "-c:v libx264 -preset superfast -qp 5 -g 200 -sc_threshold 0", .duration_s = 10}));
  for (const RenditionId& rendition : {video_rendition, source_rendition}) {
    RecordingReader reader(film.source);
    const auto encoder = film.backend->open_film(film.media, reader);
    EncodeMonitor monitor;
    std::int64_t requested_size = 0;
    for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
      encoder->encode_segment(index, {audio_rendition, rendition}, monitor);
      requested_size += count_bytes(std::exchange(reader.requested_bytes, {}));
    }
    EXPECT_LT(requested_size, 1.3 * static_cast<double>(reader.get_size())) << rendition.value;
  }
}

TEST(KeyframeIntervalTest, ATranscodeReadsInBulkOnlyIfItsSourceIsComplete) {
  struct StreamingMonitor : EncodeMonitor {
    bool needs_fragments() const override { return true; }
  };
  const FilmWorkspace workspace;
  IndexedFilm film(
      workspace.generate_film({.video_options = "-c:v libx264 -preset superfast -qp 5 -g 200 -sc_threshold 0",
                               .video_filter = "noise=alls=9:allf=t",
                               .duration_s = 6}));
  const auto get_mean_read_size = [&film](auto monitor) {
    RecordingReader reader(film.source);
    std::int64_t read_count = 0;
    reader.get_read_limit = [&read_count] {
      ++read_count;
      return SIZE_MAX;
    };
    film.backend->open_film(film.media, reader)
        ->encode_segment(SegmentIndex(1), {audio_rendition, video_rendition}, monitor);
    return count_bytes(reader.read_bytes) / read_count;
  };
  EXPECT_LE(get_mean_read_size(EncodeMonitor()), BlockCache::block_size);
  EXPECT_GT(get_mean_read_size(StreamingMonitor()), 10 * BlockCache::block_size);
}

TEST(KeyframeIntervalTest, ViewersWhoTakeTurnsReadLittleMoreThanTheirSegmentsOfSource) {
  const FilmWorkspace workspace;
  workspace.generate_film({.video_options = "-c:v libx264 -preset superfast -qp 5 -g 300 -sc_threshold 0",
                           .audio_options = "-c:a ac3",
                           .video_filter = "noise=alls=9:allf=t",
                           .duration_s = 25});
  workspace.run_command("mkvmerge -q -o laced.mkv film.mkv && ffmpeg -v error -i film.mkv -c copy film.mp4");
  const std::vector renditions{RenditionId("audio-0-source"), source_rendition};
  for (const char* file_name : {"film.mkv", "laced.mkv", "film.mp4"}) {
    IndexedFilm film(workspace.get_path(file_name));
    RecordingReader reader(film.source);
    const auto encoder = film.backend->open_film(film.media, reader);
    const SegmentIndex second_point = film.media.info.timeline.get_seek_points().back();
    EncodeMonitor monitor;
    std::int64_t requested_size = 0;
    for (SegmentIndex index; index < second_point; ++index) {
      for (const SegmentIndex viewed : {index, second_point + index.value}) {
        EXPECT_TRUE(encoder->encode_segment(viewed, renditions, monitor) ==
                    film.open_encoder()->encode_segment(viewed, renditions, monitor));
        requested_size += count_bytes(std::exchange(reader.requested_bytes, {}));
      }
    }
    // Reading each segment from its keyframe would take five times the file.
    EXPECT_LT(requested_size, 1.7 * static_cast<double>(reader.get_size())) << file_name;
  }
}

TEST(AttachmentsTest, IndexingSkipsThem) {
  const FilmWorkspace workspace;
  workspace.generate_film({.duration_s = 3});
  workspace.run_command("truncate -s 20M font.ttf && mkvmerge -q -o fonts.mkv film.mkv --attach-file font.ttf");
  IndexedFilm film(workspace.get_path("fonts.mkv"));
  RecordingReader reader(film.source);
  build_media_index(reader);

  EXPECT_LT(count_bytes(reader.requested_bytes), 500'000);
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition)).size(), 72);
}

class LacedAudioTest : public testing::TestWithParam<std::string> {};

TEST_P(LacedAudioTest, ASeekPointReadsOnlyItsPredictedRangeAndItsAudioJoinsWithoutAClick) {
  const FilmWorkspace workspace;
  workspace.generate_film(
      {.video_options = "-c:v libx264 -preset veryfast -qp 15 -g 250 -sc_threshold 0 -force_key_frames 0,3.3,8.5,15.1",
       .audio_options = GetParam(),
       .video_filter = "noise=alls=9:allf=t",
       .duration_s = 18});
  workspace.run_command("mkvmerge -q -o laced.mkv film.mkv");
  for (const std::string name : {"film.mkv", "laced.mkv"}) {
    IndexedFilm film(workspace.get_path(name));
    ASSERT_EQ(film.media.info.timeline.get_seek_points().size(), 4);
    for (const SegmentIndex point : film.media.info.timeline.get_seek_points().subspan(1)) {
      RecordingReader reader(film.source);
      film.encode_segment(*film.backend->open_film(film.media, reader), point.value);
      const ByteRange predicted = film.media.segments[point.value].range;
      EXPECT_GE(reader.requested_bytes.begin()->begin, predicted.begin - BlockCache::block_size) << name << point.value;
      EXPECT_LT(predicted.size(), film.source.get_size() * 2.6 / 18) << name << point.value;
    }
    const std::vector<float> samples =
        workspace.decode_samples(film.join_segments(film.play_through_and_seek(), audio_rendition));
    // A tone is smooth, so a slip of one sample at a join would show in its second difference.
    const auto measure_curvature = [&samples](std::size_t begin, std::size_t end) {
      float peak = 0;
      for (std::size_t index = begin; index < end; ++index) {
        peak = std::max(peak, std::abs(samples[index + 1] - 2 * samples[index] + samples[index - 1]));
      }
      return peak;
    };
    for (const SegmentIndex point : film.media.info.timeline.get_seek_points().subspan(1)) {
      const auto join = static_cast<std::size_t>(48000 * film.media.info.timeline.get_segment_start_s(point));
      EXPECT_LT(measure_curvature(join - 3000, join + 20000), 1.5 * measure_curvature(join + 24000, join + 48000))
          << name << point.value;
    }
  }
}

TEST_P(LacedAudioTest, ASeekToTheJointOfTwoFilesReadsOnlyItsPredictedRange) {
  const FilmWorkspace workspace;
  workspace.generate_film({.video_options = "-c:v libx264 -preset veryfast -qp 15 -g 250 -sc_threshold 0",
                           .audio_options = GetParam(),
                           .video_filter = "noise=alls=9:allf=t",
                           .duration_s = 4.3});
  workspace.run_command("mkvmerge -q -o joined.mkv film.mkv + film.mkv");
  IndexedFilm film(workspace.get_path("joined.mkv"));
  const SegmentIndex joint = film.media.info.timeline.get_seek_points().back();
  RecordingReader reader(film.source);
  film.encode_segment(*film.backend->open_film(film.media, reader), joint.value);
  EXPECT_GT(reader.requested_bytes.begin()->begin, film.source.get_size() * 0.4);
}

INSTANTIATE_TEST_SUITE_P(Codecs, LacedAudioTest, testing::Values("-c:a ac3", "-c:a aac"));

}  // namespace
}  // namespace playhead
