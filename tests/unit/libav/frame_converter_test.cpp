#include "encoder/libav/frame_converter.hpp"

#include <random>

#include <gtest/gtest.h>

#include "encoder/libav/codec.hpp"
#include "encoder/libav/settings.hpp"

namespace playhead {
namespace {

/// Neither the luma nor the chroma rows are a whole number of vectors.
constexpr int width = 86;
constexpr int height = 18;
constexpr int maximum_code = 1023;

using Codes = std::array<int, 3>;

void visit_samples(const std::function<void(int plane, int x, int y)>& visit) {
  for (const int plane : {0, 1, 2}) {
    const int subsampling = plane == 0 ? 1 : 2;
    for (int y = 0; y < height / subsampling; ++y) {
      for (int x = 0; x < width / subsampling; ++x) {
        visit(plane, x, y);
      }
    }
  }
}

Frame make_ten_bit_frame(AVColorTransferCharacteristic transfer, const std::function<int(int plane)>& get_code) {
  Frame frame(av_frame_alloc());
  frame->format = AV_PIX_FMT_YUV420P10;
  frame->width = width;
  frame->height = height;
  frame->sample_aspect_ratio = {1, 1};
  frame->colorspace = AVCOL_SPC_BT709;
  frame->color_trc = transfer;
  check_libav_call(av_frame_get_buffer(frame.get(), 0), "allocate a frame");
  visit_samples([&](int plane, int x, int y) {
    get_row<std::uint16_t>(*frame, plane, y)[x] = static_cast<std::uint16_t>(get_code(plane));
  });
  return frame;
}

Frame convert_frame(const AVFrame& frame) {
  Frame output;
  FrameConverter converter(width, height, {}, [&output](std::future<Frame> converted) { output = converted.get(); });
  converter.convert_frame(frame);
  converter.flush();
  return output;
}

TEST(FrameConverterTest, ReducingTheDepthGivesTheSamplesOfLibswscale) {
  std::minstd_rand random(1);
  const Frame input = make_ten_bit_frame(AVCOL_TRC_BT709, [&](int /*plane*/) {
    return std::clamp(static_cast<int>(random() % 1100) - 40, 0, maximum_code);
  });
  Frame expected;
  FrameFilter filter([&expected](Frame frame) { expected = std::move(frame); });
  filter.filter_frame(*input, fmt::format("sws_flags={};buffer=video_size={}x{}:pix_fmt={}:time_base=1/1,scale,"
                                          "format=yuv420p,buffersink",
                                          scaler_flags, width, height, input->format));
  filter.flush();

  const Frame output = convert_frame(*input);
  ASSERT_EQ(output->format, AV_PIX_FMT_YUV420P);
  visit_samples([&](int plane, int x, int y) {
    ASSERT_EQ(get_row<std::uint8_t>(*output, plane, y)[x], get_row<std::uint8_t>(*expected, plane, y)[x])
        << "plane " << plane << " at " << x << ", " << y;
  });
}

TEST(FrameConverterTest, ToneMappingFollowsTheMatrixAndThePrimaries) {
  // Red at 40% of PQ's signal is 32 nits, which is below the knee. These are its codes with the matrix of BT.709.
  const Frame input = make_ten_bit_frame(AVCOL_TRC_SMPTE2084, [](int plane) { return Codes{138, 471, 691}.at(plane); });
  input->color_primaries = AVCOL_PRI_BT709;
  const Frame output = convert_frame(*input);
  const double red = std::pow(32.4 / 203, 1 / 2.4);
  EXPECT_NEAR(output->data[0][0], 16 + 219 * 0.2126 * red, 2);
  EXPECT_NEAR(output->data[2][0], 128 + 224 * 0.5 * red, 2);
}

/// Interpolates the outputs for the eight surrounding colours whose codes are multiples of the table's step.
double interpolate_grid_colors(const Codes& codes, int output_plane) {
  constexpr int step = 16;
  double sum = 0;
  for (int corner = 0; corner < 8; ++corner) {
    double weight = 1;
    Codes node{};
    for (const int plane : {0, 1, 2}) {
      node[plane] = (codes[plane] / step + (corner >> plane & 1)) * step;
      weight *= 1 - std::abs(node[plane] - codes[plane]) / double{step};
    }
    const Frame output =
        convert_frame(*make_ten_bit_frame(AVCOL_TRC_SMPTE2084, [&](int plane) { return node[plane]; }));
    sum += weight * output->data[output_plane][0];
  }
  return sum;
}

TEST(FrameConverterTest, ToneMappingInterpolatesEachSampleBetweenTheColorsOfTheTable) {
  std::minstd_rand random(2);
  const Frame input = make_ten_bit_frame(
      AVCOL_TRC_SMPTE2084, [&](int plane) { return plane == 0 ? 64 + random() % 700 : 432 + random() % 160; });
  const Frame output = convert_frame(*input);
  visit_samples([&](int plane, int x, int y) {
    if (random() % 20 == 0) {
      const int scale = plane == 0 ? 1 : 2;
      const auto get_chroma = [&](int index) {
        return get_row<std::uint16_t>(*input, index, y * scale / 2)[x * scale / 2];
      };
      const Codes codes{get_row<std::uint16_t>(*input, 0, y * scale)[std::ptrdiff_t{x} * scale], get_chroma(1),
                        get_chroma(2)};
      EXPECT_NEAR(get_row<std::uint8_t>(*output, plane, y)[x], interpolate_grid_colors(codes, plane), 1)
          << "plane " << plane << " at " << x << ", " << y;
    }
  });
}

}  // namespace
}  // namespace playhead
