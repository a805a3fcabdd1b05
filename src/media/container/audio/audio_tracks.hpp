#pragma once

#include "media/container/index/packet_sample.hpp"

namespace playhead {

/// Returns the indexes of the audio streams that belong to the video's program. A stream that cannot be decoded is left
/// out, unless that would leave a film with sound silent: then this throws ErrorCode::unsupported_media.
std::vector<int> list_audio_streams(const Demuxer& demuxer);

/// Describes those streams, given the samples at the ends of the file. The default track is the first that is best by
/// these criteria, in this order: it has packets, it is no commentary or description, and it has the default flag.
std::vector<std::pair<Rendition, SourceTrack>> list_audio_tracks(Demuxer& demuxer, const PacketSample& head,
                                                                 const PacketSample& tail);

/// Appends the tracks of the audio files among `sidecars` to `info` and `layout`, which have those of the film's own
/// file. The first is the default if the film has no other.
void add_audio_file_tracks(SourceReader& source, const std::vector<Sidecar>& sidecars, FilmInfo& info,
                           SourceLayout& layout);

}  // namespace playhead
