#pragma once

#include "encoder/backend.hpp"
#include "encoder/libav/segment_context.hpp"

namespace playhead {

// A poster is a JPEG file of at most 640x640 pixels.

/// Returns nullopt unless `file` is a JPEG, PNG, WebP or BMP image.
std::optional<Bytes> make_poster_from_image(std::string_view file);

/// Takes an early keyframe, or a later one if that is dark.
Bytes make_poster_from_film(Demuxer& demuxer, const SourceLayout& layout, const FilmInfo& info, EncodeMonitor& monitor);

/// Returns a JPEG file of keyframes; see ThumbnailLayout. A picture that cannot be decoded is black. `release_source`
/// is called before each picture, whose bytes are far from those of the previous one.
Bytes make_thumbnail_sheet(Demuxer& demuxer, const SourceLayout& layout, const FilmInfo& info, std::int64_t sheet_index,
                           const std::function<void()>& release_source, EncodeMonitor& monitor);

}  // namespace playhead
