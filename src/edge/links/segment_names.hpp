#pragma once

#include <string>

#include "edge/links/plain_link_adapter.hpp"

namespace playhead {

inline constexpr std::string_view audio_preroll_prefix = "interval-to-";
inline constexpr std::string_view span_name_prefix = "span-";
/// An entry that has only a time marker.
inline constexpr std::string_view marker_name = "marker.m4s";
/// The query parameter with the film time of the marker that precedes an entry; see make_time_marker().
inline constexpr const char* marker_parameter = "marker_ms";

// Each parser throws ErrorCode::not_found.

SegmentIndex parse_segment_name(const std::string& name, std::int64_t segment_count, RenditionKind kind);

/// What the name of a plain link's segment stands for.
struct PlainSegmentName {
  SegmentRange range;
  /// The first segments of `range`, which are decoded but not shown.
  SegmentRange hidden;
};

/// | Name                     | Segments                                                               |
/// |--------------------------|------------------------------------------------------------------------|
/// | 84.m4s                   | That one                                                               |
/// | interval-5.m4s           | Those of a keyframe interval                                           |
/// | interval-3-5.m4s         | Those of interval 5, and of the earlier ones that decoding it needs    |
/// | interval-3-5-from-41.m4s | The same, with those before 41 hidden                                  |
/// | interval-to-84.m4s       | In audio, segment 84 and the earlier ones of its interval              |
/// | span-84-86.m4s           | 84 to 86. In a transcode, each has the parameter sets in band          |
PlainSegmentName parse_plain_segment_name(const std::string& name, const Timeline& timeline, RenditionKind kind);

std::string format_span_name(SegmentRange range, RenditionKind kind);

/// Returns the name of the interval at `point` with `preroll` in front.
std::string format_preroll_name(const Timeline& timeline, Preroll preroll, SegmentIndex point);

}  // namespace playhead
