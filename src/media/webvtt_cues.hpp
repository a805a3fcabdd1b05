#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/interval_set.hpp"
#include "core/timeline.hpp"

namespace playhead {

/// Its strings are views of a WebVTT segment.
struct WebVttCue {
  Interval<std::int64_t> time_ms;
  std::string_view settings;
  std::string_view text;
};

/// Returns "hh:mm:ss.ttt".
std::string format_webvtt_time(std::int64_t time_ms);
Interval<std::int64_t> get_segment_time_ms(const Timeline& timeline, SegmentIndex index);

/// Returns the parts within `time_ms` of the text cues of a `segment` that the subtitle encoder has written.
std::vector<WebVttCue> list_clipped_cues(std::string_view segment, Interval<std::int64_t> time_ms);
/// Returns a WebVTT segment with the result of list_clipped_cues().
std::string clip_webvtt_segment(std::string_view segment, Interval<std::int64_t> time_ms);

}  // namespace playhead
