#pragma once

#include "encoder/backend.hpp"
#include "encoder/x264/fragment_muxer.hpp"
#include "encoder/x264/frame_converter.hpp"
#include "media/film_info.hpp"

namespace playhead {

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline);

/// Converts decoded frames to progressive 8-bit BT.709 of a rendition's size, and encodes them as one segment. Filters
/// and encoder are new for each segment, so the bytes depend only on the frames given.
class VideoEncoder {
 public:
  VideoEncoder(const Rendition& rendition, const Timeline& timeline, SegmentIndex index, Orientation orientation,
               EncodeMonitor& monitor);
  VideoEncoder(const VideoEncoder&) = delete;
  VideoEncoder& operator=(const VideoEncoder&) = delete;

  void add_frame(const AVFrame& frame);
  Bytes finish_segment();
  /// Reports the fraction of the frames that is encoded to the monitor, which may throw.
  void report_progress() const;

 private:
  void encode_filtered_frame(Frame frame);
  void write_packets(const AVFrame* frame);

  const Interval<std::int64_t> frames_;
  EncodeMonitor& monitor_;
  CodecContext encoder_;
  FragmentMuxer muxer_;
  FrameConverter converter_;
  std::int64_t input_frame_count_ = 0;
  std::int64_t filtered_frame_count_ = 0;
  std::int64_t packet_count_ = 0;
};

}  // namespace playhead
