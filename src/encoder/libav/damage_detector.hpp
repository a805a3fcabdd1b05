#pragma once

#include <deque>
#include <mutex>

#include "media/container/libav.hpp"

namespace playhead {

/// Finds the frames that a decoder left incomplete, whatever its threads' timing. Each frame buffer starts with a
/// sentinel in every block of 16x16 pixels, so the decoder's own concealment must be off. Under frame threads, FFmpeg's
/// error flags arrive too late, and a slice that ends early is no error at all.
class DamageDetector {
 public:
  /// Marks the new buffer `frame`. The decoder's threads call this in decoding order. Unless `is_checked`, the frame
  /// may stay incomplete.
  void mark_buffer(const AVFrame& frame, bool is_checked);
  /// Counts the pending frame with `pts`, if there is one, as damaged, because it lacks a reference frame.
  void mark_missing_reference(std::int64_t pts);
  /// Stops checking the buffers that have been marked so far.
  void forget_buffers();
  /// Returns whether the decoder's output `frame`, or any frame that was decoded before it, is incomplete.
  bool is_damaged(const AVFrame& frame);

 private:
  struct Buffer {
    Frame frame;
    bool is_checked = false;
    bool lacks_reference = false;
  };

  std::mutex mutex_;
  /// In decoding order.
  std::deque<Buffer> pending_buffers_;
  bool has_found_damage_ = false;
};

}  // namespace playhead
