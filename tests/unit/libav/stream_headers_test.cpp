#include <set>

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/film_mutations.hpp"
#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

class StreamHeadersTest : public testing::Test {
 protected:
  /// Returns an elementary stream with a keyframe every second and its headers at the first only.
  std::string encode_part(const std::string& format, const std::string& options, int first_header_type,
                          int header_type_count, double duration_s = 4) const {
    using namespace std::string_view_literals;
    const std::string stream = read_file(workspace.generate_film(
        {"part", fmt::format("{} -g 24 -bf 0 -f {}", options, format), "-an", "24", "null", duration_s}));
    const int type_shift = format == "hevc" ? 1 : 0;
    const int type_mask = format == "h264" ? 31 : 255;
    std::string output;
    std::set<int> types;
    for (std::size_t begin = stream.find("\0\0\1"sv), end = 0; begin < stream.size(); begin = end) {
      end = stream.find("\0\0\1"sv, begin + 3);
      const int type = (static_cast<std::uint8_t>(stream[begin + 3]) & type_mask) >> type_shift;
      if (types.insert(type).second || type < first_header_type || type >= first_header_type + header_type_count) {
        output += stream.substr(begin, end - begin);
      }
    }
    return output;
  }

  /// Writes film.mp4, whose middle part has other parameter sets than its header.
  void write_joined_film(const std::string& format, const std::string& outer_options,
                         const std::string& middle_options) const {
    const auto [first_type, type_count] = format == "hevc" ? std::pair(32, 3) : std::pair(7, 2);
    const std::string outer = encode_part(format, outer_options, first_type, type_count);
    write_file(workspace.get_path("joined"),
               outer + encode_part(format, middle_options, first_type, type_count) + outer);
    workspace.run_command(fmt::format("ffmpeg -v error -y -r 24 -f {} -i joined -c copy film.mp4", format));
  }

  /// Appends a `free` box, so that indexing does not read the whole MP4 file.
  void enlarge_file(const std::string& file_name) const {
    constexpr std::int64_t box_size = 70 << 20;
    const std::string film = read_file(workspace.get_path(file_name));
    write_file(workspace.get_path(file_name), film + encode_integer<4>(box_size) + "free");
    std::filesystem::resize_file(workspace.get_path(file_name), film.size() + box_size);
  }

  void expect_decodable_seek_points() const {
    IndexedFilm film(workspace.get_path("film.mp4"));
    const Timeline& timeline = film.media.info.timeline;
    const auto list_checksums = [this](const std::string& mp4) {
      write_file(workspace.get_path("output.mp4"), mp4);
      return workspace.run_command("ffmpeg -v fatal -i output.mp4 -f framecrc - | sed -n 's/^0,.*,//p'");
    };
    const std::string expected = list_checksums(read_file(workspace.get_path("film.mp4")));
    const std::size_t line_size = expected.find('\n') + 1;
    ASSERT_GE(timeline.get_seek_points().size(), 6);
    std::vector<std::int64_t> wrong_indexes;
    for (const SegmentIndex point : timeline.get_seek_points()) {
      EncodeMonitor monitor;
      const RenditionBytes segment = film.open_encoder()->encode_segment(point, {source_rendition}, monitor);
      if (list_checksums(film.join_segments({segment}, source_rendition)).substr(0, line_size) !=
          expected.substr(timeline.get_first_frame(point) * line_size, line_size)) {
        wrong_indexes.push_back(point.value);
      }
    }
    EXPECT_THAT(wrong_indexes, testing::IsEmpty());
    // Playback verifies the headers less often than seeks do.
    const auto encoder = film.open_encoder();
    EncodeMonitor monitor;
    for (SegmentIndex index; index < timeline.get_end(); ++index) {
      EXPECT_TRUE(encoder->encode_segment(index, {source_rendition}, monitor) ==
                  film.open_encoder()->encode_segment(index, {source_rendition}, monitor))
          << index.value;
    }
  }

  FilmWorkspace workspace;
};

const std::string x264_options = "-c:v libx264 -preset veryfast -sc_threshold 0 ";
const std::string x265_options = "-c:v libx265 -preset ultrafast -x265-params log-level=none:open-gop=0:pools=2";

TEST_F(StreamHeadersTest, ParameterSetsThatAreSentOnceApplyAfterASeek) {
  // With CAVLC, a wrong `pic_init_qp` causes no decoding error.
  write_joined_film("h264", x264_options + "-coder 0 -crf 18", x264_options + "-coder 0 -crf 30");
  expect_straight_pictures(workspace, "film.mp4");
  expect_decodable_seek_points();
  workspace.run_command("ffmpeg -v error -i film.mp4 -c copy film.mkv");
  expect_straight_pictures(workspace, "film.mkv");
}

TEST_F(StreamHeadersTest, HevcParameterSetsThatAreSentOnceApplyAfterASeek) {
  write_joined_film("hevc", x265_options, x265_options + ":ctu=16:signhide=1");
  expect_straight_pictures(workspace, "film.mp4");
  expect_decodable_seek_points();
}

TEST_F(StreamHeadersTest, ParameterSetsAreSearchedForInALargeFile) {
  write_joined_film("h264", x264_options + "-crf 18", x264_options + "-crf 30");
  enlarge_file("film.mp4");
  expect_straight_pictures(workspace, "film.mp4");
  expect_decodable_seek_points();
}

TEST_F(StreamHeadersTest, ParameterSetsThatCauseNoErrorApplyInALargeFileAfterAScan) {
  write_joined_film("h264", x264_options + "-coder 0 -crf 18", x264_options + "-coder 0 -crf 30");
  enlarge_file("film.mp4");
  expect_straight_pictures(workspace, "film.mp4", true);
}

TEST_F(StreamHeadersTest, ParameterSetsAreSearchedForIfOnlyTheHeaderHasTheFirst) {
  write_joined_film("h264", x264_options + "-crf 18", x264_options + "-crf 30");
  workspace.run_command(
      "ffmpeg -v error -i film.mp4 -c copy -frames 96 -bsf:v 'filter_units=remove_types=7|8' first.mp4 && "
      "ffmpeg -v error -ss 4 -i film.mp4 -c copy second.mp4 && printf 'file first.mp4\\nfile second.mp4\\n' > list.txt "
      "&& "
      "ffmpeg -v error -f concat -auto_convert 0 -i list.txt -c copy -y film.mp4");
  expect_straight_pictures(workspace, "film.mp4");
  expect_decodable_seek_points();
}

TEST_F(StreamHeadersTest, ARecoveryPointDoesNotStartASearch) {
  const std::string stream = encode_part("h264", x264_options + "-qp 10 -intra-refresh 1", 7, 2, 40);
  write_file(workspace.get_path("film.h264"), stream);
  workspace.run_command("ffmpeg -v error -r 24 -i film.h264 -c copy film.mp4");
  enlarge_file("film.mp4");
  IndexedFilm film(workspace.get_path("film.mp4"));
  RecordingReader reader(film.source);
  film.encode_segment(*film.backend->open_film(film.media, reader), 17);
  EXPECT_LT(count_bytes(reader.requested_bytes), stream.size() / 5);
}

TEST_F(StreamHeadersTest, AnMpeg1SequenceHeaderThatIsSentOnceAppliesAfterASeek) {
  constexpr int sequence_header_type = 0xB3;
  const std::string matrix_options =
      fmt::format("-q:v 4 -inter_matrix {0} -intra_matrix 8,{1}", fmt::join(std::vector(64, 4), ","),
                  fmt::join(std::vector(63, 4), ","));
  write_file(workspace.get_path("film.m1v"), encode_part("mpeg1video", "-q:v 4", sequence_header_type, 1) +
                                                 encode_part("mpeg1video", matrix_options, sequence_header_type, 1));
  workspace.run_command("ffmpeg -v error -r 24 -i film.m1v -c copy film.avi");
  expect_straight_pictures(workspace, "film.avi");
}

TEST_F(StreamHeadersTest, TheVersionOfX264AppliesAfterASeek) {
  std::string film = read_file(workspace.generate_film({.file_name = "film.mp4",
                                                        .video_options = x264_options + "-qp 0 -g 48",
                                                        .audio_options = "-an",
                                                        .video_filter = "gblur,loop=-1:1,trim=duration=4"}));
  // FFmpeg predicts lossless 8x8 blocks as x264 did before version 151, if the first frame names such a version.
  film.replace(film.find("x264 - core "), 15, "x264 - core 138");
  write_file(workspace.get_path("film.mp4"), film);
  enlarge_file("film.mp4");
  IndexedFilm indexed(workspace.get_path("film.mp4"));
  const std::vector<RenditionBytes> segments = indexed.play_through_and_seek();
  // The picture stands still, so both keyframe intervals must give the same frames.
  const auto hash_frames = [&](int index) {
    return workspace.decode_output(indexed.join_segments({segments.at(index)}, video_rendition), "-f md5");
  };
  EXPECT_EQ(hash_frames(1), hash_frames(0));
}

TEST_F(StreamHeadersTest, NewFlvSequenceHeadersApplyAfterASeek) {
  constexpr std::size_t file_header_size = 13;
  constexpr int script_tag_type = 18;
  std::string film;
  for (const int part : {0, 1}) {
    const std::string data = read_file(workspace.generate_film(
        {"part.flv", fmt::format("{} -g 24 -bf 0 -output_ts_offset {}", x264_options, 6 * part),
         part == 0 ? "-c:a aac" : "-c:a aac -ar 32000 -ac 2", "24", part == 0 ? "null" : "scale=480:270", 6}));
    film += part == 0 ? data.substr(0, file_header_size) : "";
    for (std::string_view tags = std::string_view(data).substr(file_header_size); !tags.empty();) {
      const std::string_view tag = tags.substr(0, 15 + (parse_integer<4>(tags) & 0xFFFFFF));
      film += tag[0] == script_tag_type ? "" : tag;
      tags.remove_prefix(tag.size());
    }
  }
  write_file(workspace.get_path("film.flv"), film);
  expect_straight_pictures(workspace, "film.flv");
  expect_continuous_sound(workspace, "film.flv");
}

TEST_F(StreamHeadersTest, APaletteAppliesAfterASeek) {
  for (const auto& [file_name, codec] :
       {std::pair("film.mov", "smc"), {"film.avi", "rawvideo"}, {"film.mkv", "smc"}, {"large.mov", "smc"}}) {
    SCOPED_TRACE(file_name);
    workspace.generate_film({file_name, fmt::format("-c:v {} -pix_fmt pal8 -g 24", codec), "-an", "24", "null", 5});
    if (file_name == std::string_view("large.mov")) {
      enlarge_file(file_name);
    }
    expect_straight_pictures(workspace, file_name);
  }
}

constexpr const char* side_channel_options = "-c:a aac -af 'pan=5.1(side)|FL=c0|FR=c0'";

TEST_F(StreamHeadersTest, AProgramConfigElementThatIsSentOnceAppliesAfterASeek) {
  for (const char* muxer_options : {"", " -muxrate 5M"}) {
    workspace.generate_film(
        {.file_name = "film.ts", .audio_options = std::string(side_channel_options) + muxer_options});
    expect_continuous_sound(workspace, "film.ts");
  }
}

TEST_F(StreamHeadersTest, AProgramConfigElementIsSearchedForInALargeFile) {
  workspace.generate_film({.file_name = "stereo.aac", .video_options = "-vn", .duration_s = 5});
  workspace.generate_film({.file_name = "surround.aac", .video_options = "-vn", .audio_options = side_channel_options});
  workspace.generate_film({.file_name = "film.ts",
                           .audio_options = "-map 0 -map 2 -c:a copy -muxrate 5M",
                           .duration_s = 14,
                           .extra_inputs = "-i 'concat:stereo.aac|surround.aac'"});
  expect_continuous_sound(workspace, "film.ts");
}

TEST_F(StreamHeadersTest, TheSecondSampleEntryOfMp4AudioAppliesInEverySegment) {
  for (const int channel_count : {2, 6}) {
    workspace.generate_film({.file_name = fmt::format("{}.m4a", channel_count),
                             .video_options = "-vn",
                             .audio_options = fmt::format("-c:a aac -ac {}", channel_count),
                             .duration_s = 5});
  }
  workspace.run_command(
      "printf 'file 2.m4a\\nfile 6.m4a\\n' > list.txt && ffmpeg -v error -f concat -i list.txt -c copy joined.m4a");
  workspace.generate_film({.file_name = "film.mp4",
                           .audio_options = "-map 2 -map 0 -c:a copy",
                           .duration_s = 10,
                           .extra_inputs = "-i joined.m4a"});
  add_sample_entry(workspace, "film.mp4", "6.m4a", "a", std::ssize(list_packets(workspace, "2.m4a", "a")));
  expect_continuous_sound(workspace, "film.mp4");
  enlarge_file("film.mp4");
  expect_continuous_sound(workspace, "film.mp4");
}

TEST_F(StreamHeadersTest, AFailedReadDoesNotHideTheSecondSampleEntryOfMp4Video) {
  for (const std::string profile : {"high", "baseline"}) {
    workspace.generate_film({profile + ".mp4", fmt::format("{} -g 48 -bf 0 -qp 4 -profile:v {}", x264_options, profile),
                             "-an", "24", "noise=alls=9", 4});
  }
  workspace.run_command(
      "printf 'file high.mp4\\nfile baseline.mp4\\n' > list.txt && "
      "ffmpeg -v error -f concat -auto_convert 0 -i list.txt -c copy film.mp4");
  add_sample_entry(workspace, "film.mp4", "baseline.mp4", "v", 96);
  enlarge_file("film.mp4");
  IndexedFilm film(workspace.get_path("film.mp4"));
  RecordingReader reader(film.source);
  int read_count = 0;
  reader.get_read_limit = [&read_count] {
    return ++read_count == 2 ? throw Error(ErrorCode::cancelled, "cancelled by the test") : SIZE_MAX;
  };
  const auto encoder = film.backend->open_film(film.media, reader);
  EXPECT_THROW(film.encode_segment(*encoder, 3), Error);
  EXPECT_TRUE(film.encode_segment(*encoder, 3) == film.encode_segment(*film.open_encoder(), 3));
}

TEST_F(StreamHeadersTest, LpcmBlocksThatSpanPacketsAreDecoded) {
  for (const char* options : {"-ac 1", "-ac 2", "-ac 2 -af aformat=s16", "-af 'pan=stereo|FL=c0'"}) {
    SCOPED_TRACE(options);
    workspace.generate_film(
        {"film.vob", "-c:v mpeg2video -q:v 4", fmt::format("-c:a pcm_dvd -sample_fmt s32 {} -f dvd", options)});
    expect_straight_decode(workspace, "film.vob");
  }
}

}  // namespace
}  // namespace playhead
