#pragma once

#include <future>

#include "encoder/libav/frame_selector.hpp"
#include "encoder/libav/video_encoder.hpp"

namespace playhead {

/// Makes the segments of a film's ladder. It keeps the decoder for the successor of the previous segment.
class VideoTranscoder {
 public:
  /// Reads the segment's video and decodes it once for all `targets`, and returns while x264 finishes the last frames.
  /// The bytes of a target do not depend on the others. Getting the result may use the demuxer again, so `segment` and
  /// `monitor` must live until then.
  std::future<RenditionBytes> start_segment(const SegmentContext& segment, std::vector<TranscodeTarget> targets,
                                            EncodeMonitor& monitor);

 private:
  /// Adds each frame of the segment to each of `encoders`.
  void submit_frames(const SegmentContext& segment, std::span<const std::unique_ptr<VideoEncoder>> encoders);

  /// The decoder that segment `next_index_` may continue.
  std::unique_ptr<VideoDecoder> decoder_;
  SegmentIndex next_index_;
};

}  // namespace playhead
