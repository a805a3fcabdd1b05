#pragma once

#include "core/json.hpp"

namespace playhead {

inline constexpr std::int64_t maximum_nfo_size = 1 << 20;

/// Reads an .nfo file as Kodi, Jellyfin, Sonarr and Radarr write it: <movie>, <episodedetails> or <tvshow>, or text
/// with a link to IMDb, TMDB or TheTVDB. Returns a patch for apply_metadata_patch(), with the further member "title" if
/// the file has one. An episode's own ids are left out, and a longer synopsis is cut.
///
/// Throws ErrorCode::bad_request, naming the line or the element, if the file is malformed. It loads no external
/// entity.
Json parse_nfo(std::string_view content);

/// Returns whether the root element of `content` is <movie>. Throws like parse_nfo().
bool is_movie_nfo(std::string_view content);

/// Returns the title that the merged results of parse_nfo() give to a film, in the form of clean_release_name(), or an
/// empty string. It removes "title" from `patch`.
std::string extract_nfo_title(Json& patch);

}  // namespace playhead
