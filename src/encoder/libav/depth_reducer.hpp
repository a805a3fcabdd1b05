#pragma once

#include "media/container/libav.hpp"

namespace playhead {

/// Converts yuv420p10 to yuv420p, both with limited range and even dimensions. The result equals that of libswscale,
/// whose scalar loop takes over ten times as long.
Frame reduce_depth(const AVFrame& frame);

}  // namespace playhead
