#pragma once

#include <optional>
#include <string>

#include "core/bytes.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "media/film_info.hpp"

namespace playhead {

// A link's player keeps the playlists and init segments of the `previous` index after the film has moved to the
// `current` one. These functions name what replaces them. See journal/link-translation.md.

/// Returns the rendition of `current` that the player's decoder for `rendition` accepts, or nullopt. Throws
/// ErrorCode::not_found if `previous` lacks `rendition`.
std::optional<RenditionId> translate_rendition(const FilmInfo& previous, const FilmInfo& current,
                                               const RenditionId& rendition);

/// Returns `bytes`, an init segment or fragments of `rendition`, in ViewingClaims::video_timescale if that applies.
Bytes apply_link_timescale(const ViewingClaims& claims, const FilmInfo& info, const RenditionId& rendition,
                           Bytes bytes);

struct TranslationOptions {
  /// The player's init segment differs from that of the successor, so the result must be a span.
  bool needs_parameter_sets = false;
  /// An entry without segments of its own gets those that cover it.
  bool repeats_segments = false;
};

/// Returns the path, relative to the viewing, of the segments of `successor` that replace `name` in `rendition`, or
/// nullopt if there are none. Throws ErrorCode::not_found for an invalid `name`.
///
/// Each boundary between entries moves back to where decoding can start. So consecutive entries have each segment once,
/// a player can seek to any of them, and the result depends on no earlier request.
std::optional<std::string> translate_segment_path(const FilmInfo& previous, const Timeline& current,
                                                  const RenditionId& rendition, const RenditionId& successor,
                                                  const std::string& name, TranslationOptions options);

}  // namespace playhead
