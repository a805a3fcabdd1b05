#pragma once

#include "media/container/libav.hpp"

namespace playhead {

/// Converts an HDR frame in yuv420p10 to BT.709 in yuv420p, both with limited range and even dimensions.
/// It interpolates a table in integers, so unlike the zscale filter it gives the same result on every processor.
Frame tone_map_frame(const AVFrame& frame);

}  // namespace playhead
