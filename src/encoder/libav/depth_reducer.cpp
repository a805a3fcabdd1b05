#include "encoder/libav/depth_reducer.hpp"

#include "encoder/libav/codec.hpp"
#include "encoder/libav/simd.hpp"

namespace playhead {
namespace {

constexpr int dropped_bit_count = 2;
constexpr std::int16_t maximum_sample = 255;
/// The ordered dither of even and odd rows.
constexpr std::array dither_rows{Int16x8{1, 2, 1, 2, 1, 2, 1, 2}, Int16x8{3, 0, 3, 0, 3, 0, 3, 0}};

/// libav pads the rows of a frame for SIMD, so the last vector may extend beyond `width`.
void reduce_row(const std::uint16_t* input, Int16x8 dither, int width, std::uint8_t* output) {
  for (int x = 0; x < width; x += int16_lane_count) {
    const Int16x8 samples = (load_vector(input + x) + dither) >> dropped_bit_count;
    store_bytes(__builtin_elementwise_min(samples, Int16x8{} + maximum_sample), output + x);
  }
}

}  // namespace

Frame reduce_depth(const AVFrame& frame) {
  Frame output = allocate_video_frame(frame.width, frame.height);
  for (const int plane : {0, 1, 2}) {
    const int subsampling = plane == 0 ? 1 : 2;
    for (int row = 0; row < frame.height / subsampling; ++row) {
      reduce_row(get_row<std::uint16_t>(frame, plane, row), dither_rows[row % 2], frame.width / subsampling,
                 get_row<std::uint8_t>(*output, plane, row));
    }
  }
  return output;
}

}  // namespace playhead
