#include "media/container/libav.hpp"

#include <array>
#include <cmath>
#include <mutex>

extern "C" {
#include <libavutil/avstring.h>
}

#include "media/media_limits.hpp"

namespace playhead {

void disable_libav_log() {
  // The settings are global variables, which the threads of open codecs read.
  static std::once_flag once;
  std::call_once(once, [] {
    av_log_set_level(AV_LOG_QUIET);
    // The MP4 demuxer logs every sample, and the default callback would take a tenth of the time to open a film.
    av_log_set_callback(nullptr);
  });
}

int check_libav_call(int result, std::string_view operation, ErrorCode code) {
  if (result < 0) {
    std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
    av_strerror(result, reason.data(), reason.size());
    throw Error(result == AVERROR(ENOMEM) ? ErrorCode::internal : code,
                fmt::format("cannot {}: {}", operation, reason.data()));
  }
  return result;
}

std::optional<double> get_packet_time_s(const AVPacket& packet) {
  const std::int64_t timestamp = packet.pts == AV_NOPTS_VALUE ? packet.dts : packet.pts;
  if (timestamp == AV_NOPTS_VALUE) {
    return std::nullopt;
  }
  return static_cast<double>(timestamp) * av_q2d(packet.time_base);
}

std::span<const AVIndexEntry> list_index_entries(const AVStream& stream) {
  return {avformat_index_get_entry(const_cast<AVStream*>(&stream), 0),
          static_cast<std::size_t>(avformat_index_get_entries_count(&stream))};
}

const std::uint8_t* find_side_data(const AVStream& stream, AVPacketSideDataType type) {
#if LIBAVFORMAT_VERSION_MAJOR >= 61
  const AVCodecParameters& codec = *stream.codecpar;
  const AVPacketSideData* side_data = av_packet_side_data_get(codec.coded_side_data, codec.nb_coded_side_data, type);
  return side_data ? side_data->data : nullptr;
#else
  return av_stream_get_side_data(&stream, type, nullptr);
#endif
}

void add_side_data(AVStream& stream, AVPacketSideDataType type, std::span<const std::byte> data) {
#if LIBAVFORMAT_VERSION_MAJOR >= 61
  AVCodecParameters& codec = *stream.codecpar;
  std::uint8_t* buffer =
      av_packet_side_data_new(&codec.coded_side_data, &codec.nb_coded_side_data, type, data.size(), 0)->data;
#else
  std::uint8_t* buffer = av_stream_new_side_data(&stream, type, data.size());
#endif
  std::ranges::copy(data, reinterpret_cast<std::byte*>(buffer));
}

Orientation get_orientation(const AVStream& stream) {
  const auto* matrix = reinterpret_cast<const std::int32_t*>(find_side_data(stream, AV_PKT_DATA_DISPLAYMATRIX));
  if (!matrix) {
    return {};
  }
  // The matrix maps (x, y) to (a x + c y, b x + d y).
  const auto [a, b, c, d] = std::array<std::int64_t, 4>{matrix[0], matrix[1], matrix[3], matrix[4]};
  return std::abs(b) > std::abs(a) ? Orientation{true, c < 0, b < 0} : Orientation{false, a < 0, d < 0};
}

CodecContext open_probing_decoder(const AVStream& stream) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  CodecContext decoder(avcodec_alloc_context3(codec));
  check_libav_call(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "configure a probing decoder");
  decoder->thread_count = 1;
  decoder->error_concealment = 0;
  decoder->skip_loop_filter = AVDISCARD_ALL;
  decoder->max_pixels = maximum_frame_dimension * maximum_frame_dimension;
  return avcodec_open2(decoder.get(), codec, nullptr) >= 0 ? std::move(decoder) : nullptr;
}

BitstreamFilter make_bitstream_filter(const std::string& description, AVCodecID codec) {
  AVBSFContext* context = nullptr;
  check_libav_call(av_bsf_list_parse_str(description.c_str(), &context), "create a bitstream filter");
  context->par_in->codec_id = codec;
  return BitstreamFilter(context);
}

std::string_view get_side_data(const AVPacket& packet, AVPacketSideDataType type) {
  std::size_t size = 0;
  const std::uint8_t* data = av_packet_get_side_data(&packet, type, &size);
  return {reinterpret_cast<const char*>(data), size};
}

void set_side_data(AVPacket& packet, AVPacketSideDataType type, std::string_view data) {
  std::uint8_t* buffer = av_packet_new_side_data(&packet, type, data.size());
  check_libav_call(buffer ? 0 : AVERROR(ENOMEM), "allocate side data");
  std::ranges::copy(data, buffer);
}

Packet make_packet(std::string_view data) {
  Packet packet(av_packet_alloc());
  check_libav_call(av_new_packet(packet.get(), static_cast<int>(data.size())), "allocate a packet");
  std::ranges::copy(data, packet->data);
  return packet;
}

bool is_interlaced(const AVFrame& frame) {
#ifdef AV_FRAME_FLAG_INTERLACED
  return (frame.flags & AV_FRAME_FLAG_INTERLACED) != 0;
#else
  return frame.interlaced_frame != 0;
#endif
}

std::string remove_invalid_utf8(std::string_view text) {
  const auto* position = reinterpret_cast<const std::uint8_t*>(text.data());
  const std::uint8_t* end = position + text.size();
  std::string valid_text;
  while (position < end) {
    const std::uint8_t* character = position;
    if (std::int32_t code_point = 0; av_utf8_decode(&code_point, &position, end, 0) >= 0) {
      valid_text.append(character, position);
    }
  }
  return valid_text;
}

}  // namespace playhead

/// dav1d is not instrumented, so ThreadSanitizer misses the atomic operations that order its threads, which run none of
/// the project's code. FFmpeg's H.264 threads race on a frame's error flags, which are trusted only on one thread. The
/// suppressions are compiled in, because workers do not inherit TSAN_OPTIONS.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() { return "race:libdav1d.so\nrace_top:decode_nal_units"; }

/// x264 leaks 32 bytes for each encoder. An encoder that is not closed is still reported, through its codec context.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() { return "leak:x264_malloc"; }
