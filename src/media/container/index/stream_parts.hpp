#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Returns the value of SourceLayout::parts. It probes the file at a few offsets, at its end and around each of
/// `jumps`, and bisects each change. A change counts only if a picture follows it, and a previous stream has ended.
StreamParts find_stream_parts(BlockCache& source, std::span<const TimestampJump> jumps);

}  // namespace playhead
