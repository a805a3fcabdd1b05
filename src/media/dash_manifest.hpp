#pragma once

#include <string>

#include "media/playlist_entries.hpp"

namespace playhead {

/// Describes the segments of `video`, and of every audio and text subtitle track, in MPEG-DASH.
std::string format_dash_manifest(const FilmInfo& info, const RenditionId& video, const PlainListing& plain);

}  // namespace playhead
