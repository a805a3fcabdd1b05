#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// Returns the video renditions for a picture of the given size in square pixels, highest first. Each fits its rung's
/// 16:9 frame with even dimensions, and none is larger than the picture.
std::vector<Rendition> build_video_ladder(int display_width, int display_height);

}  // namespace playhead
