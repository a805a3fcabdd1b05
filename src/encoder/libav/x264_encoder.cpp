#include "encoder/libav/x264_encoder.hpp"

#include "encoder/libav/codec.hpp"

namespace playhead {

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline, const X264Options& options) {
  CodecContext encoder = allocate_encoder("libx264");
  std::tie(encoder->width, encoder->height) =
      options.picture_size.value_or(std::pair(rendition.width, rendition.height));
  encoder->sample_aspect_ratio = {1, 1};
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->color_range = AVCOL_RANGE_MPEG;
  encoder->colorspace = AVCOL_SPC_BT709;
  encoder->color_primaries = AVCOL_PRI_BT709;
  encoder->color_trc = AVCOL_TRC_BT709;
  encoder->framerate = {static_cast<int>(timeline.frame_rate_numerator),
                        static_cast<int>(timeline.frame_rate_denominator)};
  encoder->time_base = av_inv_q(encoder->framerate);
  // The last byte of the codec string is the level.
  encoder->level = std::stoi(rendition.codecs.substr(rendition.codecs.size() - 2), nullptr, 16);
  encoder->thread_count = options.thread_count;
  encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  const bool is_small = rendition.width * rendition.height <= maximum_small_picture_size;
  // The last zone that contains a frame applies.
  std::string zones = x264_first_frame_zone;
  for (const auto& [first_frame, quantizer] : options.overrides) {
    zones += fmt::format("/{}\\,{}\\,q={}", first_frame, std::numeric_limits<int>::max(), quantizer);
  }
  open_codec(*encoder, fmt::format("{}{}:zones={},crf={}", x264_options, is_small ? x264_small_picture_parameters : "",
                                   zones, options.rate_factor));
  return encoder;
}

}  // namespace playhead
