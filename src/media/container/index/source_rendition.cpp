#include "media/container/index/source_rendition.hpp"

#include <ranges>

#include "core/base64.hpp"
#include "media/container/codec_string.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/index/source_bit_rate.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// A player must buffer a whole keyframe interval for an exact seek.
constexpr double maximum_keyframe_interval_s = 30;
/// That of Ultra HD Blu-ray. It keeps each segment below the size of a worker's message.
constexpr double maximum_bits_per_second = 100e6;

/// A second keyframe within this size of the first is likely to be in the same piece of the torrent.
constexpr std::int64_t maximum_probed_distance = 256 << 10;

/// Returns the packet that the index lists as `keyframe`, or null.
Packet read_keyframe(Demuxer& demuxer, const SourceLayout& layout, const SeekPoint& keyframe) {
  const AVStream& stream = demuxer.get_video_stream();
  const std::int64_t number = layout.get_frame_number(keyframe.time_s);
  const BackwardSeek seek(demuxer, layout, stream, keyframe.time_s);
  Packet packet = demuxer.read_video_packet();
  while (packet && layout.get_frame_number(get_packet_time_s(*packet).value_or(layout.start_s - 1)) < number) {
    packet = demuxer.read_video_packet();
  }
  return packet;
}

enum class KeyframeKind { random_access_point, recovery_point, unusable };

/// Returns what the keyframes after the first are likely to be. Each seek point is checked when it is remuxed, so this
/// only spares the players of a film whose index lists every frame, or whose encoder makes recovery points throughout.
KeyframeKind predict_keyframe_kind(Demuxer& demuxer, const SourceLayout& layout, const AVPacket& first_keyframe) {
  const auto has_x264_option = [&](std::string_view option) {
    return get_packet_data(first_keyframe).find(option) != std::string_view::npos;
  };
  if (has_x264_option(" intra_refresh=1")) {
    return KeyframeKind::unusable;
  }
  const KeyframeKind stated_kind =
      has_x264_option(" open_gop=1") ? KeyframeKind::recovery_point : KeyframeKind::random_access_point;
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  if (keyframes.size() < 2 ||
      keyframes[1].offset - keyframes[0].offset - first_keyframe.size > maximum_probed_distance) {
    return stated_kind;
  }
  const Packet second = read_keyframe(demuxer, layout, keyframes[1]);
  const VideoBitstream bitstream(*demuxer.get_video_stream().codecpar);
  if (second && bitstream.is_random_access_point(*second)) {
    return stated_kind;
  }
  return second && bitstream.is_recovery_point(*second) ? KeyframeKind::recovery_point : KeyframeKind::unusable;
}

/// Returns null unless the film begins with a random access point.
Packet read_first_keyframe(Demuxer& demuxer, const SourceLayout& layout) {
  const AVStream& stream = demuxer.get_video_stream();
  const BackwardSeek seek(demuxer, layout, stream, layout.start_s);
  Packet packet = demuxer.read_video_packet();
  if (!packet || (packet->flags & AV_PKT_FLAG_KEY) == 0 || packet->pts == AV_NOPTS_VALUE ||
      layout.get_frame_number(to_source_time_s(packet->pts, stream)) != 0 ||
      !VideoBitstream(*stream.codecpar).is_random_access_point(*packet)) {
    return nullptr;
  }
  return packet;
}

/// The ladder converts the matrix and the range, and takes all other colours for BT.709, as FFmpeg does. A browser
/// would convert them too, which is kept only for a wide gamut. HDR keeps its labels, and is BT.2020 without any.
PictureFormat describe_picture(const AVStream& stream, const AVCodecContext& decoder) {
  AVRational aspect = stream.sample_aspect_ratio.num > 0 ? stream.sample_aspect_ratio : decoder.sample_aspect_ratio;
  av_reduce(&aspect.num, &aspect.den, aspect.num, aspect.den, std::numeric_limits<std::uint16_t>::max());
  aspect = aspect.num > 0 && aspect.den > 0 ? aspect : AVRational{1, 1};
  PictureFormat format{
      .width = decoder.width,
      .height = decoder.height,
      .bit_depth = decoder.pix_fmt == AV_PIX_FMT_YUV420P10LE ? 10 : 8,
      .pixel_aspect_numerator = aspect.num,
      .pixel_aspect_denominator = aspect.den,
      .matrix = decoder.colorspace,
      .primaries = decoder.color_primaries,
      .transfer = decoder.color_trc,
      .is_full_range = decoder.color_range == AVCOL_RANGE_JPEG || decoder.pix_fmt == AV_PIX_FMT_YUVJ420P};
  if (needs_dolby_vision_decoder(stream)) {
    return format;
  }
  // A decoder forgets the container's labels if the bitstream has none.
  if (const auto transfer = resolve_transfer(decoder.color_trc, stream.codecpar->color_trc);
      is_high_dynamic_range(transfer)) {
    AVColorSpace matrix = decoder.colorspace;
    AVColorPrimaries primaries = decoder.color_primaries;
    complete_hdr_labels(matrix, primaries, *stream.codecpar);
    std::tie(format.matrix, format.primaries, format.transfer) = std::tuple(matrix, primaries, transfer);
    return format;
  }
  const bool is_wide_gamut = format.primaries == AVCOL_PRI_BT2020 || format.primaries == AVCOL_PRI_SMPTE432;
  format.matrix =
      format.matrix == AVCOL_SPC_UNSPECIFIED ? get_default_matrix(format.width, format.height) : format.matrix;
  format.primaries = is_wide_gamut ? format.primaries : AVCOL_PRI_BT709;
  format.transfer = AVCOL_TRC_BT709;
  return format;
}

/// Like probe_picture_format(). It leaves the result of the decoder in `frame`, which stays empty if there is none.
std::optional<PictureFormat> decode_picture(const AVStream& stream, const AVPacket& keyframe, AVFrame& frame) {
  const CodecContext decoder = open_probing_decoder(stream);
  // A packet with one field gives no frame.
  if (!decoder || (decoder->codec_id == AV_CODEC_ID_H264 &&
                   is_field_picture(PictureParser(*stream.codecpar).parse_packet(keyframe)))) {
    return std::nullopt;
  }
  // A damaged frame still sets the decoder's format.
  if (avcodec_send_packet(decoder.get(), &keyframe) >= 0 && avcodec_send_packet(decoder.get(), nullptr) >= 0 &&
      avcodec_receive_frame(decoder.get(), &frame) >= 0 && is_interlaced(frame)) {
    return std::nullopt;
  }
  // Phones and TVs do not decode H.264 with 10 bits.
  const bool is_h264 = decoder->codec_id == AV_CODEC_ID_H264;
  const bool has_supported_samples = decoder->pix_fmt == AV_PIX_FMT_YUV420P ||
                                     decoder->pix_fmt == AV_PIX_FMT_YUVJ420P ||
                                     (decoder->pix_fmt == AV_PIX_FMT_YUV420P10LE && !is_h264);
  constexpr std::array matrices{AVCOL_SPC_BT709, AVCOL_SPC_BT470BG, AVCOL_SPC_SMPTE170M, AVCOL_SPC_BT2020_NCL};
  const PictureFormat format = describe_picture(stream, *decoder);
  const bool has_supported_colors =
      needs_dolby_vision_decoder(stream) || std::ranges::count(matrices, format.matrix) > 0;
  return has_supported_samples && has_supported_colors && format.width > 0 ? std::optional(format) : std::nullopt;
}

bool has_short_keyframe_intervals(const Timeline& timeline) {
  double previous_s = timeline.get_duration_s();
  return std::ranges::all_of(std::views::reverse(timeline.get_seek_points()), [&](SegmentIndex point) {
    const double start_s = timeline.get_segment_start_s(point);
    return std::exchange(previous_s, start_s) - start_s <= maximum_keyframe_interval_s;
  });
}

}  // namespace

std::optional<PictureFormat> probe_picture_format(const AVStream& stream, const AVPacket& keyframe) {
  return decode_picture(stream, keyframe, *Frame(av_frame_alloc()));
}

std::optional<Rendition> describe_source_rendition(Demuxer& demuxer, SourceLayout& layout, const Timeline& timeline) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  const Orientation orientation = get_orientation(stream);
  if (timeline.get_seek_points().empty() || !demuxer.has_plain_video_track() || orientation.is_transposed ||
      orientation.is_flipped_horizontally || orientation.is_flipped_vertically || !format_codec_string(codec, {}, 0) ||
      !has_short_keyframe_intervals(timeline)) {
    return std::nullopt;
  }
  const Packet keyframe = read_first_keyframe(demuxer, layout);
  if (!keyframe) {
    return std::nullopt;
  }
  const VideoBitstream bitstream(codec);
  const Frame frame(av_frame_alloc());
  const std::optional<std::string> configuration = bitstream.read_configuration(*keyframe);
  const std::optional<PictureFormat> picture = decode_picture(stream, *keyframe, *frame);
  if (!configuration || !picture) {
    return std::nullopt;
  }
  try {
    bitstream.relabel_configuration(*configuration, *picture);
    bitstream.relabel_packet(*keyframe, *picture);
  } catch (const Error&) {
    return std::nullopt;
  }
  const KeyframeKind keyframe_kind = predict_keyframe_kind(demuxer, layout, *keyframe);
  const BitRates rates = estimate_video_bit_rates(demuxer, layout, timeline);
  if (keyframe_kind == KeyframeKind::unusable || rates.mean > maximum_bits_per_second ||
      rates.peak > maximum_peak_bit_rate) {
    return std::nullopt;
  }
  Rendition rendition{
      .id = source_rendition,
      .bits_per_second = std::llround(rates.mean),
      .codecs = *format_codec_string(codec, *picture, layout.frames_per_second),
      .width = picture->width,
      .height = picture->height,
      .peak_bits_per_second = std::llround(rates.peak),
      .is_full_range = picture->is_full_range,
      .has_recovery_points = keyframe_kind == KeyframeKind::recovery_point || layout.corrections.has_recovery_points};
  describe_dynamic_range(stream, *frame, *picture, rendition);
  layout.remux_format = {*picture, encode_base64(*configuration),
                         encode_base64(encode_hdr_boxes(stream, *frame, *picture)), rendition.has_recovery_points};
  return rendition;
}

}  // namespace playhead
