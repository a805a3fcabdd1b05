#pragma once

#include <array>

#include "media/audio_format.hpp"
#include "media/container/libav.hpp"

namespace playhead {

using StereoSample = std::array<float, 2>;

struct PcmFormat {
  int sample_rate = audio_sample_rate;
  /// 1, 2, or 6 for 5.1.
  int channel_count = 2;
};

/// Returns the audio `frame`, which may have any sample format and channel layout, as interleaved floats of
/// `channel_count` channels, times `gain`. Every channel contributes. The matrix is not normalized, which would
/// attenuate the dialogue of 5.1 by 8 dB.
///
/// libswresample drops height and wide channels, its floating-point routines differ between processors, and its
/// integer routine for uncommon layouts mixes only half of each frame in FFmpeg 5.
Frame mix_audio_frame(const AVFrame& frame, int channel_count, float gain);

}  // namespace playhead
