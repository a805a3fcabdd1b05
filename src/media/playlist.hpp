#pragma once

#include <optional>

#include "media/film_info.hpp"

namespace playhead {

/// Returns "m4s", or "vtt" for subtitles.
std::string_view get_segment_extension(RenditionKind kind);

/// Lists the renditions in their order in `info`: every audio and subtitle rendition, and every video rendition or just
/// `only_video`. Track names and languages cannot alter the playlist's syntax.
std::string format_master_playlist(const FilmInfo& info, const std::optional<RenditionId>& only_video);

/// Lists every segment of the film, whether it is saved or not.
std::string format_media_playlist(const Timeline& timeline, RenditionKind kind);

/// Describes the same segments of `video` and of every audio rendition in MPEG-DASH.
std::string format_dash_manifest(const FilmInfo& info, const RenditionId& video);

}  // namespace playhead
