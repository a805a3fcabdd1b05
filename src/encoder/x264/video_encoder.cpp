#include "encoder/x264/video_encoder.hpp"

#include "encoder/x264/codec.hpp"
#include "encoder/x264/settings.hpp"

namespace playhead {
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
      monitor_(monitor),
      encoder_(open_x264_encoder(rendition, timeline)),
      muxer_(*encoder_, index),
      converter_(rendition.width, rendition.height, orientation,
                 [this](Frame frame) { encode_filtered_frame(std::move(frame)); }) {}

void VideoEncoder::add_frame(const AVFrame& frame) {
  const Frame input(av_frame_clone(&frame));
  input->pts = input_frame_count_++;
  // x264 would copy closed captions, which a decoder may carry over from a frame that was skipped in the pre-roll.
  av_frame_remove_side_data(input.get(), AV_FRAME_DATA_A53_CC);
  converter_.convert_frame(*input);
}

Bytes VideoEncoder::finish_segment() {
  converter_.flush();
  write_packets(nullptr);
  return muxer_.finish_fragment();
}

void VideoEncoder::report_progress() const {
  monitor_.report_progress(static_cast<double>(packet_count_) / static_cast<double>(frames_.size()));
}

void VideoEncoder::encode_filtered_frame(Frame frame) {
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
