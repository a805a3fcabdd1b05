#pragma once

#include "media/playlist_entries.hpp"

namespace playhead {

/// A subtitle segment without cues. Cues follow it in any other.
inline constexpr std::string_view empty_webvtt_segment = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n";

/// Precedes the index of a segment in the name of an entry that has only its first frame.
inline constexpr std::string_view keyframe_name_prefix = "keyframe-";

/// Lists every segment of the film, whether it is saved or not. In video, a tag precedes each seek point.
std::string format_media_playlist(const Timeline& timeline, const Rendition& rendition, const PlainListing& plain = {});

/// Lists the first frame of each entry of `video`.
std::string format_keyframe_playlist(const Timeline& timeline, const Rendition& video, const PlainListing& plain);

}  // namespace playhead
