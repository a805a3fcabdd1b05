#pragma once

#include <future>

#include "encoder/libav/frame_selector.hpp"
#include "encoder/libav/video_encoder.hpp"

namespace playhead {

/// Makes the segments of a film's ladder. It keeps the decoder for the successor of the previous segment.
class VideoTranscoder {
 public:
  /// Reads and decodes the segment's video, and returns while x264 finishes the last frames. Getting the result may use
  /// the demuxer again, so `segment` and `monitor` must live until then.
  std::future<Bytes> start_segment(const SegmentContext& segment, const Rendition& rendition,
                                   const SubtitleOverlay& overlay, EncodeMonitor& monitor);

 private:
  std::unique_ptr<VideoEncoder> submit_frames(const SegmentContext& segment, const Rendition& rendition,
                                              const SubtitleOverlay& overlay, QualityLimit limit,
                                              EncodeMonitor& monitor);

  /// The decoder that segment `next_index_` may continue.
  std::unique_ptr<VideoDecoder> decoder_;
  SegmentIndex next_index_;
};

}  // namespace playhead
