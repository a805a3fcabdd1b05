#pragma once

#include "media/container/index/packet_sample.hpp"

namespace playhead {

/// Finds the first and the last packet of the audio `stream`. If `head` or `tail`, the samples at the ends of the file,
/// lacks the stream, it reads further parts of the file. With a packet index it needs neither sample.
AudioExtent measure_audio_extent(Demuxer& demuxer, const AVStream& stream, const PacketSample& head,
                                 const PacketSample& tail);

}  // namespace playhead
