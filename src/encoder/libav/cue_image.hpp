#pragma once

#include "core/json.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Returns {"canvas", "rectangle", "image"} for one rectangle of a bitmap subtitle that `decoder` has decoded: the size
/// of the canvas and the rectangle's x, y, width and height in square pixels, and a PNG file as a data URL.
Json describe_cue_image(const AVSubtitleRect& rectangle, const AVCodecContext& decoder, double picture_aspect_ratio);

}  // namespace playhead
