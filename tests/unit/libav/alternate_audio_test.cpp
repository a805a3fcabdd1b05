#include <bitset>
#include <cstring>
#include <sstream>

#include <gmock/gmock.h>

#include "core/file.hpp"
#include "media/container/audio/dolby_audio.hpp"
#include "media/container/index/indexer.hpp"
#include "unit/libav/film_mutations.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

const std::string video_options =
    "-c:v libx264 -preset ultrafast -bf 2 -g 250 -sc_threshold 0 -force_key_frames 0,1.3,6.1,7.2";
const RenditionId copy_rendition("audio-0-source");
const RenditionId surround_rendition("audio-0-surround");

/// Each channel has the tone with a gain of its own. The LFE channel is silent.
const std::string surround_filter = "-af 'pan=5.1|c0=c0|c1=0.8*c0|c2=0.6*c0|c4=0.4*c0|c5=0.2*c0'";
constexpr std::array surround_gains{1.0, 0.8, 0.6, 0.0, 0.4, 0.2};

class AlternateAudioTest : public testing::Test {
 protected:
  /// Also expects the same bytes from a new encoder, as after a seek, and beside the video.
  std::vector<RenditionBytes> make_segments(IndexedFilm& film, const RenditionId& id) const {
    std::vector<RenditionBytes> segments;
    const auto encoder = film.open_encoder();
    const auto shared_encoder = film.open_encoder();
    EncodeMonitor monitor;
    for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
      segments.push_back(encoder->encode_segment(index, {id}, monitor));
      EXPECT_TRUE(film.open_encoder()->encode_segment(index, {id}, monitor) == segments.back()) << index.value;
      if (film.media.info.find_rendition(source_rendition) && id == copy_rendition) {
        EXPECT_TRUE(shared_encoder->encode_segment(index, {id, source_rendition}, monitor).at(id) ==
                    segments.back().at(id))
            << index.value;
      }
    }
    write_file(workspace.get_path("output.mp4"), film.join_segments(segments, id));
    return segments;
  }

  struct AudioPacket {
    double time_s = 0;
    std::string checksum;
  };

  std::vector<AudioPacket> list_audio_packets(const std::string& file_name) const {
    std::istringstream lines(workspace.run_command(
        "ffprobe -v error -select_streams a -show_data_hash md5 -show_entries packet=pts_time,data_hash -of "
        "default=nw=1:nk=1 " +
        file_name));
    std::vector<AudioPacket> packets;
    for (AudioPacket packet; lines >> packet.time_s >> packet.checksum;) {
      packets.push_back(packet);
    }
    return packets;
  }

  /// Expects `output.mp4` to have no gap, and every packet of the file that lies within the film at its time, but for
  /// `missing_count` of them.
  void expect_packets_of_file(const std::string& file_name, const Timeline& timeline, int missing_count = 0) const {
    const std::vector<AudioPacket> output = list_audio_packets("output.mp4");
    const double frame_duration_s = output.at(2).time_s - output.at(1).time_s;
    for (std::size_t index = 2; index < output.size(); ++index) {
      ASSERT_NEAR(output[index].time_s - output[index - 1].time_s, frame_duration_s, 1e-5) << index;
    }
    EXPECT_LT(output.front().time_s, frame_duration_s / 2);
    EXPECT_GE(output.back().time_s + frame_duration_s, timeline.get_duration_s() - 1e-5);
    const double start_s = std::stod(workspace.run_command(
        "ffprobe -v error -select_streams v -show_entries stream=start_time -of default=nw=1:nk=1 " + file_name));
    for (const AudioPacket& packet : list_audio_packets(file_name)) {
      const double time_s = packet.time_s - start_s;
      if (time_s > -frame_duration_s / 2 && time_s < timeline.get_duration_s() - 0.002) {
        const bool is_missing = std::ranges::none_of(output, [&](const AudioPacket& copy) {
          return copy.checksum == packet.checksum && std::abs(copy.time_s - std::max(time_s, 0.0)) < 0.008;
        });
        missing_count -= is_missing ? 1 : 0;
      }
    }
    EXPECT_EQ(missing_count, 0);
  }

  /// Returns the largest difference between a channel of `output.mp4` and the tone in `window_s`.
  double measure_tone_error(Interval<double> window_s, std::span<const double> gains) const {
    const std::string bytes = workspace.decode_output(read_file(workspace.get_path("output.mp4")), "-f f32le");
    std::vector<float> samples(bytes.size() / sizeof(float));
    std::memcpy(samples.data(), bytes.data(), bytes.size());
    double error = 0;
    for (auto index = std::lround(window_s.begin * 48000); index < std::lround(window_s.end * 48000); ++index) {
      for (std::size_t channel = 0; channel < gains.size(); ++channel) {
        const double expected = 0.4 * gains[channel] * compute_tone(static_cast<double>(index) / 48000);
        error = std::max(error, std::abs(samples.at(index * gains.size() + channel) - expected));
      }
    }
    return error;
  }

  std::string probe_output() const {
    return workspace.run_command(
        "ffprobe -v error -show_entries stream=codec_tag_string,channels -of csv=p=0 output.mp4");
  }

  FilmWorkspace workspace;
};

struct CopyKind {
  std::string name;
  std::string file_name;
  std::string audio_options;
  std::string codecs;
  int channel_count = 6;
};

void PrintTo(const CopyKind& kind, std::ostream* stream) { *stream << kind.name; }

class CopiedAudioTest : public AlternateAudioTest, public testing::WithParamInterface<CopyKind> {};

TEST_P(CopiedAudioTest, HasEachPacketOfTheFileOnceAtItsTime) {
  const CopyKind& kind = GetParam();
  workspace.generate_film({kind.file_name, video_options, kind.audio_options, "24000/1001"});
  std::vector file_names{kind.file_name};
  if (kind.file_name.ends_with("mkv")) {
    workspace.run_command("mkvmerge -q -o laced.mkv film.mkv");
    file_names.emplace_back("laced.mkv");
  }
  for (const std::string& file_name : file_names) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    const Rendition& rendition = film.media.info.get_rendition(copy_rendition);
    EXPECT_TRUE(rendition.is_copy() && rendition.is_default);
    EXPECT_EQ(rendition.stereo_rendition, audio_rendition);
    EXPECT_EQ(rendition.codecs, kind.codecs);
    EXPECT_EQ(rendition.channel_count, kind.channel_count);

    const std::vector<RenditionBytes> segments = make_segments(film, copy_rendition);
    const Timeline& timeline = film.media.info.timeline;
    expect_packets_of_file(file_name, timeline);
    EXPECT_THAT(probe_output(),
                testing::StartsWith(fmt::format("{},{}", kind.codecs.substr(0, 4), kind.channel_count)));
    // A decoder's noise and its first overlap depend on where it starts, so the file is decoded from the same packet.
    const std::vector<AudioPacket> packets = list_audio_packets(file_name);
    for (const SegmentIndex point : timeline.get_seek_points()) {
      write_file(workspace.get_path("output.mp4"),
                 film.join_segments({segments.begin() + point.value, segments.end()}, copy_rendition));
      const auto first =
          std::ranges::find(packets, list_audio_packets("output.mp4").at(0).checksum, &AudioPacket::checksum);
      const std::string expected = workspace.run_command(fmt::format(
          R"(ffmpeg -v error -i {} -vn -c copy -copyinkf -bsf:a 'noise=drop=lt(n\,{})' -f nut - | ffmpeg -v error -flags2 +skip_manual -i - -f f32le -)",
          file_name, first - packets.begin()));
      const std::string decoded =
          workspace.run_command("ffmpeg -v error -flags2 +skip_manual -i output.mp4 -f f32le -");
      const std::size_t size = std::min(decoded.size(), expected.size());
      EXPECT_GT(size, (8.9 - timeline.get_segment_start_s(point)) * 44100 * kind.channel_count * sizeof(float));
      EXPECT_TRUE(decoded.substr(0, size) == expected.substr(0, size)) << point.value;
    }
    // A player that seeks needs no earlier segment.
    for (const SegmentIndex index : {SegmentIndex(1), timeline.get_end() - 2}) {
      const std::string mp4 = film.join_segments({segments.at(index.value)}, copy_rendition);
      EXPECT_FALSE(workspace.decode_samples(mp4).empty());
      EXPECT_NEAR(workspace.list_packet_times_s(mp4).at(0), timeline.get_segment_start_s(index) - 0.0175, 0.0176);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, CopiedAudioTest,
                         testing::ValuesIn(std::vector<CopyKind>{
                             {"MatroskaAc3", "film.mkv", surround_filter + " -c:a ac3", "ac-3"},
                             {"MatroskaAc3At44kHz", "film.mkv", "-ac 2 -ar 44100 -c:a ac3", "ac-3", 2},
                             {"MatroskaEac3", "film.mkv", surround_filter + " -c:a eac3", "ec-3"},
                             {"MatroskaAac", "film.mkv", surround_filter + " -c:a aac", "mp4a.40.2"},
                             {"Mp4Aac", "film.mp4", "-ac 2 -ar 44100 -c:a aac", "mp4a.40.2", 2},
                             {"Mp4Eac3", "film.mp4", surround_filter + " -c:a eac3", "ec-3"},
                             {"TransportStreamAc3", "film.ts", "-af 'pan=5.0|c0=c0' -c:a ac3", "ac-3", 5}}),
                         testing::PrintToStringParamName());

TEST_F(AlternateAudioTest, OtherSurroundCodecsBecomeAc3WithEachChannelInPlaceAndNoClickAtAJoin) {
  // DTS has a delay that FFmpeg does not state.
  for (const std::string codec :
       {"flac", "truehd", "pcm_s24le",
        "dca -af 'atrim=start_sample=512,asetpts=N/SR/TB,pan=5.1|c0=c0|c1=0.8*c0|c2=0.6*c0|c4=0.4*c0|c5=0.2*c0'"}) {
    SCOPED_TRACE(codec);
    IndexedFilm film(workspace.generate_film(
        {"film.mkv", video_options, fmt::format("{} -strict -2 -c:a {}", surround_filter, codec)}));
    const Rendition& rendition = film.media.info.get_rendition(surround_rendition);
    EXPECT_FALSE(rendition.is_copy());
    make_segments(film, surround_rendition);
    EXPECT_THAT(probe_output(), testing::StartsWith("ac-3,6"));
    EXPECT_LT(measure_tone_error({0.05, 8.9}, surround_gains), 0.02);
  }
}

TEST_F(AlternateAudioTest, TheBackChannelsOf71JoinTheSideChannels) {
  IndexedFilm film(workspace.generate_film(
      {"film.mkv", video_options, "-af 'pan=7.1|FC=c0|BL=c0|SR=0.5*c0' -c:a flac", "24", "null", 3}));
  make_segments(film, surround_rendition);
  EXPECT_LT(measure_tone_error({0.05, 2.9}, std::array{0.0, 0.0, 1.0, 0.0, 0.707, 0.354}), 0.02);
}

TEST_F(AlternateAudioTest, OtherStereoCodecsHaveNoAlternate) {
  for (const std::string options : {"-ac 2 -c:a flac", "-c:a libopus", "-c:a aac -ar 22050"}) {
    EXPECT_THAT(IndexedFilm(workspace.generate_film({"film.mkv", video_options, options, "24", "null", 2}))
                    .media.info.alternate_audio,
                testing::IsEmpty())
        << options;
  }
}

TEST_F(AlternateAudioTest, MissingAndDamagedFramesAreFilled) {
  for (const std::string codec : {"ac3", "eac3", "aac"}) {
    SCOPED_TRACE(codec);
    workspace.generate_film({"plain.mkv", video_options, fmt::format("{} -c:a {}", surround_filter, codec)});
    workspace.run_command(
        R"(ffmpeg -v error -y -i plain.mkv -c copy -bsf:a 'noise=drop=lt(n\,5)+between(n\,60\,150)+gt(n\,250)' film.mkv)");
    std::string content = read_file(workspace.get_path("film.mkv"));
    const ByteRange damaged = list_packets(workspace, "film.mkv", "a").at(20);
    std::fill(&content[damaged.begin + 4], &content[damaged.end + 4], 0);
    write_file(workspace.get_path("film.mkv"), content);

    IndexedFilm film(workspace.get_path("film.mkv"));
    make_segments(film, copy_rendition);
    expect_packets_of_file("film.mkv", film.media.info.timeline, 1);
    EXPECT_LT(measure_tone_error({2.1, 3.1}, std::array<double, 6>{}), 1e-4);
  }
}

TEST_F(AlternateAudioTest, AacFramesThatDoNotDecodeAreReplacedBeforeAndAfterTheScan) {
  for (const std::string file_name : {"film.mkv", "film.mp4"}) {
    SCOPED_TRACE(file_name);
    workspace.generate_film({file_name, video_options, surround_filter + " -c:a aac"});
    std::string content = read_file(workspace.get_path(file_name));
    const std::vector<ByteRange> packets = list_packets(workspace, file_name, "a");
    std::mt19937 random(1);
    for (std::size_t index = 20; index < packets.size(); index += 10) {
      std::generate_n(&content[packets[index].begin + 4 + index % 50], 16, std::ref(random));
    }
    write_file(workspace.get_path(file_name), content);
    ASSERT_NE(workspace.run_command("ffmpeg -v fatal -xerror -i " + file_name + " -vn -f null -; echo $?"), "0\n");

    IndexedFilm film(workspace.get_path(file_name));
    const std::vector<RenditionBytes> segments = make_segments(film, copy_rendition);
    const std::string decoded = workspace.run_command("ffmpeg -v fatal -xerror -i output.mp4 -f s16le -");
    EXPECT_EQ(decoded.size(), list_audio_packets("output.mp4").size() * 1024 * 6 * 2);

    film.scan_and_correct();
    const auto encoder = film.open_encoder();
    encoder->trust_scan();
    EncodeMonitor monitor;
    for (SegmentIndex index; const RenditionBytes& expected : segments) {
      EXPECT_TRUE(encoder->encode_segment(index, {copy_rendition}, monitor) == expected) << index.value;
      ++index;
    }
  }
}

TEST_F(AlternateAudioTest, TheScanMeasuresTheBitRatesOfACopy) {
  const std::string options = R"(-af 'aeval=gt(t\,20)*lt(t\,28)*(random(0)-0.5)' -ac 2 -c:a aac -b:a 256k)";
  workspace.generate_film({"film.mkv", video_options, options, "24", "null", 30});
  workspace.run_command("ffmpeg -v error -i film.mkv -c copy film.mp4 -c copy -an dubbed.mkv -c copy -vn dubbed.mka");
  for (const std::string file_name : {"film.mkv", "film.mp4", "dubbed.mkv"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    if (file_name == "dubbed.mkv") {
      film.source.scan_directory();
      film.media = build_media_index(film.source);
    }
    const ScanResult result = film.scan_and_correct();
    EXPECT_EQ(result.corrections, "");
    result.apply_bit_rates(film.media.info);
    double bit_count = 0;
    double peak = 0;
    for (SegmentIndex index; const RenditionBytes& segment : make_segments(film, copy_rendition)) {
      const double segment_bit_count = 8 * static_cast<double>(segment.at(copy_rendition).size());
      bit_count += segment_bit_count;
      peak = std::max(peak, segment_bit_count / film.media.info.timeline.get_segment_duration_s(index));
      ++index;
    }
    const Rendition& rendition = film.media.info.get_rendition(copy_rendition);
    EXPECT_NEAR(rendition.bits_per_second, bit_count / 30, 0.05 * bit_count / 30);
    EXPECT_NEAR(rendition.peak_bits_per_second, peak, 0.05 * peak);
  }
}

TEST_F(AlternateAudioTest, TheScanDeclaresTheMostChannelsOfACopy) {
  for (const std::string codec : {"ac3", "eac3"}) {
    const std::string encode = "ffmpeg -v error -f lavfi -i sine=r=48000:d=3 -f " + codec;
    workspace.run_command(
        fmt::format("({0} -ac 2 -b:a 192k - && {0} -ac 6 -b:a 448k - && {0} -ac 2 -b:a 192k -) > sound", encode));
    for (const std::string file_name : {"film.mkv", "film.ts"}) {
      SCOPED_TRACE(fmt::format("{} {}", codec, file_name));
      IndexedFilm film(workspace.generate_film(
          {file_name, video_options, "-map 0 -map 2 -c:a copy", "24", "null", 9, "-f " + codec + " -i sound"}));
      const ScanResult result = film.scan_and_correct();
      result.apply_bit_rates(film.media.info);
      const Rendition& rendition = film.media.info.get_rendition(copy_rendition);
      EXPECT_EQ(rendition.channel_count, 6);
      EXPECT_GT(rendition.peak_bits_per_second, 380'000);
      make_segments(film, copy_rendition);
      expect_packets_of_file(file_name, film.media.info.timeline);
    }
  }
}

TEST_F(AlternateAudioTest, ATrackWhoseTimestampsLeaveItsFramesIsNotCopied) {
  workspace.generate_film({"plain.mkv", video_options, surround_filter + " -c:a ac3"});
  workspace.run_command("mkvmerge -q -o film.mkv --sync 1:0,25025/24000 plain.mkv");
  EXPECT_THAT(IndexedFilm(workspace.get_path("film.mkv")).media.info.alternate_audio,
              testing::ElementsAre(testing::Field(&Rendition::id, surround_rendition)));
}

/// Returns the E-AC-3 `frame`, which must end in padding, with `bits` in place of the one at `position`.
std::string replace_header_bit(std::string_view frame, std::size_t position, const std::string& bits) {
  std::string all_bits;
  for (const unsigned char byte : frame) {
    all_bits += std::bitset<8>(byte).to_string();
  }
  return pack_bits(all_bits.replace(position, 1, bits).substr(0, 8 * frame.size()));
}

TEST_F(AlternateAudioTest, AtmosIsAnnouncedInTheRenditionAndTheInitSegment) {
  constexpr std::size_t frame_size = 2560;
  constexpr std::size_t extension_flag_position = 53;
  const std::string plain =
      workspace.run_command("ffmpeg -v error -f lavfi -i anullsrc=cl=5.1:r=48000:d=3 -b:a 640k -f eac3 -");
  std::string stream;
  for (std::size_t offset = 0; offset < plain.size(); offset += frame_size) {
    // Two bytes of additional information: the extension's flag, and 16 objects.
    stream += replace_header_bit(plain.substr(offset, frame_size), extension_flag_position, "10000010000000100010000");
  }
  write_file(workspace.get_path("atmos.eac3"), stream);
  IndexedFilm film(workspace.generate_film(
      {"film.mkv", video_options, "-map 0 -map 2 -c:a copy", "24", "null", 3, "-i atmos.eac3"}));
  EXPECT_EQ(film.media.info.get_rendition(copy_rendition).audio_object_count, 16);
  make_segments(film, copy_rendition);
  EXPECT_THAT(read_file(workspace.get_path("output.mp4")), HasSubstr("\0\0\0\x0F"s + "dec3\x14\0\x20\x0F\0\1\x10"s));
  expect_packets_of_file("film.mkv", film.media.info.timeline);
}

TEST_F(AlternateAudioTest, TheConfigurationBoxIsThatOfFfmpegsMuxer) {
  for (const std::string options :
       {"-c:a ac3 -ac 6", "-c:a ac3 -ac 1 -ar 32000", "-c:a ac3 -ac 2 -audio_service_type vi", "-c:a ac3 -ac 3",
        "-c:a eac3 -ac 2 -b:a 128k", "-c:a eac3 -ac 6 -dmix_mode loro -mixing_level 90 -room_type small"}) {
    workspace.run_command("ffmpeg -v error -y -f lavfi -i sine=r=48000:d=0.1 " + options + " film.mp4");
    const std::string content = read_file(workspace.get_path("film.mp4"));
    const ByteRange packet = list_packets(workspace, "film.mp4", "a").at(0);
    const auto format = parse_dolby_audio(std::string_view(content).substr(packet.begin, packet.size()));
    ASSERT_TRUE(format) << options;
    EXPECT_THAT(content, HasSubstr(format->configuration_box.substr(4))) << options;
    EXPECT_EQ(format->object_count, 0) << options;
    EXPECT_FALSE(parse_dolby_audio(std::string_view(content).substr(packet.begin, packet.size() - 1))) << options;
  }
}

TEST_F(AlternateAudioTest, ADependentSubstreamAddsItsChannels) {
  const std::string encode = "ffmpeg -v error -f lavfi -i anullsrc=r=48000:d=0.01 ";
  const std::string core = workspace.run_command(encode + "-ac 6 -f ac3 -");
  // The stream type, and then a channel map of Ls, Rs and the pair Lrs/Rrs.
  const std::string dependent = replace_header_bit(
      replace_header_bit(workspace.run_command(encode + "-ac 4 -f eac3 -"), 17, "1"), 51, "100011010000000000");
  const auto format = parse_dolby_audio(core + dependent);
  ASSERT_TRUE(format);
  EXPECT_TRUE(format->is_enhanced);
  EXPECT_EQ(format->channel_count, 8);
  EXPECT_THAT(format->configuration_box, testing::EndsWith("\x0F\2\2"));
  EXPECT_FALSE(parse_dolby_audio(dependent));
}

}  // namespace
}  // namespace playhead
