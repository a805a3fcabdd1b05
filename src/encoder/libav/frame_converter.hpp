#pragma once

#include <future>

#include "encoder/libav/frame_filter.hpp"

namespace playhead {

/// Converts decoded frames to upright, progressive 8-bit BT.709 of one size. A frame of another shape, by its
/// `sample_aspect_ratio`, gets black bars.
class FrameConverter {
 public:
  /// The futures are deferred: tone mapping and reduce_depth() run on the thread that gets the frame.
  FrameConverter(int width, int height, Orientation orientation, std::function<void(std::future<Frame>)> on_output);

  void convert_frame(const AVFrame& frame) { filter_.filter_frame(frame, describe_filters(frame)); }
  /// Outputs the frames that the filters hold back.
  void flush() { filter_.flush(); }

 private:
  std::string describe_filters(const AVFrame& frame) const;

  const int width_;
  const int height_;
  const Orientation orientation_;
  FrameFilter filter_;
};

}  // namespace playhead
