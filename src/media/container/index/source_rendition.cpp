#include "media/container/index/source_rendition.hpp"

#include "core/base64.hpp"
#include "media/container/codec_string.hpp"
#include "media/container/demux/backward_seek.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// A player must buffer a whole keyframe interval for an exact seek.
constexpr double maximum_keyframe_interval_s = 30;
/// Keeps each segment well below the size of a worker's message.
constexpr double maximum_bits_per_second = 80e6;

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

/// Each seek point is checked when it is remuxed. This only spares the players of a film whose seek points are likely
/// to be unusable throughout, because its index lists every frame or its encoder makes recovery points.
bool has_false_keyframes(Demuxer& demuxer, const SourceLayout& layout, const AVPacket& first_keyframe) {
  for (const std::string_view x264_option : {" intra_refresh=1", " open_gop=1"}) {
    if (get_packet_data(first_keyframe).find(x264_option) != std::string_view::npos) {
      return true;
    }
  }
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  if (keyframes.size() < 2 ||
      keyframes[1].offset - keyframes[0].offset - first_keyframe.size > maximum_probed_distance) {
    return false;
  }
  const Packet second = read_keyframe(demuxer, layout, keyframes[1]);
  return !second || !VideoBitstream(*demuxer.get_video_stream().codecpar).is_random_access_point(*second);
}

std::optional<RemuxFormat> probe_remux_format(Demuxer& demuxer, const SourceLayout& layout) {
  const AVStream& stream = demuxer.get_video_stream();
  const VideoBitstream bitstream(*stream.codecpar);
  const BackwardSeek seek(demuxer, layout, stream, layout.start_s);
  const Packet packet = demuxer.read_video_packet();
  if (!packet || (packet->flags & AV_PKT_FLAG_KEY) == 0 || packet->pts == AV_NOPTS_VALUE ||
      layout.get_frame_number(to_source_time_s(packet->pts, stream)) != 0 ||
      !bitstream.is_random_access_point(*packet)) {
    return std::nullopt;
  }
  const std::optional<std::string> configuration = bitstream.read_configuration(*packet);
  const std::optional<PictureFormat> picture = probe_picture_format(stream, *packet);
  if (!configuration || !picture || has_false_keyframes(demuxer, layout, *packet)) {
    return std::nullopt;
  }
  try {
    bitstream.relabel_configuration(*configuration, *picture);
    bitstream.relabel_packet(*packet, *picture);
  } catch (const Error&) {
    return std::nullopt;
  }
  return RemuxFormat{*picture, encode_base64(*configuration)};
}

/// The ladder converts the matrix and the range, and takes all other colours for BT.709, as FFmpeg does. A browser
/// would convert them too, which is kept only for a wide gamut.
PictureFormat describe_picture(const AVStream& stream, const AVCodecContext& decoder) {
  AVRational aspect = stream.sample_aspect_ratio.num > 0 ? stream.sample_aspect_ratio : decoder.sample_aspect_ratio;
  av_reduce(&aspect.num, &aspect.den, aspect.num, aspect.den, std::numeric_limits<std::uint16_t>::max());
  aspect = aspect.num > 0 && aspect.den > 0 ? aspect : AVRational{1, 1};
  const bool is_wide_gamut =
      decoder.color_primaries == AVCOL_PRI_BT2020 || decoder.color_primaries == AVCOL_PRI_SMPTE432;
  return {.width = decoder.width,
          .height = decoder.height,
          .bit_depth = decoder.pix_fmt == AV_PIX_FMT_YUV420P10LE ? 10 : 8,
          .pixel_aspect_numerator = aspect.num,
          .pixel_aspect_denominator = aspect.den,
          .matrix = decoder.colorspace == AVCOL_SPC_UNSPECIFIED ? get_default_matrix(decoder.width, decoder.height)
                                                                : decoder.colorspace,
          .primaries = is_wide_gamut ? decoder.color_primaries : AVCOL_PRI_BT709,
          .transfer = AVCOL_TRC_BT709,
          .is_full_range = decoder.color_range == AVCOL_RANGE_JPEG || decoder.pix_fmt == AV_PIX_FMT_YUVJ420P};
}

/// The index gives only the size of each keyframe interval, so this assumes that its shortest segment holds all of it.
/// Returns nullopt if an interval is too long.
std::optional<double> find_peak_bit_rate(const Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline) {
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const auto get_offset = [&](SegmentIndex point) {
    const std::int64_t number = timeline.get_first_frame(point) * layout.frame_step;
    return point == timeline.get_end()
               ? demuxer.get_source().get_size()
               : find_seek_point(demuxer.get_keyframes(), layout.get_latest_time_s(number)).offset;
  };
  double peak = 0;
  for (std::size_t number = 0; number < points.size(); ++number) {
    const SegmentIndex end = number + 1 < points.size() ? points[number + 1] : timeline.get_end();
    if (timeline.get_segment_start_s(end) - timeline.get_segment_start_s(points[number]) >
        maximum_keyframe_interval_s) {
      return std::nullopt;
    }
    const auto bit_count = static_cast<double>(8 * (get_offset(end) - get_offset(points[number])));
    for (SegmentIndex index = points[number]; index < end; ++index) {
      // A last segment may be a single frame, which HLS does not rate by itself.
      peak = std::max(peak, bit_count / std::max(timeline.get_segment_duration_s(index), 1.0));
    }
  }
  return peak;
}

/// Returns the file's bit rate less that of the audio, as far as the container states it.
double estimate_mean_bit_rate(const Demuxer& demuxer, const Timeline& timeline) {
  const double total = 8 * static_cast<double>(demuxer.get_source().get_size()) / timeline.get_duration_s();
  double audio = 0;
  for (const AVStream* stream : demuxer.get_streams()) {
    audio += stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO ? static_cast<double>(stream->codecpar->bit_rate) : 0;
  }
  return audio > 0 && audio < total ? total - audio : total;
}

}  // namespace

std::optional<PictureFormat> probe_picture_format(const AVStream& stream, const AVPacket& keyframe) {
  const CodecContext decoder = open_probing_decoder(stream);
  // A packet with one field gives no frame.
  if (!decoder || (decoder->codec_id == AV_CODEC_ID_H264 &&
                   is_field_picture(PictureParser(*stream.codecpar).parse_packet(keyframe)))) {
    return std::nullopt;
  }
  // A damaged frame still sets the decoder's format.
  const Frame frame(av_frame_alloc());
  if (avcodec_send_packet(decoder.get(), &keyframe) >= 0 && avcodec_send_packet(decoder.get(), nullptr) >= 0 &&
      avcodec_receive_frame(decoder.get(), frame.get()) >= 0 && is_interlaced(*frame)) {
    return std::nullopt;
  }
  // Phones and TVs do not decode H.264 with 10 bits.
  const bool has_supported_samples =
      decoder->pix_fmt == AV_PIX_FMT_YUV420P || decoder->pix_fmt == AV_PIX_FMT_YUVJ420P ||
      (decoder->pix_fmt == AV_PIX_FMT_YUV420P10LE && decoder->codec_id != AV_CODEC_ID_H264);
  constexpr std::array matrices{AVCOL_SPC_BT709, AVCOL_SPC_BT470BG, AVCOL_SPC_SMPTE170M, AVCOL_SPC_BT2020_NCL};
  const PictureFormat format = describe_picture(stream, *decoder);
  if (!has_supported_samples || format.width <= 0 || std::ranges::count(matrices, format.matrix) == 0 ||
      is_high_dynamic_range(decoder->color_trc) || is_high_dynamic_range(stream.codecpar->color_trc)) {
    return std::nullopt;
  }
  return format;
}

std::optional<Rendition> describe_source_rendition(Demuxer& demuxer, SourceLayout& layout, const Timeline& timeline) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  const Orientation orientation = get_orientation(stream);
  if (timeline.get_seek_points().empty() || !demuxer.has_plain_video_track() || orientation.is_transposed ||
      orientation.is_flipped_horizontally || orientation.is_flipped_vertically || !format_codec_string(codec, 8, 0)) {
    return std::nullopt;
  }
  const double mean_bit_rate = estimate_mean_bit_rate(demuxer, timeline);
  const std::optional<double> peak_bit_rate = find_peak_bit_rate(demuxer, layout, timeline);
  if (mean_bit_rate > maximum_bits_per_second || !peak_bit_rate || *peak_bit_rate > maximum_peak_bit_rate) {
    return std::nullopt;
  }
  layout.remux_format = probe_remux_format(demuxer, layout);
  if (!layout.remux_format) {
    return std::nullopt;
  }
  const PictureFormat& picture = layout.remux_format->picture;
  return Rendition{.id = source_rendition,
                   .bits_per_second = std::llround(mean_bit_rate),
                   .codecs = *format_codec_string(codec, picture.bit_depth, layout.frames_per_second),
                   .width = picture.width,
                   .height = picture.height,
                   .peak_bits_per_second = std::llround(*peak_bit_rate),
                   .is_full_range = picture.is_full_range};
}

}  // namespace playhead
