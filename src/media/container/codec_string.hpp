#pragma once

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Returns the RFC 6381 string of H.264, HEVC, VP9 or AV1 video in MP4, or nullopt for another codec or without a valid
/// decoder configuration record. `picture` matters only for VP9 and AV1, and `frames_per_second` only for VP9.
std::optional<std::string> format_codec_string(const AVCodecParameters& codec, const PictureFormat& picture,
                                               double frames_per_second);

}  // namespace playhead
