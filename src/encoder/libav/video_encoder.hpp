#pragma once

#include <atomic>
#include <deque>

#include "encoder/backend.hpp"
#include "encoder/libav/frame_converter.hpp"
#include "encoder/libav/rate_controller.hpp"
#include "encoder/libav/settings.hpp"
#include "encoder/libav/subtitle_overlay.hpp"
#include "media/film_info.hpp"

namespace playhead {

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline,
                               double rate_factor = base_rate_factor);

struct QualityLimit {
  double minimum_rate_factor = base_rate_factor;
  /// The caller adds each frame that it shows this many times. Only noise needs more than 1.
  std::int64_t repeat_count = 1;
};

struct EncodedVideo {
  Bytes segment;
  /// Present if `segment` exceeds the rendition's peak bit rate, and must be encoded again with this limit.
  std::optional<QualityLimit> retry_limit;
};

/// Converts decoded frames to progressive 8-bit BT.709 of a rendition's size, and encodes them as one segment, at a
/// constant quality as far as the rendition's bit rate allows. Filters and encoder are new for each segment, so the
/// bytes depend only on the frames given. Tone mapping and encoding run on other threads, while the caller decodes.
class VideoEncoder {
 public:
  /// `timeline` must outlive this.
  VideoEncoder(const Rendition& rendition, const Timeline& timeline, SegmentIndex index, Orientation orientation,
               QualityLimit limit, EncodeMonitor& monitor, SubtitleOverlay overlay = {});
  VideoEncoder(const VideoEncoder&) = delete;
  VideoEncoder& operator=(const VideoEncoder&) = delete;

  void add_frame(const AVFrame& frame);
  EncodedVideo finish_segment();
  /// Reports the fraction of the frames that is encoded to the monitor, which may throw.
  void report_progress() const;

 private:
  void start_encoder(double rate_factor);
  void queue_frame(std::future<Frame> frame);
  void encode_filtered_frame(Frame frame);
  void submit_frame(const AVFrame* frame);
  std::optional<QualityLimit> choose_retry_limit(double size_ratio) const;

  const Rendition rendition_;
  const Timeline& timeline_;
  const SegmentIndex index_;
  const Interval<std::int64_t> frames_;
  /// The size of the segment at the rendition's mean bit rate.
  const double budget_size_;
  const QualityLimit limit_;
  EncodeMonitor& monitor_;
  const SubtitleOverlay overlay_;
  FrameConverter converter_;
  CodecContext encoder_;
  std::optional<RateController> controller_;
  std::vector<Packet> packets_;
  /// Kept until it is known whether the encoder has to start again.
  std::optional<std::vector<Frame>> first_frames_{std::in_place};
  std::int64_t input_frame_count_ = 0;
  std::int64_t filtered_frame_count_ = 0;
  std::atomic<std::size_t> packet_count_ = 0;
  /// One task per frame, which uses the encoder after its predecessor. Declared last, so that they end first.
  std::deque<std::shared_future<void>> tasks_;
};

}  // namespace playhead
