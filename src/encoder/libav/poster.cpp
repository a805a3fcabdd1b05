#include "encoder/libav/poster.hpp"

#include <numeric>

extern "C" {
#include <libavutil/imgutils.h>
}

#include "encoder/libav/codec.hpp"
#include "encoder/libav/frame_converter.hpp"
#include "encoder/libav/frame_selector.hpp"
#include "encoder/libav/settings.hpp"
#include "media/thumbnails.hpp"

namespace playhead {
namespace {

constexpr int maximum_poster_dimension = 640;
constexpr int jpeg_quantizer = 4;
/// Black is 16.
constexpr double minimum_mean_luma = 36;

Frame convert_frame(const AVFrame& frame, int display_width, int display_height, Orientation orientation) {
  const double scale = std::min(1.0 * maximum_poster_dimension / std::max(display_width, display_height), 1.0);
  const auto scale_to_even = [scale](int size) { return std::max(static_cast<int>(size * scale) / 2 * 2, 2); };
  Frame output;
  FrameConverter converter(scale_to_even(display_width), scale_to_even(display_height), orientation,
                           [&output](std::future<Frame> converted) { output = converted.get(); });
  converter.convert_frame(frame);
  converter.flush();
  return output;
}

/// Returns the segment at `position_s`, or an earlier one that begins with a keyframe.
SegmentIndex find_keyframe_segment(const Timeline& timeline, double position_s) {
  const SegmentIndex index = timeline.find_segment(position_s);
  return timeline.get_seek_points().empty() ? index : timeline.find_preceding_seek_point(index);
}

/// Returns the segment's first frame for a display of `width` by `height`.
Frame decode_picture(const SegmentContext& segment, int width, int height, EncodeMonitor& monitor,
                     double progress = 0) {
  FrameSelector selector(segment, {DecodingMode::concealing}, nullptr, [&] { monitor.report_progress(progress); });
  return convert_frame(selector.select_frame(segment.get_frames().begin), width, height,
                       get_orientation(segment.demuxer.get_video_stream()));
}

Frame make_black_sheet(const ThumbnailLayout& thumbnails) {
  Frame sheet(av_frame_alloc());
  sheet->format = AV_PIX_FMT_YUV420P;
  sheet->width = thumbnails.width * ThumbnailLayout::column_count;
  sheet->height = thumbnails.height * ThumbnailLayout::row_count;
  check_libav_call(av_frame_get_buffer(sheet.get(), 0), "allocate a sheet of thumbnails");
  const std::array<std::ptrdiff_t, 4> line_sizes{sheet->linesize[0], sheet->linesize[1], sheet->linesize[2]};
  av_image_fill_black(sheet->data, line_sizes.data(), AV_PIX_FMT_YUV420P, AVCOL_RANGE_MPEG, sheet->width,
                      sheet->height);
  return sheet;
}

void draw_tile(const AVFrame& picture, int tile_index, AVFrame& sheet) {
  for (int plane = 0; plane < 3; ++plane) {
    const int width = plane == 0 ? picture.width : picture.width / 2;
    const int height = plane == 0 ? picture.height : picture.height / 2;
    const int offset = tile_index / ThumbnailLayout::column_count * height * sheet.linesize[plane] +
                       tile_index % ThumbnailLayout::column_count * width;
    av_image_copy_plane(sheet.data[plane] + offset, sheet.linesize[plane], picture.data[plane], picture.linesize[plane],
                        width, height);
  }
}

double measure_mean_luma(const AVFrame& frame) {
  double sum = 0;
  for (int row = 0; row < frame.height; ++row) {
    const std::uint8_t* pixels = frame.data[0] + row * frame.linesize[0];
    sum += std::accumulate(pixels, pixels + frame.width, 0);
  }
  return sum / (frame.width * frame.height);
}

Bytes encode_jpeg(const AVFrame& frame) {
  const CodecContext encoder = allocate_encoder("mjpeg");
  encoder->width = frame.width;
  encoder->height = frame.height;
  encoder->pix_fmt = AV_PIX_FMT_YUVJ420P;
  encoder->time_base = {1, 1};
  open_codec(*encoder, fmt::format("threads=1,qmin={0},qmax={0}", jpeg_quantizer));
  std::string jpeg;
  FrameFilter filter([&](Frame converted) {
    encode_frame(*encoder, converted.get(),
                 [&jpeg](Packet packet) { jpeg.append(packet->data, packet->data + packet->size); });
  });
  filter.filter_frame(frame, fmt::format("sws_flags={};buffer=video_size={}x{}:pix_fmt={}:time_base=1/1,scale="
                                         "in_color_matrix=bt709:out_color_matrix=bt601,format=yuvj420p,buffersink",
                                         scaler_flags, frame.width, frame.height, frame.format));
  filter.flush();
  return Bytes(std::move(jpeg));
}

Frame decode_image(std::string_view file, AVCodecID codec) {
  const CodecContext decoder(avcodec_alloc_context3(avcodec_find_decoder(codec)));
  open_codec(*decoder, "threads=1,max_pixels=50M");
  const Packet packet = make_packet(file);
  Frame frame(av_frame_alloc());
  const bool is_decoded =
      avcodec_send_packet(decoder.get(), packet.get()) >= 0 && avcodec_receive_frame(decoder.get(), frame.get()) >= 0;
  return is_decoded ? std::move(frame) : nullptr;
}

}  // namespace

std::optional<Bytes> make_poster_from_image(std::string_view file) {
  // The JPEG decoder comes last, because it searches the whole file for a start marker.
  for (const AVCodecID codec : {AV_CODEC_ID_PNG, AV_CODEC_ID_WEBP, AV_CODEC_ID_BMP, AV_CODEC_ID_MJPEG}) {
    if (const Frame frame = decode_image(file, codec)) {
      frame->sample_aspect_ratio = {1, 1};
      return encode_jpeg(*convert_frame(*frame, frame->width, frame->height, {}));
    }
  }
  return std::nullopt;
}

Bytes make_poster_from_film(Demuxer& demuxer, const SourceLayout& layout, const FilmInfo& info,
                            EncodeMonitor& monitor) {
  const Timeline& timeline = info.timeline;
  const Rendition& video = info.renditions.front();
  Frame frame;
  for (const double fraction : {0.15, 0.3, 0.45}) {
    const SegmentIndex index = find_keyframe_segment(timeline, fraction * timeline.get_duration_s());
    frame = decode_picture({demuxer, layout, timeline, index}, video.width, video.height, monitor);
    if (measure_mean_luma(*frame) >= minimum_mean_luma) {
      break;
    }
  }
  return encode_jpeg(*frame);
}

Bytes make_thumbnail_sheet(Demuxer& demuxer, const SourceLayout& layout, const FilmInfo& info, std::int64_t sheet_index,
                           const std::function<void()>& release_source, EncodeMonitor& monitor) {
  const ThumbnailLayout thumbnails(info);
  const Frame sheet = make_black_sheet(thumbnails);
  const std::int64_t first = sheet_index * ThumbnailLayout::sheet_size;
  for (int tile = 0; tile < ThumbnailLayout::sheet_size && first + tile < thumbnails.count; ++tile) {
    const double middle_s = (static_cast<double>(first + tile) + 0.5) * ThumbnailLayout::interval_s;
    release_source();
    try {
      const Frame picture =
          decode_picture({demuxer, layout, info.timeline, find_keyframe_segment(info.timeline, middle_s)},
                         thumbnails.width, thumbnails.height, monitor, 1.0 * tile / ThumbnailLayout::sheet_size);
      draw_tile(*picture, tile, *sheet);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::source_damaged) {
        throw;
      }
    }
  }
  return encode_jpeg(*sheet);
}

}  // namespace playhead
