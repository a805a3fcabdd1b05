#pragma once

#include "media/container/index/header_history.hpp"

namespace playhead {

/// Whether reaching a position in the file takes a read of all that precedes it: an AVI file whose index is missing or
/// incomplete, a stream without timestamps, or another format in which libavformat finds no way to seek. That also
/// holds where only the container's packets tell of new headers: in FLV, and for a palette that can change.
bool needs_index_scan(const Demuxer& demuxer);

/// Reads the whole file and returns the index that libavformat builds meanwhile. It clears the demuxer's BlockCache.
std::vector<ScannedEntry> scan_index(const Demuxer& demuxer, HeaderRecorders& recorders);

/// Reads the whole file for the headers alone. Returns none if libavformat finds no packet.
HeaderRecorders scan_stream_headers(const Demuxer& demuxer);

}  // namespace playhead
