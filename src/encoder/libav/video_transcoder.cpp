#include "encoder/libav/video_transcoder.hpp"

namespace playhead {

std::future<Bytes> VideoTranscoder::start_segment(const SegmentContext& segment, const Rendition& rendition,
                                                  const SubtitleOverlay& overlay, EncodeMonitor& monitor) {
  auto attempt = std::async(std::launch::async, &VideoEncoder::finish_segment,
                            submit_frames(segment, rendition, overlay, {}, monitor));
  return std::async(
      std::launch::deferred, [this, &segment, rendition, overlay, &monitor, attempt = std::move(attempt)]() mutable {
        EncodedVideo video = attempt.get();
        while (video.retry_limit) {
          video = submit_frames(segment, rendition, overlay, *video.retry_limit, monitor)->finish_segment();
        }
        return video.segment;
      });
}

std::unique_ptr<VideoEncoder> VideoTranscoder::submit_frames(const SegmentContext& segment, const Rendition& rendition,
                                                             const SubtitleOverlay& overlay, QualityLimit limit,
                                                             EncodeMonitor& monitor) {
  if (std::exchange(next_index_, segment.index + 1) != segment.index) {
    decoder_.reset();
  }
  const auto [begin, end] = segment.get_frames();
  for (DecodingPlan plan;;) {
    const bool is_continued = decoder_ != nullptr;
    try {
      auto encoder =
          std::make_unique<VideoEncoder>(rendition, segment.timeline, segment.index,
                                         get_orientation(segment.demuxer.get_video_stream()), limit, monitor, overlay);
      FrameSelector selector(segment, plan, std::move(decoder_), [&encoder] { encoder->report_progress(); });
      for (std::int64_t index = begin; index < end; ++index) {
        encoder->add_frame(selector.select_frame(index - (index - begin) % limit.repeat_count));
      }
      decoder_ = selector.release_decoder();
      return encoder;
    } catch (const IrreproducibleFrame& failure) {
      // Only a new parallel decoder decides whether the segment is damaged, so that the mode never depends on history.
      plan = is_continued ? plan : DecodingPlan{DecodingMode::concealing, failure.damaged_keyframe_offset};
    }
  }
}

}  // namespace playhead
