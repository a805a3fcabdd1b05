#pragma once

#include "encoder/libav/segment_context.hpp"

namespace playhead {

// The renditions of FilmInfo::alternate_audio.
//
// Their frames are numbered from the film's start, and a segment has those that end during it. So each is in exactly
// one segment, whichever worker makes it. A copy has the film's own packets. Any frame that it cannot take from the
// film, and every frame of a transcode, is encoded from what a decoder gives for that time.

Bytes make_alternate_init_segment(const Rendition& rendition, const SourceLayout& layout);

/// `audio_file` is null for a track of the film's own file.
Bytes make_alternate_segment(const SegmentContext& segment, const Rendition& rendition, BlockCache* audio_file);

}  // namespace playhead
