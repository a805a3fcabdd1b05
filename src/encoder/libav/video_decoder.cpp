#include "encoder/libav/video_decoder.hpp"

#include "encoder/libav/codec.hpp"
#include "encoder/libav/settings.hpp"
#include "media/container/codec_string.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// Each thread of a draining decoder may return an error before the next frame.
constexpr int maximum_consecutive_error_count = 4 * codec_thread_count;

/// Whether AVDISCARD_NONREF leaves the other frames unchanged. In HEVC, a higher temporal layer may use such a frame.
bool has_disposable_frames(const AVCodecParameters& codec) {
  constexpr int hvcc_layer_count_offset = 21;
  return codec.codec_id == AV_CODEC_ID_H264 ||
         (codec.codec_id == AV_CODEC_ID_HEVC && codec.extradata_size > hvcc_layer_count_offset &&
          (codec.extradata[hvcc_layer_count_offset] >> 3 & 7) == 1);
}

/// A damaged slice of MPEG-4 can fill its macroblocks and fail only at its end, which leaves no sentinel. The decoder
/// of VP3, VP4 and Theora has a race between its frame threads.
bool is_reproducible_with_threads(AVCodecID codec) {
  return codec != AV_CODEC_ID_MPEG4 && codec != AV_CODEC_ID_THEORA && codec != AV_CODEC_ID_VP3 &&
         codec != AV_CODEC_ID_VP4;
}

}  // namespace

VideoDecoder::VideoDecoder(const Demuxer& demuxer, const SourceLayout& layout, StreamHeaders headers,
                           std::int64_t first_needed_number, DecodingMode mode)
    : layout_(layout),
      stream_(demuxer.get_video_stream()),
      initial_codec_(*demuxer.get_initial_stream(stream_.index).codecpar),
      headers_(std::move(headers)),
      has_presentation_times_(demuxer.has_presentation_times()),
      first_needed_number_(first_needed_number),
      mode_(mode) {
  open_context(stream_, demuxer.has_framed_packets());
}

void VideoDecoder::open_context(const AVStream& stream, bool has_framed_packets) {
  context_ = allocate_decoder(stream);
  is_parallel_ = mode_ == DecodingMode::parallel && is_reproducible_with_threads(context_->codec_id) &&
                 context_->codec != nullptr &&
                 (context_->codec->capabilities & (AV_CODEC_CAP_FRAME_THREADS | AV_CODEC_CAP_OTHER_THREADS)) != 0;
  const bool has_disposable = has_framed_packets && has_disposable_frames(*stream_.codecpar);
  can_skip_frames_ = is_parallel_ && has_disposable;
  if (can_skip_frames_ && format_codec_string(*stream_.codecpar, {}, layout_.frames_per_second)) {
    bitstream_.emplace(*stream_.codecpar);
  }
  parser_.reset();
  if (context_->codec_id == AV_CODEC_ID_H264) {
    parser_.emplace(*stream.codecpar);
  }
  context_->opaque = this;
  context_->get_buffer2 = allocate_buffer;
  context_->thread_count = is_parallel_ ? codec_thread_count : 1;
  context_->thread_type = FF_THREAD_FRAME;
  context_->max_pixels = maximum_frame_dimension * maximum_frame_dimension;
  if (is_parallel_) {
    context_->error_concealment = 0;
  }
  if (has_disposable && context_->codec_id == AV_CODEC_ID_H264) {
    // Takes the reorder depth from the H.264 level instead of learning it from the frames that are not skipped.
    context_->strict_std_compliance = FF_COMPLIANCE_STRICT;
  }
  // These output nothing before their recovery point, which may be a P-frame. Others predict from a grey picture.
  if (context_->codec_id == AV_CODEC_ID_H264 || context_->codec_id == AV_CODEC_ID_HEVC) {
    has_false_keyframe_ = has_false_keyframe_.value_or(false);
  }
  if (!part_stream_) {
    headers_.configure_decoder(*context_);
  }
  open_codec(*context_);
}

void VideoDecoder::start_part(const AVStream& stream) {
  send_packet(nullptr);
  damage_detector_.forget_buffers();
  previous_buffer_.reset();
  if (packets_.empty()) {
    has_false_keyframe_.reset();
  }
  part_stream_ = &stream;
  first_packet_index_ = get_packet_count();
  open_context(stream, false);
}

void VideoDecoder::decode_packet(const AVPacket& packet) {
  const AVStream* part_stream = get_part_stream(packet);
  if (part_stream && part_stream != part_stream_ && (packet.flags & AV_PKT_FLAG_KEY) != 0) {
    start_part(*part_stream);
  }
  const Packet numbered_packet = packets_.empty() && !part_stream
                                     ? headers_.complete_keyframe(*stream_.codecpar, packet)
                                     : Packet(av_packet_clone(&packet));
  numbered_packet->pts = numbered_packet->dts = get_packet_count();
  take_preferred_transfer(*numbered_packet);
  {
    const std::scoped_lock lock(packets_mutex_);
    packets_.push_back({packet.pos, packet.pts, packet.dts, packet.size});
  }
  if (part_stream != part_stream_) {
    // The frames before a part's first keyframe lack their references.
    return;
  }
  if (parser_ && !has_fields_) {
    const AVCodecParserContext& picture = parser_->parse_packet(*numbered_packet);
    has_fields_ = is_field_picture(picture) || picture.field_order == AV_FIELD_TT || picture.field_order == AV_FIELD_BB;
  }
  context_->skip_frame = choose_skipped_frames(packet);
  // A packet that the decoder skips still takes its turn on a frame thread, and leaves that thread idle.
  if (context_->skip_frame != AVDISCARD_NONREF || !bitstream_ || !bitstream_->is_disposable(packet)) {
    send_packet(numbered_packet.get());
  }
}

void VideoDecoder::drain() {
  is_drained_ = true;
  send_packet(nullptr);
}

bool VideoDecoder::has_decoded(std::int64_t packet_index, const AVPacket& packet) const {
  return packets_.at(packet_index) == PacketIdentity{packet.pos, packet.pts, packet.dts, packet.size};
}

int VideoDecoder::allocate_buffer(AVCodecContext* context, AVFrame* frame, int flags) {
  const int result = avcodec_default_get_buffer2(context, frame, flags);
  if (auto& self = *static_cast<VideoDecoder*>(context->opaque); result >= 0) {
    self.is_parallel_ ? self.mark_buffer(*frame) : self.initialize_buffer(*frame);
  }
  return result;
}

void VideoDecoder::mark_buffer(const AVFrame& frame) {
  const AVCodecID codec_id = (part_stream_ ? *part_stream_ : stream_).codecpar->codec_id;
  if (frame.pts == first_packet_index_ && codec_id == AV_CODEC_ID_H264) {
    // The earlier buffers of the first packet stand in for the frames that precede an open GOP.
    damage_detector_.forget_buffers();
  }
  if (frame.pts > first_packet_index_ && codec_id == AV_CODEC_ID_HEVC) {
    // A packet's further buffers replace lost reference frames. Their motion vectors are stale data from a pool, whose
    // order varies with the threads' timing.
    damage_detector_.mark_missing_reference(frame.pts);
  }
  const std::scoped_lock lock(packets_mutex_);
  // The leading frames of an open GOP lack their references, and are never shown.
  const bool is_leading = frame.pts >= 0 && frame.pts < get_packet_count() &&
                          packets_[frame.pts].pts != AV_NOPTS_VALUE &&
                          packets_[frame.pts].pts < packets_[first_packet_index_].pts;
  damage_detector_.mark_buffer(frame, !is_leading);
}

/// A pooled buffer holds whichever frame was released last. Some decoders leave the damaged part of a frame as it is.
void VideoDecoder::initialize_buffer(AVFrame& frame) {
  for (const AVBufferRef* buffer : frame.buf) {
    if (buffer) {
      std::fill_n(buffer->data, buffer->size, 0);
    }
  }
  if (previous_buffer_ && previous_buffer_->width == frame.width && previous_buffer_->height == frame.height) {
    av_frame_copy(&frame, previous_buffer_.get());
  }
  previous_buffer_.reset(av_frame_clone(&frame));
}

AVDiscard VideoDecoder::choose_skipped_frames(const AVPacket& packet) {
  // Skipping could part two fields, and whether a frame with a field order counts as interlaced depends on the
  // previous.
  if (!can_skip_frames_ || has_fields_ || packet.pts == AV_NOPTS_VALUE ||
      layout_.get_frame_number(to_source_time_s(packet.pts, stream_)) >= first_needed_number_) {
    return AVDISCARD_DEFAULT;
  }
  const bool is_superseded = packet.pts < latest_preroll_pts_;
  latest_preroll_pts_ = std::max(latest_preroll_pts_, packet.pts);
  return is_superseded ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
}

void VideoDecoder::take_preferred_transfer(AVPacket& packet) {
  const bool is_first = preferred_transfers_.empty() || (packet.flags & AV_PKT_FLAG_KEY) != 0;
  std::uint8_t transfer = is_first ? std::uint8_t{AVCOL_TRC_UNSPECIFIED} : preferred_transfers_.back();
  const AVCodecParameters& codec = part_stream_ ? *part_stream_->codecpar : initial_codec_;
  if (const std::optional<std::size_t> offset = VideoBitstream(codec).locate_preferred_transfer(packet)) {
    check_libav_call(av_packet_make_writable(&packet), "copy a packet");
    transfer = std::exchange(packet.data[*offset], AVCOL_TRC_UNSPECIFIED);
  }
  preferred_transfers_.push_back(transfer);
}

/// As in FFmpeg's own playback, an error costs only the frames that the decoder does not output.
void VideoDecoder::send_packet(const AVPacket* packet) {
  // An external decoder has its own buffers, so only its errors show damage.
  const bool trusts_errors = is_parallel_ && (context_->codec->capabilities & AV_CODEC_CAP_DR1) == 0;
  has_failed_ |= avcodec_send_packet(context_.get(), packet) < 0 && trusts_errors;
  for (int error_count = 0; error_count < maximum_consecutive_error_count;) {
    Frame frame(av_frame_alloc());
    const int result = avcodec_receive_frame(context_.get(), frame.get());
    if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) {
      break;
    }
    if (result < 0) {
      has_failed_ |= trusts_errors;
      ++error_count;
    } else {
      // On one thread the error flags are reliable. A damaged keyframe needs the frame before it for concealment.
      has_failed_ |= mode_ == DecodingMode::parallel && !is_parallel_ && !is_first_frame_damaged_.has_value() &&
                     frame->decode_error_flags != 0;
      const bool is_damaged = damage_detector_.is_damaged(*frame) || has_failed_;
      is_first_frame_damaged_ = is_first_frame_damaged_.value_or(is_damaged);
      if (!has_false_keyframe_.has_value() && frame->pict_type != AV_PICTURE_TYPE_B) {
        // FFmpeg 7 outputs the grey reference of a reordered stream without a picture type.
        const bool is_placeholder = frame->pict_type == AV_PICTURE_TYPE_NONE && context_->has_b_frames > 0;
        has_false_keyframe_ =
            is_placeholder || frame->pict_type == AV_PICTURE_TYPE_P || frame->pict_type == AV_PICTURE_TYPE_S;
      }
      frame->sample_aspect_ratio = find_pixel_aspect(*frame);
      frame->color_trc = find_transfer(*frame);
      if (is_high_dynamic_range(frame->color_trc) && !part_stream_) {
        complete_hdr_labels(frame->colorspace, frame->color_primaries, initial_codec_);
      }
      previous_frame_number_ = find_frame_number(*frame);
      if (previous_frame_number_) {
        frames_.push_back({std::move(frame), *previous_frame_number_, is_damaged});
      }
      error_count = 0;
    }
  }
}

AVColorTransferCharacteristic VideoDecoder::find_transfer(const AVFrame& frame) const {
  const bool has_packet = frame.pts >= 0 && frame.pts < get_packet_count();
  const auto choose_transfer = [](int preferred, AVColorTransferCharacteristic fallback) {
    const bool is_stated = preferred != AVCOL_TRC_UNSPECIFIED && preferred < AVCOL_TRC_NB;
    return is_stated ? static_cast<AVColorTransferCharacteristic>(preferred) : fallback;
  };
  const AVColorTransferCharacteristic own =
      has_packet ? choose_transfer(preferred_transfers_[frame.pts], frame.color_trc) : frame.color_trc;
  // A decoder forgets the container's labels if the bitstream has none. An SEI message that is sent only at the film's
  // start counts like them, so it does not describe an appended part with a label of its own.
  return part_stream_ ? own
                      : resolve_transfer(own, choose_transfer(headers_.preferred_transfer, initial_codec_.color_trc));
}

/// The container's ratio overrides that of the bitstream, but describes only frames of the size in its header.
AVRational VideoDecoder::find_pixel_aspect(const AVFrame& frame) const {
  // A header may state the size before cropping.
  constexpr int macroblock_size = 16;
  const auto has_header_size = [&](int height) {
    return std::abs(frame.width - initial_codec_.width) < macroblock_size &&
           std::abs(height - initial_codec_.height) < macroblock_size;
  };
  const bool has_initial_size = has_header_size(frame.height);
  // libavcodec outputs each field of HEVC as a frame, while mkvmerge states the height of both.
  const bool is_field = initial_codec_.codec_id == AV_CODEC_ID_HEVC && is_interlaced(frame) && !has_initial_size &&
                        has_header_size(2 * frame.height);
  for (const AVRational ratio :
       {has_initial_size || is_field ? stream_.sample_aspect_ratio : AVRational(), frame.sample_aspect_ratio,
        stream_.sample_aspect_ratio, initial_codec_.sample_aspect_ratio}) {
    if (ratio.num > 0 && ratio.den > 0) {
      return av_div_q(ratio, {is_field ? 2 : 1, 1});
    }
  }
  return {1, is_field ? 2 : 1};
}

/// Returns nothing for the frames that precede the first one with a timestamp.
std::optional<std::int64_t> VideoDecoder::find_frame_number(const AVFrame& frame) {
  const Interval<std::int64_t> indexes{0, get_packet_count()};
  std::int64_t timestamp = AV_NOPTS_VALUE;
  if (has_presentation_times_) {
    timestamp = indexes.contains(frame.pts) ? packets_[frame.pts].pts : timestamp;
  } else {
    // `pkt_dts` is the index of the later packet that made the decoder output this frame.
    previous_packet_index_ = indexes.contains(frame.pkt_dts) ? std::max(frame.pkt_dts - context_->has_b_frames, 0L)
                                                             : previous_packet_index_ + 1;
    timestamp = indexes.contains(previous_packet_index_) ? packets_[previous_packet_index_].dts : timestamp;
  }
  if (timestamp != AV_NOPTS_VALUE) {
    return layout_.get_frame_number(to_source_time_s(timestamp, stream_));
  }
  return previous_frame_number_ ? std::optional(*previous_frame_number_ + 1) : std::nullopt;
}

}  // namespace playhead
