#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Returns the headers for a decoder that starts at `keyframe`, which `demuxer` has just read. Those of the index are
/// verified by decoding if the video has in-band headers, or if `needs_verification`.
StreamHeaders find_video_headers(const Demuxer& demuxer, const SourceLayout& layout, const AVPacket& keyframe,
                                 bool needs_verification);

/// Returns the headers for a decoder that starts at the first of the consecutive `packets` of `track`.
StreamHeaders find_audio_headers(const Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track,
                                 std::span<const Packet> packets);

}  // namespace playhead
