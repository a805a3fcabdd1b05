#pragma once

#include "media/container/libav.hpp"

namespace playhead {

/// Returns the RFC 6381 string of H.264, HEVC, VP9 or AV1 video in MP4, or nullopt for another codec or without a valid
/// decoder configuration record. `bit_depth` and `frames_per_second` matter only for VP9, which has no such record.
std::optional<std::string> format_codec_string(const AVCodecParameters& codec, int bit_depth, double frames_per_second);

}  // namespace playhead
