#include <random>
#include <sstream>

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/demux/box_reader.hpp"
#include "media/source_segment.hpp"
#include "support/memory_source_reader.hpp"
#include "unit/libav/film_mutations.hpp"

namespace playhead {
namespace {

using testing::IsEmpty;
using testing::Not;

const std::string fidelity_h264 = "-c:v libx264 -preset veryfast -sc_threshold 0";
const std::string fidelity_hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:scenecut=0";
const std::string fidelity_vp9 = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8";

struct DecodedPicture {
  std::int64_t time_ms = 0;
  std::string checksum;

  bool operator==(const DecodedPicture& other) const {
    return std::abs(time_ms - other.time_ms) <= 1 && checksum == other.checksum;
  }
};

void PrintTo(const DecodedPicture& picture, std::ostream* stream) { *stream << picture.time_ms; }

/// A sample as Media Source Extensions see it.
struct CodedFrame {
  std::int64_t decoding_time = 0;
  std::int64_t time = 0;
  std::int64_t duration = 0;
};

/// Reads the fragments of `segment` by ISO/IEC 14496-12, section 8.8.
void append_coded_frames(std::string_view segment, std::vector<CodedFrame>& frames) {
  MemorySourceReader reader(segment);
  BlockCache cache(reader);
  for (BoxReader boxes(cache); const auto fragment = boxes.find_box("moof");) {
    const BoxReader children(cache, fragment->content);
    const std::string run = children.read_content("traf/trun");
    const std::uint32_t fields = get_box_field(run, 0);
    std::int64_t decoding_time = get_box_field(children.read_content("traf/tfdt"), 2);
    std::size_t field_index = 3;
    const auto read_field = [&](std::uint32_t flag, std::uint32_t default_value) {
      return static_cast<std::int32_t>((fields & flag) != 0 ? get_box_field(run, field_index++) : default_value);
    };
    for (std::uint32_t count = 0; count < get_box_field(run, 1); ++count) {
      const std::int64_t duration = read_field(0x100, get_box_field(children.read_content("traf/tfhd"), 2));
      read_field(0x200, 0);
      read_field(0x400, 0);
      frames.push_back({decoding_time, decoding_time + read_field(0x800, 0), duration});
      decoding_time += duration;
    }
  }
}

class SourceFidelityTest : public testing::Test {
 protected:
  /// Every frame differs from all others.
  void encode_video(const std::string& options, const std::string& file_name, const std::string& rate = "24") const {
    workspace.run_command(
        fmt::format("ffmpeg -v error -y -f lavfi -i testsrc2=s=96x64:r={}:d=12 {} {}", rate, options, file_name));
  }

  /// Copies the file `plain` to `film`, and adds `error_s` to the times of `count` packets from `number` on.
  void write_damaged_film(int number, int error_s, const std::string& options, int count = 1) const {
    workspace.run_command(fmt::format(
        R"(ffmpeg -v error -y -i plain -c copy -bsf:v 'setts=pts=PTS+{}/TB*between(N\,{}\,{}):dts=DTS' {} film)",
        error_s, number, number + count - 1, options));
  }

  void edit_file(const std::string& file_name, const std::function<void(std::string&)>& edit) const {
    std::string content = read_file(workspace.get_path(file_name));
    edit(content);
    write_file(workspace.get_path(file_name), content);
  }

  /// For Matroska files. The muxer derives the duration from a timestamp, which later damage would not change.
  void copy_stated_duration(const std::string& source_name, const std::string& target_name) const {
    const std::string source = read_file(workspace.get_path(source_name));
    edit_file(target_name, [&](std::string& content) {
      content.replace(content.find("\x44\x89\x88"), 11, source.substr(source.find("\x44\x89\x88"), 11));
    });
  }

  /// Other encoders state no options.
  void remove_encoder_options(const std::string& file_name) const {
    edit_file(file_name, [](std::string& content) {
      for (const std::string_view option : {" open_gop=", " intra_refresh="}) {
        if (const std::size_t offset = content.find(option); offset != std::string::npos) {
          content[offset] = '-';
        }
      }
    });
  }

  std::vector<DecodedPicture> decode_file(const std::string& file_name) const {
    std::istringstream lines(workspace.run_command(fmt::format(
        "ffmpeg -v fatal -threads 1 -copyts -i {} -an -fps_mode passthrough -enc_time_base 1:1000 -f framecrc - | "
        "grep -v '^#' | tr , ' ' | awk '{{print $3, $6}}'",
        file_name)));
    std::vector<DecodedPicture> pictures;
    for (DecodedPicture picture; lines >> picture.time_ms >> picture.checksum;) {
      pictures.push_back(picture);
    }
    return pictures;
  }

  /// Returns false if the film has no source rendition.
  bool remux_file(const std::string& file_name) {
    film.emplace(workspace.get_path(file_name));
    segments.clear();
    if (!film->media.info.find_rendition(source_rendition)) {
      return false;
    }
    init_segment = film->backend->make_init_segments(film->media).at(source_rendition).view();
    const auto encoder = film->open_encoder();
    EncodeMonitor monitor;
    for (SegmentIndex index; index < film->media.info.timeline.get_end(); ++index) {
      segments.push_back(encoder->encode_segment(index, {source_rendition}, monitor).at(source_rendition));
      EXPECT_TRUE(film->open_encoder()->encode_segment(index, {source_rendition}, monitor).at(source_rendition) ==
                  segments.back());
    }
    return true;
  }

  std::vector<DecodedPicture> decode_segments(SegmentIndex first = {}) const {
    std::string joined = init_segment;
    for (const Bytes& segment : std::span(segments).subspan(first.value)) {
      joined += select_positive_offsets(segment).view();
    }
    write_file(workspace.get_path("output.mp4"), joined);
    return decode_file("output.mp4");
  }

  /// Returns the start times of the segments that are marked as unplayable.
  std::vector<double> list_unplayable_times_s() const {
    std::vector<double> times_s;
    for (SegmentIndex index; const Bytes& segment : segments) {
      if (segment.view().substr(4, 4) != playable_segment_box_type) {
        times_s.push_back(film->media.info.timeline.get_segment_start_s(index));
      }
      ++index;
    }
    return times_s;
  }

  /// A browser stalls at a gap between frames, and drops frames after a jump of the decoding times.
  void expect_seamless_frames(const std::vector<DecodedPicture>& expected) const {
    std::vector<CodedFrame> frames;
    for (const Bytes& segment : segments) {
      append_coded_frames(segment.view(), frames);
    }
    ASSERT_EQ(frames.size(), expected.size());
    for (std::size_t index = 1; index < frames.size(); ++index) {
      ASSERT_EQ(frames[index].decoding_time, frames[index - 1].decoding_time + frames[index - 1].duration) << index;
    }
    std::ranges::sort(frames, {}, &CodedFrame::time);
    const double timescale = parse_integer<4>(init_segment, init_segment.find("mdhd") + 16);
    for (std::int64_t index = 0, end_time = 0; const CodedFrame& frame : frames) {
      ASSERT_EQ(std::exchange(end_time, frame.time + frame.duration), frame.time) << index;
      ASSERT_NEAR(1000 * static_cast<double>(frame.time) / timescale, expected[index++].time_ms, 1.5);
    }
  }

  void expect_frames_of_ffmpeg(const std::string& file_name) const {
    const std::vector<DecodedPicture> expected = decode_file(file_name);
    ASSERT_THAT(expected, Not(IsEmpty()));
    EXPECT_EQ(decode_segments(), expected);
    expect_seamless_frames(expected);
    const Timeline& timeline = film->media.info.timeline;
    for (const SegmentIndex point : timeline.get_seek_points().subspan(1)) {
      if (segments[point.value].view().substr(4, 4) == playable_segment_box_type) {
        const std::vector<DecodedPicture> pictures = decode_segments(point);
        ASSERT_THAT(pictures, Not(IsEmpty()));
        EXPECT_NEAR(pictures.front().time_ms, 1000 * timeline.get_segment_start_s(point), 21) << point.value;
        EXPECT_TRUE(std::ranges::equal(pictures, std::span(expected).last(std::min(pictures.size(), expected.size()))))
            << point.value;
      }
    }
  }

  std::string probe_output(const std::string& entries) const {
    // An elementary stream has only what the bitstream states.
    write_file(workspace.get_path("output.mp4"), init_segment + std::string(segments.at(0).view()));
    return workspace.run_command(
        fmt::format("ffprobe -v error -of csv=p=0 -show_entries stream={0} output.mp4 && ffmpeg -v error -i output.mp4 "
                    "-c copy -f {1} - "
                    "| ffprobe -v error -of csv=p=0 -show_entries stream={0} -",
                    entries, init_segment.find("avcC") != std::string::npos ? "h264" : "hevc"));
  }

  FilmWorkspace workspace;
  std::optional<IndexedFilm> film;
  std::string init_segment;
  std::vector<Bytes> segments;
};

class RandomSourceTest : public SourceFidelityTest, public testing::WithParamInterface<int> {};

TEST_P(RandomSourceTest, HeldFramesAndReorderingKeepEveryFrameAndItsDuration) {
  std::mt19937 random(GetParam());
  const auto choose = [&random](const std::vector<std::string>& values) { return values[random() % values.size()]; };
  const auto draw_time_s = [&random](int limit_ms) { return static_cast<double>(random() % limit_ms) / 1000; };
  const double hold_begin_s = 0.3 + draw_time_s(5000);
  const double hold_end_s = hold_begin_s + 0.2 + draw_time_s(5000);
  const std::string codec = choose({fidelity_h264 + " -bf 3 -b_strategy 0", fidelity_h264 + " -bf 8 -b_strategy 0",
                                    fidelity_h264 + " -bf 0", fidelity_hevc, fidelity_vp9});
  // A still picture often ends with a new scene.
  const double keyframe_s = random() % 2 == 0 ? hold_end_s : 1 + draw_time_s(5000);
  const std::string options = fmt::format(
      "{} -g 999 -force_key_frames 0,{},{} -fps_mode vfr -vf \"select='not(between(t,{},{}))*{}'\"", codec, keyframe_s,
      6 + draw_time_s(5000), hold_begin_s, hold_end_s, choose({"1", "(lt(t,7)+not(mod(n,3)))"}));
  const std::string file_name = choose({"film.mkv", "film.mp4"});
  const std::string rate = choose({"24", "30000/1001", "50"});
  SCOPED_TRACE(fmt::format("{} {} {}", rate, options, file_name));
  encode_video(options, file_name, rate);

  ASSERT_TRUE(remux_file(file_name));
  EXPECT_THAT(list_unplayable_times_s(), IsEmpty());
  expect_frames_of_ffmpeg(file_name);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSourceTest, testing::Range(0, 12));

TEST_F(SourceFidelityTest, RecoveryPointsAreUnplayableButDecodeInSequence) {
  for (const std::string option : {"open-gop=1:b-adapt=0:bframes=4", "intra-refresh=1"}) {
    for (const std::string file_name : {"film.mkv", "film.mp4"}) {
      SCOPED_TRACE(fmt::format("{} {}", option, file_name));
      // Only the keyframe at 1 s is an IDR picture, so indexing finds nothing wrong.
      encode_video(fmt::format("{} -g 96 -forced-idr 1 -force_key_frames 0,1 -x264-params {}", fidelity_h264, option),
                   file_name);
      remove_encoder_options(file_name);
      ASSERT_TRUE(remux_file(file_name));
      EXPECT_THAT(list_unplayable_times_s(), testing::Pointwise(testing::DoubleNear(0.2), {5.0, 9.0}));
      expect_frames_of_ffmpeg(file_name);
    }
  }
}

TEST_F(SourceFidelityTest, OpenGopsOfH264PlayFromEveryRecoveryPoint) {
  for (const std::string file_name : {"film.mkv", "film.mp4"}) {
    SCOPED_TRACE(file_name);
    encode_video(fidelity_h264 + " -g 72 -x264-params open-gop=1:b-adapt=0:bframes=4", file_name);
    remove_encoder_options(file_name);
    ASSERT_TRUE(remux_file(file_name));
    EXPECT_TRUE(film->media.info.get_rendition(source_rendition).has_recovery_points);
    EXPECT_THAT(list_unplayable_times_s(), IsEmpty());
    expect_frames_of_ffmpeg(file_name);
  }
}

TEST_F(SourceFidelityTest, AFalseSyncSampleIsUnplayable) {
  encode_video(fidelity_h264 + " -g 72 -bf 0", "film.mp4");
  // The third sync sample moves from 6 s to 5 s.
  edit_file("film.mp4",
            [](std::string& content) { content.replace(content.rfind("stss") + 20, 4, encode_integer<4>(121)); });
  ASSERT_TRUE(remux_file("film.mp4"));
  EXPECT_THAT(list_unplayable_times_s(), testing::ElementsAre(5));
  expect_frames_of_ffmpeg("film.mp4");
}

TEST_F(SourceFidelityTest, FramesFromAHoleUpToTheNextKeyframeAreHiddenFromBrowsers) {
  for (const std::string file_name : {"film.mp4", "film.mkv"}) {
    SCOPED_TRACE(file_name);
    encode_video(fidelity_h264 + " -g 96 -bf 0", file_name);
    const std::vector<ByteRange> packets = list_packets(workspace, file_name, "v");
    edit_file(file_name,
              [&](std::string& content) { std::fill(&content[packets[110].end - 24], &content[packets[120].end], 0); });
    ASSERT_TRUE(remux_file(file_name));
    EXPECT_THAT(list_unplayable_times_s(), testing::Contains(4));
    EXPECT_EQ(decode_segments(), decode_file(file_name));
    std::vector<DecodedPicture> intact_pictures;
    for (int number = 0; number < 288; number = number == 109 ? 192 : number + 1) {
      intact_pictures.push_back({number * 1000 / 24});
    }
    expect_seamless_frames(intact_pictures);
  }
}

TEST_F(SourceFidelityTest, ZeroPaddingBeforeSilentPcmIsNoHole) {
  using namespace std::string_literals;
  encode_video(fidelity_h264 + " -g 48 -bf 0", "film.h264");
  edit_file("film.h264", [](std::string& content) {
    for (std::size_t offset = 0; (offset = content.find("\0\0\0\1\x41"s, offset + 64)) != std::string::npos;) {
      content.insert(offset, 32, '\0');
    }
  });
  workspace.run_command(
      "ffmpeg -v error -r 24 -i film.h264 -f lavfi -i anullsrc=d=12 -c:v copy -c:a pcm_s16le film.mov");
  ASSERT_TRUE(remux_file("film.mov"));
  EXPECT_THAT(list_unplayable_times_s(), IsEmpty());
}

TEST_F(SourceFidelityTest, ARepeatedTimestampDoesNotShiftTheLaterFrames) {
  encode_video(fidelity_h264 + " -g 48 -bf 0", "plain.mkv");
  workspace.run_command(
      R"(ffmpeg -v error -i plain.mkv -c copy -bsf:v 'setts=ts=if(eq(N\,30)\,PREV_OUTPTS\,TS)' film.mkv)");
  ASSERT_TRUE(remux_file("film.mkv"));
  EXPECT_EQ(decode_segments().back(), decode_file("film.mkv").back());
}

TEST_F(SourceFidelityTest, AFrameWithADamagedTimestampGetsTheTimeThatItsNeighboursLeaveFree) {
  for (const std::string& codec : {fidelity_h264 + " -bf 0", fidelity_h264 + " -bf 3 -b_strategy 0", fidelity_hevc}) {
    encode_video(codec + " -g 96", "plain.mkv");
    for (const int number : {1, 47, 50, 91, 130}) {
      SCOPED_TRACE(fmt::format("{} {}", codec, number));
      workspace.run_command(fmt::format(
          R"(ffmpeg -v error -y -i plain.mkv -c copy -bsf:v 'setts=pts=PTS+1000000*eq(N\,{}):dts=DTS' film.mkv)",
          number));
      copy_stated_duration("plain.mkv", "film.mkv");
      ASSERT_TRUE(remux_file("film.mkv"));
      expect_frames_of_ffmpeg("plain.mkv");
    }
  }
}

TEST_F(SourceFidelityTest, ADamagedTimestampInTheLastKeyframeIntervalDoesNotExtendTheFilm) {
  for (const std::string options : {"-bf 0 -f matroska", "-bf 3 -f matroska", "-bf 3 -f mp4"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 96 {}", fidelity_h264, options), "plain");
    for (const auto& [number, error_s] : {std::pair(193, 1000), {230, 5}, {278, 1000}, {282, 20}}) {
      SCOPED_TRACE(fmt::format("{} {}", options, number));
      write_damaged_film(number, error_s, options);
      EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 288);
      ASSERT_TRUE(remux_file("film"));
      expect_frames_of_ffmpeg("plain");
    }
  }
}

TEST_F(SourceFidelityTest, AKeyframeWithADamagedTimestampCostsOnlyItsSeekPoint) {
  for (const std::string options : {"-bf 0 -f matroska", "-bf 3 -f matroska", "-bf 3 -f mp4"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 48 {}", fidelity_h264, options), "plain");
    for (const auto& [number, error_s] : {std::pair(48, 7), {96, 1000}, {240, 1000}}) {
      SCOPED_TRACE(fmt::format("{} {}", options, number));
      write_damaged_film(number, error_s, options);
      ASSERT_TRUE(remux_file("film"));
      expect_frames_of_ffmpeg("plain");
    }
  }
}

TEST_F(SourceFidelityTest, ARunOfDamagedTimestampsKeepsItsOrder) {
  for (const std::string options : {"-bf 0 -f matroska", "-bf 3 -f matroska", "-bf 3 -f mp4"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 96 {}", fidelity_h264, options), "plain");
    for (const auto& [number, count] : {std::pair(10, 3), {100, 80}, {130, 20}, {230, 50}}) {
      SCOPED_TRACE(fmt::format("{} {}", options, number));
      write_damaged_film(number, 1000, options, count);
      ASSERT_TRUE(remux_file("film"));
      expect_frames_of_ffmpeg("plain");
    }
  }
}

TEST_F(SourceFidelityTest, ARunOfDamagedTimestampsAcrossKeyframesCostsOnlyTheirSeekPoints) {
  for (const std::string options : {"-bf 0 -f matroska", "-bf 3 -f matroska", "-bf 3 -f mp4"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 48 {}", fidelity_h264, options), "plain", "48");
    for (const auto& [number, count] : {std::pair(80, 30), {96, 20}, {30, 130}, {10, 310}, {500, 40}}) {
      SCOPED_TRACE(fmt::format("{} {}", options, number));
      write_damaged_film(number, 1000, options, count);
      ASSERT_TRUE(remux_file("film"));
      expect_frames_of_ffmpeg("plain");
    }
  }
}

TEST_F(SourceFidelityTest, ARunOfDamagedTimestampsAtAVariableRateKeepsEveryFrame) {
  const std::string options = "-bf 0 -f matroska";
  encode_video(fmt::format(R"({} -g 48 -vf 'select=mod(n+1\,5)' -fps_mode vfr {})", fidelity_h264, options), "plain");
  write_damaged_film(80, 1000, options, 30);
  ASSERT_TRUE(remux_file("film"));
  const std::vector<DecodedPicture> expected = decode_file("plain");
  const std::vector<DecodedPicture> pictures = decode_segments();
  ASSERT_EQ(pictures.size(), expected.size());
  for (std::size_t index = 0; index < pictures.size(); ++index) {
    EXPECT_EQ(pictures[index].checksum, expected[index].checksum) << index;
    EXPECT_NEAR(pictures[index].time_ms, expected[index].time_ms, 1000.0 / 24) << index;
  }
}

TEST_F(SourceFidelityTest, ALastFrameAfterAStillPictureKeepsItsTime) {
  for (const std::string file_name : {"film.mkv", "film.mp4"}) {
    encode_video(fidelity_h264 + R"( -bf 3 -b_strategy 0 -g 96 -vf 'setpts=PTS+5/TB*eq(N\,287)' -fps_mode passthrough)",
                 file_name);
    EXPECT_EQ(IndexedFilm(workspace.get_path(file_name)).media.info.timeline.frame_count, 288 + 5 * 24) << file_name;
  }
}

TEST_F(SourceFidelityTest, AnOmittedFrameDoesNotRemoveTheFinalStillPicture) {
  for (const int b_frame_count : {0, 3}) {
    for (const int omitted_number : {92, 98}) {
      encode_video(
          fmt::format(R"({} -bf {} -b_strategy 0 -g 48 -fps_mode vfr -vf 'select=lt(n\,100)*(n-{})+eq(n\,287)')",
                      fidelity_h264, b_frame_count, omitted_number),
          "film.mp4");
      EXPECT_EQ(IndexedFilm(workspace.get_path("film.mp4")).media.info.timeline.frame_count, 288) << omitted_number;
    }
  }
}

TEST_F(SourceFidelityTest, ADamagedTimestampAmongTheLastReorderedFramesDoesNotExtendTheFilm) {
  for (const std::string options : {"-bf 0 -f matroska", "-bf 3 -f matroska", "-bf 3 -f mp4"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 96 {}", fidelity_h264, options), "plain");
    for (const int number : {286, options.starts_with("-bf 0") ? 285 : 287}) {
      SCOPED_TRACE(fmt::format("{} {}", options, number));
      write_damaged_film(number, 20, options);
      EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 288);
      ASSERT_TRUE(remux_file("film"));
      expect_frames_of_ffmpeg("plain");
    }
  }
}

TEST_F(SourceFidelityTest, ADamagedTimestampOfTheLastPacketDoesNotExtendAFilmWithoutAnIndex) {
  for (const std::string options : {"-f flv", "-f mpegts"}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 96 -bf 3 {}", fidelity_h264, options), "plain");
    write_damaged_film(287, 20, options);
    EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 288) << options;
  }
}

TEST_F(SourceFidelityTest, ALastTimestampAfterTheStatedDurationDoesNotExtendTheFilm) {
  for (const auto& [b_frame_count, number] : {std::pair(0, 287), {3, 285}}) {
    encode_video(fmt::format("{} -b_strategy 0 -g 96 -bf {} -f matroska", fidelity_h264, b_frame_count), "plain");
    write_damaged_film(number, 20, "-f matroska");
    copy_stated_duration("plain", "film");
    EXPECT_EQ(IndexedFilm(workspace.get_path("film")).media.info.timeline.frame_count, 288);
    ASSERT_TRUE(remux_file("film"));
    expect_frames_of_ffmpeg("plain");
  }
}

TEST_F(SourceFidelityTest, KeyframesInQuickSuccessionLeaveEveryTimestampAsItIs) {
  for (const std::string options : {"-g 48 -forced-idr 1 -force_key_frames 5,5.125,5.25,5.375", "-g 4"}) {
    for (const std::string file_name : {"film.mkv", "film.mp4"}) {
      SCOPED_TRACE(fmt::format("{} {}", options, file_name));
      encode_video(fmt::format("{} -bf 3 -b_strategy 0 {}", fidelity_h264, options), file_name);
      ASSERT_TRUE(remux_file(file_name));
      expect_frames_of_ffmpeg(file_name);
    }
  }
}

TEST_F(SourceFidelityTest, AKeyframeThatIsNoSeekPointLosesNoFrameAbove30FramesPerSecond) {
  encode_video(fidelity_h264 + " -bf 0 -g 999 -force_key_frames 0,1,3,5,7,9,11", "film.mkv", "48");
  ASSERT_TRUE(remux_file("film.mkv"));
  ASSERT_FALSE(film->media.info.timeline.is_seek_point(SegmentIndex(1)));
  expect_frames_of_ffmpeg("film.mkv");
}

TEST_F(SourceFidelityTest, AnIndexThatListsEveryFrameGivesNoSource) {
  for (const std::string& codec : {fidelity_h264, fidelity_hevc, fidelity_vp9}) {
    encode_video(codec + " -g 100", "film.mp4");
    workspace.run_command(
        "ffmpeg -v error -y -i film.mp4 -c copy film.mkv && mkvmerge -q -o cues.mkv --cues 0:all film.mkv");
    edit_file("film.mp4", [](std::string& content) { content.replace(content.rfind("stss"), 4, "free"); });
    EXPECT_FALSE(remux_file("film.mp4")) << codec;
    EXPECT_FALSE(remux_file("cues.mkv")) << codec;
  }
}

TEST_F(SourceFidelityTest, EditsGiveTheFramesOfFfmpegOrNoSource) {
  encode_video(fidelity_h264 + " -g 48 -video_track_timescale 24000", "plain.mp4");
  const std::string plain = read_file(workspace.get_path("plain.mp4"));
  int source_count = 0;
  // The start and the duration of each edit in milliseconds.
  using Edits = std::vector<std::pair<int, int>>;
  for (const Edits& edits : {Edits{{0, 12000}},
                             {{0, 11875}},
                             {{0, 11000}},
                             {{0, 5000}},
                             {{2000, 9000}},
                             {{500, 11500}},
                             {{0, 4000}, {6000, 6000}},
                             {{0, 3100}, {3500, 8500}},
                             {{6000, 6000}, {0, 6000}}}) {
    std::string list = encode_integer<8>(edits.size());
    for (const auto& [start_ms, duration_ms] : edits) {
      list += encode_integer<4>(duration_ms) + encode_integer<4>(2000 + 24 * start_ms) + encode_integer<4>(1 << 16);
    }
    std::string content = plain;
    for (const char* type : {"moov", "trak", "edts", "elst"}) {
      const std::size_t offset = content.rfind(type) - 4;
      content.replace(offset, 4, encode_integer<4>(parse_integer<4>(content, offset) + 12 * (edits.size() - 1)));
    }
    write_file(workspace.get_path("film.mp4"), content.replace(content.rfind("elst") + 4, 20, list));
    if (SCOPED_TRACE(testing::PrintToString(edits)); remux_file("film.mp4")) {
      ++source_count;
      expect_frames_of_ffmpeg("film.mp4");
    }
  }
  EXPECT_GE(source_count, 1);
}

TEST_F(SourceFidelityTest, ASecondSampleEntryGivesNoSource) {
  encode_video(fidelity_h264 + " -g 48", "film.mp4");
  ASSERT_TRUE(remux_file("film.mp4"));
  edit_file("film.mp4", [](std::string& content) {
    const std::size_t entry_offset = content.rfind("stsd") + 12;
    const std::string entry = content.substr(entry_offset, parse_integer<4>(content, entry_offset));
    for (const char* type : {"moov", "trak", "mdia", "minf", "stbl", "stsd"}) {
      const std::size_t offset = content.rfind(type) - 4;
      content.replace(offset, 4, encode_integer<4>(parse_integer<4>(content, offset) + entry.size()));
    }
    content.replace(entry_offset - 4, 4, encode_integer<4>(2) + entry);
  });
  EXPECT_FALSE(remux_file("film.mp4"));
}

TEST_F(SourceFidelityTest, ParameterSetsInTheBitstreamPlayUnlessTheyChangeThePicture) {
  const std::string options = fidelity_h264 + " -g 48 -t 4 -bf 0 -x264-params repeat-headers=1";
  encode_video(options, "first.mkv");
  encode_video(options + " -ss 4 -coder 0", "second.mkv");
  encode_video(options + " -ss 8 -colorspace bt709", "third.mkv");
  workspace.run_command(
      "printf 'file %s.mkv\\n' first second third > list && ffmpeg -v error -f concat -auto_convert 0 -i list -c copy "
      "film.mkv");
  ASSERT_TRUE(remux_file("film.mkv"));
  EXPECT_THAT(list_unplayable_times_s(), testing::ElementsAre(8, 10));
  expect_frames_of_ffmpeg("film.mkv");
}

TEST_F(SourceFidelityTest, TheInitSegmentGetsTheParameterSetsThatOnlyTheBitstreamHas) {
  encode_video(fidelity_hevc + ":repeat-headers=1:keyint=48", "film.mp4");
  // The number of arrays follows 22 bytes of the record.
  edit_file("film.mp4", [](std::string& content) { content[content.rfind("hvcC") + 26] = 0; });
  ASSERT_TRUE(remux_file("film.mp4"));
  EXPECT_EQ(init_segment.at(init_segment.find("hvcC") + 26), 3);
  expect_frames_of_ffmpeg("film.mp4");
}

TEST_F(SourceFidelityTest, ContainerAndBitstreamBothStateTheShapeAndTheColours) {
  const std::string entries = "sample_aspect_ratio,color_range,color_space,color_transfer,color_primaries";
  for (const std::string& codec : {fidelity_h264 + " -x264-params repeat-headers=1", fidelity_hevc}) {
    encode_video(codec + " -t 2 -g 24", "plain.mkv");
    workspace.run_command("mkvmerge -q -o film.mkv --aspect-ratio 0:2 plain.mkv");
    ASSERT_TRUE(remux_file("film.mkv"));
    EXPECT_EQ(probe_output(entries), "4:3,tv,smpte170m,bt709,bt709\n4:3,tv,smpte170m,bt709,bt709\n") << codec;
  }
  encode_video(fidelity_h264 + " -t 1 -g 12 -vf scale=1280:536,setsar=1", "film.mkv");
  ASSERT_TRUE(remux_file("film.mkv"));
  EXPECT_EQ(probe_output(entries), "1:1,tv,bt709,bt709,bt709\n1:1,tv,bt709,bt709,bt709\n");
  EXPECT_FALSE(film->media.info.find_rendition(source_rendition)->is_full_range);
  encode_video(fidelity_h264 + " -t 1 -g 12 -pix_fmt yuvj420p", "film.mkv");
  ASSERT_TRUE(remux_file("film.mkv"));
  EXPECT_EQ(probe_output("color_range"), "pc\npc\n");
  EXPECT_TRUE(film->media.info.find_rendition(source_rendition)->is_full_range);
}

TEST_F(SourceFidelityTest, TheLadderHasAShapeThatOnlyTheBitstreamStates) {
  for (const auto& [codec, file_name] : {std::pair(fidelity_h264, "film.mp4"),
                                         {fidelity_hevc, "film.mp4"},
                                         {fidelity_h264, "film.avi"},
                                         {"-c:v mpeg4", "film.avi"}}) {
    encode_video(codec + " -t 1 -g 12 -vf setsar=2", "wide.mp4");
    workspace.run_command(fmt::format("ffmpeg -v error -y -i wide.mp4 -c copy -aspect 96:64 {}", file_name));
    edit_file(file_name, [](std::string& content) {
      if (const std::size_t offset = content.rfind("pasp"); offset != std::string::npos) {
        content.replace(offset, 4, "free");
      } else {
        content.replace(content.find("vprp"), 4, "JUNK");
      }
    });
    film.emplace(workspace.get_path(file_name));
    EXPECT_EQ(film->media.info.renditions.front().width, 192) << codec << ' ' << file_name;
  }
}

TEST_F(SourceFidelityTest, BFramesWithDecodingTimesGiveNoSourceAndALadderInOrder) {
  for (const auto& [options, stream] : {std::pair(fidelity_h264, "film.h264"), {fidelity_hevc, "film.hevc"}}) {
    workspace.generate_film({stream, options + " -g 48", "-an", "24", "null", 5});
    workspace.run_command(
        fmt::format("ffmpeg -v fatal -y -r 24 -i {} -c copy -use_editlist 0 film.mp4 && ffmpeg -v fatal -y -i film.mp4 "
                    "-c copy film.mkv",
                    stream));
    for (const std::string file_name : {"film.mkv", "film.mp4"}) {
      EXPECT_FALSE(remux_file(file_name)) << stream;
      EXPECT_EQ(workspace.decode_barcodes(film->join_segments(film->play_through_and_seek(), video_rendition)),
                workspace.decode_source_barcodes(stream, "null"))
          << stream << ' ' << file_name;
    }
  }
}

TEST_F(SourceFidelityTest, AStillPictureKeepsItsSound) {
  const FilmRecipe recipe{.video_options = fidelity_h264 + " -g 60 -fps_mode vfr",
                          .video_filter = "select='lt(t,2)+gt(t,6.5)'"};
  IndexedFilm still(workspace.generate_film(recipe));
  const auto encoder = still.open_encoder();
  EncodeMonitor monitor;
  for (SegmentIndex index; const RenditionBytes& expected : still.play_through()) {
    const RenditionBytes outputs = encoder->encode_segment(index, {audio_rendition, source_rendition}, monitor);
    EXPECT_TRUE(outputs.at(audio_rendition) == expected.at(audio_rendition));
    ++index;
  }
}

}  // namespace
}  // namespace playhead
