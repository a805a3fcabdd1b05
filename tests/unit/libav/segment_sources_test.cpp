#include <random>

#include <gtest/gtest.h>

#include "media/container/demux/block_cache.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

constexpr double film_duration_s = 30;

struct ContainerCase {
  std::string audio_options;
  /// Makes `file_name` from film.mkv.
  std::string mux_command;
  std::string file_name = "muxed.mkv";
};

std::string draw_keyframe_times() {
  std::mt19937 random(7);
  std::string times = "0";
  for (int time_ms = 0; (time_ms += 1000 + static_cast<int>(random() % 3000)) < 1000 * film_duration_s;) {
    times += fmt::format(",{}", time_ms / 1000.0);
  }
  return times;
}

class SegmentSourcesTest : public testing::TestWithParam<ContainerCase> {};

/// A read outside the predicted range can cost a seek another piece, which is fetched only after the first. So can a
/// range that is too large.
TEST_P(SegmentSourcesTest, EverySeekPointReadsItsPredictedRange) {
  const FilmWorkspace workspace;
  workspace.generate_film({.video_options = "-c:v libx264 -preset superfast -qp 20 -g 250 -sc_threshold 0 "
                                            "-force_key_frames " +
                                            draw_keyframe_times(),
                           .audio_options = GetParam().audio_options,
                           .video_filter = "noise=alls=9:allf=t",
                           .duration_s = film_duration_s});
  workspace.run_command(GetParam().mux_command);
  IndexedFilm film(workspace.get_path(GetParam().file_name));
  const double bytes_per_second = static_cast<double>(film.source.get_size()) / film_duration_s;
  const std::span<const SegmentIndex> points = film.media.info.timeline.get_seek_points();
  ASSERT_GE(points.size(), 10);

  for (const SegmentIndex point : points) {
    for (const RenditionId& rendition : {video_rendition, source_rendition}) {
      if (rendition == video_rendition && point.value % 3 != 0) {
        continue;
      }
      SCOPED_TRACE(fmt::format("segment {} of {}", point, rendition));
      RecordingReader reader(film.source);
      EncodeMonitor monitor;
      film.backend->open_film(film.media, reader)->encode_segment(point, {audio_rendition, rendition}, monitor);
      const ByteRange predicted = film.media.segments[point.value].range;
      EXPECT_GT(reader.requested_bytes.begin()->begin, predicted.begin - BlockCache::block_size);
      const std::int64_t read_end = std::prev(reader.read_bytes.end())->end;
      EXPECT_LT(read_end, predicted.end + 2 * BlockCache::block_size);
      EXPECT_LT(static_cast<double>(predicted.end - read_end) / bytes_per_second, 0.45);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Containers, SegmentSourcesTest,
    testing::Values(ContainerCase{"-c:a ac3", "mkvmerge -q -o muxed.mkv film.mkv"},
                    // Clusters then begin shortly before some keyframes.
                    ContainerCase{"-c:a ac3", "mkvmerge -q -o muxed.mkv --cluster-length 600ms film.mkv"},
                    ContainerCase{"-c:a libopus", "mkvmerge -q -o muxed.mkv film.mkv"},
                    ContainerCase{"-c:a flac -ar 48000", "mkvmerge -q -o muxed.mkv film.mkv"},
                    ContainerCase{"-c:a aac", "cp film.mkv muxed.mkv"},
                    ContainerCase{"-c:a ac3", "ffmpeg -v error -i film.mkv -c copy muxed.mp4", "muxed.mp4"}));

}  // namespace
}  // namespace playhead
