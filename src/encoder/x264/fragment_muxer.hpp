#pragma once

#include "core/bytes.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Writes the packets of one open encoder as one fMP4 fragment, with absolute timestamps and no edit list.
class FragmentMuxer {
 public:
  FragmentMuxer(const AVCodecContext& encoder, SegmentIndex index);

  const Bytes& get_init_segment() const { return init_segment_; }
  /// The timestamps of `packet` are in the encoder's time base.
  void write_packet(AVPacket& packet);
  Bytes finish_fragment();

 private:
  static void free_format_context(AVFormatContext** format);

  LibavPointer<AVFormatContext, free_format_context> format_;
  AVRational encoder_time_base_;
  Bytes init_segment_;
};

}  // namespace playhead
