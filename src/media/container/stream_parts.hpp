#pragma once

#include "media/container/demuxer.hpp"

namespace playhead {

/// Returns the value of SourceLayout::part_offsets. It probes the file at a few offsets, at its end and around each of
/// `jumps`, and bisects each change. A change counts only if a picture follows it, and a previous stream has ended.
std::vector<std::int64_t> find_part_offsets(const Demuxer& demuxer, std::span<const TimestampJump> jumps);

}  // namespace playhead
