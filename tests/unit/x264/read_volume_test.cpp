#include <gtest/gtest.h>

#include "media/container/indexer.hpp"
#include "support/recording_reader.hpp"
#include "unit/x264/test_film.hpp"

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

TEST(LacedAudioTest, ASeekToAKeyframeSkipsMostOfThePrecedingCluster) {
  const FilmWorkspace workspace;
  workspace.generate_film({.video_options = FilmRecipe().video_options + " -qp 5",
                           .audio_options = "-c:a ac3",
                           .video_filter = "noise=alls=9:allf=t"});
  workspace.run_command("mkvmerge -q -o laced.mkv film.mkv");
  IndexedFilm film(workspace.get_path("laced.mkv"));
  RecordingReader reader(film.source);
  film.encode_segment(*film.backend->open_film(film.media, reader), 2);

  const ByteRange cluster{film.media.segments[1].range.begin, film.media.segments[2].range.begin};
  EXPECT_TRUE(reader.read_bytes.contains(cluster.begin));
  EXPECT_GT(count_bytes(reader.requested_bytes.find_gaps(cluster)), cluster.size() * 2 / 3);
}

}  // namespace
}  // namespace playhead
