#include "encoder/x264/video_encoder.hpp"

#include "encoder/x264/codec.hpp"
#include "encoder/x264/settings.hpp"
#include "encoder/x264/tone_mapper.hpp"

namespace playhead {
namespace {

/// Players assume BT.601 for untagged standard-definition video, and BT.709 for the rest.
const char* get_input_matrix_name(const AVFrame& frame) {
  if (frame.colorspace != AVCOL_SPC_UNSPECIFIED) {
    return "auto";
  }
  return frame.width < 1280 && frame.height <= 576 ? "bt601" : "bt709";
}

bool is_interlaced(const AVFrame& frame) {
#ifdef AV_FRAME_FLAG_INTERLACED
  return (frame.flags & AV_FRAME_FLAG_INTERLACED) != 0;
#else
  return frame.interlaced_frame != 0;
#endif
}

}  // namespace

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline) {
  CodecContext encoder = allocate_encoder("libx264");
  encoder->width = rendition.width;
  encoder->height = rendition.height;
  encoder->sample_aspect_ratio = {1, 1};
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->color_range = AVCOL_RANGE_MPEG;
  encoder->colorspace = AVCOL_SPC_BT709;
  encoder->color_primaries = AVCOL_PRI_BT709;
  encoder->color_trc = AVCOL_TRC_BT709;
  encoder->framerate = {static_cast<int>(timeline.frame_rate_numerator),
                        static_cast<int>(timeline.frame_rate_denominator)};
  encoder->time_base = av_inv_q(encoder->framerate);
  encoder->bit_rate = rendition.bits_per_second;
  // The last byte of the codec string is the level.
  encoder->level = std::stoi(rendition.codecs.substr(rendition.codecs.size() - 2), nullptr, 16);
  encoder->thread_count = codec_thread_count;
  encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  open_codec(*encoder, x264_options);
  return encoder;
}

VideoEncoder::VideoEncoder(const Rendition& rendition, const Timeline& timeline, SegmentIndex index,
                           Orientation orientation, EncodeMonitor& monitor)
    : frames_{timeline.get_first_frame(index), timeline.get_first_frame(index + 1)},
      orientation_(orientation),
      monitor_(monitor),
      encoder_(open_x264_encoder(rendition, timeline)),
      muxer_(*encoder_, index),
      filter_([this](Frame frame) { encode_filtered_frame(std::move(frame)); }) {}

void VideoEncoder::add_frame(const AVFrame& frame) {
  const Frame input(av_frame_clone(&frame));
  input->pts = input_frame_count_++;
  // x264 would copy closed captions, which a decoder may carry over from a frame that was skipped in the pre-roll.
  av_frame_remove_side_data(input.get(), AV_FRAME_DATA_A53_CC);
  filter_.filter_frame(*input, describe_filters(*input));
}

Bytes VideoEncoder::finish_segment() {
  filter_.flush();
  write_packets(nullptr);
  return muxer_.finish_fragment();
}

void VideoEncoder::report_progress() const {
  monitor_.report_progress(static_cast<double>(packet_count_) / static_cast<double>(frames_.size()));
}

std::string VideoEncoder::describe_filters(const AVFrame& frame) const {
  const std::string reorientation = fmt::format("{}{}{}", orientation_.is_transposed ? "transpose=cclock_flip," : "",
                                                orientation_.is_flipped_horizontally ? "hflip," : "",
                                                orientation_.is_flipped_vertically ? "vflip," : "");
  const std::string color_conversion =
      is_high_dynamic_range(frame)
          ? "out_range=tv,format=yuv420p10"
          : fmt::format("out_range=tv:in_color_matrix={}:out_color_matrix=bt709,format=yuv420p",
                        get_input_matrix_name(frame));
  return fmt::format("sws_flags={};buffer=video_size={}x{}:pix_fmt={}:time_base=1/1,{}{}scale={}:{}:{},buffersink",
                     scaler_flags, frame.width, frame.height, frame.format,
                     is_interlaced(frame) ? "bwdif=mode=send_frame," : "", reorientation, encoder_->width,
                     encoder_->height, color_conversion);
}

void VideoEncoder::encode_filtered_frame(Frame frame) {
  if (is_high_dynamic_range(*frame)) {
    frame = tone_map_frame(*frame);
  }
  frame->pts = frames_.begin + filtered_frame_count_++;
  // x264 would keep the source's frame type.
  frame->pict_type = AV_PICTURE_TYPE_NONE;
  write_packets(frame.get());
}

void VideoEncoder::write_packets(const AVFrame* frame) {
  encode_frame(*encoder_, frame, [this](Packet packet) {
    packet->duration = 1;
    muxer_.write_packet(*packet);
    ++packet_count_;
    report_progress();
  });
}

}  // namespace playhead
