#pragma once

#include "media/container/demuxer.hpp"

namespace playhead {

/// Returns the description of `source_rendition`, or nullopt unless a browser that has the codec shows the film's own
/// video as the ladder would. docs/timeline.md lists the conditions. It reads no more than the first frame.
std::optional<Rendition> describe_source_rendition(Demuxer& demuxer, const SourceLayout& layout,
                                                   const Timeline& timeline);

}  // namespace playhead
