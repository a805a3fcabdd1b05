#pragma once

#include "media/container/libav.hpp"

namespace playhead {

/// How a file is sought. libavformat itself seeks in `other`, which stands for every format that has no entry here.
enum class Container { matroska, mp4, fragmented_mp4, avi, mpegts, mpegps, other };

/// `format` is null if the file was not recognized. Throws ErrorCode::unsupported_media unless it is a format that
/// holds a film in one file.
Container identify_container(const AVInputFormat* format);

}  // namespace playhead
