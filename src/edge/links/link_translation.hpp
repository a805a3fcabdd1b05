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

/// The ends of a track's latest translated entry.
struct TranslationCursor {
  /// In the previous timeline; negative before the first entry.
  SegmentIndex previous_end{-1};
  SegmentIndex current_end;
};

struct TranslationOptions {
  /// The player's init segment differs from that of the successor, so the result must be a span.
  bool needs_parameter_sets = false;
  /// The player would show a repeated segment twice, and accepts an entry without samples.
  bool prefers_gap = false;
};

/// Returns the path, relative to the viewing, of the segments of `successor` that cover the film time of `name` in
/// `rendition`, and advances `cursor`. They begin at `cursor` if the entry continues there, and otherwise where
/// decoding can start. Throws ErrorCode::not_found for an invalid `name`.
std::string translate_segment_path(const FilmInfo& previous, const Timeline& current, const RenditionId& rendition,
                                   const RenditionId& successor, const std::string& name, TranslationOptions options,
                                   TranslationCursor& cursor);

}  // namespace playhead
