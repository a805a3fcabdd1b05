#pragma once

#include "core/json.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// The size of a bitmap subtitle's canvas, and one rectangle on it, in square pixels.
struct CueGeometry {
  int canvas_width = 0;
  int canvas_height = 0;
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;
};

/// `decoder` has decoded `rectangle`.
CueGeometry find_cue_geometry(const AVSubtitleRect& rectangle, const AVCodecContext& decoder,
                              double picture_aspect_ratio);

/// Returns {"canvas", "rectangle", "image"}: the geometry, and a PNG file as a data URL.
Json describe_cue_image(const AVSubtitleRect& rectangle, const CueGeometry& geometry);

}  // namespace playhead
