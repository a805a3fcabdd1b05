#pragma once

#include <optional>

#include "media/container/libav.hpp"

namespace playhead {

// The frames of an audio track begin on a grid, which recovers the precision that timestamps in milliseconds lack.

/// The difference of two Matroska timestamps is wrong by up to 1 ms.
inline constexpr double timestamp_precision_s = 0.0015;
/// One rounded timestamp does not identify a point of a frame grid with a smaller interval.
inline constexpr double minimum_resolved_grid_interval_s = 0.002;
/// libavformat truncates the duration of each of the up to 8 frames in a Matroska lace to milliseconds.
inline constexpr int maximum_lace_size = 8;

/// Returns the interval of the grid on which a decoded `frame` of `codec` lies.
double get_grid_interval_s(AVCodecID codec, const AVFrame& frame);

/// Returns the multiple of `interval_s` that a timestamp with `offset_s` from the grid's origin stands for, if any.
std::optional<double> find_grid_point_s(double offset_s, double interval_s);

}  // namespace playhead
