#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

// Matroska stores the audio that a keyframe's segment begins with at the end of the preceding cluster. That cluster's
// timestamp is in its header, up to a keyframe interval earlier and often in another piece of the torrent. These
// functions do without it. See journal/keyframe-timeline.md.

/// Returns how long before a keyframe the first block that its segment needs of the audio `stream` is stored at most.
double get_cluster_tail_duration_s(const AVStream& stream);

/// Returns the bytes before `keyframe`, an element of `keyframes`, that hold about `duration_s` of the film.
ByteRange estimate_cluster_tail(const std::vector<SeekPoint>& keyframes, const SeekPoint& keyframe, double duration_s);

/// Returns the packets of the audio `stream` from one at or before `begin_s` up to the first that follows the tail of
/// the cluster before `keyframe`, and leaves the demuxer after it. Those of the tail have `estimated_time_flag`.
/// Returns none if the audio has a gap of over 0.1 s there.
std::vector<Packet> read_cluster_tail(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream,
                                      const SeekPoint& keyframe, double begin_s);

/// Returns the audio packets between a hole in a Matroska file and the cluster that `next` begins, which libavformat
/// skips because their cluster's header is lost. Their times are counted back from `next`. `begin_offset` is the end of
/// the previous packet that libavformat has found, or 0.
std::vector<Packet> read_headless_cluster(const FormatInput& file, std::int64_t begin_offset, const AVPacket& next);

}  // namespace playhead
