#pragma once

#include <string>

#include "media/playlist_entries.hpp"

namespace playhead {

/// Describes the segments of `video`, and of every audio and text subtitle track, in MPEG-DASH. Their URLs are
/// relative to `base_url`, or to the manifest's own if that is empty.
std::string format_dash_manifest(const FilmInfo& info, const RenditionId& video, const PlainListing& plain,
                                 std::string_view base_url = "");

}  // namespace playhead
