#pragma once

#include <span>

#include "encoder/libav/settings.hpp"
#include "media/container/libav.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Beyond H.264's 51, x264 discards coefficients. At this quantizer it keeps none.
inline constexpr int maximum_quantizer = 69;

/// Replaces the rate factor from `first_frame` to the end of the segment. It does not change the earlier frames.
struct QuantizerOverride {
  std::int64_t first_frame = 0;
  int quantizer = 0;
};

struct X264Options {
  double rate_factor = base_rate_factor;
  int thread_count = codec_thread_count;
  /// The size to encode, if it is not the rendition's. The rendition's size still selects the settings.
  std::optional<std::pair<int, int>> picture_size;
  /// In ascending order of their first frames.
  std::span<const QuantizerOverride> overrides;
};

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline, const X264Options& options = {});

}  // namespace playhead
