#pragma once

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Decodes the consecutive frames of an AAC copy. AAC has no checksum, and Chromium ends playback at a decoding error.
class AacVerifier {
 public:
  /// `format` must outlive this.
  AacVerifier(const AlternateAudioFormat& format, int channel_count) : format_(format), channel_count_(channel_count) {}

  /// Returns whether `data` decodes without an error to exactly one frame that the init segment describes.
  bool verify_frame(std::string_view data);

 private:
  const AlternateAudioFormat& format_;
  int channel_count_;
  /// Null after a failure, which may have changed the decoder's configuration.
  CodecContext decoder_;
};

}  // namespace playhead
