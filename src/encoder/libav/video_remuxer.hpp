#pragma once

#include "encoder/backend.hpp"
#include "encoder/libav/segment_context.hpp"

namespace playhead {

// `source_rendition`: the packets of the film's own video in fMP4.
//
// In decoding order, a seek point begins with its keyframe, and any other segment with the first packet that is shown
// at or after its start. So each packet is in exactly one segment. The B-frames that end a segment's time may be in the
// next segment, with the frame that they depend on.

Bytes make_remuxed_init_segment(const MediaIndex& index);

/// Each frame lasts until the next is shown, so while a picture stands still a segment can have none. The segment is
/// marked as unplayable if its bitstream shows that a browser would fail on it. Throws ErrorCode::source_damaged if its
/// timestamps or its size are implausible.
Bytes remux_video_segment(const SegmentContext& segment, EncodeMonitor& monitor);

}  // namespace playhead
