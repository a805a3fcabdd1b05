#include "encoder/x264/video_decoder.hpp"

extern "C" {
#include <libavutil/imgutils.h>
}

#include "encoder/x264/codec.hpp"
#include "encoder/x264/settings.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

// The HEVC decoder reports no error if a damaged slice ends early, and leaves the rest of the frame uninitialized.
// A sentinel at the end of each row of blocks shows that.
constexpr std::string_view sentinel = "\xF1\x0E\xD3\x2C\xB5\x4A\x97\x68";
constexpr int sentinel_row_spacing = 16;

std::vector<char*> list_sentinel_addresses(const AVFrame& frame, int width, int height) {
  const int row_size = av_image_get_linesize(static_cast<AVPixelFormat>(frame.format), width, 0);
  std::vector<char*> addresses;
  // The middle of a block is out of reach of its neighbours' deblocking filter.
  for (int row = sentinel_row_spacing / 2; row < height && row_size >= std::ssize(sentinel);
       row += sentinel_row_spacing) {
    addresses.push_back(reinterpret_cast<char*>(frame.data[0]) + row * frame.linesize[0] + row_size - sentinel.size());
  }
  return addresses;
}

int allocate_frame_with_sentinels(AVCodecContext* context, AVFrame* frame, int flags) {
  const int result = avcodec_default_get_buffer2(context, frame, flags);
  if (result >= 0) {
    for (char* address : list_sentinel_addresses(*frame, context->width, context->height)) {
      sentinel.copy(address, sentinel.size());
    }
  }
  return result;
}

bool has_sentinel(const AVFrame& frame) {
  return std::ranges::any_of(list_sentinel_addresses(frame, frame.width, frame.height), [](const char* address) {
    return std::string_view(address, sentinel.size()) == sentinel;
  });
}

/// Whether AVDISCARD_NONREF leaves the other frames unchanged. In HEVC, a higher temporal layer may use such a frame.
bool has_disposable_frames(const AVCodecParameters& codec) {
  constexpr int hvcc_layer_count_offset = 21;
  return codec.codec_id == AV_CODEC_ID_H264 ||
         (codec.codec_id == AV_CODEC_ID_HEVC && codec.extradata_size > hvcc_layer_count_offset &&
          (codec.extradata[hvcc_layer_count_offset] >> 3 & 7) == 1);
}

}  // namespace

VideoDecoder::VideoDecoder(const Demuxer& demuxer, const SourceLayout& layout, std::int64_t first_needed_number)
    : layout_(layout),
      stream_(demuxer.get_video_stream()),
      first_needed_number_(first_needed_number),
      can_skip_frames_(demuxer.has_framed_packets() && has_disposable_frames(*stream_.codecpar)),
      context_(allocate_decoder(stream_)) {
  context_->opaque = static_cast<DamageListener*>(this);
  context_->thread_count = codec_thread_count;
  context_->thread_type = FF_THREAD_FRAME;
  context_->max_pixels = maximum_frame_dimension * maximum_frame_dimension;
  if (context_->codec_id == AV_CODEC_ID_HEVC) {
    context_->err_recognition = AV_EF_EXPLODE;
    context_->get_buffer2 = allocate_frame_with_sentinels;
    AV_NOWARN_DEPRECATED(context_->thread_safe_callbacks = 1;)
  } else if (can_skip_frames_) {
    // Takes the reorder depth from the H.264 level instead of learning it from the frames that are not skipped.
    context_->strict_std_compliance = FF_COMPLIANCE_STRICT;
  }
  open_codec(*context_);
}

void VideoDecoder::decode_packet(const AVPacket& packet) {
  classify_packet(packet);
  // With frame threads, a call returns the result of an earlier packet.
  const int delay = context_->active_thread_type == FF_THREAD_FRAME ? context_->thread_count - 1 : 0;
  const std::int64_t finished_packet_number = packet_count_ - delay;
  context_->reordered_opaque = packet_count_++;
  if (avcodec_send_packet(context_.get(), &packet) < 0) {
    on_damage(finished_packet_number);
  }
  receive_frames(finished_packet_number);
}

void VideoDecoder::drain() {
  is_drained_ = true;
  if (avcodec_send_packet(context_.get(), nullptr) < 0) {
    on_damage(packet_count_);
  }
  receive_frames(packet_count_);
}

void VideoDecoder::on_damage(std::int64_t packet_number) {
  const std::scoped_lock lock(damage_mutex_);
  damaged_packet_numbers_.insert(packet_number);
}

void VideoDecoder::classify_packet(const AVPacket& packet) {
  context_->skip_frame = AVDISCARD_DEFAULT;
  if (packet_count_ == 0) {
    keyframe_offset_ = packet.pos;
    keyframe_pts_ = packet.pts;
    previous_frame_number_ = layout_.get_frame_number(*get_packet_time_s(packet)) - 1;
  }
  if (packet.pts == AV_NOPTS_VALUE) {
    return;
  }
  if (packet.pts < keyframe_pts_) {
    leading_packet_numbers_.insert(packet_count_);
  }
  if (can_skip_frames_ && layout_.get_frame_number(*get_packet_time_s(packet)) < first_needed_number_) {
    context_->skip_frame = packet.pts < latest_preroll_pts_ ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
    latest_preroll_pts_ = std::max(latest_preroll_pts_, packet.pts);
  }
}

void VideoDecoder::receive_frames(std::int64_t last_finished_packet_number) {
  bool is_damaged = false;
  while (true) {
    Frame frame(av_frame_alloc());
    const int result = avcodec_receive_frame(context_.get(), frame.get());
    if (result < 0) {
      is_damaged = is_damaged || (result != AVERROR(EAGAIN) && result != AVERROR_EOF);
      break;
    }
    is_damaged = is_damaged || (context_->codec_id == AV_CODEC_ID_HEVC && has_sentinel(*frame));
    assign_frame_number(*frame);
    frames_.push_back(std::move(frame));
  }
  const std::scoped_lock lock(damage_mutex_);
  // Whether an unfinished packet has reported its damage yet depends on timing, so it counts only later.
  if (is_damaged || std::ranges::any_of(damaged_packet_numbers_, [&](std::int64_t number) {
        return number <= last_finished_packet_number && !leading_packet_numbers_.contains(number);
      })) {
    throw Error(ErrorCode::source_damaged,
                fmt::format("the {} video is damaged near {:.1f} s", avcodec_get_name(context_->codec_id),
                            static_cast<double>(previous_frame_number_ + 1) / layout_.frames_per_second));
  }
}

void VideoDecoder::assign_frame_number(AVFrame& frame) {
  if (frame.pts != AV_NOPTS_VALUE) {
    frame.pts = layout_.get_frame_number(to_source_time_s(frame.pts, stream_));
  } else if (frame.pkt_dts != AV_NOPTS_VALUE) {
    // AVI has only decoding times. `pkt_dts` is that of the later packet that made the decoder output this frame.
    frame.pts = layout_.get_frame_number(to_source_time_s(frame.pkt_dts, stream_)) - context_->has_b_frames;
  } else {
    frame.pts = previous_frame_number_ + 1;
  }
  previous_frame_number_ = frame.pts;
}

}  // namespace playhead
