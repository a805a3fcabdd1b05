#pragma once

#include "encoder/backend.hpp"
#include "encoder/libav/segment_context.hpp"

namespace playhead {

// Both return a JPEG file of at most 640x640 pixels.

/// Returns nullopt unless `file` is a JPEG, PNG, WebP or BMP image.
std::optional<Bytes> make_poster_from_image(std::string_view file);

/// Takes an early keyframe, or a later one if that is dark.
Bytes make_poster_from_film(Demuxer& demuxer, const SourceLayout& layout, const FilmInfo& info, EncodeMonitor& monitor);

}  // namespace playhead
