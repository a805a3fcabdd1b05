#include "encoder/libav/damage_detector.hpp"

#include <algorithm>
#include <cstring>

extern "C" {
#include <libavutil/imgutils.h>
}

namespace playhead {
namespace {

constexpr std::string_view sentinel = "\xF1\x0E\xD3\x2C\xB5\x4A\x97\x68";
constexpr int block_size = 16;
/// Keeps a sentinel out of reach of the deblocking filters of adjacent blocks.
constexpr int sentinel_offset = 4;

/// Returns whether `visit` returned true for any sentinel's address. Two adjacent rows cover both fields.
bool visit_sentinels(const AVFrame& frame, auto visit) {
  const int row_size = av_image_get_linesize(static_cast<AVPixelFormat>(frame.format), frame.width, 0);
  const int pixel_size = std::max(row_size / frame.width, 1);
  bool result = false;
  for (int row = sentinel_offset; row < frame.height; row += row % 2 == 0 ? 1 : block_size - 1) {
    std::uint8_t* pixels = frame.data[0] + std::ptrdiff_t{row} * frame.linesize[0];
    for (int column = sentinel_offset * pixel_size; column + std::ssize(sentinel) <= row_size;
         column += block_size * pixel_size) {
      result |= visit(pixels + column);
    }
  }
  return result;
}

bool has_sentinel(const AVFrame& frame) {
  return visit_sentinels(
      frame, [](const std::uint8_t* address) { return std::memcmp(address, sentinel.data(), sentinel.size()) == 0; });
}

}  // namespace

void DamageDetector::mark_buffer(const AVFrame& frame, bool is_checked) {
  visit_sentinels(frame, [](std::uint8_t* address) { return std::ranges::copy(sentinel, address).out == nullptr; });
  const std::scoped_lock lock(mutex_);
  pending_buffers_.push_back({Frame(av_frame_clone(&frame)), is_checked});
}

void DamageDetector::mark_missing_reference(std::int64_t pts) {
  const std::scoped_lock lock(mutex_);
  for (Buffer& buffer : pending_buffers_) {
    buffer.lacks_reference |= buffer.frame->pts == pts;
  }
}

void DamageDetector::forget_buffers() {
  const std::scoped_lock lock(mutex_);
  pending_buffers_.clear();
}

bool DamageDetector::is_damaged(const AVFrame& frame) {
  const std::scoped_lock lock(mutex_);
  // The decoder outputs a frame only when its threads have finished it and all frames before it.
  const auto found = std::ranges::find(pending_buffers_, frame.buf[0]->buffer,
                                       [](const Buffer& buffer) { return buffer.frame->buf[0]->buffer; });
  if (found != pending_buffers_.end()) {
    has_found_damage_ |= std::any_of(pending_buffers_.begin(), std::next(found), [](const Buffer& buffer) {
      return buffer.is_checked && (buffer.lacks_reference || has_sentinel(*buffer.frame));
    });
    pending_buffers_.erase(pending_buffers_.begin(), std::next(found));
  }
  return has_found_damage_;
}

}  // namespace playhead
