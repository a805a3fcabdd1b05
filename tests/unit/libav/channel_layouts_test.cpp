#include <complex>
#include <numbers>
#include <random>

#include <gmock/gmock.h>

#include "media/container/libav.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

constexpr double tone_amplitude = 0.04;
constexpr std::size_t window_size = 4800;

struct LayoutCase {
  std::string layout;
  std::string options;
  int sample_rate = 48000;
};

void PrintTo(const LayoutCase& layout_case, std::ostream* stream) {
  *stream << layout_case.layout << ' ' << layout_case.options << ' ' << layout_case.sample_rate;
}

/// Every layout that FFmpeg names in WavPack, which stores any up to 8 channels, or else PCM, and the usual ones of the
/// other codecs.
std::vector<LayoutCase> list_cases() {
  std::vector<LayoutCase> cases{{"6.1", "-c:a flac"},
                                {"7.1", "-c:a flac -sample_fmt s16"},
                                {"4.0", "-c:a ac3"},
                                {"3.0(back)", "-c:a eac3"},
                                {"5.0(side)", "-c:a dca -strict -2"},
                                {"5.1(side)", "-c:a truehd -strict -2"},
                                {"6.1", "-c:a aac"},
                                {"7.1", "-c:a libopus"},
                                {"6.1", "-c:a libvorbis"},
                                {"hexagonal", "-c:a pcm_f64le"},
                                {"9C", "-c:a pcm_s24le"},
                                {"stereo", "-c:a pcm_u8"}};
  std::mt19937 random(1);
  void* iterator = nullptr;
  while (const AVChannelLayout* layout = av_channel_layout_standard(&iterator)) {
    std::array<char, 64> name{};
    av_channel_layout_describe(layout, name.data(), name.size());
    const char* format = std::array{"s16p", "s32p", "fltp"}.at(random() % 3);
    cases.push_back({name.data(),
                     layout->nb_channels > 8 ? "-c:a pcm_s16le" : fmt::format("-c:a wavpack -sample_fmt {}", format),
                     std::array{44100, 48000, 96000}.at(random() % 3)});
  }
  return cases;
}

/// A whole number of periods fills a window. Lossy codecs keep only the lowest frequencies of an LFE channel.
double get_frequency(const AVChannelLayout& layout, int index) {
  return av_channel_layout_channel_from_index(&layout, index) == AV_CHAN_LOW_FREQUENCY ? 60 : 300 + 170 * index;
}

double measure_amplitude(std::span<const float> stereo, int side, double frequency) {
  std::complex<double> sum;
  for (std::size_t index = 0; index < window_size; ++index) {
    sum += std::polar(1.0, 2 * std::numbers::pi * frequency * static_cast<double>(index) / 48000) *
           static_cast<double>(stereo[2 * index + side]);
  }
  return 2 * std::abs(sum) / window_size;
}

class ChannelLayoutTest : public testing::TestWithParam<LayoutCase> {};

TEST_P(ChannelLayoutTest, EveryChannelIsHeardOnItsSideWithoutAGap) {
  AVChannelLayout layout{};
  ASSERT_EQ(av_channel_layout_from_string(&layout, GetParam().layout.c_str()), 0);
  std::vector<std::string> tones(layout.nb_channels);
  for (int index = 0; index < layout.nb_channels; ++index) {
    tones[index] = fmt::format("{}*sin(2*PI*{}*t)", tone_amplitude, get_frequency(layout, index));
  }
  const FilmWorkspace workspace;
  workspace.run_command(fmt::format(
      "ffmpeg -v error -f lavfi -i color=s=32x32:d=3 -f lavfi -i 'aevalsrc={}:s={}:d=3{}' -c:v mpeg4 -g 38 {} film.mkv",
      fmt::join(tones, "|"), GetParam().sample_rate, GetParam().layout == "9C" ? "" : ":c=" + GetParam().layout,
      GetParam().options));
  IndexedFilm film(workspace.get_path("film.mkv"));
  write_file(workspace.get_path("audio.mp4"), film.join_segments(film.play_through(), audio_rendition));
  const std::vector<float> stereo = workspace.decode_source_samples("audio.mp4", "anull");

  for (int index = 0; index < layout.nb_channels; ++index) {
    std::array<char, 16> name{};
    av_channel_name(name.data(), name.size(), av_channel_layout_channel_from_index(&layout, index));
    // Matroska does not store the layout of PCM.
    const char position = GetParam().options.starts_with("-c:a pcm") ? '?' : std::string(name.data()).back();
    const double frequency = get_frequency(layout, index);
    const auto measure_sides = [&](std::size_t window) {
      const std::span samples = std::span(stereo).subspan(2 * window * window_size);
      return std::pair(measure_amplitude(samples, 0, frequency), measure_amplitude(samples, 1, frequency));
    };
    const auto [left, right] = measure_sides(10);
    EXPECT_GT(std::max(left, right), 0.3 * tone_amplitude) << name.data();
    if (position == 'L' || position == 'R') {
      EXPECT_LT(position == 'L' ? right : left, 0.05 * tone_amplitude) << name.data();
    }
    for (std::size_t window = 3; window < 28; ++window) {
      const auto [window_left, window_right] = measure_sides(window);
      ASSERT_NEAR(window_left + window_right, left + right, 0.2 * (left + right)) << name.data() << " at " << window;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, ChannelLayoutTest, testing::ValuesIn(list_cases()));

}  // namespace
}  // namespace playhead
