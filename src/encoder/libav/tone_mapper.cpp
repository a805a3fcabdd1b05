#include "encoder/libav/tone_mapper.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <mutex>
#include <numeric>
#include <vector>

#include "encoder/libav/codec.hpp"
#include "encoder/libav/simd.hpp"

namespace playhead {
namespace {

using Color = std::array<double, 3>;
using Matrix = std::array<Color, 3>;

constexpr Matrix bt2020_yuv_to_rgb{{{1, 0, 1.4746}, {1, -0.16455, -0.57135}, {1, 1.8814, 0}}};
constexpr Matrix bt2020_to_bt709{{{1.6605, -0.5876, -0.0729}, {-0.1246, 1.1329, -0.0083}, {-0.0182, -0.1006, 1.1188}}};
constexpr Matrix bt709_yuv_to_rgb{{{1, 0, 1.5748}, {1, -0.18732, -0.46812}, {1, 1.8556, 0}}};
constexpr Matrix display_p3_to_bt709{{{1.2249, -0.2249, 0}, {-0.0421, 1.0421, 0}, {-0.0196, -0.0786, 1.0983}}};
constexpr Matrix identity_matrix{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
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

struct InputColors {
  bool is_pq = false;
  Matrix yuv_to_rgb;
  Matrix primaries_to_bt709;

  auto operator<=>(const InputColors&) const = default;
};

/// Any other label counts as BT.2020.
InputColors describe_colors(const AVFrame& frame) {
  const Matrix& wide_gamut = frame.color_primaries == AVCOL_PRI_SMPTE432 ? display_p3_to_bt709 : bt2020_to_bt709;
  return {frame.color_trc == AVCOL_TRC_SMPTE2084,
          frame.colorspace == AVCOL_SPC_BT709 ? bt709_yuv_to_rgb : bt2020_yuv_to_rgb,
          frame.color_primaries == AVCOL_PRI_BT709 ? identity_matrix : wide_gamut};
}

/// Maps 10-bit code values to 8-bit code values.
Color tone_map_color(const Color& codes, const InputColors& input) {
  const auto decode = input.is_pq ? decode_pq : decode_hlg;
  const Color signal =
      apply_matrix(input.yuv_to_rgb, {(codes[0] - 64) / 876, (codes[1] - 512) / 896, (codes[2] - 512) / 896});
  const Color nits =
      apply_matrix(input.primaries_to_bt709,
                   decode(transform_components(signal, [](double value) { return std::clamp(value, 0.0, 1.0); })));
  // One gain for all components preserves the hue.
  const double peak = std::ranges::max(nits) / reference_white_nits;
  const double excess = (peak - knee) / (1 - knee);
  const double gain = excess > 0 ? std::lerp(knee, 1.0, excess / (1 + excess)) / peak : 1;
  const Color yuv = apply_matrix(bt709_rgb_to_yuv, transform_components(nits, [=](double value) {
                                   return std::pow(std::max(value, 0.0) * gain / reference_white_nits, 1 / 2.4);
                                 }));
  return {16 + 219 * yuv[0], 128 + 224 * yuv[1], 128 + 224 * yuv[2]};
}

/// tone_map_color() on a regular grid, arranged so that one vector holds the eight corners of a cell.
class ColorTable {
 public:
  /// The position of a chroma sample in the grid, which its four luma samples share.
  struct Chroma {
    std::size_t offset;
    Int16x8 weights;
  };

  explicit ColorTable(const InputColors& input) {
    std::vector<Color> nodes;
    for (unsigned index = 0; index < axis_size * axis_size * axis_size; ++index) {
      const std::array position{index % axis_size, index / axis_size % axis_size, index / axis_size / axis_size};
      nodes.push_back(
          tone_map_color(transform_components(position, [](unsigned value) { return 1.0 * value * step; }), input));
    }
    for (std::size_t plane = 0; plane < planes_.size(); ++plane) {
      for (unsigned index = 0; index + axis_size * (axis_size + 1) < nodes.size(); ++index) {
        for (const unsigned corner : {0U, axis_size, axis_size * axis_size, axis_size * (axis_size + 1)}) {
          planes_[plane].push_back(
              static_cast<std::int16_t>(std::lround(nodes[index + corner][plane] * value_scale) - value_bias));
        }
      }
    }
  }

  static Chroma locate_chroma(unsigned u, unsigned v) {
    const Int16x8 u_weights = get_weights(u);
    const Int16x8 v_weights = get_weights(v);
    return {std::size_t{get_cell(v) * axis_size + get_cell(u)} * axis_size * chroma_corner_count,
            __builtin_shufflevector(u_weights, u_weights, 0, 4, 0, 4, 0, 4, 0, 4) *
                __builtin_shufflevector(v_weights, v_weights, 0, 0, 4, 4, 0, 0, 4, 4)};
  }

  /// Returns the partial sums of the trilinear interpolation, for round_components().
  Int32x4 interpolate_component(int plane, unsigned y, const Chroma& chroma) const {
    return multiply_add(load_vector(&planes_[plane][chroma.offset + get_cell(y) * chroma_corner_count]),
                        chroma.weights * get_weights(y));
  }

  static Int32x4 round_components(const std::array<Int32x4, int32_lane_count>& partial_sums) {
    constexpr int weight_sum = step * step * step;
    constexpr int divisor = weight_sum * value_scale;
    return (sum_lanes(partial_sums) + (weight_sum * value_bias + divisor / 2)) >> std::countr_zero(unsigned{divisor});
  }

 private:
  static constexpr unsigned step = 16;
  static constexpr unsigned code_count = 1024;
  static constexpr unsigned axis_size = code_count / step + 1;
  static constexpr std::size_t chroma_corner_count = 4;
  static constexpr int value_scale = 256;
  /// Makes the values fit signed lanes.
  static constexpr int value_bias = 1 << 15;

  static unsigned get_cell(unsigned code) { return code % code_count / step; }

  /// Returns the weight of the lower node in the first four lanes, and that of the upper node in the others.
  static Int16x8 get_weights(unsigned code) {
    static constexpr auto weights = [] {
      std::array<std::array<std::int16_t, int16_lane_count>, step> result{};
      for (unsigned fraction = 0; fraction < step; ++fraction) {
        for (std::size_t lane = 0; lane < int16_lane_count; ++lane) {
          result[fraction][lane] = static_cast<std::int16_t>(lane < chroma_corner_count ? step - fraction : fraction);
        }
      }
      return result;
    }();
    return load_vector(weights[code % step].data());
  }

  std::array<std::vector<std::int16_t>, 3> planes_;
};

const ColorTable& get_color_table(const InputColors& input) {
  static std::mutex mutex;
  static std::map<InputColors, ColorTable> tables;
  const std::scoped_lock lock(mutex);
  return tables.try_emplace(input, input).first->second;
}

/// Maps row `chroma_row` of the chroma planes and its two rows of luma. A chroma sample uses its upper left luma
/// sample.
void tone_map_rows(const ColorTable& table, const AVFrame& input, const AVFrame& output, int chroma_row) {
  const auto* upper_y = get_row<std::uint16_t>(input, 0, 2 * chroma_row);
  const auto* lower_y = get_row<std::uint16_t>(input, 0, 2 * chroma_row + 1);
  const auto* u = get_row<std::uint16_t>(input, 1, chroma_row);
  const auto* v = get_row<std::uint16_t>(input, 2, chroma_row);
  auto* output_upper_y = get_row<std::uint8_t>(output, 0, 2 * chroma_row);
  auto* output_lower_y = get_row<std::uint8_t>(output, 0, 2 * chroma_row + 1);
  auto* output_u = get_row<std::uint8_t>(output, 1, chroma_row);
  auto* output_v = get_row<std::uint8_t>(output, 2, chroma_row);
  const int width = input.width;
  for (int x = 0; x < width; x += 2) {
    const ColorTable::Chroma chroma = ColorTable::locate_chroma(u[x / 2], v[x / 2]);
    const auto interpolate = [&](int plane, unsigned y) { return table.interpolate_component(plane, y, chroma); };
    const Int32x4 mapped_luma =
        ColorTable::round_components({interpolate(0, upper_y[x]), interpolate(0, upper_y[x + 1]),
                                      interpolate(0, lower_y[x]), interpolate(0, lower_y[x + 1])});
    const Int32x4 mapped_chroma =
        ColorTable::round_components({interpolate(1, upper_y[x]), interpolate(2, upper_y[x])});
    output_upper_y[x] = static_cast<std::uint8_t>(mapped_luma[0]);
    output_upper_y[x + 1] = static_cast<std::uint8_t>(mapped_luma[1]);
    output_lower_y[x] = static_cast<std::uint8_t>(mapped_luma[2]);
    output_lower_y[x + 1] = static_cast<std::uint8_t>(mapped_luma[3]);
    output_u[x / 2] = static_cast<std::uint8_t>(mapped_chroma[0]);
    output_v[x / 2] = static_cast<std::uint8_t>(mapped_chroma[1]);
  }
}

}  // namespace

Frame tone_map_frame(const AVFrame& frame) {
  const ColorTable& table = get_color_table(describe_colors(frame));
  Frame output = allocate_video_frame(frame.width, frame.height);
  for (int chroma_row = 0; chroma_row < frame.height / 2; ++chroma_row) {
    tone_map_rows(table, frame, *output, chroma_row);
  }
  return output;
}

}  // namespace playhead
