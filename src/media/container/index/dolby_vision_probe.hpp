#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Lets the first frames decide whether the video is Dolby Vision: a container can lack the record of profile 5, or
/// keep that of the film from which the video was converted. Stores the outcome in `layout`, which must be measured,
/// and corrects the stream of `demuxer`.
void probe_dolby_vision(Demuxer& demuxer, SourceLayout& layout);

}  // namespace playhead
