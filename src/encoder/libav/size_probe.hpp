#pragma once

#include <vector>

#include "media/container/libav.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Predicts the size of a segment at `base_rate_factor` before its encoder begins a frame. It encodes a mosaic of tiles
/// from each of the first frames, which in HD is a ninth of the picture.
class SizeProbe {
 public:
  SizeProbe(const Rendition& rendition, const Timeline& timeline);

  /// `frame` has the rendition's size and 8-bit 4:2:0 samples.
  void add_frame(const AVFrame& frame);
  /// Returns the size of `frame_count` frames like those that were added. No frame may follow.
  double predict_size(std::int64_t frame_count);

 private:
  void encode_mosaic(const AVFrame* mosaic);

  int tile_width_;
  int tile_height_;
  /// The picture's area over that of the mosaic.
  double area_ratio_;
  CodecContext encoder_;
  std::vector<int> packet_sizes_;
};

}  // namespace playhead
