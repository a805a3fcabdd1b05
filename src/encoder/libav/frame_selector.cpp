#include "encoder/libav/frame_selector.hpp"

#include "encoder/libav/decoder_headers.hpp"
#include "media/container/demux/backward_seek.hpp"

namespace playhead {
namespace {

/// A keyframe of SMC can use colour tables that earlier frames have filled, and those of FFmpeg 7's encoder do.
constexpr double smc_preroll_s = 60;

bool is_keyframe_shared(const SegmentContext& segment) {
  const SegmentContext next{segment.demuxer, segment.layout, segment.timeline, segment.index + 1};
  const std::vector<SeekPoint>& keyframes = segment.demuxer.get_keyframes();
  return keyframes.empty() ||
         &find_seek_point(keyframes, segment.get_seek_time_s()) == &find_seek_point(keyframes, next.get_seek_time_s());
}

}  // namespace

FrameSelector::FrameSelector(const SegmentContext& segment, DecodingPlan plan,
                             std::unique_ptr<VideoDecoder> previous_decoder, std::function<void()> on_packet)
    : segment_(segment),
      plan_(plan),
      decoder_(std::move(previous_decoder)),
      on_packet_(std::move(on_packet)),
      first_number_(segment.layout.get_source_frame_number(segment.get_frames().begin)),
      is_keyframe_shared_(is_keyframe_shared(segment)) {
  BackwardSeek seek(segment.demuxer, segment.layout, segment.demuxer.get_video_stream(), segment.get_seek_time_s());
  while (segment.demuxer.get_video_stream().codecpar->codec_id == AV_CODEC_ID_SMC &&
         seek.get_time_s() > segment.get_seek_time_s() - smc_preroll_s && seek.step_back()) {
  }
  do {
    if (const Packet keyframe = find_keyframe(seek.is_at_start())) {
      start_decoder(*keyframe);
      // Only decoding shows whether the keyframe is damaged, or is followed by frames that need an earlier one.
      while (!decoder_->has_false_keyframe().has_value() && !decoder_->is_drained()) {
        decode_next_packet();
      }
      const DecodedFrame* frame = decoder_->has_false_keyframe() == true ? nullptr : find_frame(first_number_);
      if (seek.is_at_start() || (frame && frame->number <= first_number_)) {
        return;
      }
      decoder_.reset();
    }
  } while (seek.step_back());
  decoder_.reset();
}

const AVFrame& FrameSelector::select_frame(std::int64_t output_frame_index) {
  const DecodedFrame* frame =
      decoder_ ? find_frame(segment_.layout.get_source_frame_number(output_frame_index)) : nullptr;
  if (!frame) {
    throw Error(ErrorCode::source_damaged, "no frame of the video stream can be decoded");
  }
  if (frame->is_damaged) {
    throw IrreproducibleFrame(decoder_->get_damaged_keyframe_offset());
  }
  return *frame->picture;
}

const DecodedFrame* FrameSelector::find_frame(std::int64_t number) {
  std::deque<DecodedFrame>& frames = decoder_->get_frames();
  while (true) {
    if (frames.size() > 1 && frames[0].number < number && frames[1].number <= number) {
      frames.pop_front();
    } else if (frames.size() > 2 && frames[0].number < number && frames[2].number < frames[1].number) {
      // A damaged timestamp must not hold back the frames after it.
      frames.erase(frames.begin() + 1);
    } else if (frames.size() > 2 || decoder_->is_drained() || (!frames.empty() && frames[0].number >= number)) {
      return frames.empty() ? nullptr : &frames.front();
    } else {
      decode_next_packet();
    }
  }
}

Packet FrameSelector::find_keyframe(bool may_be_late) {
  // In an MPEG program stream, a keyframe need not have a timestamp.
  while (Packet packet = segment_.demuxer.read_video_packet()) {
    const auto time_s = get_packet_time_s(*packet);
    const bool is_late = (time_s && segment_.layout.get_frame_number(*time_s) > first_number_) ||
                         (plan_.damaged_keyframe_offset && packet->pos >= *plan_.damaged_keyframe_offset);
    if (is_late && !may_be_late) {
      break;
    }
    if ((packet->flags & AV_PKT_FLAG_KEY) != 0) {
      return packet;
    }
  }
  return nullptr;
}

void FrameSelector::start_decoder(const AVPacket& keyframe) {
  for (auto [index, end] = segment_.get_frames(); index < end; ++index) {
    missing_numbers_.insert(segment_.layout.get_source_frame_number(index));
  }
  record_packet(keyframe);
  if (!decoder_ || !decoder_->has_decoded(0, keyframe)) {
    StreamHeaders headers =
        find_video_headers(segment_.demuxer, segment_.layout, keyframe, plan_.mode == DecodingMode::concealing);
    decoder_ = std::make_unique<VideoDecoder>(segment_.demuxer, segment_.layout, std::move(headers), first_number_,
                                              plan_.mode);
    decoder_->decode_packet(keyframe);
  }
  for (std::int64_t index = 1; index < decoder_->get_packet_count(); ++index) {
    const Packet packet = segment_.demuxer.read_video_packet();
    if (!packet || !decoder_->has_decoded(index, *packet)) {
      throw IrreproducibleFrame();
    }
    record_packet(*packet);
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
  // Draining releases the last frames without waiting for the bytes after the segment.
  const bool is_complete = missing_numbers_.empty() && !is_keyframe_shared_ && !decoder_->has_fields();
  if (const Packet packet = is_complete ? nullptr : segment_.demuxer.read_video_packet()) {
    record_packet(*packet);
    decoder_->decode_packet(*packet);
  } else {
    decoder_->drain();
  }
}

std::unique_ptr<VideoDecoder> FrameSelector::release_decoder() {
  // A decoder that has read far into the next segment may hold packets that a new one would not be given.
  const double limit_s = segment_.layout.start_s +
                         segment_.timeline.get_frame_time_s(segment_.timeline.get_first_frame(segment_.index + 2) - 2);
  const bool can_continue = decoder_ && plan_.mode == DecodingMode::parallel && !decoder_->is_drained();
  return can_continue && latest_time_s_ < limit_s ? std::move(decoder_) : nullptr;
}

}  // namespace playhead
