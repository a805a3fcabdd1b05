#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Returns the value of SourceLayout::parts. It probes the file at a few offsets, at its end, and around the timestamp
/// jumps and the corrections of `layout`, and bisects each change. A change counts only if a picture follows it, and a
/// previous stream has ended.
StreamParts find_stream_parts(BlockCache& source, const SourceLayout& layout);

}  // namespace playhead
