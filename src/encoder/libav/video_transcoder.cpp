#include "encoder/libav/video_transcoder.hpp"

namespace playhead {

std::future<RenditionBytes> VideoTranscoder::start_segment(const SegmentContext& segment,
                                                           std::vector<TranscodeTarget> targets,
                                                           EncodeMonitor& monitor) {
  const auto make_encoder = [&segment, &monitor](const TranscodeTarget& target, EncodedVideo previous_passes) {
    return std::make_unique<VideoEncoder>(target, segment.timeline, segment.index,
                                          get_orientation(segment.demuxer.get_video_stream()), monitor,
                                          std::move(previous_passes));
  };
  std::vector<std::unique_ptr<VideoEncoder>> encoders;
  encoders.reserve(targets.size());
  for (const TranscodeTarget& target : targets) {
    encoders.push_back(make_encoder(target, {}));
  }
  submit_frames(segment, encoders);
  std::vector<std::future<EncodedVideo>> first_passes;
  first_passes.reserve(encoders.size());
  for (std::unique_ptr<VideoEncoder>& encoder : encoders) {
    first_passes.push_back(std::async(std::launch::async, &VideoEncoder::finish_pass, std::move(encoder)));
  }
  return std::async(std::launch::deferred, [this, &segment, make_encoder, targets = std::move(targets),
                                            first_passes = std::move(first_passes)]() mutable {
    RenditionBytes outputs;
    for (std::size_t index = 0; index < targets.size(); ++index) {
      EncodedVideo video = first_passes[index].get();
      while (video.frame_count < segment.get_frames().size()) {
        const std::unique_ptr<VideoEncoder> encoder = make_encoder(targets[index], std::move(video));
        submit_frames(segment, {&encoder, 1});
        video = encoder->finish_pass();
      }
      outputs[targets[index].id] = Bytes(std::move(video.bytes));
    }
    return outputs;
  });
}

void VideoTranscoder::submit_frames(const SegmentContext& segment,
                                    std::span<const std::unique_ptr<VideoEncoder>> encoders) {
  if (std::exchange(next_index_, segment.index + 1) != segment.index) {
    decoder_.reset();
  }
  const auto [begin, end] = segment.get_frames();
  // The frames before the first damaged one are never replaced, because their fragments may have been reported.
  std::int64_t submitted_end = begin;
  for (DecodingPlan plan;;) {
    const bool is_continued = decoder_ != nullptr;
    try {
      FrameSelector selector(segment, plan, std::move(decoder_), [encoders] { encoders.front()->report_progress(); });
      for (std::int64_t index = begin; index < end; ++index) {
        const AVFrame& frame = selector.select_frame(index);
        if (index == submitted_end) {
          for (const std::unique_ptr<VideoEncoder>& encoder : encoders) {
            encoder->add_frame(frame);
          }
          ++submitted_end;
        }
      }
      decoder_ = selector.release_decoder();
      return;
    } catch (const IrreproducibleFrame& failure) {
      // Only a new parallel decoder decides whether the segment is damaged, so that the mode never depends on history.
      plan = is_continued ? plan : DecodingPlan{DecodingMode::concealing, failure.damaged_keyframe_offset};
    }
  }
}

}  // namespace playhead
