#pragma once

#include "core/bytes.hpp"
#include "core/timeline.hpp"

namespace playhead {

// A segment of `source_rendition` begins with a box that players ignore. Its content is a second fragment header for
// the samples that follow, with the same presentation times and with decoding times that are never later than those.
// It can list more samples, which lie in boxes that players ignore: corrupt frames, and a last one that gives no frame.
// See journal/source-rendition.md.

/// The type of that box: whether a browser can show the segment, and at a seek point can start with it.
inline constexpr std::string_view playable_segment_box_type = "free";
inline constexpr std::string_view unplayable_segment_box_type = "skip";
inline constexpr std::size_t source_box_header_size = 8;

inline bool is_marked_unplayable(const Bytes& segment) {
  return segment.view().substr(0, source_box_header_size).ends_with(unplayable_segment_box_type);
}

/// Returns `segment` with the second header in effect, for players that mistime negative composition offsets. At the
/// film's start, its decoding times are negative, which only libavformat is known to accept. A segment that release
/// 0.2.0 made has no such header, and is returned as it is.
inline Bytes select_positive_offsets(const Bytes& segment) {
  const std::string_view header = segment.view().substr(0, source_box_header_size);
  const bool has_second_header =
      header.ends_with(playable_segment_box_type) || header.ends_with(unplayable_segment_box_type);
  return has_second_header ? segment.slice(header.size()) : segment;
}

/// Returns the ticks by which the second header's decoding times are early. It exceeds any ordinary reordering.
inline std::int64_t get_decoding_lead(int timescale) { return timescale / 2; }

/// How far the decoding times of select_all_frames() precede the presentation times.
enum class DecodingLead {
  /// They continue from segment to segment, and composition offsets can be negative.
  none,
  /// Composition offsets are negative only in the film's first segment.
  minimal
};

/// Like select_positive_offsets(), but the decoding times are never negative. It is for players whose decoders conceal
/// corrupt frames.
Bytes select_all_frames(const Bytes& segment, const Timeline& timeline, DecodingLead lead);

/// Returns data from which a decoder makes no frame. `codec` is FFmpeg's name, or a codecs string of RFC 6381.
std::string_view get_filler_data(std::string_view codec);

// libavformat has a sample decoded but not shown if its decoding time does not exceed that of the preceding fragment's
// last one. So a player gets the references of segment `first_shown`, whether or not it has shown them already.

/// Returns the fragment that must precede the hidden segments.
std::string make_hidden_preroll_prefix(const Timeline& timeline, std::string_view codecs, SegmentIndex first_shown);
/// `segment` is a result of select_positive_offsets().
Bytes hide_frames(const Bytes& segment, const Timeline& timeline, SegmentIndex first_shown);

}  // namespace playhead
