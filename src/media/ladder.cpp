#include "media/ladder.hpp"

#include <array>

namespace playhead {
namespace {

struct Rung {
  int width;
  int height;
  std::int64_t bits_per_second;
  /// H.264 High profile, at the level that the rung needs at 30 frames per second.
  const char* codecs;
};

constexpr std::array<Rung, 4> rungs{{{1920, 1080, 5'000'000, "avc1.640028"},
                                     {1280, 720, 2'800'000, "avc1.64001f"},
                                     {854, 480, 1'400'000, "avc1.64001f"},
                                     {640, 360, 800'000, "avc1.64001e"}}};

/// A picture that was cropped by a few pixels, such as 1916x1036, still gets its rung.
constexpr double crop_tolerance = 1.02;

int scale_dimension(int size, double scale) {
  const int nearest_even = 2 * static_cast<int>(std::lround(size * scale / 2));
  return std::max(2, std::min(nearest_even, size / 2 * 2));
}

}  // namespace

std::vector<Rendition> build_video_ladder(int display_width, int display_height) {
  std::vector<Rendition> ladder;
  for (const Rung& rung : rungs) {
    const double scale = std::min(1.0 * rung.width / display_width, 1.0 * rung.height / display_height);
    if (scale <= crop_tolerance || &rung == &rungs.back()) {
      ladder.push_back({.id = RenditionId(fmt::format("{}p", rung.height)),
                        .bits_per_second = rung.bits_per_second,
                        .codecs = rung.codecs,
                        .width = scale_dimension(display_width, scale),
                        .height = scale_dimension(display_height, scale)});
    }
  }
  return ladder;
}

}  // namespace playhead
