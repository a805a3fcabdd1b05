#pragma once

#include "media/container/demux/format_input.hpp"

namespace playhead {

/// Whether `stream` is video other than a cover image.
bool is_film_video(const AVStream* stream);

/// Returns the main video stream of the open `input`. Among several it prefers, in this order: one that has a decoder,
/// one that has frames throughout, the default one, and the one with more pixels. Throws ErrorCode::unsupported_media.
AVStream& select_video_stream(const FormatInput& input);

/// True unless a multiplex lists `stream` only in other programs than that of `video`.
bool is_in_same_program(const AVFormatContext& context, const AVStream& video, const AVStream& stream);

}  // namespace playhead
