#include "encoder/libav/tone_mapper.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "encoder/libav/codec.hpp"

namespace playhead {
namespace {

using Color = std::array<double, 3>;
using Matrix = std::array<Color, 3>;

constexpr Matrix bt2020_yuv_to_rgb{{{1, 0, 1.4746}, {1, -0.16455, -0.57135}, {1, 1.8814, 0}}};
constexpr Matrix bt2020_to_bt709{{{1.6605, -0.5876, -0.0729}, {-0.1246, 1.1329, -0.0083}, {-0.0182, -0.1006, 1.1188}}};
constexpr Matrix bt709_rgb_to_yuv{{{0.2126, 0.7152, 0.0722}, {-0.1146, -0.3854, 0.5}, {0.5, -0.4542, -0.0458}}};
constexpr Color bt2020_luminance_weights{0.2627, 0.6780, 0.0593};
/// Diffuse white by ITU-R BT.2408.
constexpr double reference_white_nits = 203;
/// Light below this fraction of reference white is reproduced linearly; all above it is compressed into the rest.
constexpr double knee = 0.5;

double compute_dot_product(const Color& left, const Color& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

Color transform_components(const auto& components, auto function) {
  return {function(components[0]), function(components[1]), function(components[2])};
}

Color apply_matrix(const Matrix& matrix, const Color& color) {
  return transform_components(matrix, [&](const Color& row) { return compute_dot_product(row, color); });
}

// The two electro-optical transfer functions of ITU-R BT.2100. Both return nits.

Color decode_pq(const Color& signal) {
  return transform_components(signal, [](double value) {
    const double power = std::pow(value, 1 / 78.84375);
    return 10000 * std::pow(std::max(power - 0.8359375, 0.0) / (18.8515625 - 18.6875 * power), 1 / 0.1593017578125);
  });
}

Color decode_hlg(const Color& signal) {
  const Color scene = transform_components(signal, [](double value) {
    return value <= 0.5 ? value * value / 3 : (std::exp((value - 0.55991073) / 0.17883277) + 0.28466892) / 12;
  });
  const double gain = 1000 * std::pow(compute_dot_product(bt2020_luminance_weights, scene), 0.2);
  return transform_components(scene, [=](double value) { return value * gain; });
}

using TransferFunction = Color (*)(const Color&);

/// Maps 10-bit code values to 8-bit code values.
Color tone_map_color(const Color& codes, TransferFunction decode) {
  const Color signal =
      apply_matrix(bt2020_yuv_to_rgb, {(codes[0] - 64) / 876, (codes[1] - 512) / 896, (codes[2] - 512) / 896});
  const Color nits = apply_matrix(
      bt2020_to_bt709, decode(transform_components(signal, [](double value) { return std::clamp(value, 0.0, 1.0); })));
  // One gain for all components preserves the hue.
  const double peak = std::ranges::max(nits) / reference_white_nits;
  const double excess = (peak - knee) / (1 - knee);
  const double gain = excess > 0 ? std::lerp(knee, 1.0, excess / (1 + excess)) / peak : 1;
  const Color yuv = apply_matrix(bt709_rgb_to_yuv, transform_components(nits, [=](double value) {
                                   return std::pow(std::max(value, 0.0) * gain / reference_white_nits, 1 / 2.4);
                                 }));
  return {16 + 219 * yuv[0], 128 + 224 * yuv[1], 128 + 224 * yuv[2]};
}

/// tone_map_color() on a regular grid.
class ColorTable {
 public:
  explicit ColorTable(TransferFunction decode) {
    for (unsigned index = 0; index < axis_size * axis_size * axis_size; ++index) {
      const std::array position{index % axis_size, index / axis_size % axis_size, index / axis_size / axis_size};
      const Color color =
          tone_map_color(transform_components(position, [](unsigned value) { return 1.0 * value * step; }), decode);
      for (std::size_t plane = 0; plane < planes_.size(); ++plane) {
        planes_[plane].push_back(static_cast<std::uint16_t>(std::lround(color[plane] * value_scale)));
      }
    }
  }

  std::uint8_t interpolate_component(int plane, unsigned y, unsigned u, unsigned v) const {
    const auto blend = [](unsigned low, unsigned high, unsigned code) {
      return low * (step - code % step) + high * (code % step);
    };
    const auto blend_y = [&](const std::uint16_t* entry) { return blend(entry[0], entry[1], y); };
    const auto blend_yu = [&](const std::uint16_t* entry) {
      return blend(blend_y(entry), blend_y(entry + axis_size), u);
    };
    const std::uint16_t* entry = &planes_[plane][(v / step * axis_size + u / step) * axis_size + y / step];
    constexpr unsigned divisor = step * step * step * value_scale;
    return (blend(blend_yu(entry), blend_yu(entry + axis_size * axis_size), v) + divisor / 2) / divisor;
  }

 private:
  static constexpr unsigned step = 16;
  static constexpr unsigned axis_size = 1024 / step + 1;
  static constexpr unsigned value_scale = 256;

  std::array<std::vector<std::uint16_t>, 3> planes_;
};

template <TransferFunction Decode>
const ColorTable& get_color_table() {
  static const ColorTable table(Decode);
  return table;
}

template <typename Sample>
Sample* get_row(const AVFrame& frame, int plane, int row) {
  return reinterpret_cast<Sample*>(frame.data[plane] + row * frame.linesize[plane]);
}

void tone_map_row(const ColorTable& table, const AVFrame& input, const AVFrame& output, int row) {
  constexpr unsigned code_mask = 1023;
  const auto* y = get_row<std::uint16_t>(input, 0, row);
  const auto* u = get_row<std::uint16_t>(input, 1, row / 2);
  const auto* v = get_row<std::uint16_t>(input, 2, row / 2);
  const int width = input.width;
  for (int plane = 0; plane < (row % 2 == 0 ? 3 : 1); ++plane) {
    const int subsampling = plane == 0 ? 1 : 2;
    auto* sample = get_row<std::uint8_t>(output, plane, row / subsampling);
    for (int x = 0; x < width; x += subsampling) {
      *sample++ = table.interpolate_component(plane, y[x] & code_mask, u[x / 2] & code_mask, v[x / 2] & code_mask);
    }
  }
}

}  // namespace

Frame tone_map_frame(const AVFrame& frame) {
  const ColorTable& table =
      frame.color_trc == AVCOL_TRC_SMPTE2084 ? get_color_table<decode_pq>() : get_color_table<decode_hlg>();
  Frame output = allocate_video_frame(frame.width, frame.height);
  for (int row = 0; row < frame.height; ++row) {
    tone_map_row(table, frame, *output, row);
  }
  return output;
}

}  // namespace playhead
