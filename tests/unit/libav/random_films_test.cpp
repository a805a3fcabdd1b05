#include <gtest/gtest.h>

#include "unit/libav/film_mutations.hpp"
#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

const std::string random_h264 = "-c:v libx264 -preset veryfast";
const std::string random_h264_open_gop = random_h264 + " -x264-params open-gop=1:slices=3";
const std::string random_hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2";
const std::string random_vp9 = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8";
const std::string random_mpeg4 = "-c:v mpeg4 -q:v 4 -bf 2";
const std::string random_mpeg2 = "-c:v mpeg2video -q:v 4 -bf 2";

struct Format {
  std::string muxer_options;
  std::vector<std::string> video_options;
  std::vector<std::string> audio_codecs;
  /// Whether the streams can start at different times.
  bool has_timestamps = true;
  /// Whether the muxer accepts audio that is stored ahead of its video.
  bool allows_skew = true;
};

const std::vector<Format> formats{
    {"-f matroska",
     {random_h264, random_h264_open_gop, random_hevc, random_vp9, random_mpeg4, random_mpeg2},
     {"aac", "ac3", "flac", "libvorbis", "libmp3lame"}},
    {"-f matroska -live 1", {random_h264, random_hevc, random_vp9}, {"aac", "eac3", "pcm_s16le"}},
    {"-f mp4",
     {random_h264, random_h264_open_gop, random_hevc, random_vp9, random_mpeg4},
     {"aac", "ac3", "libmp3lame"}},
    {"-f mp4 -movflags frag_keyframe+delay_moov", {random_h264, random_hevc}, {"aac"}, false},
    {"-f avi", {random_h264, random_mpeg4}, {"ac3", "libmp3lame", "pcm_s16le"}, false},
    {"-f mpegts", {random_h264, random_h264_open_gop, random_hevc, random_mpeg2}, {"aac", "ac3", "mp2"}},
    {"-f vob", {random_mpeg2}, {"ac3", "mp2"}},
    {"-f flv", {random_h264}, {"aac"}, true, false},
    {"-f asf", {"-c:v wmv2 -q:v 4", random_mpeg4}, {"wmav2", "libmp3lame"}, false, false},
    {"-f nut", {random_h264, random_vp9}, {"flac", "mp2"}}};

/// Set PLAYHEAD_RANDOM_FILM_COUNT to try more seeds.
int get_seed_count() {
  const char* count = std::getenv("PLAYHEAD_RANDOM_FILM_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return count ? std::stoi(count) : 30;
}

class RandomFilmTest : public testing::TestWithParam<int> {
 protected:
  template <typename T>
  T choose_value(const std::vector<T>& values) {
    return values[random() % values.size()];
  }

  FilmRecipe draw_recipe(const Format& format) {
    FilmRecipe recipe{.file_name = "film", .duration_s = 7};
    recipe.frame_rate = choose_value<std::string>({"24", "24000/1001", "25", "30000/1001"});
    recipe.video_options = choose_value(format.video_options);
    recipe.video_options += fmt::format(" -g {} {}", choose_value<int>({12, 31, 50, 130}), format.muxer_options);
    recipe.audio_options = "-c:a " + choose_value(format.audio_codecs);
    recipe.audio_options += choose_value<std::string>({" -ar 48000 -ac 1", " -ar 44100 -ac 2", " -ar 48000 -ac 2"});
    recipe.audio_options +=
        fmt::format(" -audio_preload {}", format.allows_skew ? choose_value<int>({0, 0, 700'000, 4'000'000}) : 0);
    recipe.video_filter = choose_value<std::string>({"null", "null", "trim=duration=4.3"});
    if (format.has_timestamps) {
      recipe.video_options += " -fps_mode passthrough";
      recipe.video_filter += choose_value<std::string>({"", "", ",trim=start=1.2", ",select='not(between(n,60,80))'"});
      recipe.video_options += choose_value<std::string>({"", " -output_ts_offset 3600.017"});
    }
    return recipe;
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  FilmWorkspace workspace;
};

TEST_P(RandomFilmTest, PlaysAsInFfmpeg) {
  const FilmRecipe recipe = draw_recipe(formats[GetParam() % formats.size()]);
  const int flipped_bit_count = choose_value<int>({0, 0, 2, 8});
  SCOPED_TRACE(fmt::format("{} {} at {} fps, filter {}, {} flipped bits", recipe.video_options, recipe.audio_options,
                           recipe.frame_rate, recipe.video_filter, flipped_bit_count));
  workspace.generate_film(recipe);
  flip_video_bits(workspace, recipe.file_name, flipped_bit_count, random);
  expect_straight_decode(workspace, recipe.file_name);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFilmTest, testing::Range(0, get_seed_count()));

class DamagedMpeg4Test : public testing::TestWithParam<int> {};

TEST_P(DamagedMpeg4Test, ShowsThePicturesOfFfmpeg) {
  const FilmWorkspace workspace;
  std::mt19937 random(GetParam());
  workspace.generate_film({"film.mkv", random_mpeg4 + " -g 12", "-an", "25", "null", 5});
  flip_video_bits(workspace, "film.mkv", 12, random);
  expect_straight_pictures(workspace, "film.mkv");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedMpeg4Test, testing::Range(0, std::max(get_seed_count() / 4, 8)));

}  // namespace
}  // namespace playhead
