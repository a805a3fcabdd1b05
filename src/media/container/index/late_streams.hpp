#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

// An MPEG program stream has no list of its streams, so libavformat knows only those that begin within its probe.

enum class LateStreamSearch : std::uint8_t { samples, whole_file };

/// Returns the audio and subtitle streams that `demuxer` lacks, in the order of their offsets. The samples cover a
/// small file. Last come the subtitle streams that a DVD declares and no sample holds. For any other container, it
/// reads and returns nothing.
std::vector<LateStream> find_late_streams(const Demuxer& demuxer, LateStreamSearch search);

/// Makes `input`, whose streams have been probed, add `streams` and their parameters. It changes the read position.
void add_late_streams(FormatInput& input, std::span<const LateStream> streams);

}  // namespace playhead
