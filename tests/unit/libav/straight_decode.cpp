#include "unit/libav/straight_decode.hpp"

#include <numeric>

#include <gmock/gmock.h>

namespace playhead {
namespace {

constexpr int decoded_sample_rate = 6000;
constexpr int block_size = decoded_sample_rate / 20;
/// The blocks at both ends, where the source's encoder distorts the abrupt tone or the film's end cuts its padding.
constexpr int margin_size = 3 * block_size;

int count_repeats(std::vector<int> barcodes) { return static_cast<int>(std::ranges::unique(barcodes).size()); }

void expect_frames(const std::vector<int>& actual, const std::vector<int>& expected, double frame_duration_s,
                   DecodeTolerance tolerance) {
  ASSERT_GT(expected.size(), 24);
  const std::int64_t maximum_shift = std::lround(std::ceil(tolerance.time_error_s / frame_duration_s));
  std::vector<std::string> missing_frames;
  for (std::int64_t index = 0; index < std::ssize(expected); ++index) {
    const auto get_iterator = [&](std::int64_t shift) {
      return actual.begin() + std::clamp(index + shift, 0L, std::ssize(actual));
    };
    if (std::count(get_iterator(-maximum_shift), get_iterator(maximum_shift + 1), expected[index]) == 0) {
      missing_frames.push_back(fmt::format("{} at index {}", expected[index], index));
    }
  }
  EXPECT_THAT(missing_frames, testing::SizeIs(testing::Le(tolerance.missing_frame_count)));
  // The last frame is held while the sound goes on.
  const std::vector<int> overlap(actual.begin(), actual.begin() + std::min(std::ssize(actual), std::ssize(expected)));
  EXPECT_LE(count_repeats(overlap), count_repeats(expected) + tolerance.repeated_frame_count);
}

/// Whether `block` occurs in `samples` near `offset`, with an error of at most -10 dB.
bool has_block(const std::vector<float>& samples, std::span<const float> block, std::int64_t offset,
               std::int64_t maximum_lag) {
  const float energy = std::inner_product(block.begin(), block.end(), block.begin(), 0.0F);
  for (std::int64_t begin = std::max(offset - maximum_lag, 0L);
       begin <= std::min(offset + maximum_lag, std::ssize(samples) - block_size); ++begin) {
    const float error = std::transform_reduce(block.begin(), block.end(), &samples[begin], 0.0F, std::plus(),
                                              [](float left, float right) { return (left - right) * (left - right); });
    if (error < energy / 10) {
      return true;
    }
  }
  return energy < 1e-3 * block_size;
}

void expect_sound(const std::vector<float>& actual, const std::vector<float>& expected, DecodeTolerance tolerance) {
  ASSERT_GT(expected.size(), decoded_sample_rate);
  std::vector<double> missing_times_s;
  for (std::int64_t offset = margin_size; offset + margin_size + block_size < std::ssize(expected);
       offset += block_size) {
    if (!has_block(actual, std::span(expected).subspan(offset, block_size), offset,
                   std::lround(tolerance.time_error_s * decoded_sample_rate))) {
      missing_times_s.push_back(static_cast<double>(offset) / decoded_sample_rate);
    }
  }
  EXPECT_THAT(missing_times_s, testing::SizeIs(testing::Le(tolerance.missing_block_count)));
}

}  // namespace

void expect_straight_decode(const FilmWorkspace& workspace, const std::string& file_name, DecodeTolerance tolerance) {
  IndexedFilm film(workspace.get_path(file_name));
  const std::vector<RenditionBytes> segments = film.play_through_and_seek();
  const Timeline& timeline = film.media.info.timeline;
  // Both streams are decoded together, so that FFmpeg gives them the same origin.
  workspace.run_command(fmt::format(
      "ffmpeg -v fatal -y -max_error_rate 1 -threads 1 -i {} -fps_mode passthrough -enc_time_base:v 1/90000 "
      "-c:v rawvideo -af aresample=async=1:min_hard_comp=0.05:first_pts=0,aformat=flt:cl=stereo -c:a pcm_f32le "
      "straight.nut",
      file_name));
  const std::vector<int> barcodes = workspace.decode_barcodes(film.join_segments(segments, video_rendition));
  const std::vector<int> straight_barcodes = workspace.decode_source_barcodes(
      "straight.nut",
      fmt::format("fps={}/{}:start_time=0", timeline.frame_rate_numerator, timeline.frame_rate_denominator));
  expect_frames(barcodes, straight_barcodes, timeline.get_frame_time_s(1), tolerance);
  // The constant rate above takes the output's, so it would hide a rate that is too low.
  EXPECT_GE(std::ssize(barcodes) + tolerance.missing_frame_count,
            std::ssize(workspace.decode_source_barcodes("straight.nut", "null")));

  const bool has_audio =
      !workspace.run_command("ffprobe -v error -select_streams a -show_streams straight.nut").empty();
  ASSERT_EQ(film.media.info.find_rendition(audio_rendition) != nullptr, has_audio);
  double straight_duration_s = timeline.get_frame_time_s(std::ssize(straight_barcodes));
  if (has_audio) {
    write_file(workspace.get_path("audio.mp4"), film.join_segments(segments, audio_rendition));
    const std::string filter = fmt::format("pan=mono|c0=c0,aresample={}", decoded_sample_rate);
    const std::vector<float> straight_samples = workspace.decode_source_samples("straight.nut", filter);
    expect_sound(workspace.decode_source_samples("audio.mp4", filter), straight_samples, tolerance);
    straight_duration_s =
        std::max(straight_duration_s, static_cast<double>(straight_samples.size()) / decoded_sample_rate);
  }
  EXPECT_NEAR(timeline.get_duration_s(), straight_duration_s, 0.25 + tolerance.time_error_s);
}

void expect_straight_pictures(const FilmWorkspace& workspace, const std::string& file_name, bool is_scanned) {
  constexpr std::size_t frame_size = 48UL * 32 * 3;
  constexpr std::size_t maximum_mean_error = 4;
  const std::string options =
      "-vf scale=48:32:flags=area+accurate_rnd+full_chroma_int,format=rgb24 -fps_mode passthrough -f rawvideo";
  IndexedFilm film(workspace.get_path(file_name));
  if (is_scanned) {
    film.scan_and_correct();
  }
  const std::string actual =
      workspace.decode_output(film.join_segments(film.play_through_and_seek(), video_rendition), options);
  const std::string expected =
      workspace.run_command(fmt::format("ffmpeg -v fatal -threads 1 -i {} {} -", file_name, options));
  ASSERT_GT(expected.size(), 24 * frame_size);
  ASSERT_EQ(actual.size() / frame_size, expected.size() / frame_size);
  std::vector<std::size_t> wrong_frames;
  for (std::size_t offset = 0; offset < expected.size(); offset += frame_size) {
    const std::size_t error =
        std::transform_reduce(&actual[offset], &actual[offset + frame_size], &expected[offset], 0UL, std::plus(),
                              [](std::uint8_t left, std::uint8_t right) { return std::abs(left - right); });
    if (error > maximum_mean_error * frame_size) {
      wrong_frames.push_back(offset / frame_size);
    }
  }
  EXPECT_THAT(wrong_frames, testing::IsEmpty());
}

void expect_continuous_sound(const FilmWorkspace& workspace, const std::string& file_name) {
  constexpr int window_size = 4800;
  IndexedFilm film(workspace.get_path(file_name));
  const std::vector<float> samples =
      workspace.decode_samples(film.join_segments(film.play_through_and_seek(), audio_rendition));
  ASSERT_GT(samples.size(), 10 * window_size);
  std::vector<double> wrong_times_s;
  for (std::int64_t offset = window_size; offset + 3L * window_size < std::ssize(samples); offset += window_size) {
    if (const float peak = std::ranges::max(std::span(samples).subspan(offset, window_size));
        peak < 0.1 || peak > 0.9) {
      wrong_times_s.push_back(0.1 * static_cast<double>(offset) / window_size);
    }
  }
  EXPECT_THAT(wrong_times_s, testing::IsEmpty());
}

}  // namespace playhead
