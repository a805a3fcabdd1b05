#pragma once

#include "media/container/demuxer.hpp"
#include "media/container/source_layout.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Throws ErrorCode::unsupported_media, naming the codec or the value.
std::vector<Rendition> list_video_renditions(const Demuxer& demuxer);

/// Returns the container's title tag, or an empty string.
std::string get_title(const Demuxer& demuxer);

/// Returns the language, the name and the flags of an audio or subtitle stream, except `is_default`.
Rendition describe_stream(const AVStream& stream);

/// A track that cannot be decoded is left out, unless that would leave a film with sound silent.
std::vector<std::pair<Rendition, SourceTrack>> list_audio_tracks(Demuxer& demuxer);

/// Returns the chapters that begin before the film ends, in film time.
std::vector<Chapter> list_chapters(const Demuxer& demuxer, const Timeline& timeline);

}  // namespace playhead
