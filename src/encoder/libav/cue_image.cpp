#include "encoder/libav/cue_image.hpp"

extern "C" {
#include <libavutil/imgutils.h>
}

#include "core/base64.hpp"
#include "encoder/libav/codec.hpp"

namespace playhead {
namespace {

/// The canvas of DVB and DVD subtitles that state none. A canvas of this width has no square pixels.
constexpr int standard_definition_width = 720;
constexpr int standard_definition_height = 576;

std::string encode_png(const AVSubtitleRect& rectangle) {
  const Frame frame(av_frame_alloc());
  const CodecContext encoder = allocate_encoder("png");
  frame->format = encoder->pix_fmt = AV_PIX_FMT_PAL8;
  frame->width = encoder->width = rectangle.w;
  frame->height = encoder->height = rectangle.h;
  check_libav_call(av_frame_get_buffer(frame.get(), 0), "allocate a subtitle image");
  av_image_copy_plane(frame->data[0], frame->linesize[0], rectangle.data[0], rectangle.linesize[0], rectangle.w,
                      rectangle.h);
  std::fill_n(frame->data[1], AVPALETTE_SIZE, 0);
  std::copy_n(rectangle.data[1], std::min(rectangle.nb_colors * 4, AVPALETTE_SIZE), frame->data[1]);
  encoder->time_base = {1, 1};
  open_codec(*encoder, "threads=1");
  std::string png;
  encode_frame(*encoder, frame.get(), [&png](Packet packet) { png.append(packet->data, packet->data + packet->size); });
  return png;
}

}  // namespace

CueGeometry find_cue_geometry(const AVSubtitleRect& rectangle, const AVCodecContext& decoder,
                              double picture_aspect_ratio) {
  const int width = decoder.width > 0 ? decoder.width : standard_definition_width;
  // A rectangle that ends below an assumed NTSC canvas belongs to PAL's.
  const int height = decoder.height >= rectangle.y + rectangle.h || (decoder.width > 0 && decoder.height > 0)
                         ? decoder.height
                         : standard_definition_height;
  const double screen_aspect_ratio = picture_aspect_ratio > 1.5 ? 16.0 / 9 : 4.0 / 3;
  const double y_scale = width == standard_definition_width ? width / screen_aspect_ratio / height : 1;
  const auto scale_y = [y_scale](int y) { return static_cast<int>(std::lround(y * y_scale)); };
  return {width, scale_y(height), rectangle.x, scale_y(rectangle.y), rectangle.w, scale_y(rectangle.h)};
}

Json describe_cue_image(const AVSubtitleRect& rectangle, const CueGeometry& geometry) {
  return {{"canvas", {geometry.canvas_width, geometry.canvas_height}},
          {"rectangle", {geometry.x, geometry.y, geometry.width, geometry.height}},
          {"image", "data:image/png;base64," + encode_base64(encode_png(rectangle))}};
}

}  // namespace playhead
