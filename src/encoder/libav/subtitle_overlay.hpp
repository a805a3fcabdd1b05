#pragma once

#include <cstdint>
#include <vector>

#include "core/interval_set.hpp"
#include "encoder/libav/cue_image.hpp"

namespace playhead {

/// The bitmap cues of one segment, scaled for one rendition, to be drawn into its frames.
class SubtitleOverlay {
 public:
  SubtitleOverlay() = default;
  /// The arguments are the rendition's size, which must be even.
  SubtitleOverlay(int width, int height) : width_(width), height_(height) {}

  /// The canvas is centred on the picture at the picture's width. A cue that would lie in the black bars that a release
  /// has cropped is moved into the picture.
  void add_cue(Interval<std::int64_t> time_ms, const AVSubtitleRect& rectangle, const CueGeometry& geometry);
  /// `frame` is 8-bit 4:2:0 BT.709 of the rendition's size. It is copied first if its buffer is shared.
  void draw_cues(AVFrame& frame, std::int64_t time_ms) const;

 private:
  struct Cue {
    Interval<std::int64_t> time_ms;
    int x = 0;
    int y = 0;
    /// YUVA 4:2:0 with premultiplied alpha. Its position and size are even.
    std::shared_ptr<const AVFrame> image;
  };

  int width_ = 0;
  int height_ = 0;
  std::vector<Cue> cues_;
};

}  // namespace playhead
