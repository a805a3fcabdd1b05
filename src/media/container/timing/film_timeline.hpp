#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

struct MeasuredFilm {
  Timeline timeline;
  std::vector<Rendition> audio_renditions;
};

/// Measures the frame rate, the timestamp jumps and the extents of the video and of each audio track, and fills in
/// `layout`, which must be the demuxer's own. Throws ErrorCode::unsupported_media.
MeasuredFilm measure_film(Demuxer& demuxer, SourceLayout& layout);

}  // namespace playhead
