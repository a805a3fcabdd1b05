#pragma once

#include "media/container/demuxer.hpp"

namespace playhead {

/// Whether reaching a position in the file takes a read of all that precedes it: an AVI file whose index is missing or
/// incomplete, a stream without timestamps, or another format in which libavformat finds no way to seek.
bool needs_index_scan(const Demuxer& demuxer);

/// Reads the whole file and returns the index that libavformat builds meanwhile. It clears the demuxer's BlockCache.
std::vector<ScannedEntry> scan_index(const Demuxer& demuxer);

}  // namespace playhead
