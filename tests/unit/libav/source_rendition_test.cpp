#include <map>
#include <ranges>

#include <gmock/gmock.h>

#include "core/file.hpp"
#include "media/source_segment.hpp"
#include "test_film.hpp"

namespace playhead {
namespace {

struct SourceKind {
  std::string name;
  FilmRecipe recipe;
  /// A regular expression; empty if the film must have no source rendition.
  std::string codecs;
};

void PrintTo(const SourceKind& kind, std::ostream* stream) { *stream << kind.name; }

const std::string irregular_keyframes = " -g 250 -force_key_frames 0,1.3,6.1,7.2";
const std::string source_h264 =
    "-c:v libx264 -preset veryfast -sc_threshold 0 -x264-params b-adapt=0" + irregular_keyframes;
const std::string source_hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=61:scenecut=0";

const std::vector<SourceKind> source_kinds{
    {"MatroskaH264", {"film.mkv", source_h264}, "avc1.6400[0-9a-f]{2}"},
    {"Mp4H264", {"film.mp4", source_h264}, "avc1.6400[0-9a-f]{2}"},
    {"NtscRate", {"film.mkv", source_h264, "-c:a aac", "24000/1001"}, "avc1.*"},
    {"FiftyFramesPerSecond", {"film.mkv", source_h264, "-c:a aac", "50"}, "avc1.*"},
    {"SixtyFramesPerSecond", {"film.mp4", source_h264, "-c:a aac", "60"}, "avc1.*"},
    {"MatroskaOpenGopHevc", {"film.mkv", source_hevc}, "hvc1.1.6.L[0-9]+.90"},
    {"Mp4OpenGopHevc10Bit", {"film.mp4", source_hevc + " -pix_fmt yuv420p10le"}, "hvc1.2.4.L[0-9]+.90"},
    {"Vp9",
     {"film.webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8" + irregular_keyframes, "-c:a libopus"},
     "vp09.00.30.08"},
    {"Av1", {"film.mkv", "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 70"}, "av01.0.0[0-9]M.08"},
    {"TransportStream", {"film.ts", source_h264}},
    {"Mpeg4", {"film.mkv", "-c:v mpeg4 -g 48"}},
    {"H264With10Bits", {"film.mkv", source_h264 + " -pix_fmt yuv420p10le"}},
    {"H264With444", {"film.mkv", source_h264 + " -pix_fmt yuv444p"}},
    {"OpenGopH264", {"film.mkv", "-c:v libx264 -preset veryfast -g 48 -x264-params open-gop=1"}, "avc1.*"},
    {"IntraRefresh", {"film.mkv", "-c:v libx264 -preset veryfast -g 48 -x264-params intra-refresh=1"}},
    {"Interlaced", {"film.mkv", source_h264 + " -flags +ildct+ilme"}},
};

class SourceRenditionTest : public testing::TestWithParam<SourceKind> {};

TEST_P(SourceRenditionTest, HoldsEachSourceFrameOnceAtItsTimeAndDecodesFromEverySeekPoint) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film(GetParam().recipe));
  const Rendition* rendition = film.media.info.find_rendition(source_rendition);
  ASSERT_EQ(rendition != nullptr, !GetParam().codecs.empty());
  if (rendition == nullptr) {
    return;
  }
  EXPECT_THAT(rendition->codecs, testing::MatchesRegex(GetParam().codecs));
  EXPECT_EQ(rendition->has_recovery_points, GetParam().name == "OpenGopH264");

  const Timeline& timeline = film.media.info.timeline;
  const auto encoder = film.open_encoder();
  EncodeMonitor monitor;
  std::vector<RenditionBytes> segments;
  struct KeyframeInterval {
    double bit_count = 0;
    double duration_s = 0;
  };
  std::map<SegmentIndex, KeyframeInterval> intervals;
  for (SegmentIndex index; index < timeline.get_end(); ++index) {
    segments.push_back(encoder->encode_segment(index, {audio_rendition, source_rendition}, monitor));
    const Bytes& bytes = segments.back().at(source_rendition);
    EXPECT_TRUE(film.open_encoder()->encode_segment(index, {source_rendition}, monitor).at(source_rendition) == bytes);
    EXPECT_FALSE(is_marked_unplayable(bytes));
    KeyframeInterval& interval = intervals[timeline.find_preceding_seek_point(index)];
    interval.bit_count += 8 * static_cast<double>(bytes.size());
    interval.duration_s += timeline.get_segment_duration_s(index);
  }
  for (const auto& [seek_point, interval] : intervals) {
    EXPECT_LE(interval.bit_count / std::max(interval.duration_s, 1.0),
              1.1 * static_cast<double>(rendition->peak_bits_per_second))
        << "keyframe interval at segment " << seek_point.value;
  }
  const std::string joined = film.join_segments(segments, source_rendition);
  const std::vector<int> barcodes = workspace.decode_source_barcodes(GetParam().recipe.file_name, "null");
  EXPECT_EQ(workspace.decode_barcodes(joined), barcodes);

  std::vector<double> times_s = workspace.list_packet_times_s(joined);
  std::ranges::sort(times_s);
  ASSERT_EQ(times_s.size(), barcodes.size());
  const double frames_per_second =
      std::round(static_cast<double>(barcodes.size()) / timeline.get_duration_s() * timeline.get_frame_time_s(1)) /
      timeline.get_frame_time_s(1);
  for (std::size_t index = 0; index < times_s.size(); ++index) {
    ASSERT_NEAR(times_s[index] - times_s[0], static_cast<double>(index) / frames_per_second, 1e-5) << index;
  }
  for (const SegmentIndex point : timeline.get_seek_points()) {
    const std::string remainder =
        film.join_segments({segments.begin() + point.value, segments.end()}, source_rendition);
    write_file(workspace.get_path("remainder.mp4"), remainder);
    // The frames after a recovery point release references that the decoder lacks, which it reports as an error.
    const std::vector<int> sought = rendition->has_recovery_points
                                        ? workspace.decode_source_barcodes("remainder.mp4", "null")
                                        : workspace.decode_barcodes(remainder);
    // The index of an MP4 file misses the leading frames of an open GOP, which a decoder that starts there drops.
    const double tolerance =
        GetParam().name.starts_with("Mp4OpenGop") ? 4 : frames_per_second * timeline.get_frame_time_s(1) - 1 + 1e-6;
    EXPECT_NEAR(sought.at(0), timeline.get_segment_start_s(point) * frames_per_second, tolerance) << point.value;
    EXPECT_EQ(sought.back(), barcodes.back());
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, SourceRenditionTest, testing::ValuesIn(source_kinds),
                         testing::PrintToStringParamName());

TEST(SourceBitRateTest, LeavesOutTheOtherTracks) {
  const FilmWorkspace workspace;
  // The picture is noisier for a while, and the audio takes most of the file.
  workspace.generate_film({"film.mkv", "-c:v libx264 -preset ultrafast -g 96 -sc_threshold 0 -crf 28",
                           "-map 0 -map 2 -map 2 -map 2 -c:a:0 flac -c:a:1 ac3 -c:a:2 pcm_s16le -t 24", "24",
                           "noise=alls=12:allf=t:enable='between(t,8,12)'", 24, "-f lavfi -i anoisesrc=seed=1"});
  workspace.run_command(
      "truncate -s 3M font.ttf && mkvmerge -q -o tagged.mkv film.mkv --attach-file font.ttf && "
      "ffmpeg -v error -i tagged.mkv -map 0:v -map 0:a:0 -c copy stale_tags.mkv && "
      "ffmpeg -v error -i film.mkv -map 0:v -map 0:a:1 -map 0:a:2 -c copy film.mov && "
      "ffmpeg -v error -stream_loop 7 -i film.mkv -map 0:v -map 0:a:0 -c:v copy -af "
      "\"volume='gt(t,3)*0.5':eval=frame\" "
      "-c:a flac quiet_start.mkv");
  for (const char* file_name : {"film.mkv", "tagged.mkv", "stale_tags.mkv", "film.mov", "quiet_start.mkv"}) {
    IndexedFilm film(workspace.get_path(file_name));
    const Timeline& timeline = film.media.info.timeline;
    const auto encoder = film.open_encoder();
    EncodeMonitor monitor;
    std::map<SegmentIndex, double> interval_rates;
    double mean_rate = 0;
    for (SegmentIndex index; index < timeline.get_end(); ++index) {
      const auto bit_count =
          8 *
          static_cast<double>(encoder->encode_segment(index, {source_rendition}, monitor).at(source_rendition).size());
      interval_rates[timeline.find_preceding_seek_point(index)] += bit_count / 4;
      mean_rate += bit_count / timeline.get_duration_s();
    }
    const double peak_rate = std::ranges::max(std::views::values(interval_rates));
    const Rendition& rendition = film.media.info.get_rendition(source_rendition);
    EXPECT_NEAR(static_cast<double>(rendition.bits_per_second), mean_rate, 0.1 * mean_rate) << file_name;
    EXPECT_NEAR(static_cast<double>(rendition.peak_bits_per_second), peak_rate, 0.1 * peak_rate) << file_name;
  }
}

TEST(SourceBitRateTest, ASilentSampleOfLosslessAudioCountsNoMoreThanALoudOne) {
  const FilmWorkspace workspace;
  // A sample's size limit ends a loud one after a second, and a silent one after two.
  workspace.generate_film({"video.mkv", "-c:v libx264 -preset ultrafast -g 24 -sc_threshold 0 -b:v 3M", "-an", "24",
                           "noise=alls=20:allf=t", 36});
  workspace.run_command(
      "ffmpeg -v error -i video.mkv -f lavfi -i \"aevalsrc='gte(t,6)*(random(0)-0.5)':c=5.1:s=48000:d=36\" -c:v copy "
      "-c:a flac -sample_fmt s32 film.mkv");
  const double expected_rate =
      8.0 * static_cast<double>(std::filesystem::file_size(workspace.get_path("video.mkv"))) / 36;
  const IndexedFilm film(workspace.get_path("film.mkv"));
  EXPECT_NEAR(static_cast<double>(film.media.info.get_rendition(source_rendition).bits_per_second), expected_rate,
              0.1 * expected_rate);
}

TEST(SourceBitRateTest, AudioWithAVariableRateOrLongFramesIsSampledAfterItsSilentStart) {
  const FilmWorkspace workspace;
  workspace.generate_film({"video.mkv", "-c:v libx264 -preset ultrafast -g 24 -sc_threshold 0 -b:v 3M", "-an", "24",
                           "noise=alls=20:allf=t", 36});
  const double expected_rate =
      8.0 * static_cast<double>(std::filesystem::file_size(workspace.get_path("video.mkv"))) / 36;
  for (const std::string codec :
       {"libvorbis -q:a 8", "alac -sample_fmt s32p", "tta -sample_fmt s32", "tta -sample_fmt s16"}) {
    workspace.run_command(
        "ffmpeg -v error -y -i video.mkv -f lavfi -i \"aevalsrc='gte(t,6)*(random(0)-0.5)':c=5.1:s=48000:d=36\" "
        "-c:v copy -c:a " +
        codec + " film.mkv");
    const IndexedFilm film(workspace.get_path("film.mkv"));
    EXPECT_NEAR(static_cast<double>(film.media.info.get_rendition(source_rendition).bits_per_second), expected_rate,
                0.1 * expected_rate)
        << codec;
  }
}

/// An MP4 index has only decoding times, whose distance from the presentation times varies with the frame rate.
TEST(VariableRateSourceTest, HoldsEachFrameOnceIfTheIndexMisplacesKeyframes) {
  for (const std::string filter : {"select='lt(t,4)+not(mod(n,3))'", "select='gt(t,4)+not(mod(n,3))'"}) {
    const FilmWorkspace workspace;
    IndexedFilm film(workspace.generate_film({"film.mp4", source_h264 + " -fps_mode vfr", "-an", "30", filter}));
    const auto encoder = film.open_encoder();
    EncodeMonitor monitor;
    std::vector<RenditionBytes> segments;
    for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
      segments.push_back(encoder->encode_segment(index, {source_rendition}, monitor));
    }
    EXPECT_EQ(workspace.list_packet_times_s(film.join_segments(segments, source_rendition)).size(),
              workspace.list_packet_times_s(read_file(workspace.get_path("film.mp4"))).size())
        << filter;
  }
}

}  // namespace

}  // namespace playhead
