#pragma once

#include "media/container/demux/demuxer.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Returns the film's decodable subtitle tracks, those of the files beside it, and its closed captions. Of those files
/// it reads only VobSub indexes, which list several tracks.
std::vector<std::pair<Rendition, SourceTrack>> list_subtitle_tracks(Demuxer& demuxer, const SourceLayout& layout,
                                                                    SourceReader& source);

/// Returns the codec of `stream`. It also recognizes Matroska's S_TEXT/WEBVTT, which libavformat does not.
AVCodecID identify_subtitle_codec(const Demuxer& demuxer, const AVStream& stream);

}  // namespace playhead
