#include <gmock/gmock.h>

#include "media/container/audio/audio_file.hpp"
#include "media/container/index/indexer.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

const RenditionId second_audio("audio-1");

/// Writes the tone of compute_tone() to `file_name`.
void generate_audio_file(const FilmWorkspace& workspace, const std::string& options, const std::string& file_name,
                         double duration_s) {
  workspace.run_command(
      fmt::format("ffmpeg -v error -f lavfi -i 'aevalsrc=0.4*sin(2*PI*(300+30*t)*t):s=48000:d={}' {} {}", duration_s,
                  options, file_name));
}

void index_with_sidecars(IndexedFilm& film) {
  film.source.scan_directory();
  film.media = parse_media_index(serialize_media_index(build_media_index(film.source)));
}

class AudioFileTest : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(AudioFileTest, ItsTrackHasTheSamplesThatFfmpegDecodesFromAnySegment) {
  const auto& [extension, options] = GetParam();
  const FilmWorkspace workspace;
  const std::string file_name = fmt::format("film.fra.{}", extension);
  generate_audio_file(workspace, options, file_name, 7);
  IndexedFilm film(workspace.generate_film({.video_options = "-c:v mpeg4 -g 40", .duration_s = 7}));
  const std::int64_t film_size = film.source.get_size();
  index_with_sidecars(film);
  EXPECT_EQ(film.media.get_film_size(), film_size);
  const Rendition* track = film.media.info.find_rendition(second_audio);
  ASSERT_NE(track, nullptr);
  EXPECT_EQ(std::tie(track->language, track->is_default), std::tuple("fr", false));

  const auto encoder = film.open_encoder();
  EncodeMonitor monitor;
  std::vector<RenditionBytes> segments;
  for (SegmentIndex index; index < film.media.info.timeline.get_end(); ++index) {
    segments.push_back(encoder->encode_segment(index, {second_audio}, monitor));
    EXPECT_TRUE(film.open_encoder()->encode_segment(index, {second_audio}, monitor) == segments.back());
  }
  const std::vector<float> samples = workspace.decode_samples(film.join_segments(segments, second_audio));
  const std::vector<float> expected = workspace.decode_source_samples(
      file_name + " -copyts", "aresample=48000:ochl=mono:osf=flt:async=1:first_pts=0:min_hard_comp=0.01");
  for (std::size_t index = 15000; index < 326'400; ++index) {
    ASSERT_NEAR(samples.at(index), expected.at(index), 0.06) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, AudioFileTest,
                         testing::ValuesIn(std::vector<std::pair<const char*, const char*>>{
                             {"mka", "-c:a flac"},
                             {"mka", "-c:a flac -output_ts_offset 0.25"},
                             {"ac3", ""},
                             {"ac3", "-ar 44100"},
                             {"eac3", ""},
                             {"dts", "-strict -2"},
                             {"thd", "-strict -2"},
                             {"aac", ""},
                             {"m4a", ""},
                             {"mp3", "-ar 44100 -write_xing 0"},
                             {"mp3", "-q:a 2 -write_xing 0"},
                             {"flac", ""},
                             {"ogg", "-q:a 8"},
                             {"wav", ""}}));

TEST(AudioFilesTest, ALongElementaryStreamIsNeitherIndexedNorSoughtByReadingIt) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "-b:a 448k", "film.ac3", 200);
  workspace.run_command("ffmpeg -v error -f lavfi -i color=s=32x32:r=2:d=200 -c:v mpeg4 film.mkv");
  IndexedFilm film(workspace.get_path("film.mkv"));
  film.source.scan_directory();
  RecordingReader reader(film.source);
  film.media = build_media_index(reader);
  EXPECT_TRUE(film.media.info.find_rendition(audio_rendition)->is_default);
  EXPECT_TRUE(film.encode_segment(*film.backend->open_film(film.media, reader), 20).contains(audio_rendition));
  EXPECT_LT(count_bytes(reader.requested_bytes), reader.get_size() / 10);
}

TEST(AudioFilesTest, ADurationThatIsNotQuiteTheFilmsCostsFewProbes) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "-b:a 640k", "film.ac3", 203);
  workspace.run_command("ffmpeg -v error -f lavfi -i color=s=32x32:r=2:d=200 -c:v mpeg4 film.mkv");
  FileSourceReader source(workspace.get_path("film.mkv"));
  source.scan_directory();
  RecordingReader reader(source);
  build_media_index(reader);
  EXPECT_LT(count_bytes(reader.requested_bytes), reader.get_size() / 10);
}

/// Expects the tone of compute_tone() in the segment `index` of `rendition`, `lead_s` ahead of the film's time.
void expect_tone(const FilmWorkspace& workspace, IndexedFilm& film, const RenditionId& rendition, int index,
                 double lead_s) {
  const std::string mp4 = film.join_segments({film.encode_segment(*film.open_encoder(), index)}, rendition);
  const double start_s = workspace.list_packet_times_s(mp4).at(0) + lead_s;
  const std::vector<float> samples = workspace.decode_samples(mp4);
  // An error of 1 ms in time would change the phase of the tone, so this compares its frequency, which is 300 + 60 t.
  int crossing_count = 0;
  for (int offset = 4800; offset < 4800 + 48000; ++offset) {
    crossing_count += (samples.at(offset) < 0) != (samples.at(offset + 1) < 0) ? 1 : 0;
  }
  EXPECT_NEAR(crossing_count / 2.0, 300 + 60 * (start_s + 0.6), 1.5) << index;
}

void expect_tone_after_bit_rate_change(int duration_s, bool is_scanned) {
  const FilmWorkspace workspace;
  for (const std::string bit_rate : {"448k", "192k"}) {
    generate_audio_file(workspace, "-f ac3 -b:a " + bit_rate, bit_rate, duration_s);
  }
  const std::string high = read_file(workspace.get_path("448k"));
  // The 63 frames of 768 bytes have the size of 27 others, so the later frames keep their offsets' remainder.
  write_file(workspace.get_path("film.ac3"), high.substr(0, 60UL * 1792) +
                                                 read_file(workspace.get_path("192k")).substr(60UL * 768, 63UL * 768) +
                                                 high.substr(123UL * 1792));
  workspace.run_command(
      fmt::format("ffmpeg -v error -f lavfi -i color=s=32x32:r=2:d={} -c:v mpeg4 -g 4 film.mkv", duration_s));
  IndexedFilm film(workspace.get_path("film.mkv"));
  index_with_sidecars(film);
  if (is_scanned) {
    film.scan_and_correct();
  }
  expect_tone(workspace, film, audio_rendition, 6, 0);
}

TEST(AudioFilesTest, AStretchWithAnotherBitRateDoesNotShiftTheSoundAfterIt) {
  expect_tone_after_bit_rate_change(20, false);
}

TEST(AudioFilesTest, AShortStretchWithAnotherBitRateDoesNotShiftTheSoundOfAScannedFile) {
  // The stretch lies between two probes.
  expect_tone_after_bit_rate_change(200, true);
}

TEST(AudioFilesTest, AnAudioFileBeginsWithTheEarliestStreamOfTheFilm) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "", "film.de.ac3", 6);
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i color=s=32x32:r=25:d=6 -c:v mpeg4 video.avi && mkvmerge -q -o film.mkv --sync 0:200 "
      "video.avi film.de.ac3");
  IndexedFilm film(workspace.get_path("film.mkv"));
  index_with_sidecars(film);
  for (const RenditionId& rendition : {audio_rendition, second_audio}) {
    expect_tone(workspace, film, rendition, 1, 0.2);
  }
}

TEST(AudioFilesTest, ADamagedOrShortFileIsNoTrack) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "", "film.theme.mp3", 1);
  workspace.run_command("head -c 99999 /dev/zero > film.mka && echo text > film.ac3");
  IndexedFilm film(workspace.generate_film({.duration_s = 4}));
  index_with_sidecars(film);
  EXPECT_EQ(film.media.info.find_rendition(second_audio), nullptr);
  EXPECT_EQ(workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition)).size(), 96);
}

TEST(AudioFilesTest, ATrackIdDoesNotDependOnTheContentOfOtherFiles) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "-map 0 -map 0 -c:a ac3", "film.de.mka", 4);
  generate_audio_file(workspace, "", "film.ru.ac3", 4);
  const auto path = workspace.generate_film({.duration_s = 4});
  for (const char* command : {"true", "echo text > film.de.mka"}) {
    workspace.run_command(command);
    IndexedFilm film(path);
    index_with_sidecars(film);
    EXPECT_THAT(film.media.info.find_rendition(RenditionId("audio-2")),
                testing::Pointee(testing::Field(&Rendition::language, "ru")))
        << command;
  }
}

TEST(AudioFilesTest, AnUnpaddedMp3HasItsActualFrameSize) {
  const FilmWorkspace workspace;
  // Silent frames of 417 bytes, at 44.1 kHz and 128 kbit/s.
  workspace.run_command(
      R"(for index in $(seq 200); do printf '\377\373\220\144'; head -c 413 /dev/zero; done > film.mp3)");
  IndexedFilm film(workspace.generate_film({.duration_s = 4}));
  film.source.scan_directory();
  const std::int64_t file_size = std::int64_t{200} * 417;
  const Sidecar sidecar{.source_range = {film.source.get_size() - file_size, film.source.get_size()}};
  const auto tracks = list_audio_file_tracks(film.source, sidecar, {});
  ASSERT_EQ(tracks.size(), 1);
  EXPECT_EQ(tracks.front().second.audio_file.value().frame_size, 417);
}

/// Writes a silent film.mkv of 40 s, and indexes it with the audio files beside it.
void index_silent_film(const FilmWorkspace& workspace, std::optional<IndexedFilm>& film) {
  workspace.run_command("ffmpeg -v error -y -f lavfi -i color=s=32x32:r=2:d=40 -c:v mpeg4 -g 4 film.mkv");
  index_with_sidecars(film.emplace(workspace.get_path("film.mkv")));
}

/// Returns a character for each segment of `audio_rendition`: 'x' if it is refused as damaged, '.' if it is silent, and
/// otherwise 's'.
std::string classify_segments(const FilmWorkspace& workspace) {
  std::optional<IndexedFilm> film;
  index_silent_film(workspace, film);
  const auto encoder = film->open_encoder();
  EncodeMonitor monitor;
  std::string classes;
  for (SegmentIndex index; index < film->media.info.timeline.get_end(); ++index) {
    try {
      // An AAC frame of silence has 6 bytes.
      classes +=
          encoder->encode_segment(index, {audio_rendition}, monitor).at(audio_rendition).size() < 3000 ? '.' : 's';
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("the audio file is damaged"));
      classes += 'x';
    }
  }
  return classes;
}

class DamagedAudioFileTest : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  DamagedAudioFileTest() {
    workspace.run_command(fmt::format("ffmpeg -v error -f lavfi -i anoisesrc=c=pink:a=0.3:d=40:seed=1 {} {}",
                                      GetParam().second, path.string()));
    content = read_file(path);
  }

  FilmWorkspace workspace;
  std::filesystem::path path = workspace.get_path(fmt::format("film.{}", GetParam().first));
  std::string content;
};

TEST_P(DamagedAudioFileTest, AHoleIsRefusedAndTheSoundAfterItKeepsItsTime) {
  const std::size_t size = content.size() / 4;
  write_file(path, content.replace(content.size() / 2 + 5000, size, size, '\0'));
  // The hole spans the segments from 10 to 14.
  EXPECT_THAT(classify_segments(workspace), testing::MatchesRegex("s{10}[s.x]x{4}[s.x]s{4}"));
}

TEST_P(DamagedAudioFileTest, AMissingEndIsRefused) {
  const std::size_t size = content.size() / 4;
  write_file(path, content.replace(content.size() - size, size, size, '\0'));
  EXPECT_THAT(classify_segments(workspace), testing::MatchesRegex("s{15}[s.x]x{4}"));
}

INSTANTIATE_TEST_SUITE_P(Formats, DamagedAudioFileTest,
                         testing::ValuesIn(std::vector<std::pair<const char*, const char*>>{
                             {"mka", "-c:a ac3"},
                             {"ac3", ""},
                             {"dts", "-strict -2"},
                             {"aac", ""},
                             {"m4a", "-movflags faststart"},
                             {"mp3", ""},
                             {"mp3", "-q:a 2"},
                             {"flac", ""}}));

TEST(AudioFilesTest, ATruncatedFileIsRefusedUpToItsStatedEnd) {
  const FilmWorkspace workspace;
  workspace.run_command("ffmpeg -v error -f lavfi -i anoisesrc=d=34 -c:a ac3 film.mka");
  std::filesystem::resize_file(workspace.get_path("film.mka"), file_size(workspace.get_path("film.mka")) * 25 / 34);
  EXPECT_EQ(classify_segments(workspace), "sssssssssssssxxxx...");
}

TEST(AudioFilesTest, TagsBetweenTheFramesOfAnAdtsStreamDoNotShiftIt) {
  const FilmWorkspace workspace;
  generate_audio_file(workspace, "", "film.aac", 6);
  const std::string part = read_file(workspace.get_path("film.aac"));
  workspace.run_command("ffmpeg -v error -f lavfi -i color=s=32x32:r=2:d=12 -c:v mpeg4 -g 4 film.mkv");
  const auto encode_last_segment = [&](const std::string& tag) {
    write_file(workspace.get_path("film.aac"), part + tag + part);
    IndexedFilm film(workspace.get_path("film.mkv"));
    index_with_sidecars(film);
    return film.encode_segment(*film.open_encoder(), 5).at(audio_rendition);
  };
  EXPECT_TRUE(encode_last_segment(std::string("ID3\4\0\0\0\0\x20\0", 10) + std::string(4096, '\0')) ==
              encode_last_segment(""));
}

TEST(AudioFilesTest, ALargeTagAfterTheLastFrameIsNoDamage) {
  const FilmWorkspace workspace;
  workspace.run_command("ffmpeg -v error -f lavfi -i anoisesrc=d=29 -b:a 64k film.mp3");
  const std::string footer = std::string("APETAGEX\xd0\7\0\0\0\0\1\0", 16) + std::string(16, '\0');
  const std::filesystem::path path = workspace.get_path("film.mp3");
  write_file(path, read_file(path) + std::string((1 << 16) - footer.size(), 'x') + footer);
  EXPECT_EQ(classify_segments(workspace), "sssssssssssssss.....");
}

TEST(AudioFilesTest, ADelayAndAGapInTheTimestampsAreSilence) {
  const FilmWorkspace workspace;
  workspace.run_command(
      "ffmpeg -v error -f lavfi -i anoisesrc=d=40 -af 'aselect=between(t\\,5\\,11)+gt(t\\,21)' -c:a ac3 -copyts "
      "film.mka");
  EXPECT_EQ(classify_segments(workspace), "..ssss....ssssssssss");
}

TEST(MatroskaScanTest, ARunOfBlockIdsIsScannedInLinearTime) {
  const FilmWorkspace workspace;
  // The chains have a stride of 37 bytes, and each ends in the trailing zeros.
  workspace.run_command(R"((head -c 1000000 /dev/zero | tr '\0' '\243'; head -c 99 /dev/zero) > tail.bin)");
  FileSourceReader source(workspace.get_path("tail.bin"));
  BlockCache cache(source);
  EXPECT_TRUE(find_last_blocks(cache, {0, cache.get_size()}).empty());
}

}  // namespace
}  // namespace playhead
