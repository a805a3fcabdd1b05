#pragma once

#include "media/container/demux/demuxer.hpp"
#include "media/container/source_layout.hpp"
#include "media/media_index.hpp"

namespace playhead {

/// Predicts from the container's index which bytes each segment of the video and the default audio track is made from.
std::vector<SegmentSource> locate_segment_sources(const Demuxer& demuxer, const SourceLayout& layout,
                                                  const FilmInfo& info);

}  // namespace playhead
