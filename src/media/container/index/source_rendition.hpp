#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Returns the description of `source_rendition` and sets `layout.remux_format`, or returns nullopt if the index and
/// the first frames show that a browser would not display the film's own video as the ladder does. docs/timeline.md
/// lists the conditions.
std::optional<Rendition> describe_source_rendition(Demuxer& demuxer, SourceLayout& layout, const Timeline& timeline);

/// Decodes `keyframe` of `stream`. Returns nullopt unless it is progressive 4:2:0 with a bit depth and a colour
/// matrix that browsers support.
std::optional<PictureFormat> probe_picture_format(const AVStream& stream, const AVPacket& keyframe);

}  // namespace playhead
