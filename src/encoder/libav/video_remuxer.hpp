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

/// Throws ErrorCode::source_damaged if no frame begins in the segment, or if a seek point has no keyframe.
Bytes remux_video_segment(const SegmentContext& segment, const Rendition& rendition, EncodeMonitor& monitor);

}  // namespace playhead
