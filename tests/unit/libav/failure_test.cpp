#include <atomic>
#include <fstream>
#include <random>

#include "core/child_process.hpp"
#include "core/file.hpp"
#include "media/container/demux/format_input.hpp"
#include "support/error_matchers.hpp"
#include "support/recording_reader.hpp"
#include "support/worker_program.hpp"
#include "unit/libav/film_mutations.hpp"
#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

const std::vector<FilmRecipe> recipes{
    {"film.mkv"},
    {"film.mp4"},
    {"film.ts"},
    {"fragmented.mp4", FilmRecipe().video_options + " -movflags frag_keyframe+delay_moov"},
    {"film.avi", "-c:v mpeg4 -q:v 4 -g 48", "-c:a ac3"},
    {"hevc.mp4", "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2:keyint=48:scenecut=0:open-gop=0"},
    {"film.webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 48", "-c:a libopus"}};

/// Throws at one call of report_progress() or count_call().
class CancellingMonitor : public EncodeMonitor {
 public:
  void report_progress(double /*fraction*/) override { count_call(); }
  void count_call() {
    if (remaining_call_count-- == 0) {
      throw Error(ErrorCode::cancelled, "cancelled by the test");
    }
  }

  std::atomic<int> remaining_call_count = -1;
};

class FailureTest : public testing::TestWithParam<std::size_t> {
 protected:
  FilmWorkspace workspace;
  std::filesystem::path path = workspace.generate_film(recipes[GetParam()]);
};

TEST_P(FailureTest, ADamagedStretchChangesOnlyItsOwnSegment) {
  const std::vector<RenditionBytes> expected = IndexedFilm(path).play_through();
  std::string content = read_file(path);
  const std::string offset =
      workspace.run_command("ffprobe -v error -select_streams v -show_entries packet=pos -of default=nw=1:nk=1 " +
                            path.string() + " | sed -n 110p");
  content.replace(std::stoul(offset) + 50, content.size() / 30, content.size() / 30, '\0');
  write_file(path, content);

  const std::vector<RenditionBytes> results = IndexedFilm(path).play_through_and_seek();
  EXPECT_FALSE(results.at(2).at(video_rendition) == expected[2].at(video_rendition));
  for (const int index : {0, 1, 3, 4}) {
    EXPECT_TRUE(results.at(index).at(video_rendition) == expected[index].at(video_rendition)) << index;
  }
}

TEST_P(FailureTest, FlippedBytesNeverMakeOutputDependOnHistory) {
  const std::string original = read_file(path);
  std::minstd_rand random(1);
  for (int trial = 0; trial < 3; ++trial) {
    std::string content = original;
    for (int count = 0; count < 5; ++count) {
      content[content.size() / 10 + random() % (content.size() * 8 / 10)] ^= 0x55;
    }
    write_file(path, content);
    EXPECT_EQ(IndexedFilm(path).play_through_and_seek().size(), 5);
  }
}

TEST_P(FailureTest, ACancelledJobLeavesNoTrace) {
  IndexedFilm film(path);
  const std::vector<RenditionBytes> expected = film.play_through();
  CancellingMonitor monitor;
  RecordingReader reader(film.source);
  reader.get_read_limit = [&monitor] {
    monitor.count_call();
    return SIZE_MAX;
  };
  const auto encoder = film.backend->open_film(film.media, reader);
  for (const int call_count : {0, 1, 2, 3, 10, 31, 60, 95}) {
    monitor.remaining_call_count = call_count;
    const auto encode = [&] { encoder->encode_segment(SegmentIndex(2), {audio_rendition, video_rendition}, monitor); };
    EXPECT_THAT(encode, throws_error(ErrorCode::cancelled)) << call_count;
    const int index = 2 + call_count % 2;
    EXPECT_TRUE(film.encode_segment(*encoder, index) == expected[index]) << call_count;
  }
}

INSTANTIATE_TEST_SUITE_P(Recipes, FailureTest, testing::Range<std::size_t>(0, recipes.size()));

TEST(TruncationTest, TheRemainingSegmentsPlay) {
  const FilmWorkspace workspace;
  for (const FilmRecipe& recipe : {FilmRecipe(), {"film.mp4", FilmRecipe().video_options + " -movflags faststart"}}) {
    const auto path = workspace.generate_film(recipe);
    const std::vector<RenditionBytes> expected = IndexedFilm(path).play_through();
    std::filesystem::resize_file(path, std::filesystem::file_size(path) * 55 / 100);
    const std::vector<RenditionBytes> results = IndexedFilm(path).play_through_and_seek();
    EXPECT_EQ(results.size(), 3) << recipe.file_name;
    EXPECT_TRUE(results.at(0) == expected[0] && results.at(1) == expected[1]) << recipe.file_name;
  }
}

TEST(CoreCountTest, TheReferenceCommandOnOneCoreGivesTheSameBytes) {
  const FilmWorkspace workspace;
  const auto path = workspace.generate_film({.video_filter = "scale=1280:720", .duration_s = 4});
  const std::vector<RenditionBytes> expected = IndexedFilm(path).play_through();
  for (const auto& [id, bytes] : expected[1]) {
    const std::string reference =
        capture_output({.arguments = {get_worker_program(), "reference", path, "--rendition", id.value, "--index", "1"},
                        .cpus = {list_allowed_cpus().front()}});
    EXPECT_TRUE(reference == bytes.view()) << id.value;
  }
}

TEST(UnsupportedMediaTest, TheErrorNamesTheCause) {
  const FilmWorkspace workspace;
  for (const char* file_name : {"film.mkv", "film.mp4", "film.avi"}) {
    workspace.generate_film({.file_name = file_name, .duration_s = 1});
  }
  const std::map<std::string, std::string> causes_by_command{
      {"true", "not in a container format"},
      {"head -c 99999 /dev/zero", "not in a container format"},
      {"ffmpeg -v error -i film.mkv -c copy -encryption_scheme cenc-aes-ctr -encryption_key $(printf %032d 1) "
       "-encryption_kid $(printf %032d 2) encrypted.mp4 && cat encrypted.mp4",
       "encrypted"},
      {R"(printf 'ffconcat version 1.0\nfile film.mkv\n')", "format concat refers to other files"},
      {R"(printf '#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\nfilm.mp4\n')", "format"},
      {"ffmpeg -v error -i film.mkv -frames:v 1 -c:v png -f image2pipe -", "is an image"},
      {"head -c 9999 film.mp4", "cannot read the QuickTime / MOV header"},
      {"ffmpeg -v error -i film.mkv -vn -c copy -f matroska -", "no video stream"},
      {"LC_ALL=C sed s/H264/QQQQ/g film.avi", "video codec 'QQQQ'"},
      {"LC_ALL=C sed s/V_MPEG4/V_QQQQQ/ film.mkv", "video codec 'V_QQQQQ/ISO/AVC'"},
      {"LC_ALL=C sed s/A_AAC/A_AC4/ film.mkv", "audio codec 'A_AC4'"},
      {"ffmpeg -v error -i film.mkv -frames:v 1 -vf scale=8200:16,setsar=1 -c:v ffv1 -f matroska -",
       "frame size 8200x16"},
      {"ffmpeg -v error -itsscale 100000 -i film.mkv -an -c copy -f matroska -", "not a duration of 0 to 86400 s"}};
  for (const auto& [command, cause] : causes_by_command) {
    workspace.run_command(command + " > input");
    const auto index_input = [&workspace] { return IndexedFilm(workspace.get_path("input")).media.source_size; };
    EXPECT_THAT(index_input, throws_error(ErrorCode::unsupported_media)) << command;
    EXPECT_THAT(index_input, testing::ThrowsMessage<Error>(testing::HasSubstr(cause))) << command;
  }
}

TEST(UnsupportedMediaTest, AnAviWithoutPictureParameterSetsIsAnErrorAndNotBlack) {
  const FilmWorkspace workspace;
  workspace.generate_film({.file_name = "film.avi", .duration_s = 3});
  workspace.run_command(
      "ffmpeg -v error -i film.avi -c copy -bsf:v h264_mp4toannexb,filter_units=remove_types=8 input.avi");
  // The file's header still has the set, so FFmpeg decodes every frame.
  expect_straight_pictures(workspace, "input.avi");
  workspace.run_command(R"(LC_ALL=C sed -i 's/\x00\x00\x01\x68/\x00\x00\x01\x0c/' input.avi)");
  IndexedFilm film(workspace.get_path("input.avi"));
  EXPECT_THAT([&] { film.encode_segment(*film.open_encoder(), 0); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no frame of the video")));
}

TEST(DamagedTimestampTest, OneInTheAudioSilencesNothing) {
  const FilmWorkspace workspace;
  const std::string intact =
      read_file(workspace.generate_film({.video_options = "-c:v mpeg4 -g 250", .audio_options = "-c:a ac3"}));
  const std::vector<ByteRange> packets = list_packets(workspace, "film.mkv", "a");
  // A block has its track number, and then a signed 16-bit timestamp in milliseconds.
  for (const auto& [packet_index, bit] : {std::pair(40, 0x40), {40, 0x80}, {100, 0x08}, {0, 0x10}}) {
    SCOPED_TRACE(fmt::format("packet {}, bit {}", packet_index, bit));
    std::string content = intact;
    char& byte = content.at(packets.at(packet_index).begin + 1);
    byte = static_cast<char>(byte ^ bit);
    write_file(workspace.get_path("film.mkv"), content);
    expect_continuous_sound(workspace, "film.mkv");
  }
}

TEST(UnsupportedMediaTest, AVideoWithoutADecodableFrameIsAnErrorAndNotBlack) {
  const FilmWorkspace workspace;
  workspace.generate_film({.duration_s = 3});
  workspace.run_command("ffmpeg -v error -i film.mkv -c copy -bsf:v noise=amount=1 input.mkv");
  IndexedFilm film(workspace.get_path("input.mkv"));
  EXPECT_THAT([&] { film.encode_segment(*film.open_encoder(), 0); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no frame of the video")));
}

TEST(FragmentedMp4Test, RunWithMoreSamplesThanTheFileHasBytesIsEmpty) {
  FilmWorkspace workspace;
  const std::filesystem::path path = workspace.generate_film(recipes[3]);
  std::string content = read_file(path);
  // A run of 2^22 samples without fields of their own. The same bytes also become part of the first sample.
  const std::string run("trun\0\0\0\1\0\x40\0\0", 12);
  ASSERT_LT(content.size(), 1U << 22U);
  content.replace(content.find("trun", content.rfind("moof")), run.size(), run);
  content.replace(content.find("mdat") + 20, run.size(), run);
  std::ofstream(path) << content;
  FileSourceReader reader(path);
  BlockCache cache(reader);
  FormatInput input(cache);

  ASSERT_EQ(input.open_format(*input.probe_format(), 0), 0);

  EXPECT_THAT(list_index_entries(*list_streams(*input.get_format())[0]).size(),
              testing::AllOf(testing::Gt(0), testing::Lt(10'000)));
  const Packet packet = input.read_packet();
  EXPECT_THAT(std::string(packet->data, packet->data + packet->size), testing::HasSubstr(run));
}

}  // namespace
}  // namespace playhead
