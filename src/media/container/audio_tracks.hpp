#pragma once

#include "media/container/packet_sample.hpp"

namespace playhead {

/// Returns the indexes of the audio streams that belong to the video's program. A stream that cannot be decoded is left
/// out, unless that would leave a film with sound silent: then this throws ErrorCode::unsupported_media.
std::vector<int> list_audio_streams(const Demuxer& demuxer);

/// Describes those streams, given the samples at the ends of the file. The default track is the first that is best by
/// these criteria, in this order: it has packets, it is no commentary or description, and it has the default flag.
std::vector<std::pair<Rendition, SourceTrack>> list_audio_tracks(Demuxer& demuxer, const PacketSample& head,
                                                                 const PacketSample& tail);

}  // namespace playhead
