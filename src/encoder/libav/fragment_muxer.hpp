#pragma once

#include <functional>

#include "core/bytes.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Writes the packets of one stream as one fMP4 fragment, with absolute timestamps and no edit list.
class FragmentMuxer {
 public:
  FragmentMuxer(const AVCodecContext& encoder, SegmentIndex index);
  /// `describe_stream` fills in the parameters of the output stream.
  FragmentMuxer(AVRational time_base, SegmentIndex index, const std::function<void(AVStream&)>& describe_stream);

  const Bytes& get_init_segment() const { return init_segment_; }
  /// The timestamps of `packet` are in the constructor's time base.
  void write_packet(AVPacket& packet);
  Bytes finish_fragment();

 private:
  static void free_format_context(AVFormatContext** format);

  LibavPointer<AVFormatContext, free_format_context> format_;
  AVRational time_base_;
  Bytes init_segment_;
};

}  // namespace playhead
