#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// If the video is Dolby Vision 5 by its first keyframe, and its container has no configuration record, sets
/// `layout.undeclared_dolby_vision_level` and gives the stream of `demuxer` the record. `layout` must be measured.
void probe_dolby_vision(Demuxer& demuxer, SourceLayout& layout);

}  // namespace playhead
