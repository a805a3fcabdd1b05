#include "media/container/audio/frame_grid.hpp"

#include <algorithm>
#include <cmath>

namespace playhead {

double get_grid_interval_s(AVCodecID codec, const AVFrame& frame) {
  constexpr int vorbis_frame_size_divisor = 64;
  return 1.0 * (codec == AV_CODEC_ID_VORBIS ? vorbis_frame_size_divisor : frame.nb_samples) / frame.sample_rate;
}

std::optional<double> find_grid_point_s(double offset_s, double interval_s) {
  const double truncated_ms = std::fmod(1000 * interval_s + 1e-9, 1);
  const double lace_error_s = (1 + (maximum_lace_size - 1) * truncated_ms) / 1000;
  const double early_tolerance_s = std::max(std::min(lace_error_s, interval_s / 4), timestamp_precision_s);
  const double error_s = std::remainder(offset_s, interval_s);
  return error_s > -early_tolerance_s && error_s < timestamp_precision_s ? std::optional(offset_s - error_s)
                                                                         : std::nullopt;
}

}  // namespace playhead
