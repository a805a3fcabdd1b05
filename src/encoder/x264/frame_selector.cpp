#include "encoder/x264/frame_selector.hpp"

#include "media/container/backward_seek.hpp"

namespace playhead {
namespace {

/// Video that ends earlier than this before the stated end of the film is truncated.
constexpr double end_tolerance_s = 1;

bool is_keyframe_shared(const SegmentContext& segment) {
  const SegmentContext next{segment.demuxer, segment.layout, segment.timeline, segment.index + 1};
  const std::vector<SeekPoint>& keyframes = segment.demuxer.get_keyframes();
  return keyframes.empty() ||
         &find_seek_point(keyframes, segment.get_seek_time_s()) == &find_seek_point(keyframes, next.get_seek_time_s());
}

[[noreturn]] void throw_damage(const SegmentContext& segment, std::string_view cause) {
  throw Error(ErrorCode::source_damaged,
              fmt::format("{} near {:.1f} s", cause, segment.timeline.get_segment_start_s(segment.index)));
}

}  // namespace

FrameSelector::FrameSelector(const SegmentContext& segment, std::unique_ptr<VideoDecoder> previous_decoder,
                             std::function<void()> on_packet)
    : segment_(segment),
      decoder_(std::move(previous_decoder)),
      on_packet_(std::move(on_packet)),
      first_number_(segment.get_frames().begin * segment.layout.frame_step),
      is_keyframe_shared_(is_keyframe_shared(segment)) {
  BackwardSeek seek(segment.demuxer, segment.layout, segment.demuxer.get_video_stream(), segment.get_seek_time_s());
  Packet keyframe = find_keyframe();
  while (true) {
    if (keyframe) {
      start_decoder(*keyframe);
      // Without presentation times, only decoding shows whether the keyframe of an open GOP is too late.
      if (select_frame(segment.get_frames().begin).pts <= first_number_) {
        return;
      }
    }
    if (!seek.step_back()) {
      break;
    }
    keyframe = find_keyframe();
  }
  if (!keyframe) {
    throw_damage(segment, "the video has no keyframe");
  }
}

const AVFrame& FrameSelector::select_frame(std::int64_t output_frame_index) {
  const std::int64_t number = output_frame_index * segment_.layout.frame_step;
  std::deque<Frame>& frames = decoder_->get_frames();
  while (true) {
    while (frames.size() > 1 && frames[0]->pts < number && frames[1]->pts <= number) {
      frames.pop_front();
    }
    if (frames.size() > 1 || (frames.size() == 1 && (frames[0]->pts >= number || decoder_->is_drained()))) {
      return *frames[0];
    }
    if (decoder_->is_drained()) {
      throw_damage(segment_, "the video has no decodable frame");
    }
    decode_next_packet();
  }
}

Packet FrameSelector::find_keyframe() {
  while (Packet packet = segment_.demuxer.read_video_packet()) {
    const auto time_s = get_packet_time_s(*packet);
    if (time_s && segment_.layout.get_frame_number(*time_s) > first_number_) {
      break;
    }
    if (time_s && (packet->flags & AV_PKT_FLAG_KEY) != 0) {
      return packet;
    }
  }
  return nullptr;
}

void FrameSelector::start_decoder(const AVPacket& keyframe) {
  for (auto [index, end] = segment_.get_frames(); index < end; ++index) {
    missing_numbers_.insert(index * segment_.layout.frame_step);
  }
  record_packet(keyframe);
  if (!decoder_ || decoder_->is_drained() || !decoder_->has_started_at(keyframe)) {
    decoder_ = std::make_unique<VideoDecoder>(segment_.demuxer, segment_.layout, first_number_);
    decoder_->decode_packet(keyframe);
  }
  for (std::int64_t count = 1; count < decoder_->get_packet_count(); ++count) {
    if (const Packet decoded_packet = segment_.demuxer.read_video_packet()) {
      record_packet(*decoded_packet);
    }
  }
}

void FrameSelector::record_packet(const AVPacket& packet) {
  if (const auto time_s = get_packet_time_s(packet)) {
    latest_time_s_ = std::max(latest_time_s_, *time_s);
    if (packet.pts != AV_NOPTS_VALUE) {
      missing_numbers_.erase(segment_.layout.get_frame_number(*time_s));
    }
  }
}

void FrameSelector::decode_next_packet() {
  on_packet_();
  if (missing_numbers_.empty() && !is_keyframe_shared_) {
    // Draining releases the last frames without waiting for the bytes after the segment.
    decoder_->drain();
    return;
  }
  const Packet packet = segment_.demuxer.read_video_packet();
  if (packet && (packet->flags & AV_PKT_FLAG_CORRUPT) == 0) {
    record_packet(*packet);
    decoder_->decode_packet(*packet);
  } else if (missing_numbers_.empty() || latest_time_s_ > segment_.layout.end_s - end_tolerance_s) {
    decoder_->drain();
  } else {
    throw_damage(segment_, "the container is damaged or truncated");
  }
}

std::unique_ptr<VideoDecoder> FrameSelector::release_decoder() {
  // A decoder that has read far into the next segment may hold packets that a new one would not be given.
  const double limit_s = segment_.layout.start_s +
                         segment_.timeline.get_frame_time_s(segment_.timeline.get_first_frame(segment_.index + 2) - 2);
  return latest_time_s_ < limit_s && !decoder_->is_drained() ? std::move(decoder_) : nullptr;
}

}  // namespace playhead
