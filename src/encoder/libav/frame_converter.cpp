#include "encoder/libav/frame_converter.hpp"

#include "encoder/libav/depth_reducer.hpp"
#include "encoder/libav/settings.hpp"
#include "encoder/libav/tone_mapper.hpp"

namespace playhead {
namespace {

AVColorSpace get_input_matrix(const AVFrame& frame) {
  return frame.colorspace == AVCOL_SPC_UNSPECIFIED ? get_default_matrix(frame.width, frame.height) : frame.colorspace;
}

const char* get_input_matrix_name(const AVFrame& frame) {
  if (frame.colorspace != AVCOL_SPC_UNSPECIFIED) {
    return "auto";
  }
  return get_input_matrix(frame) == AVCOL_SPC_BT709 ? "bt709" : "bt601";
}

/// Returns the even size that is `fraction` of `size`, or `size` if the difference is not noticeable.
int shrink_dimension(int size, double fraction) {
  constexpr double shape_tolerance = 0.03;
  constexpr double rounding_tolerance = 4;
  const bool is_noticeable = (1 - fraction) * size > std::max(shape_tolerance * size, rounding_tolerance);
  return is_noticeable ? std::max(2, 2 * static_cast<int>(std::lround(fraction * size / 2))) : size;
}

/// Whether `frame` is 10-bit limited-range BT.709 of `width` by `height`.
bool differs_only_in_depth(const AVFrame& frame, int width, int height) {
  return frame.format == AV_PIX_FMT_YUV420P10 && frame.width == width && frame.height == height &&
         frame.color_range != AVCOL_RANGE_JPEG && get_input_matrix(frame) == AVCOL_SPC_BT709;
}

Frame convert_to_eight_bits(Frame frame) {
  if (is_high_dynamic_range(frame->color_trc)) {
    return tone_map_frame(*frame);
  }
  return frame->format == AV_PIX_FMT_YUV420P10 ? reduce_depth(*frame) : std::move(frame);
}

}  // namespace

FrameConverter::FrameConverter(int width, int height, Orientation orientation,
                               std::function<void(std::future<Frame>)> on_output)
    : width_(width), height_(height), orientation_(orientation), filter_([forward = std::move(on_output)](Frame frame) {
        forward(std::async(std::launch::deferred, convert_to_eight_bits, std::move(frame)));
      }) {}

std::string FrameConverter::describe_filters(const AVFrame& frame) const {
  const std::string reorientation = fmt::format("{}{}{}", orientation_.is_transposed ? "transpose=cclock_flip," : "",
                                                orientation_.is_flipped_horizontally ? "hflip," : "",
                                                orientation_.is_flipped_vertically ? "vflip," : "");
  // The scaler converts a palette to YUV with BT.601, whatever the output matrix.
  const char* palette_expansion = frame.format == AV_PIX_FMT_PAL8 ? "scale,format=rgb24," : "";
  const double shape = av_q2d(frame.sample_aspect_ratio) * frame.width / frame.height;
  const double relative_shape = (orientation_.is_transposed ? 1 / shape : shape) * height_ / width_;
  const int width = shrink_dimension(width_, relative_shape);
  const int height = shrink_dimension(height_, 1 / relative_shape);
  const std::string padding =
      width == width_ && height == height_ ? "" : fmt::format(",pad={}:{}:-1:-1", width_, height_);
  const bool keeps_depth =
      !orientation_.is_transposed && padding.empty() && differs_only_in_depth(frame, width, height);
  const std::string color_conversion =
      is_high_dynamic_range(frame.color_trc)
          ? "out_range=tv,format=yuv420p10"
          : fmt::format("out_range=tv:in_color_matrix={}:out_color_matrix=bt709,format={}",
                        get_input_matrix_name(frame), keeps_depth ? "yuv420p10" : "yuv420p");
  return fmt::format("sws_flags={};buffer=video_size={}x{}:pix_fmt={}:time_base=1/1,{}{}{}scale={}:{}:{}{},buffersink",
                     scaler_flags, frame.width, frame.height, frame.format, palette_expansion,
                     is_interlaced(frame) ? "bwdif=mode=send_frame," : "", reorientation, width, height,
                     color_conversion, padding);
}

}  // namespace playhead
