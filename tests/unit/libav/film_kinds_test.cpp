#include <numeric>
#include <random>

#include <gtest/gtest.h>

extern "C" {
#include <libavutil/cpu.h>
}

#include "support/recording_reader.hpp"
#include "unit/libav/request_order.hpp"

namespace playhead {
namespace {

constexpr double sample_rate = 48000;

struct FilmKind {
  std::string name;
  FilmRecipe recipe;
  double expected_frame_rate = 24;
  int expected_frame_count = 216;
  /// Returns the source frame that an output frame shows.
  int (*get_expected_barcode)(int) = [](int index) { return index; };
  /// A shell command that rewrites the generated file.
  std::string rewrite_command = "true";
};

void PrintTo(const FilmKind& kind, std::ostream* stream) { *stream << kind.name; }

const std::string h264 = FilmRecipe().video_options;
const std::string h264_irregular = "-c:v libx264 -preset veryfast -g 999 -sc_threshold 0 -force_key_frames 1.3,2.04,12";
const std::string h264_open_gop =
    "-c:v libx264 -preset veryfast -x264-params open-gop=1:keyint=49:scenecut=0:b-adapt=0:bframes=4";
const std::string hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2:keyint=50:scenecut=0";
const std::string vp9 = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 96";
const std::string mpeg4 = "-c:v mpeg4 -q:v 4 -bf 2 -g 50";
const std::string mpeg2 = "-c:v mpeg2video -q:v 4 -bf 2 -g 15";
const std::string hdr = hevc + " -pix_fmt yuv420p10le -color_primaries bt2020 -colorspace bt2020nc -color_trc ";

/// Keeps every third frame from 2 s to 4 s, and none from then to 6.5 s.
const std::string variable_rate_filter = "select='lt(n,48)+lt(n,96)*not(mod(n,3))+gte(n,156)'";
int get_variable_rate_barcode(int index) { return index < 48 || index >= 156 ? index : std::min(index, 95) / 3 * 3; }
int get_halved_barcode(int index) { return 2 * index; }

const std::vector<FilmKind> film_kinds{
    {"Matroska", {}},
    {"MatroskaWithoutAudio", {"film.mkv", h264, "-an"}},
    {"MatroskaWithoutIndex", {"film.mkv", h264 + " -live 1"}},
    {"MatroskaOpenGopDts", {"film.mkv", h264_open_gop, "-c:a dca -strict -2  -ac 6"}},
    {"MatroskaTenSecondGopFlac71",
     {.video_options = h264_irregular, .audio_options = "-c:a flac -ac 8", .duration_s = 13},
     24,
     312},
    {"MatroskaNtscFilmRateAac44100", {"film.mkv", h264, "-c:a aac -ar 44100 -ac 2", "24000/1001"}, 24000 / 1001.0},
    {"MatroskaHevc10BitEac3", {"film.mkv", hevc + " -pix_fmt yuv420p10le", "-c:a eac3 -ac 6"}},
    {"MatroskaLoudFlac", {"film.mkv", h264, "-c:a flac -af aformat=cl=stereo,volume=3"}},
    {"MatroskaPq", {"film.mkv", hdr + "smpte2084", "-c:a aac", "24", "setparams=color_trc=smpte2084"}},
    {"MatroskaStartTime", {"film.mkv", h264 + " -output_ts_offset 600.3"}},
    {"MatroskaVariableRate",
     {.video_options = h264 + " -fps_mode vfr", .video_filter = variable_rate_filter},
     24,
     216,
     get_variable_rate_barcode},
    {"MatroskaOddSize444Mp3",
     {"film.mkv", h264 + " -pix_fmt yuv444p", "-c:a libmp3lame -ar 44100", "24", "scale=321:181"}},
    {.name = "MatroskaLacedAc3",
     .recipe = {.audio_options = "-c:a ac3 -ac 6"},
     .rewrite_command = "mkvmerge -q -o laced.mkv film.mkv && mv laced.mkv film.mkv"},
    {"WebmVp9Opus", {"film.webm", vp9, "-c:a libopus -ac 2"}},
    {"WebmAv1Opus51", {"film.webm", "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 60", "-c:a libopus -ac 6"}},
    {"Mp4IndexAtEnd", {"film.mp4"}},
    {"Mp4IndexAtHeadOpenGop", {"film.mp4", h264_open_gop + " -movflags faststart", "-c:a aac -ac 6"}},
    {"Mp4HevcHlgAc3",
     {"film.mp4", hdr + "arib-std-b67", "-c:a ac3 -ar 44100", "24", "setparams=color_trc=arib-std-b67"}},
    {"Mp4Fragmented", {"film.mp4", h264 + " -movflags frag_keyframe+delay_moov"}},
    {"Mp4FragmentedWithSegmentIndex", {"film.mp4", h264 + " -movflags frag_keyframe+delay_moov+dash+global_sidx"}},
    {"Mp4FragmentedAfterFirstGop", {"film.mp4", h264 + " -movflags frag_keyframe", "-an"}},
    {"Mp4StartTime", {"film.mp4", h264 + " -output_ts_offset 5.3"}},
    {"Mp4SixtyFps", {.file_name = "film.mp4", .frame_rate = "60000/1001"}, 30000 / 1001.0, 270, get_halved_barcode},
    {"Mp4VariableRate",
     {"film.mp4", h264 + " -fps_mode vfr", "-c:a aac", "24", variable_rate_filter},
     24,
     216,
     get_variable_rate_barcode},
    {"MovMpeg4Pcm", {"film.mov", mpeg4, "-c:a pcm_s16le -ar 44100"}},
    {"AviMpeg4Mp3", {"film.avi", mpeg4, "-c:a libmp3lame -ar 44100 -ac 2"}},
    // Packed B-frames. The encoder's delay leaves an empty chunk after the first frame.
    {"AviXvidAc3",
     {"film.avi", "-c:v libxvid -q:v 4 -bf 1 -g 70", "-c:a ac3"},
     24,
     216,
     [](int index) { return std::max(index - 1, 0); }},
    {"AviH264", {"film.avi", h264, "-c:a ac3"}},
    {"TsH264", {"film.ts"}},
    {"TsTenSecondGop", {.file_name = "film.ts", .video_options = h264_irregular, .duration_s = 13}, 24, 312},
    {"TsHevcFiftyFpsEac3", {"film.ts", hevc, "-c:a eac3", "50"}, 25, 225, get_halved_barcode},
    {"TsTimestampWrap", {"film.ts", h264_open_gop + " -output_ts_offset 95438"}},
    {"TsInterlacedAnamorphicMpeg2",
     {"film.ts", mpeg2 + " -flags +ilme+ildct -aspect 16:9", "-c:a mp2", "25", "scale=320:256,setfield=tff"},
     25,
     225},
    {"M2tsAc3", {"film.m2ts", h264, "-c:a ac3 -ac 6"}},
};

/// The multiple of the delayed tone that fits a stretch of samples best.
struct ToneFit {
  double delay_s = 0;
  double amplitude = 0;
};

ToneFit fit_tone(const std::vector<float>& samples, std::int64_t begin, std::int64_t end) {
  constexpr std::int64_t maximum_lag = 4800;
  std::vector<float> tone;
  for (std::int64_t index = begin - maximum_lag; index < end + maximum_lag; ++index) {
    tone.push_back(static_cast<float>(compute_tone(static_cast<double>(index) / sample_rate)));
  }
  ToneFit best;
  for (std::int64_t lag = -maximum_lag; lag <= maximum_lag; ++lag) {
    const double product = std::transform_reduce(&samples[begin], &samples[end], &tone[maximum_lag - lag], 0.0);
    if (const double amplitude = 2 * product / static_cast<double>(end - begin); amplitude > best.amplitude) {
      best = {static_cast<double>(lag) / sample_rate, amplitude};
    }
  }
  return best;
}

class FilmKindTest : public testing::TestWithParam<FilmKind> {
 protected:
  std::filesystem::path generate_film() const {
    std::filesystem::path path = workspace.generate_film(GetParam().recipe);
    workspace.run_command(GetParam().rewrite_command);
    return path;
  }

  /// The reference encodes one rendition with a new encoder.
  void expect_reference_identity() {
    EncodeMonitor monitor;
    for (SegmentIndex index; const RenditionBytes& segment : segments) {
      for (const auto& [id, bytes] : segment) {
        EXPECT_TRUE(film.open_encoder()->encode_segment(index, {id}, monitor).at(id) == bytes)
            << id.value << ' ' << index.value;
      }
      ++index;
    }
  }

  void expect_seek_identity() {
    RecordingReader split_reader(film.source);
    split_reader.get_read_limit = [random = std::minstd_rand(1)]() mutable { return 1 + random() % 5000; };
    const auto encoder = film.backend->open_film(film.media, split_reader);
    EXPECT_TRUE(split_reader.requested_bytes.empty()) << "opening the film read the source";
    const int last = static_cast<int>(segments.size()) - 1;
    for (const int index : {last - 1, last, 1, 2, 2, 0}) {
      EXPECT_TRUE(film.encode_segment(*encoder, index) == segments.at(index)) << index;
    }
  }

  void expect_identity_without_simd() {
    av_force_cpu_flags(0);
    const RenditionBytes segment = film.encode_segment(*film.open_encoder(), 1);
    av_force_cpu_flags(-1);
    EXPECT_TRUE(segment.at(video_rendition) == segments.at(1).at(video_rendition));
  }

  void expect_every_frame_once() const {
    const FilmKind& kind = GetParam();
    const std::string joined = film.join_segments(segments, video_rendition);
    const std::vector<int> barcodes = workspace.decode_barcodes(joined);
    const std::vector<double> times_s = workspace.list_packet_times_s(joined);
    ASSERT_EQ(barcodes.size(), kind.expected_frame_count);
    for (int index = 0; index < kind.expected_frame_count; ++index) {
      ASSERT_EQ(barcodes[index], kind.get_expected_barcode(index)) << "frame " << index;
      ASSERT_NEAR(times_s.at(index), index / kind.expected_frame_rate, 1e-5) << "frame " << index;
    }
  }

  void expect_continuous_audio() const {
    const std::string joined = film.join_segments(segments, audio_rendition);
    for (int index = 0; const double time_s : workspace.list_packet_times_s(joined)) {
      ASSERT_NEAR(time_s, 1024 * index++ / sample_rate, 1e-5);
    }
    const double second_start_s =
        workspace.list_packet_times_s(film.join_segments({segments.at(1)}, audio_rendition)).at(0);
    EXPECT_LE(second_start_s, film.media.info.timeline.get_segment_start_s(SegmentIndex(1)));
    const std::vector<float> samples = workspace.decode_samples(joined);
    ASSERT_NEAR(static_cast<double>(samples.size()) / sample_rate, film.media.info.timeline.get_duration_s(), 0.022);

    // The source's encoder distorts the abrupt start and end of the tone.
    constexpr std::int64_t margin = 6000;
    const std::int64_t end = std::ssize(samples) - margin;
    const auto [delay_s, amplitude] = fit_tone(samples, end - 48000, end);
    EXPECT_NEAR(delay_s, 0, 0.040);
    EXPECT_GT(amplitude, 0.05);

    for (std::int64_t index = margin; index < end; ++index) {
      const double time_s = static_cast<double>(index) / sample_rate;
      ASSERT_NEAR(samples[index] / amplitude, compute_tone(time_s - delay_s), 0.1) << "click at " << time_s << " s";
    }
  }

  FilmWorkspace workspace;
  IndexedFilm film{generate_film()};
  std::vector<RenditionBytes> segments = film.play_through();
};

TEST_P(FilmKindTest, SegmentsAreIdenticalAndJoinSeamlessly) {
  expect_reference_identity();
  expect_seek_identity();
  expect_order_independence(film, 2, segments);
  expect_identity_without_simd();
  expect_every_frame_once();
  if (GetParam().recipe.audio_options != "-an") {
    expect_continuous_audio();
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, FilmKindTest, testing::ValuesIn(film_kinds), testing::PrintToStringParamName());

}  // namespace
}  // namespace playhead
