#include <complex>
#include <numbers>
#include <numeric>

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/index/stream_parts.hpp"
#include "media/container/seekers/audio_splitter.hpp"
#include "support/memory_source_reader.hpp"
#include "unit/libav/film_mutations.hpp"
#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

int count_rising_zero_crossings(const std::vector<float>& samples, std::size_t start_index, std::size_t sample_count) {
  int crossing_count = 0;
  for (std::size_t index = start_index; index + 1 < start_index + sample_count; ++index) {
    crossing_count += samples.at(index) < 0 && samples.at(index + 1) >= 0 ? 1 : 0;
  }
  return crossing_count;
}

void expect_repeated_tone(const std::vector<float>& samples, std::size_t part_count, int part_duration_s) {
  // Blocks of 0.25 s, but for those at the joins. The tone's frequency is 300 + 60 t.
  for (std::size_t block = 0; block < part_count * 4 * part_duration_s; ++block) {
    const int crossing_count = count_rising_zero_crossings(samples, block * 12000, 12000);
    if (const double time_s = std::fmod(0.25 * static_cast<double>(block) + 0.125, part_duration_s);
        time_s > 0.25 && time_s < part_duration_s - 0.25) {
      EXPECT_NEAR(crossing_count, (300 + 60 * time_s) / 4, 2) << block;
    }
  }
}

class DecoderStateTest : public testing::Test {
 protected:
  FilmWorkspace workspace;
};

TEST_F(DecoderStateTest, ALostHevcReferenceFrameDoesNotMakeOutputDependOnHistory) {
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=24:d=14,scroll=h=0.004:v=0.003,noise=alls=6:allf=t "
      "-c:v libx265 -preset fast -x265-params log-level=none:keyint=240:scenecut=0:pools=2 intact.mkv");
  const std::vector<double> times_s = workspace.list_packet_times_s(read_file(workspace.get_path("intact.mkv")));
  const auto p_frame = std::max_element(times_s.begin(), times_s.begin() + 56);
  workspace.run_command(fmt::format(R"(ffmpeg -v error -i intact.mkv -c copy -bsf:v 'noise=drop=eq(n\,{})' film.mkv)",
                                    p_frame - times_s.begin()));
  EXPECT_EQ(IndexedFilm(workspace.get_path("film.mkv")).play_through_and_seek().size(), 7);
}

TEST_F(DecoderStateTest, TheoraGivesTheSameBytesInEveryRun) {
  workspace.run_command(
      R"(ffmpeg -v error -f lavfi -i 'color=s=16x16:r=25,geq=30+mod(N*37\,190):128:128,scale=320x180,setsar=1,)"
      "noise=alls=6:allf=t' -t 12 -c:v libtheora film.ogv");
  EXPECT_EQ(IndexedFilm(workspace.get_path("film.ogv")).play_through_and_seek().size(), 6);
}

/// Returns the largest step, in radians, between the phases of adjacent 50 ms blocks in the output for a steady tone
/// that `remux_command` has stored. A shift of 1 ms is a step of 2.8.
double measure_largest_phase_step(const FilmWorkspace& workspace, const std::string& audio_options,
                                  const std::string& remux_command = "mkvmerge -q -o film.mkv film.mp4",
                                  double frequency_hz = 440, bool is_scanned = false) {
  workspace.run_command(fmt::format(
      "ffmpeg -v error -y -f lavfi -i color=s=32x32:r=24000/1001 -f lavfi -i sine=r=48000 -t 30 -c:v libx264 -g 50 {} "
      "film.mp4 && {}",
      audio_options, remux_command));
  IndexedFilm film(workspace.get_path("film.mkv"));
  if (is_scanned) {
    film.scan_and_correct();
  }
  const std::vector<float> samples = workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition));
  const auto correlate_block = [&](int block) {
    std::complex<double> sum;
    for (int index = 2400 * block; index < 2400 * (block + 1); ++index) {
      sum +=
          static_cast<double>(samples.at(index)) * std::polar(1.0, 2 * std::numbers::pi * frequency_hz * index / 48000);
    }
    return sum;
  };
  double step = 0;
  for (int block = 10; block < 590; ++block) {
    step = std::max(step, std::abs(std::arg(correlate_block(block + 1) / correlate_block(block))));
  }
  return step;
}

TEST_F(DecoderStateTest, LacedAacKeepsItsPhaseAtEveryJoin) {
  for (const int rate : {44100, 48000, 24000}) {
    EXPECT_LT(measure_largest_phase_step(workspace, fmt::format("-c:a aac -ar {}", rate)), 0.2) << rate;
  }
}

TEST_F(DecoderStateTest, AudioThatIsOffItsFirstFrameGridKeepsItsPhase) {
  // The gap precedes the measured blocks, and shifts the frames of 32 ms by 7 ms.
  EXPECT_LT(
      measure_largest_phase_step(workspace, R"(-c:a ac3 -bsf:a 'setts=ts=TS+gte(N\,2)*DURATION*327/32' -f matroska)",
                                 "cp film.mp4 film.mkv"),
      0.2);
}

TEST_F(DecoderStateTest, AppendedFilesKeepTheirPhaseAfterTheScan) {
  // The first file ends before the measured blocks. Its frames are on another grid than the second's.
  for (const auto& [codec, shift_ms] :
       {std::pair<std::string, int>("aac", 2), {"aac -ar 44100", 7}, {"truehd -strict -2", 7}, {"libvorbis", 5}}) {
    const std::string command = fmt::format(
        "ffmpeg -v error -y -i film.mp4 -t 0.2 -c copy first.mkv && "
        "mkvmerge -q -o film.mkv first.mkv + --sync 1:{} film.mp4",
        shift_ms);
    EXPECT_LT(measure_largest_phase_step(workspace, "-bf 0 -f matroska -c:a " + codec, command, 440, true), 0.2)
        << codec;
  }
}

TEST_F(DecoderStateTest, FramesShorterThanTwoTimestampUnitsKeepTheirPhaseAtEveryJoin) {
  for (const std::string codec : {"truehd -strict -2", "libvorbis", "libvorbis -ar 44100"}) {
    for (const char* command : {"cp film.mp4 film.mkv", "mkvmerge -q -o film.mkv --sync 1:17 film.mp4"}) {
      EXPECT_LT(measure_largest_phase_step(workspace, "-f matroska -c:a " + codec, command), 0.2) << codec << command;
    }
  }
}

TEST_F(DecoderStateTest, StretchedAudioIsResampledWithoutAGapOrAPhaseStep) {
  for (const auto& [codec, numerator, denominator] : {std::tuple("ac3", 25025, 24000),
                                                      {"aac", 25, 24},
                                                      {"flac", 25, 24},
                                                      {"ac3", 1001, 1000},
                                                      {"eac3", 1000, 1001}}) {
    const std::string command =
        fmt::format("mkvmerge -q -o film.mkv --sync 1:0,{}/{} film.mp4", numerator, denominator);
    EXPECT_LT(measure_largest_phase_step(workspace, fmt::format("-c:a {} -f matroska", codec), command,
                                         440.0 * denominator / numerator),
              0.2)
        << command;
  }
}

TEST_F(DecoderStateTest, AChangeOfTheMpegAudioLayerDoesNotMakeOutputDependOnHistory) {
  for (const std::string codec : {"mp2", "mp3"}) {
    workspace.generate_film({.file_name = codec + ".ts", .audio_options = "-ar 44100 -b:a 128k -c:a " + codec});
  }
  workspace.run_command("cat mp2.ts mp3.ts > film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  const auto encode_after = [&](int previous_index) {
    EncodeMonitor monitor;
    const auto encoder = film.open_encoder();
    encoder->encode_segment(SegmentIndex(previous_index), {audio_rendition}, monitor);
    return encoder->encode_segment(SegmentIndex(6), {audio_rendition}, monitor);
  };
  EXPECT_TRUE(encode_after(1) == encode_after(7));
}

TEST_F(DecoderStateTest, AChangeOfTheAudioCodecOnOnePidDoesNotMakeOutputDependOnHistory) {
  for (const std::string codec : {"ac3", "mp2"}) {
    workspace.generate_film({.file_name = codec + ".ts", .audio_options = "-pat_period 0.5 -c:a " + codec});
  }
  workspace.run_command("cat ac3.ts mp2.ts > film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  const auto encode_audio = [](FilmEncoder& encoder, int index) {
    EncodeMonitor monitor;
    return encoder.encode_segment(SegmentIndex(index), {audio_rendition}, monitor).at(audio_rendition);
  };
  const auto encoder = film.open_encoder();
  for (const int index : {0, 6, 1, 7, 2, 8, 3, 5, 4, 7, 0}) {
    EXPECT_TRUE(encode_audio(*encoder, index) == encode_audio(*film.open_encoder(), index)) << index;
  }
  expect_continuous_sound(workspace, "film.ts");
}

TEST_F(DecoderStateTest, AChangeOfTheAudioCodecToOpusIsFollowed) {
  for (const std::string codec : {"ac3", "libopus"}) {
    workspace.generate_film({.file_name = codec + ".ts", .audio_options = "-pat_period 0.5 -c:a " + codec});
  }
  workspace.run_command("cat ac3.ts libopus.ts > film.ts");
  expect_continuous_sound(workspace, "film.ts");
}

TEST_F(DecoderStateTest, OpusWithoutAStandardChannelMappingIsReported) {
  workspace.generate_film({.file_name = "ac3.ts", .audio_options = "-c:a ac3", .duration_s = 4});
  workspace.generate_film({.file_name = "opus.ts", .audio_options = "-v fatal -c:a libopus -ac 2 -mapping_family 255"});
  workspace.run_command("cat ac3.ts opus.ts > joined.ts");
  for (const char* file_name : {"opus.ts", "joined.ts"}) {
    IndexedFilm film(workspace.get_path(file_name));
    EncodeMonitor monitor;
    EXPECT_THAT([&] { film.open_encoder()->encode_segment(SegmentIndex(3), {audio_rendition}, monitor); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("channel mapping")));
    EXPECT_TRUE(film.open_encoder()
                    ->encode_segment(SegmentIndex(3), {audio_rendition, video_rendition}, monitor)
                    .contains(video_rendition));
  }
}

class VideoCodecChangeTest : public testing::Test {
 protected:
  VideoCodecChangeTest() {
    workspace.generate_film({"mpeg2.ts", "-c:v mpeg2video", "-c:a ac3"});
    workspace.generate_film({.file_name = "h264.ts", .audio_options = "-c:a ac3"});
  }

  /// Returns the duration of the film that `command` writes to its standard output.
  double measure_duration_s(const std::string& command) const {
    workspace.run_command(fmt::format("({}) > film", command));
    return IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s();
  }

  FilmWorkspace workspace;
};

TEST_F(VideoCodecChangeTest, AChangeOfTheVideoCodecDoesNotEndTheFilm) {
  const double duration_s = measure_duration_s("cat mpeg2.ts h264.ts");
  EXPECT_NEAR(duration_s, 18, 0.25);
}

TEST_F(VideoCodecChangeTest, AFragmentOfAnotherCodecBetweenTwoRecordingsLosesNeither) {
  EXPECT_NEAR(measure_duration_s("cat h264.ts; head -c 3760 mpeg2.ts; cat h264.ts"), 18, 0.5);
}

TEST_F(VideoCodecChangeTest, AFragmentOfAnotherCodecAtTheEndIsIgnored) {
  EXPECT_NEAR(measure_duration_s("cat mpeg2.ts; head -c 1880 h264.ts"), 9, 0.25);
}

TEST_F(VideoCodecChangeTest, AFragmentOfAThirdStreamDoesNotHideTheNextPart) {
  EXPECT_NEAR(measure_duration_s("cat mpeg2.ts; ffmpeg -v error -i mpeg2.ts -an -frames 12 -c copy "
                                 "-mpegts_start_pid 512 -f mpegts -; cat h264.ts"),
              18, 0.25);
}

TEST_F(VideoCodecChangeTest, AnotherProgramMayHaveAnotherCodec) {
  EXPECT_NEAR(measure_duration_s("ffmpeg -v error -i mpeg2.ts -i h264.ts -map 0 -map 1 -c copy "
                                 "-program st=0:st=1 -program st=2:st=3 -f mpegts -"),
              9, 0.25);
}

TEST_F(VideoCodecChangeTest, AChangeOfTheVideoPidDoesNotEndTheFilm) {
  const double duration_s =
      measure_duration_s("cat mpeg2.ts; ffmpeg -v error -i h264.ts -c copy -mpegts_start_pid 512 -f mpegts -");
  EXPECT_NEAR(duration_s, 18, 0.25);
}

/// Joins recordings of 3 s, whose barcodes and tones show which instant of them the output holds.
class StreamPartsTest : public testing::Test {
 protected:
  void append_part(const std::string& video_options, const std::string& audio_options) {
    workspace.generate_film({.file_name = fmt::format("{}.ts", part_count),
                             .video_options = "-g 24 -c:v " + video_options,
                             .audio_options = "-c:a " + audio_options,
                             .duration_s = 3});
    workspace.run_command(fmt::format("cat {}.ts >> film", part_count++));
  }

  void expect_all_parts(const std::vector<RenditionId>& audio_renditions = {audio_rendition}) const {
    IndexedFilm film(workspace.get_path("film"));
    const std::vector<RenditionBytes> segments = film.play_through_and_seek();
    std::vector<int> expected(72 * part_count);
    std::ranges::generate(expected, [index = 0]() mutable { return index++ % 72; });
    ASSERT_EQ(workspace.decode_barcodes(film.join_segments(segments, video_rendition)), expected);
    for (const RenditionId& rendition : audio_renditions) {
      SCOPED_TRACE(fmt::format("{}", rendition));
      expect_repeated_tone(workspace.decode_samples(film.join_segments(segments, rendition)), part_count, 3);
    }
  }

  FilmWorkspace workspace;
  std::size_t part_count = 0;
};

TEST_F(StreamPartsTest, EveryVideoCodecOnOnePidPlays) {
  for (const char* codec : {"libx264", "mpeg2video -bf 2 -q:v 3", "libx265 -x265-params log-level=none:pools=2",
                            "mpeg4 -q:v 3", "libx264 -s 640x360"}) {
    append_part(codec, "ac3");
  }
  expect_all_parts();
}

TEST_F(StreamPartsTest, PictureAndSoundFollowTheirPids) {
  append_part("libx264", "ac3");
  append_part("libx264", "aac -mpegts_start_pid 512 -mpegts_pmt_start_pid 100 -mpegts_service_id 7");
  append_part("libx264", "mp2 -streamid 0:513 -streamid 1:512 -output_ts_offset 5000");
  append_part("libx264", "libopus -ac 6");
  expect_all_parts();
}

TEST_F(StreamPartsTest, SoundFollowsItsPidIfTheVideoStays) {
  for (const char* options : {"mp2", "ac3 -streamid 1:600", "mp2"}) {
    append_part("libx264", options);
  }
  expect_all_parts();
}

TEST_F(StreamPartsTest, SoundFollowsItsPidIfTheLastFramesOfTheOldOneEndTheFile) {
  constexpr std::size_t packet_size = 188;
  append_part("libx264", "mp2");
  std::string first_part = read_file(workspace.get_path("film"));
  std::string last_frames;
  for (std::size_t offset = first_part.size(); !last_frames.starts_with("\x47\x41\1");) {
    offset -= packet_size;
    // The audio has PID 0x101, and the flag 0x40 begins a PES packet.
    if ((first_part[offset + 1] & 0x1F) == 1 && first_part[offset + 2] == 1) {
      last_frames.insert(0, first_part, offset, packet_size);
      first_part.erase(offset, packet_size);
    }
  }
  write_file(workspace.get_path("film"), first_part);
  for (const double offset_s : {3.1, 6.1, 9.1}) {
    append_part("libx264", fmt::format("mp2 -streamid 1:600 -output_ts_offset {}", offset_s));
  }
  write_file(workspace.get_path("film"), read_file(workspace.get_path("film")) + last_frames);
  IndexedFilm film(workspace.get_path("film"));
  film.scan_and_correct();
  const std::vector<float> samples =
      workspace.decode_samples(film.join_segments(film.play_through_and_seek(), audio_rendition));
  for (const std::size_t time_s : {1, 4, 7, 10}) {
    EXPECT_NEAR(count_rising_zero_crossings(samples, time_s * 48000, 48000), 390, 15) << time_s;
  }
}

TEST_F(StreamPartsTest, SoundFollowsItsPidWithoutATimestampJump) {
  append_part("libx264", "mp2");
  append_part("libx264", "mp2 -streamid 1:600 -output_ts_offset 3.1");
  append_part("libx264", "ac3 -streamid 1:601 -output_ts_offset 6.1");
  append_part("libx264", "mp2 -output_ts_offset 9.1");
  IndexedFilm film(workspace.get_path("film"));
  film.scan_and_correct();
  EXPECT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::audio, &Rendition::kind), 1);
  const std::vector<float> samples =
      workspace.decode_samples(film.join_segments(film.play_through_and_seek(), audio_rendition));
  for (const std::size_t time_s : {1, 4, 7, 10}) {
    EXPECT_NEAR(count_rising_zero_crossings(samples, time_s * 48000, 48000), 390, 15) << time_s;
  }
}

TEST_F(StreamPartsTest, ShortPartsBetweenTheProbesPlay) {
  append_part("libx264", "ac3 -muxrate 20M");
  append_part("libx264", "ac3 -mpegts_start_pid 512");
  append_part("libx264", "ac3 -muxrate 13M");
  append_part("mpeg2video -q:v 3", "ac3");
  append_part("libx264", "ac3 -muxrate 15M");
  expect_all_parts();
}

TEST_F(StreamPartsTest, AVideoCodecChangeInM2tsPlays) {
  for (const char* codec : {"mpeg2video -q:v 3", "libx264"}) {
    append_part(codec, "ac3 -mpegts_m2ts_mode 1");
  }
  expect_all_parts();
}

TEST_F(StreamPartsTest, TracksFollowTheirLanguageOrElseTheRemainingSound) {
  append_part("libx264",
              "ac3 -map 0 -map 1 -map 1 -map 1 -metadata:s:a:0 language=deu "
              "-metadata:s:a:1 language=eng -metadata:s:a:2 language=fra");
  append_part("libx264", "ac3 -mpegts_start_pid 512");
  append_part("libx264",
              "ac3 -map 0 -map 1 -map 1 -map 1 -filter:a:0 volume=0 -metadata:s:a:0 language=fra "
              "-metadata:s:a:1 language=eng -metadata:s:a:2 language=deu -mpegts_start_pid 768");
  expect_all_parts({audio_rendition, RenditionId("audio-1")});
}

TEST_F(StreamPartsTest, TheFilmHasTheLargerPictureAndTheFurtherTracksOfALaterPart) {
  append_part("mpeg2video -q:v 3", "mp2");
  append_part("libx264 -preset veryfast -s 854x480", "ac3 -map 0 -map 1 -map 1 -mpegts_start_pid 512");
  EXPECT_TRUE(IndexedFilm(workspace.get_path("film")).media.info.find_rendition(RenditionId("480p")));
  expect_all_parts({audio_rendition, RenditionId("audio-1")});
}

TEST_F(StreamPartsTest, AShortPartAtEitherEndDoesNotDecideTheSizeOrTheTracks) {
  workspace.generate_film({.file_name = "main.ts", .duration_s = 20});
  workspace.generate_film({"other.ts", "-c:v mpeg2video -s 854x480", "-c:a ac3 -map 0 -map 1 -map 1", "24", "null", 1});
  for (const char* parts : {"main.ts other.ts", "other.ts main.ts"}) {
    workspace.run_command(fmt::format("cat {} > film", parts));
    const FilmInfo info = IndexedFilm(workspace.get_path("film")).media.info;
    EXPECT_FALSE(info.find_rendition(RenditionId("480p")) || info.find_rendition(RenditionId("audio-1"))) << parts;
    EXPECT_NEAR(info.timeline.get_duration_s(), 21, 0.25) << parts;
  }
}

TEST_F(StreamPartsTest, AMultiplexThatBeginsWithASparseProgramHasOnePart) {
  const std::string film = workspace.run_command(
      "ffmpeg -v error -f lavfi -i color=s=640x360:r=25 -f lavfi -i color=s=320x180:r=25 -f lavfi -i color=r=1 "
      "-t 14 -map 0 -map 1 -map 2 -c:v libx264 -preset ultrafast -g 50 -program st=0 -program st=1 -program st=2 "
      "-f mpegts -");
  MemorySourceReader source(std::string_view(film).substr(film.find("\x47\x41\x02", film.size() / 10)));
  BlockCache cache(source);
  EXPECT_TRUE(find_stream_parts(cache, SourceLayout()).ranges.empty());
}

TEST_F(StreamPartsTest, ALongRunOfZerosDoesNotFailIndexing) {
  append_part("libx264", "ac3");
  workspace.run_command("head -c 75200000 /dev/zero >> film; cat 0.ts >> film");
  EXPECT_NEAR(IndexedFilm(workspace.get_path("film")).media.info.timeline.get_duration_s(), 6, 0.25);
}

TEST_F(StreamPartsTest, ALeadingFragmentWithoutAPictureIsSkipped) {
  workspace.generate_film({"other.ts", "-c:v mpeg2video -g 250 -sc_threshold 1000000000", "-c:a mp2"});
  append_part("libx264", "ac3");
  const std::string other = read_file(workspace.get_path("other.ts"));
  // The first fragment has a few frames, and the second only audio.
  for (const std::size_t offset : {other.size() - 28'200, other.rfind(std::string_view("\0\0\1\xE0", 4))}) {
    SCOPED_TRACE(offset);
    write_file(workspace.get_path("film"), other.substr(offset) + read_file(workspace.get_path("0.ts")));
    expect_all_parts();
  }
}

TEST_F(StreamPartsTest, APartThatBeginsBetweenKeyframesShowsNoUndecodableFrame) {
  append_part("mpeg2video -q:v 3", "ac3");
  append_part("libx264 -sc_threshold 0", "ac3 -mpegts_start_pid 512");
  workspace.run_command("(cat 0.ts; tail -c +5001 1.ts) > film");
  IndexedFilm film(workspace.get_path("film"));
  std::vector<int> barcodes =
      workspace.decode_barcodes(film.join_segments(film.play_through_and_seek(), video_rendition));
  barcodes.erase(std::ranges::unique(barcodes).begin(), barcodes.end());
  std::vector<int> expected(72 + 48);
  std::iota(expected.begin(), expected.begin() + 72, 0);
  std::iota(expected.begin() + 72, expected.end(), 24);
  EXPECT_EQ(barcodes, expected);
}

class AudioCodecChangeTest : public testing::TestWithParam<std::string> {
 protected:
  /// Expects the sound of each of the files `parts` when they are joined.
  void expect_sound_of_parts(const std::vector<std::string>& parts) const {
    workspace.run_command(fmt::format("cat {} > film.ts", fmt::join(parts, " ")));
    IndexedFilm film(workspace.get_path("film.ts"));
    const std::vector<float> samples =
        workspace.decode_samples(film.join_segments(film.play_through_and_seek(), audio_rendition));
    expect_repeated_tone(samples, parts.size(), part_duration_s);
  }

  /// `name` is an encoder's, or a key of `variants`.
  void generate_part(const std::string& name, bool is_bluray = false) const {
    const std::map<std::string, std::string> variants{
        {"latm", "aac -mpegts_flags latm"}, {"opus_surround", "libopus -ac 6"}, {"s302m", "s302m -ac 2"}};
    const std::string options = fmt::format("-f mpegts -mpegts_m2ts_mode {:d} -strict -2 -c:a {}", is_bluray,
                                            variants.contains(name) ? variants.at(name) : name);
    workspace.generate_film({.file_name = name, .audio_options = options, .duration_s = part_duration_s});
  }

  static constexpr int part_duration_s = 3;
  FilmWorkspace workspace;
};

const std::vector<std::string> broadcast_codecs{"ac3", "mp2", "eac3", "aac", "mp3", "latm", "dca"};

TEST_P(AudioCodecChangeTest, EveryLaterCodecPlays) {
  std::vector parts{GetParam()};
  for (const std::string& codec : broadcast_codecs) {
    generate_part(codec);
    parts.push_back(codec);
  }
  expect_sound_of_parts(parts);
}

INSTANTIATE_TEST_SUITE_P(FirstCodecs, AudioCodecChangeTest, testing::ValuesIn(broadcast_codecs),
                         [](const auto& test) { return test.param; });

class AlignedCodecChangeTest : public AudioCodecChangeTest {};

TEST_P(AlignedCodecChangeTest, AChangeInEitherDirectionIsFollowed) {
  const std::string other_codec = GetParam() == "opus_surround" ? "libopus" : "ac3";
  for (const std::string& codec : {GetParam(), other_codec}) {
    generate_part(codec, GetParam() == "pcm_bluray" || GetParam() == "truehd");
  }
  expect_sound_of_parts({GetParam(), other_codec, GetParam()});
  expect_sound_of_parts({other_codec, GetParam(), other_codec});
}

INSTANTIATE_TEST_SUITE_P(Codecs, AlignedCodecChangeTest,
                         testing::Values("libopus", "opus_surround", "s302m", "pcm_bluray", "truehd"),
                         [](const auto& test) { return test.param; });

TEST_F(DecoderStateTest, AProgramConfigAfterAChangeToAacAppliesAfterASeek) {
  workspace.generate_film({.file_name = "opus.ts", .audio_options = "-c:a libopus", .duration_s = 3});
  workspace.generate_film({.file_name = "aac.ts", .audio_options = "-af 'aformat=cl=5.1(side)' -c:a aac"});
  workspace.run_command("cat opus.ts aac.ts opus.ts > film.ts");
  expect_continuous_sound(workspace, "film.ts");
}

TEST_F(DecoderStateTest, AacWithAProgramConfigKeepsItsPitchAfterASampleRateChange) {
  workspace.generate_film({.file_name = "stereo.ts", .audio_options = "-ar 48000 -ac 2 -c:a aac"});
  workspace.generate_film(
      {.file_name = "surround.ts", .audio_options = "-ar 44100 -af 'aformat=cl=5.1(side)' -c:a aac"});
  workspace.run_command("cat stereo.ts surround.ts > film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  const std::vector<float> samples = workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition));
  // The tone's frequency is 300 + 60 t, and the middle of this window is at t = 5.5 s of the second part.
  const int frequency_hz = count_rising_zero_crossings(samples, 14 * 48000UL, 48000);
  EXPECT_NEAR(frequency_hz, 630, 15);
}

TEST_F(DecoderStateTest, AudioThatIsDeclaredAsPrivateDataPlays) {
  for (const std::string codec : {"aac", "mp2"}) {
    workspace.generate_film({.file_name = codec + ".m2ts", .audio_options = "-b:a 64k -c:a " + codec});
    expect_straight_decode(workspace, codec + ".m2ts");
  }
}

TEST_F(DecoderStateTest, PrivateAudioThatBeginsAfterTheProbeIsATrack) {
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i color=s=32x32:d=6 -itsoffset 4 -f lavfi -i sine=d=2 -c:v libx264 "
      "-b:v 16M -maxrate 16M -bufsize 4M -nal-hrd cbr -c:a aac film.m2ts");
  IndexedFilm film(workspace.get_path("film.m2ts"));
  ASSERT_TRUE(film.media.info.find_rendition(audio_rendition));
  EXPECT_GT(std::ranges::max(workspace.decode_samples(film.join_segments(film.play_through(), audio_rendition))), 0.05);
}

/// Returns the frames of an AC-3 stream that consists of `payloads`.
std::deque<Packet> split_ac3_payloads(const std::vector<std::string>& payloads) {
  MemorySourceReader source("");
  BlockCache cache(source);
  AVCodecParameters codec{};
  codec.codec_id = AV_CODEC_ID_AC3;
  AudioSplitter splitter(codec, {cache, 0});
  std::deque<Packet> frames;
  for (const std::string& payload : payloads) {
    splitter.add_payload(*make_packet(payload), frames);
  }
  splitter.flush(frames);
  return frames;
}

TEST_F(DecoderStateTest, TrueHdThatAlternatesWithAc3IsNoChangeOfTheCodec) {
  const std::string ac3 =
      workspace.run_command("ffmpeg -v error -f lavfi -i sine=r=48000 -t 1 -b:a 96k -f ac3 -").substr(0, 384);
  std::string truehd = workspace.run_command("ffmpeg -v error -f lavfi -i sine=r=48000 -t 1 -strict -2 -f truehd -");
  truehd.resize(2UL * (parse_integer<2>(truehd) & 0xFFF));
  std::vector<std::string> payloads{ac3};
  for (int count = 1; count < 20; ++count) {
    payloads.insert(payloads.end(), 38, truehd);
    payloads.push_back(ac3);
  }
  std::vector<std::string> frames;
  for (const Packet& frame : split_ac3_payloads(payloads)) {
    frames.emplace_back(get_packet_data(*frame));
  }
  EXPECT_TRUE(frames == std::vector(20, ac3));
}

TEST_F(DecoderStateTest, OnePayloadThatResemblesAnotherCodecIsNoChange) {
  using namespace std::string_literals;
  std::string ac3 = workspace.run_command("ffmpeg -v error -f lavfi -i sine=r=48000:d=1 -b:a 96k -f ac3 -");
  // The headers of frames of 128 bytes in TrueHD, Opus, Blu-ray LPCM and SMPTE 302M.
  for (const std::string& header : {"\0\x40\1\1"s, "\x7F\xE0\x7D\1"s, "\0\x7C\x31\x40"s, "\0\x7C\0\0"s}) {
    ac3.replace(10 * 384 - 128, header.size(), header);
    std::vector<std::string> payloads;
    for (std::size_t offset = 0; offset < ac3.size(); offset += 128) {
      payloads.push_back(ac3.substr(offset, 128));
    }
    std::string frames;
    for (const Packet& frame : split_ac3_payloads(payloads)) {
      frames += get_changed_codec(*frame) ? "" : get_packet_data(*frame);
    }
    EXPECT_TRUE(frames == ac3) << testing::PrintToString(header);
  }
}

TEST_F(DecoderStateTest, AChangeOfTheAudioCodecIsFollowedInPayloadsThatSplitFrames) {
  const auto encode_noise = [this](const char* format) {
    return workspace.run_command(
        fmt::format("ffmpeg -v error -f lavfi -i anoisesrc=seed=1 -frames 200 -b:a 192k -f {} -", format));
  };
  const std::string ac3 = encode_noise("ac3");
  const std::string mp2 = encode_noise("mp2");
  const std::string stream = ac3 + mp2 + ac3;
  std::vector<std::string> payloads;
  for (std::size_t offset = 0; offset < stream.size(); offset += 499) {
    payloads.push_back(stream.substr(offset, 499));
  }
  std::string first_frames;
  std::string changed_frames;
  for (const Packet& frame : split_ac3_payloads(payloads)) {
    (get_changed_codec(*frame) ? changed_frames : first_frames) += get_packet_data(*frame);
  }
  // Recognizing a codec takes its first few frames.
  EXPECT_TRUE(first_frames.starts_with(ac3));
  EXPECT_NE(changed_frames.find(mp2.substr(7UL * 576)), std::string::npos);
  EXPECT_TRUE(first_frames.ends_with(ac3.substr(7UL * 768)));
}

/// Returns the ADTS `stream` of mono AAC-LC at 24 kHz with SBR data (ISO/IEC 14496-3, 4.4.2.8) that has a flat
/// envelope. Every tenth frame has an SBR header.
std::string add_band_replication(std::string_view stream) {
  constexpr int size_offset = 30;
  constexpr int size_bit_count = 13;
  const auto format_bits = [](std::string_view bytes) {
    return fmt::format("{:08b}", fmt::join(std::vector<std::uint8_t>(bytes.begin(), bytes.end()), ""));
  };
  const auto pad_bits = [](const std::string& bits) { return bits + std::string(-bits.size() % 8, '0'); };
  std::string output;
  for (int index = 0; !stream.empty(); ++index) {
    const auto size = std::stoul(format_bits(stream.substr(0, 7)).substr(size_offset, size_bit_count), nullptr, 2);
    const std::string frame = format_bits(stream.substr(0, size));
    const std::string payload = pad_bits(
        fmt::format("1101{}{:012b}{:07b}000000{:05b}000", index % 10 == 0 ? "11110010010000000" : "0", 0, 36, 6));
    // A fill element precedes the final element, which is 111.
    std::string bits =
        pad_bits(fmt::format("{}110{:04b}{}111", frame.substr(0, frame.rfind("111")), payload.size() / 8, payload));
    bits.replace(size_offset, size_bit_count, fmt::format("{:013b}", bits.size() / 8));
    output += pack_bits(bits);
    stream.remove_prefix(size);
  }
  return output;
}

TEST_F(DecoderStateTest, HighEfficiencyAacKeepsItsTrebleInEverySegment) {
  write_file(
      workspace.get_path("audio.aac"),
      add_band_replication(workspace.run_command(
          "ffmpeg -v error -f lavfi -i anoisesrc=r=24000:d=9:a=0.2:seed=1 -b:a 32k -flags +bitexact -f adts -")));
  for (const char* file_name : {"film.mkv", "film.mp4", "film.ts"}) {
    IndexedFilm film(workspace.generate_film(
        {.file_name = file_name, .audio_options = "-map 0 -map 2 -c:a copy", .extra_inputs = "-i audio.aac"}));
    write_file(workspace.get_path("audio.mp4"), film.join_segments(film.play_through_and_seek(), audio_rendition));
    const std::vector<float> treble = workspace.decode_source_samples(
        "audio.mp4", R"(pan=mono|c0=c0,firequalizer=gain=if(between(f\,12500\,14000)\,0\,-120):zero_phase=1)");
    ASSERT_GT(treble.size(), 400'000);
    for (int offset = 20'000; offset < 399'000; offset += 1000) {
      ASSERT_GT(std::ranges::max(std::span(treble).subspan(offset, 1000)), std::ranges::max(treble) / 20)
          << file_name << ' ' << offset;
    }
  }
}

}  // namespace
}  // namespace playhead
