#include "media/container/source_rendition.hpp"

#include "media/container/backward_seek.hpp"
#include "media/container/codec_string.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// A player must buffer a whole keyframe interval for an exact seek.
constexpr double maximum_keyframe_interval_s = 30;
/// Keeps each segment well below the size of a worker's message.
constexpr double maximum_bits_per_second = 80e6;

/// Returns 8 or 10 if the first frame is a progressive 4:2:0 SDR keyframe that a player can start at, or else nullopt.
std::optional<int> probe_bit_depth(Demuxer& demuxer, const SourceLayout& layout) {
  const AVStream& stream = demuxer.get_video_stream();
  const BackwardSeek seek(demuxer, layout, stream, layout.start_s);
  const Packet packet = demuxer.read_video_packet();
  if (!packet || (packet->flags & AV_PKT_FLAG_KEY) == 0 || packet->pts == AV_NOPTS_VALUE ||
      layout.get_frame_number(to_source_time_s(packet->pts, stream)) != 0) {
    return std::nullopt;
  }
  // x264 states its options in the first frame. With these, later keyframes are no points at which a browser can start.
  const std::string_view data(reinterpret_cast<const char*>(packet->data), packet->size);
  if (data.find(" intra_refresh=1") != std::string_view::npos || data.find(" open_gop=1") != std::string_view::npos) {
    return std::nullopt;
  }
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  const CodecContext decoder(avcodec_alloc_context3(codec));
  check_libav_call(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "configure the video decoder");
  decoder->thread_count = 1;
  decoder->error_concealment = 0;
  decoder->max_pixels = maximum_frame_dimension * maximum_frame_dimension;
  // A damaged frame still sets the decoder's format.
  const Frame frame(av_frame_alloc());
  if (avcodec_open2(decoder.get(), codec, nullptr) >= 0 && avcodec_send_packet(decoder.get(), packet.get()) >= 0 &&
      avcodec_send_packet(decoder.get(), nullptr) >= 0 && avcodec_receive_frame(decoder.get(), frame.get()) >= 0 &&
      is_interlaced(*frame)) {
    return std::nullopt;
  }
  const auto is_hdr = [](AVColorTransferCharacteristic transfer) {
    return transfer == AVCOL_TRC_SMPTE2084 || transfer == AVCOL_TRC_ARIB_STD_B67;
  };
  if (is_hdr(decoder->color_trc) || is_hdr(stream.codecpar->color_trc)) {
    return std::nullopt;
  }
  if (decoder->pix_fmt == AV_PIX_FMT_YUV420P || decoder->pix_fmt == AV_PIX_FMT_YUVJ420P) {
    return 8;
  }
  // Phones and TVs do not decode H.264 with 10 bits.
  return decoder->pix_fmt == AV_PIX_FMT_YUV420P10LE && codec->id != AV_CODEC_ID_H264 ? std::optional(10) : std::nullopt;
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

std::optional<Rendition> describe_source_rendition(Demuxer& demuxer, const SourceLayout& layout,
                                                   const Timeline& timeline) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  const Orientation orientation = get_orientation(stream);
  const bool covers_film =
      layout.video_frames.end > timeline.get_first_frame(timeline.get_end() - 1) * layout.frame_step;
  if (timeline.get_seek_points().empty() || !demuxer.has_framed_packets() || !covers_film ||
      orientation.is_transposed || orientation.is_flipped_horizontally || orientation.is_flipped_vertically ||
      !format_codec_string(codec, 8, 0)) {
    return std::nullopt;
  }
  const double mean_bit_rate = estimate_mean_bit_rate(demuxer, timeline);
  const std::optional<double> peak_bit_rate = find_peak_bit_rate(demuxer, layout, timeline);
  if (mean_bit_rate > maximum_bits_per_second || !peak_bit_rate || *peak_bit_rate > maximum_peak_bit_rate) {
    return std::nullopt;
  }
  const std::optional<int> bit_depth = probe_bit_depth(demuxer, layout);
  if (!bit_depth) {
    return std::nullopt;
  }
  return Rendition{.id = source_rendition,
                   .bits_per_second = std::llround(mean_bit_rate),
                   .codecs = *format_codec_string(codec, *bit_depth, layout.frames_per_second),
                   .width = codec.width,
                   .height = codec.height,
                   .peak_bits_per_second = std::llround(*peak_bit_rate)};
}

}  // namespace playhead
