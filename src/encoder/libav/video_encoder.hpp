#pragma once

#include <atomic>
#include <deque>

#include "encoder/backend.hpp"
#include "encoder/libav/frame_converter.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "encoder/libav/rate_controller.hpp"
#include "encoder/libav/size_probe.hpp"
#include "encoder/libav/subtitle_overlay.hpp"
#include "encoder/libav/x264_encoder.hpp"

namespace playhead {

struct TranscodeTarget {
  /// It may name a SubtitledVideo.
  RenditionId id;
  Rendition rendition;
  SubtitleOverlay overlay;
};

/// What the passes over a segment have produced. Only a sudden rise in complexity needs more than one pass.
struct EncodedVideo {
  /// The fragments that are final, and have been reported to the monitor.
  std::string bytes;
  std::int64_t frame_count = 0;
  /// The packet sizes that the rate controller has seen, of at least those frames.
  std::vector<int> packet_sizes;
  /// One for each pass that ended before a fragment which would have exceeded the peak bit rate.
  std::vector<QuantizerOverride> overrides;
};

/// Converts decoded frames to progressive 8-bit BT.709 of a rendition's size, and encodes them as one segment, at a
/// constant quality as far as the rendition's bit rate allows. Filters and encoder are new for each segment, so the
/// bytes depend only on the frames given. Tone mapping and encoding run on other threads, while the caller decodes.
class VideoEncoder {
 public:
  /// `timeline` must outlive this. A further pass gets all frames again, and appends to `previous_passes`.
  VideoEncoder(TranscodeTarget target, const Timeline& timeline, SegmentIndex index, Orientation orientation,
               EncodeMonitor& monitor, EncodedVideo previous_passes = {});
  VideoEncoder(const VideoEncoder&) = delete;
  VideoEncoder& operator=(const VideoEncoder&) = delete;

  void add_frame(const AVFrame& frame);
  /// The segment needs another pass unless the result has all of its frames.
  EncodedVideo finish_pass();
  /// Reports the fraction of the frames that is encoded to the monitor, which may throw.
  void report_progress() const;

 private:
  void queue_frame(std::future<Frame> frame);
  void encode_filtered_frame(Frame frame);
  void start_encoder();
  void submit_frame(const AVFrame* frame);
  int record_packet_size(int size);
  void add_packet(const AVPacket& packet);
  int choose_override_quantizer() const;

  const TranscodeTarget target_;
  const Timeline& timeline_;
  const SegmentIndex index_;
  const Interval<std::int64_t> frames_;
  /// The size of the segment at the rendition's mean bit rate.
  const double budget_size_;
  EncodeMonitor& monitor_;
  FrameConverter converter_;
  CodecContext encoder_;
  /// These two are in use until `encoder_` is open.
  std::optional<SizeProbe> probe_;
  std::vector<Frame> probed_frames_;
  RateController controller_;
  EncodedVideo output_;
  /// The encoded frames that follow those of `output_`.
  std::vector<Mp4Sample> pending_samples_;
  std::int64_t input_frame_count_ = 0;
  std::int64_t filtered_frame_count_ = 0;
  std::atomic<std::int64_t> packet_count_ = 0;
  /// One task per frame, which uses the encoder after its predecessor. Declared last, so that they end first.
  std::deque<std::shared_future<void>> tasks_;
};

}  // namespace playhead
