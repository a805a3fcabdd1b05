#pragma once

#include "media/container/demux/demuxer.hpp"
#include "media/container/source_layout.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Throws ErrorCode::unsupported_media, naming the codec or the value.
void check_video_stream(const Demuxer& demuxer);

/// Returns the ladder. May move the read position of `demuxer`. Throws ErrorCode::unsupported_media, naming the size.
std::vector<Rendition> list_video_renditions(Demuxer& demuxer);
/// Returns the format that the container or the first frame states.
HdrFormat probe_hdr_format(Demuxer& demuxer);

/// Throws ErrorCode::unsupported_media, naming `codec`.
[[noreturn]] void throw_unsupported_codec(const Demuxer& demuxer, const AVCodecParameters& codec);

/// Returns the container's title tag, or an empty string.
std::string get_title(const Demuxer& demuxer);

/// Returns the language, the name and the flags of an audio or subtitle stream, except `is_default`.
Rendition describe_stream(BlockCache& source, const AVFormatContext& format, const AVStream& stream);

/// Returns the chapters that begin before the film ends, in film time.
std::vector<Chapter> list_chapters(const Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline);

}  // namespace playhead
