#include "encoder/libav/subtitle_overlay.hpp"

#include <algorithm>
#include <array>
#include <cstring>

extern "C" {
#include <libswscale/swscale.h>
}

#include "core/error.hpp"
#include "encoder/libav/codec.hpp"

namespace playhead {
namespace {

constexpr int alpha_plane = 3;
constexpr int opaque = 255;
/// It bounds the memory of one segment's cues.
constexpr std::size_t max_cue_count = 64;

using Pixel = std::array<std::uint8_t, 4>;

/// Returns limited-range BT.709, premultiplied, and the alpha.
Pixel convert_color(std::uint32_t argb) {
  const auto get_component = [argb](int shift) { return static_cast<int>(argb >> shift & 0xFF); };
  const int alpha = get_component(24);
  // The weights are in units of 1/1024.
  const auto mix = [&](int offset, int red, int green, int blue) {
    const int value =
        (1024 * offset + red * get_component(16) + green * get_component(8) + blue * get_component(0) + 512) / 1024;
    return static_cast<std::uint8_t>((value * alpha + opaque / 2) / opaque);
  };
  return {mix(16, 187, 629, 63), mix(128, -103, -347, 450), mix(128, 450, -409, -41), static_cast<std::uint8_t>(alpha)};
}

Frame allocate_image(AVPixelFormat format, int width, int height) {
  Frame image(av_frame_alloc());
  image->format = format;
  image->width = width;
  image->height = height;
  check_libav_call(av_frame_get_buffer(image.get(), 0), "allocate a subtitle image");
  return image;
}

Frame expand_palette(const AVSubtitleRect& rectangle) {
  std::array<std::uint32_t, AVPALETTE_COUNT> colors{};
  std::memcpy(colors.data(), rectangle.data[1], std::clamp(rectangle.nb_colors * 4, 0, AVPALETTE_SIZE));
  std::array<Pixel, AVPALETTE_COUNT> palette{};
  std::ranges::transform(colors, palette.begin(), convert_color);
  Frame image = allocate_image(AV_PIX_FMT_YUVA444P, rectangle.w, rectangle.h);
  for (int plane = 0; plane <= alpha_plane; ++plane) {
    for (int y = 0; y < rectangle.h; ++y) {
      const std::uint8_t* indexes = rectangle.data[0] + std::ptrdiff_t{y} * rectangle.linesize[0];
      std::transform(indexes, indexes + rectangle.w, get_row<std::uint8_t>(*image, plane, y),
                     [&](std::uint8_t index) { return palette[index][plane]; });
    }
  }
  return image;
}

Frame scale_image(const AVFrame& image, int width, int height) {
  const std::unique_ptr<SwsContext, decltype(&sws_freeContext)> scaler(
      sws_getContext(image.width, image.height, AV_PIX_FMT_YUVA444P, width, height, AV_PIX_FMT_YUVA420P,
                     SWS_BILINEAR | SWS_BITEXACT | SWS_ACCURATE_RND, nullptr, nullptr, nullptr),
      sws_freeContext);
  if (!scaler) {
    return nullptr;
  }
  Frame scaled = allocate_image(AV_PIX_FMT_YUVA420P, width, height);
  check_libav_call(sws_scale(scaler.get(), image.data, image.linesize, 0, image.height, scaled->data, scaled->linesize),
                   "scale a subtitle image");
  return scaled;
}

/// Returns the even number nearest to `value` within the even bounds.
int round_to_even(double value, int minimum, int maximum) {
  return 2 * static_cast<int>(std::lround(std::clamp<double>(value, minimum, maximum) / 2));
}

/// Returns the mean alpha of the `size` by `size` pixels that the sample at `x` and `y` of a plane covers.
int get_mean_alpha(const AVFrame& image, int x, int y, int size) {
  const std::uint8_t* top = get_row<std::uint8_t>(image, alpha_plane, y * size) + std::ptrdiff_t{x} * size;
  const std::uint8_t* bottom =
      get_row<std::uint8_t>(image, alpha_plane, y * size + size - 1) + std::ptrdiff_t{x} * size;
  return (top[0] + top[size - 1] + bottom[0] + bottom[size - 1] + 2) / 4;
}

}  // namespace

void SubtitleOverlay::add_cue(Interval<std::int64_t> time_ms, const AVSubtitleRect& rectangle,
                              const CueGeometry& geometry) {
  if (cues_.size() >= max_cue_count) {
    return;
  }
  const double scale = static_cast<double>(width_) / geometry.canvas_width;
  const int width = round_to_even(scale * geometry.width, 2, width_);
  const int height = round_to_even(scale * geometry.height, 2, height_);
  const double top = scale * (geometry.y - geometry.canvas_height / 2.0) + height_ / 2.0;
  // The scaler refuses extreme ratios, which no legible cue has.
  if (Frame image = scale_image(*expand_palette(rectangle), width, height)) {
    cues_.push_back({time_ms, round_to_even(scale * geometry.x, 0, width_ - width),
                     round_to_even(top, 0, height_ - height), std::move(image)});
  }
}

void SubtitleOverlay::draw_cues(AVFrame& frame, std::int64_t time_ms) const {
  for (const Cue& cue : cues_) {
    if (!cue.time_ms.contains(time_ms)) {
      continue;
    }
    check_libav_call(av_frame_make_writable(&frame), "copy a frame");
    for (int plane = 0; plane < alpha_plane; ++plane) {
      const int size = plane == 0 ? 1 : 2;
      for (int y = 0; y < cue.image->height / size; ++y) {
        const std::uint8_t* source = get_row<std::uint8_t>(*cue.image, plane, y);
        std::uint8_t* target = get_row<std::uint8_t>(frame, plane, cue.y / size + y) + cue.x / size;
        for (int x = 0; x < cue.image->width / size; ++x) {
          const int background = (target[x] * (opaque - get_mean_alpha(*cue.image, x, y, size)) + opaque / 2) / opaque;
          target[x] = static_cast<std::uint8_t>(std::min(background + source[x], opaque));
        }
      }
    }
  }
}

}  // namespace playhead
