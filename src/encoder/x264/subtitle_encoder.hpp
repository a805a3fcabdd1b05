#pragma once

#include "encoder/x264/segment_context.hpp"

namespace playhead {

/// Returns a WebVTT file with the cues that are visible during `segment`. A cue that spans segments is repeated with
/// its whole duration, so that players recognize the duplicate. Of the source's markup, only italic, bold and underline
/// remain; all other text is escaped.
Bytes encode_subtitle_segment(const SegmentContext& segment, const Rendition& rendition);

}  // namespace playhead
