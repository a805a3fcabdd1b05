#pragma once

#include <optional>

#include "media/film_info.hpp"

namespace playhead {

/// A subtitle segment without cues. Cues follow it in any other.
inline constexpr std::string_view empty_webvtt_segment = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n";

/// Precedes the number of a keyframe interval, counted from 0, in the name of a segment that is the whole interval.
inline constexpr std::string_view interval_name_prefix = "interval-";

/// How the playlists of a plain link differ. Stock players expect that every segment begins with a keyframe, so the
/// entries of `source` are whole keyframe intervals.
struct PlainListing {
  RenditionId video;
  /// The segments that end before this position are omitted.
  double start_s = 0;

  bool has_intervals() const { return video == source_rendition; }
};

/// Returns "m4s", or "vtt" for subtitles.
std::string_view get_segment_extension(RenditionKind kind);

/// Lists the renditions in their order in `info`. With `only_video`, which is for players without the library, it omits
/// the other video renditions and bitmap subtitles. Track names and languages cannot alter the playlist's syntax.
std::string format_master_playlist(const FilmInfo& info, const std::optional<RenditionId>& only_video);

/// Lists every segment of the film, whether it is saved or not. In video, a tag precedes each seek point.
std::string format_media_playlist(const Timeline& timeline, RenditionKind kind, const PlainListing& plain = {});

/// Describes the same segments of `plain.video` and of every audio rendition in MPEG-DASH.
std::string format_dash_manifest(const FilmInfo& info, const PlainListing& plain);

}  // namespace playhead
