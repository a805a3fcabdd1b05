#pragma once

#include <string_view>
#include <vector>

#include "media/film_info.hpp"

namespace playhead {

/// Precedes the number of a keyframe interval, counted from 0, in the name of a segment that is the whole interval.
inline constexpr std::string_view interval_name_prefix = "interval-";

/// How the playlists of a plain link differ.
struct PlainListing {
  /// Whether the link has `source`. Stock players expect that every segment begins with a keyframe, so its entries are
  /// whole keyframe intervals.
  bool has_intervals = false;
  /// The segments that end before this position are omitted.
  double start_s = 0;
};

/// The entries of one playlist. Entry `first_number` + i has the segments from boundaries[i] up to boundaries[i + 1].
struct PlaylistEntries {
  std::string_view name_prefix;
  std::int64_t first_number = 0;
  std::vector<SegmentIndex> boundaries;
};

PlaylistEntries list_entries(const Timeline& timeline, const RenditionId& rendition, const PlainListing& plain);

/// Returns "m4s", or "vtt" for subtitles.
std::string_view get_segment_extension(RenditionKind kind);

/// Returns a bound on the bit rate of the rendition's entries.
std::int64_t get_peak_bit_rate(const Rendition& rendition);

}  // namespace playhead
