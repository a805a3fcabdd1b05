#include "media/container/libav.hpp"

#include <array>
#include <cmath>
#include <mutex>

extern "C" {
#include <libavutil/avstring.h>
#include <libavutil/display.h>
}

namespace playhead {
namespace {

void notify_listener(void* listener, std::int64_t packet_number) {
  if (listener) {
    static_cast<DamageListener*>(listener)->on_damage(packet_number);
  }
}

void handle_log_message(void* context, int level, const char* format, va_list /*arguments*/) {
  const AVClass* context_class = context ? *static_cast<const AVClass**>(context) : nullptr;
  if (context_class == avformat_get_class() && level <= AV_LOG_ERROR) {
    notify_listener(static_cast<AVFormatContext*>(context)->opaque, 0);
  } else if (context_class == avcodec_get_class() && std::string_view(format).starts_with("concealing")) {
    const auto* decoder = static_cast<AVCodecContext*>(context);
    notify_listener(decoder->opaque, decoder->reordered_opaque);
  }
}

}  // namespace

int check_libav_call(int result, std::string_view operation, ErrorCode code) {
  if (result < 0) {
    std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
    av_strerror(result, reason.data(), reason.size());
    throw Error(result == AVERROR(ENOMEM) ? ErrorCode::internal : code,
                fmt::format("cannot {}: {}", operation, reason.data()));
  }
  return result;
}

void install_libav_log_handler() {
  static std::once_flag installed;
  std::call_once(installed, av_log_set_callback, handle_log_message);
}

std::optional<double> get_packet_time_s(const AVPacket& packet) {
  const std::int64_t timestamp = packet.pts == AV_NOPTS_VALUE ? packet.dts : packet.pts;
  if (timestamp == AV_NOPTS_VALUE) {
    return std::nullopt;
  }
  return static_cast<double>(timestamp) * av_q2d(packet.time_base);
}

int get_quarter_turn_count(const AVStream& stream) {
  const std::uint8_t* matrix = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr);
  const double counterclockwise_degrees =
      matrix ? av_display_rotation_get(reinterpret_cast<const std::int32_t*>(matrix)) : 0;
  return static_cast<int>(std::lround(-counterclockwise_degrees / 90) & 3);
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

/// These libraries are not instrumented, so ThreadSanitizer misses the atomic operations that order their buffer pools
/// and decoder threads. The suppressions are compiled in, because workers do not inherit TSAN_OPTIONS.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() {
  return "race:libavutil.so\nrace:libavcodec.so\nrace:libdav1d.so";
}
