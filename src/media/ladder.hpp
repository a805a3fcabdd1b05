#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// No video or audio segment exceeds its rendition's `bits_per_second` by more than this factor.
inline constexpr double peak_bit_rate_factor = 1.4;

/// Returns the video renditions for a picture of the given size in square pixels, highest first. Each fits its rung's
/// 16:9 frame with even dimensions, and none is larger than the picture.
std::vector<Rendition> build_video_ladder(int display_width, int display_height);

}  // namespace playhead
