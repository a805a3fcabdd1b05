#include "encoder/libav/video_transcoder.hpp"

namespace playhead {

std::future<RenditionBytes> VideoTranscoder::start_segment(const SegmentContext& segment,
                                                           std::vector<TranscodeTarget> targets,
                                                           EncodeMonitor& monitor) {
  std::vector<std::future<EncodedVideo>> attempts;
  for (std::unique_ptr<VideoEncoder>& encoder : submit_frames(segment, targets, {}, monitor)) {
    attempts.push_back(std::async(std::launch::async, &VideoEncoder::finish_segment, std::move(encoder)));
  }
  return std::async(std::launch::deferred, [this, &segment, &monitor, targets = std::move(targets),
                                            attempts = std::move(attempts)]() mutable {
    RenditionBytes outputs;
    for (std::size_t index = 0; index < targets.size(); ++index) {
      EncodedVideo video = attempts[index].get();
      while (video.retry_limit) {
        video = submit_frames(segment, {&targets[index], 1}, *video.retry_limit, monitor).front()->finish_segment();
      }
      outputs[targets[index].id] = video.segment;
    }
    return outputs;
  });
}

VideoTranscoder::Encoders VideoTranscoder::submit_frames(const SegmentContext& segment,
                                                         std::span<const TranscodeTarget> targets, QualityLimit limit,
                                                         EncodeMonitor& monitor) {
  if (std::exchange(next_index_, segment.index + 1) != segment.index) {
    decoder_.reset();
  }
  const auto [begin, end] = segment.get_frames();
  const Orientation orientation = get_orientation(segment.demuxer.get_video_stream());
  for (DecodingPlan plan;;) {
    const bool is_continued = decoder_ != nullptr;
    try {
      Encoders encoders;
      for (const TranscodeTarget& target : targets) {
        encoders.push_back(std::make_unique<VideoEncoder>(target.rendition, segment.timeline, segment.index,
                                                          orientation, limit, monitor, target.overlay));
      }
      FrameSelector selector(segment, plan, std::move(decoder_), [&encoders] { encoders.front()->report_progress(); });
      for (std::int64_t index = begin; index < end; ++index) {
        const AVFrame& frame = selector.select_frame(index - (index - begin) % limit.repeat_count);
        for (const std::unique_ptr<VideoEncoder>& encoder : encoders) {
          encoder->add_frame(frame);
        }
      }
      decoder_ = selector.release_decoder();
      return encoders;
    } catch (const IrreproducibleFrame& failure) {
      // Only a new parallel decoder decides whether the segment is damaged, so that the mode never depends on history.
      plan = is_continued ? plan : DecodingPlan{DecodingMode::concealing, failure.damaged_keyframe_offset};
    }
  }
}

}  // namespace playhead
