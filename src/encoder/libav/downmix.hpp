#pragma once

#include <array>

#include "media/container/libav.hpp"

namespace playhead {

using StereoSample = std::array<float, 2>;

/// Returns the audio `frame`, which may have any sample format and channel layout, as interleaved StereoSamples times
/// `gain`. Every channel contributes. The matrix is not normalized, which would attenuate the dialogue of 5.1 by 8 dB.
///
/// libswresample drops height and wide channels, its floating-point routines differ between processors, and its
/// integer routine for uncommon layouts mixes only half of each frame in FFmpeg 5.
Frame downmix_to_stereo(const AVFrame& frame, float gain);

}  // namespace playhead
