#pragma once

#include <string>
#include <string_view>

#include "core/timeline.hpp"

namespace playhead {

/// Precedes the index in the name of a subtitle segment of a DASH manifest.
inline constexpr std::string_view dash_subtitles_prefix = "cues-";
inline constexpr const char* dash_subtitles_type = "application/x-matroska";

/// Returns the cues of a WebVTT `segment`, which may be empty, as libavformat's DASH demuxer and its players need them.
/// That demuxer opens each segment as a file of its own, so:
///
/// - The container is Matroska. The track would end at a segment that is read to its end while it is opened, as WebVTT
/// is.
/// - An invisible cue ends the segment. Otherwise the demuxer would read on to the next cue, and delay the picture.
/// - The cues are cut at the segment's ends. Otherwise a long cue would be shown twice.
/// - Padding moves each cue to an offset of its own. mpv drops a cue whose offset it has seen.
/// - It takes `is_default` from the segment, not from the manifest. mpv shows a default track unless it is told not to.
std::string format_dash_subtitles(std::string_view segment, const Timeline& timeline, SegmentIndex index,
                                  bool is_default = true);

}  // namespace playhead
