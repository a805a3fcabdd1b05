#include <bit>
#include <regex>
#include <sstream>

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "core/file.hpp"
#include "media/mp4_fragment.hpp"
#include "media/release/release_format.hpp"
#include "support/error_matchers.hpp"
#include "unit/libav/film_mutations.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Not;

const std::string hdr_hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:scenecut=0:keyint=61";
const std::string static_metadata =
    ":master-display='G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,50)':max-cll='1000,400'";
// FFmpeg 7 ignores the output options -color_primaries and -color_trc.
const std::string pq_labels = " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084";
const std::string hlg_labels = " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=arib-std-b67";
const std::string enhancement_layer_unit = "\x7E\x01 a stand-in for the enhancement layer";

std::string format_bits(std::uint32_t value, int count) { return fmt::format("{:0{}b}", value, count); }

std::string format_golomb_code(std::uint32_t value) {
  return format_bits(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
}

std::string pack_padded_bits(std::string bits) { return pack_bits(bits.append(-bits.size() % 8, '0')); }

/// Adds a start code and emulation prevention.
std::string encode_unit(std::string_view unit) {
  std::string stream = "\0\0\0\1"s;
  for (const char byte : unit) {
    stream += (stream.ends_with("\0\0"s) && static_cast<unsigned char>(byte) <= 3 ? "\3"s : ""s) + byte;
  }
  return stream;
}

/// Returns an SEI unit of SMPTE ST 2094-40 whose luminances depend on `frame_number`.
std::string make_hdr10_plus_unit(int frame_number) {
  const std::string luminance = format_bits(5000 + frame_number, 17);
  const std::string payload =
      "\xB5\0\x3C\0\1\4\1"s + pack_padded_bits("01" + format_bits(400, 27) + "0" + luminance + luminance + luminance +
                                               luminance + std::string(4 + 10 + 3, '0'));
  return "\x4E\1\4" + encode_integer<1>(payload.size()) + payload + "\x80";
}

/// Returns a reference processing unit with linear curves whose offsets depend on `frame_number`. Its checksum is
/// wrong.
std::string make_dolby_vision_unit(int profile, int frame_number) {
  // Profile 5 has `vdr_rpu_profile` 0, and a base layer with the full range.
  std::string bits = "000010" + format_bits(18, 11) + (profile == 5 ? "00000000" : "00010000") + "1000" +
                     format_golomb_code(23) + (profile == 5 ? "011" : "010") + format_golomb_code(2) +
                     format_golomb_code(2) + format_golomb_code(4) + "000001" + "10111";
  for (int component = 0; component < 3; ++component) {
    bits += "1" + format_bits(0, 10) + format_bits(1023, 10);
  }
  bits += "11";
  for (int component = 0; component < 3; ++component) {
    bits += "110" + ("1" + format_bits(frame_number, 23)) + ("010" + format_bits(0, 23));
  }
  // The colour metadata is zero but for the bit depth, and has no extension.
  bits += "111" + std::string(464, '0') + format_bits(12, 5) + std::string(40, '0') + "1";
  return "\x7C\1\x19" + pack_padded_bits(bits) + "\1\2\3\4\x80";
}

struct HdrKind {
  std::string name;
  std::string options;
  VideoRange range = VideoRange::pq;
  /// Regular expressions.
  std::string codecs = "hvc1.2.4.L[0-9]+.90";
  std::string supplemental_codecs;
  /// What FFmpeg must report about the frames of the file, and so of `source`.
  std::string side_data;
  bool has_hdr10_plus = false;
  int dolby_vision_profile = 0;
  int compatibility_id = 0;
  bool has_dolby_vision_record = true;
};

void PrintTo(const HdrKind& kind, std::ostream* stream) { *stream << kind.name; }

const std::string hdr10 = hdr_hevc + static_metadata + pq_labels;
const std::vector<HdrKind> hdr_kinds{
    {.name = "Hdr10", .options = hdr10, .side_data = "max_content=1000"},
    {.name = "Hlg", .options = hdr_hevc + hlg_labels, .range = VideoRange::hlg, .side_data = "arib-std-b67"},
    {.name = "Hdr10Plus",
     .options = hdr10,
     .supplemental_codecs = "hvc1.2.4.L[0-9]+.90/cdm4",
     .side_data = "maxscl=5100/",
     .has_hdr10_plus = true},
    {.name = "DolbyVision5",
     .options = hdr_hevc + " -color_range pc",
     .codecs = "dvh1.05.06",
     .side_data = "poly_coef=100 ",
     .dolby_vision_profile = 5},
    {.name = "DolbyVision5WithoutRecord",
     .options = hdr_hevc + " -color_range pc",
     .codecs = "dvh1.05.01",
     .side_data = "poly_coef=100 ",
     .dolby_vision_profile = 5,
     .has_dolby_vision_record = false},
    {.name = "DolbyVision8WithSdr",
     .options = hdr_hevc + " -colorspace bt709 -vf setparams=color_primaries=bt709:color_trc=bt709",
     .range = VideoRange::sdr,
     .supplemental_codecs = "dvh1.08.06/db2g",
     .side_data = "poly_coef=100 ",
     .dolby_vision_profile = 8,
     .compatibility_id = 2},
    {.name = "DolbyVision8WithHdr10Plus",
     .options = hdr10,
     .supplemental_codecs = "dvh1.08.06/db1p",
     .side_data = "poly_coef=100 ",
     .has_hdr10_plus = true,
     .dolby_vision_profile = 8,
     .compatibility_id = 1},
    {.name = "DolbyVision8WithHlg",
     .options = hdr_hevc + hlg_labels,
     .range = VideoRange::hlg,
     .supplemental_codecs = "dvh1.08.06/db4h",
     .side_data = "poly_coef=100 ",
     .dolby_vision_profile = 8,
     .compatibility_id = 4},
    {.name = "Av1",
     .options = "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 61" + pq_labels,
     .codecs = "av01.0.0[0-9]M.10.0.110.09.16.09.0",
     .side_data = "smpte2084"},
    {.name = "Vp9",
     .options = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 61" + hlg_labels,
     .range = VideoRange::hlg,
     .codecs = "vp09.02.30.10.01.09.18.09.00",
     .side_data = "arib-std-b67"},
};

class HdrFilmTest : public testing::Test {
 protected:
  /// Writes film.mp4 and film.mkv.
  void generate_films(const HdrKind& kind) const {
    const std::string encode = "ffmpeg -v error -f lavfi -i testsrc2=s=128x72:r=24:d=7 -pix_fmt yuv420p10le ";
    if (kind.has_hdr10_plus || kind.dolby_vision_profile != 0) {
      // FFmpeg cannot restore the presentation times of an elementary stream with B-frames.
      workspace.run_command(encode + std::regex_replace(kind.options, std::regex("keyint"), "bframes=0:keyint") +
                            " plain.hevc");
      write_file(workspace.get_path("film.hevc"), add_dynamic_metadata(kind));
      workspace.run_command("ffmpeg -v error -r 24 -i film.hevc -c copy film.mp4");
    } else {
      workspace.run_command(encode + kind.options + " film.mp4");
    }
    if (kind.dolby_vision_profile != 0 && kind.has_dolby_vision_record) {
      add_dolby_vision_record(kind);
    }
    workspace.run_command("ffmpeg -v error -i film.mp4 -c copy film.mkv");
  }

  static std::vector<RenditionBytes> remux_film(IndexedFilm& film) {
    std::vector<RenditionBytes> segments;
    EncodeMonitor monitor;
    const auto encoder = film.open_encoder();
    for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
      segments.push_back(encoder->encode_segment(index, {source_rendition}, monitor));
    }
    return segments;
  }

  /// Returns the checksum, the colour labels and the HDR side data of each frame.
  std::vector<std::string> describe_frames(const std::string& file_name) const {
    const std::string report = workspace.run_command(
        "ffprobe -v fatal -show_entries frame=color_range,color_space,color_primaries,color_transfer:frame_side_data " +
        file_name + R"( | grep -v '^\[/\?SIDE_DATA\|User Data' | tr '\n' ' ')");
    std::istringstream checksums(workspace.run_command("ffmpeg -v fatal -i " + file_name +
                                                       " -fps_mode passthrough -f framemd5 - | sed -n 's/^0,.*,//p'"));
    std::vector<std::string> frames;
    for (std::size_t begin = 0, end = 0; (end = report.find("[/FRAME] ", begin)) != std::string::npos;
         begin = end + 9) {
      checksums >> frames.emplace_back();
      frames.back() += report.substr(begin, end - begin);
    }
    return frames;
  }

  std::vector<std::string> describe_output(const std::string& mp4) const {
    write_file(workspace.get_path("output.mp4"), mp4);
    return describe_frames("output.mp4");
  }

  std::string probe_stream(const std::string& file_name) const {
    return workspace.run_command("ffprobe -v fatal -show_entries stream=codec_tag_string:stream_side_data " +
                                 file_name);
  }

  void add_dolby_vision_record(const HdrKind& kind) const {
    constexpr int level = 6;
    const int flags = kind.dolby_vision_profile == 7 ? 0b111 : 0b101;
    const std::string box =
        encode_box(kind.dolby_vision_profile < 8 ? "dvcC" : "dvvC",
                   "\1\0"s + encode_integer<2>(kind.dolby_vision_profile << 9 | level << 3 | flags) +
                       encode_integer<1>(kind.compatibility_id << 4) + std::string(19, '\0'));
    std::string content = read_file(workspace.get_path("film.mp4"));
    for (const char* type : {"moov", "trak", "mdia", "minf", "stbl", "stsd", "hev1"}) {
      const std::size_t offset = content.rfind(type) - 4;
      content.replace(offset, 4, encode_integer<4>(parse_integer<4>(content, offset) + box.size()));
    }
    write_file(workspace.get_path("film.mp4"), content.insert(content.rfind("hvcC") - 4, box));
  }

  FilmWorkspace workspace;

 private:
  std::string add_dynamic_metadata(const HdrKind& kind) const {
    const std::string plain = read_file(workspace.get_path("plain.hevc"));
    std::string stream;
    int frame_number = 0;
    for (std::size_t begin = plain.find("\0\0\1"s), end = 0; begin < plain.size(); begin = end) {
      end = plain.find("\0\0\1"s, begin + 3);
      const bool is_slice = (plain[begin + 3] >> 1 & 63) < 32;
      stream += is_slice && kind.has_hdr10_plus ? encode_unit(make_hdr10_plus_unit(frame_number)) : "";
      stream += plain.substr(begin, end - begin);
      stream += is_slice && kind.dolby_vision_profile == 7 ? encode_unit(enhancement_layer_unit) : "";
      stream += is_slice && kind.dolby_vision_profile != 0
                    ? encode_unit(make_dolby_vision_unit(kind.dolby_vision_profile, frame_number))
                    : "";
      frame_number += is_slice ? 1 : 0;
    }
    return stream;
  }
};

class HdrSourceTest : public HdrFilmTest, public testing::WithParamInterface<HdrKind> {};

TEST_P(HdrSourceTest, DecodesToTheFramesAndTheSideDataOfTheFileFromEverySeekPoint) {
  const HdrKind& kind = GetParam();
  generate_films(kind);
  for (const std::string file_name : {"film.mp4", "film.mkv"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    const Rendition& rendition = film.media.info.get_rendition(source_rendition);
    EXPECT_EQ(rendition.video_range, kind.range);
    EXPECT_THAT(rendition.codecs, testing::MatchesRegex(kind.codecs));
    EXPECT_THAT(rendition.supplemental_codecs, testing::MatchesRegex(kind.supplemental_codecs));

    const std::vector<std::string> expected = describe_frames(file_name);
    ASSERT_EQ(expected.size(), 7 * 24);
    ASSERT_THAT(expected, testing::Contains(HasSubstr(kind.side_data)));
    const std::vector<RenditionBytes> segments = remux_film(film);
    const Timeline& timeline = film.media.info.timeline;
    ASSERT_EQ(timeline.get_seek_points().size(), 3);
    for (const SegmentIndex point : timeline.get_seek_points()) {
      EXPECT_EQ(describe_output(film.join_segments({segments.begin() + point.value, segments.end()}, source_rendition)),
                std::vector(expected.begin() + timeline.get_first_frame(point), expected.end()))
          << point.value;
    }
    const std::string stream = probe_stream("output.mp4");
    EXPECT_THAT(stream, HasSubstr("codec_tag_string=" + rendition.codecs.substr(0, 4)));
    EXPECT_EQ(stream.find(fmt::format("dv_profile={}", kind.dolby_vision_profile)) != std::string::npos,
              kind.dolby_vision_profile != 0);
    EXPECT_EQ(stream.find("red_x=34000/50000") != std::string::npos, kind.options == hdr10);
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, HdrSourceTest, testing::ValuesIn(hdr_kinds), testing::PrintToStringParamName());

TEST_F(HdrFilmTest, DolbyVision7IsItsBaseLayer) {
  generate_films({.options = hdr10, .dolby_vision_profile = 7, .compatibility_id = 6});
  ASSERT_THAT(read_file(workspace.get_path("film.mkv")), HasSubstr(enhancement_layer_unit));
  IndexedFilm film(workspace.get_path("film.mkv"));
  const Rendition& rendition = film.media.info.get_rendition(source_rendition);
  EXPECT_EQ(rendition.video_range, VideoRange::pq);
  EXPECT_EQ(rendition.supplemental_codecs, "");

  const std::vector<RenditionBytes> segments = remux_film(film);
  EXPECT_THAT(film.join_segments(segments, source_rendition), Not(HasSubstr(enhancement_layer_unit)));
  const std::vector<std::string> expected = describe_frames("plain.hevc");
  const Timeline& timeline = film.media.info.timeline;
  ASSERT_EQ(timeline.get_seek_points().size(), 3);
  for (const SegmentIndex point : timeline.get_seek_points()) {
    EXPECT_EQ(describe_output(film.join_segments({segments.begin() + point.value, segments.end()}, source_rendition)),
              std::vector(expected.begin() + timeline.get_first_frame(point), expected.end()))
        << point.value;
  }
  EXPECT_THAT(probe_stream("output.mp4"), Not(HasSubstr("dv_profile")));
}

TEST_F(HdrFilmTest, DolbyVision5RefusesOnlyTranscodes) {
  generate_films({.options = hdr_hevc, .dolby_vision_profile = 5});
  const FilmInfo info = IndexedFilm(workspace.get_path("film.mkv")).media.info;
  EXPECT_THAT(info.renditions, testing::ElementsAre(testing::Field(&Rendition::id, source_rendition)));
  EXPECT_THAT(info.transcode_refusal, HasSubstr("Dolby Vision profile 5"));

  // A file without an index has no `source`.
  workspace.run_command("ffmpeg -v error -i film.mp4 -c copy -live 1 unindexed.mkv");
  IndexedFilm film(workspace.get_path("unindexed.mkv"));
  EncodeMonitor monitor;
  EXPECT_THAT([&] { film.encode_segment(*film.open_encoder(), 0); }, throws_error(ErrorCode::unsupported_media));
  EXPECT_THAT([&] { film.open_encoder()->make_poster(monitor); }, throws_error(ErrorCode::unsupported_media));
}

TEST_F(HdrFilmTest, ARecordThatAConversionHasKeptIsIgnored) {
  generate_films({.options = hdr_hevc});
  add_dolby_vision_record({.dolby_vision_profile = 5});
  // FFmpeg 5 copies the record to each output.
  workspace.run_command(
      "ffmpeg -v error -i film.mp4 -pix_fmt yuv420p -c:v libx264 -preset veryfast -g 48 h264.mkv "
      "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 48 av1.mkv");
  for (const char* file_name : {"film.mp4", "h264.mkv", "av1.mkv"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    ASSERT_EQ(film.media.info.transcode_refusal, "");
    EXPECT_EQ(describe_release(film.media.info).hdr, "");
    EXPECT_TRUE(film.encode_segment(*film.open_encoder(), 0).contains(video_rendition));
    EXPECT_THAT(film.join_segments(remux_film(film), source_rendition), Not(HasSubstr("dvcC")));
  }
}

TEST_F(HdrFilmTest, WithoutARecordOnlyDolbyVision5RefusesTranscodes) {
  for (const int profile : {5, 7, 8}) {
    workspace.run_command("rm -f film.* plain.hevc");
    generate_films({.options = profile == 5 ? hdr_hevc : hdr10,
                    .dolby_vision_profile = profile,
                    .has_dolby_vision_record = false});
    workspace.run_command("ffmpeg -v error -i film.mp4 -c copy film.ts");
    for (const char* file_name : {"film.mp4", "film.mkv", "film.ts", "film.hevc"}) {
      EXPECT_EQ(IndexedFilm(workspace.get_path(file_name)).media.info.transcode_refusal.empty(), profile != 5)
          << profile << ' ' << file_name;
    }
  }
}

TEST_F(HdrFilmTest, ReleaseWithoutSourceIsLabelledWithItsHdrFormat) {
  const std::vector<std::pair<HdrKind, std::string>> cases{
      {{.options = hdr_hevc}, ""},
      {{.options = hdr10}, "HDR10"},
      {{.options = hdr_hevc + hlg_labels}, "HLG"},
      {{.options = hdr_hevc, .dolby_vision_profile = 5, .has_dolby_vision_record = false}, "Dolby Vision"}};
  for (const auto& [kind, expected] : cases) {
    workspace.run_command("rm -f film.* plain.hevc");
    generate_films(kind);
    // Only the bitstream of `uncued.mkv` has colour labels.
    workspace.run_command(
        "ffmpeg -v error -i film.mp4 -c copy film.ts && mkvmerge -q -o uncued.mkv --no-cues "
        "--colour-transfer-characteristics 0:2 film.ts");
    for (const char* file_name : {"film.ts", "uncued.mkv"}) {
      const FilmInfo info = IndexedFilm(workspace.get_path(file_name)).media.info;
      ASSERT_EQ(info.find_rendition(source_rendition), nullptr) << file_name;
      EXPECT_EQ(describe_release(Json(info).get<FilmInfo>()).hdr, expected) << file_name;
    }
  }
}

TEST_F(HdrFilmTest, LabelsAndMetadataThatOnlyTheContainerHasAreKept) {
  generate_films({.options = hdr_hevc});
  workspace.run_command(
      "mkvmerge -q -o labelled.mkv --colour-matrix-coefficients 0:9 --colour-primaries 0:9 "
      "--colour-transfer-characteristics 0:16 --max-content-light 0:900 --max-frame-light 0:300 "
      "--chromaticity-coordinates 0:0.68,0.32,0.265,0.69,0.15,0.06 --white-colour-coordinates 0:0.3127,0.329 "
      "--max-luminance 0:1000 --min-luminance 0:0.005 film.mkv");
  IndexedFilm film(workspace.get_path("labelled.mkv"));
  EXPECT_EQ(film.media.info.get_rendition(source_rendition).video_range, VideoRange::pq);
  EXPECT_THAT(describe_output(film.join_segments(remux_film(film), source_rendition)).at(0),
              HasSubstr("color_space=bt2020nc color_primaries=bt2020 color_transfer=smpte2084"));
  EXPECT_THAT(probe_stream("output.mp4"), testing::AllOf(HasSubstr("max_content=900"), HasSubstr("green_y=34500/50000"),
                                                         HasSubstr("max_luminance=10000000/10000")));

  // The ladder tone-maps it like the same frames with labels in the bitstream.
  workspace.run_command(
      "ffmpeg -v error -i film.mkv -c copy -bsf:v hevc_metadata=transfer_characteristics=16 in_band.mkv");
  IndexedFilm relabelled(workspace.get_path("in_band.mkv"));
  EXPECT_TRUE(film.encode_segment(*film.open_encoder(), 0) == relabelled.encode_segment(*relabelled.open_encoder(), 0));
}

}  // namespace
}  // namespace playhead
