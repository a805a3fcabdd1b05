#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
}

#include "core/error.hpp"

namespace playhead {

template <auto FreeFunction>
struct LibavDeleter {
  void operator()(auto* pointer) const { FreeFunction(&pointer); }
};

/// Owns an object that `FreeFunction(T**)` frees.
template <typename T, auto FreeFunction>
using LibavPointer = std::unique_ptr<T, LibavDeleter<FreeFunction>>;

using Packet = LibavPointer<AVPacket, av_packet_free>;
using Frame = LibavPointer<AVFrame, av_frame_free>;
using CodecContext = LibavPointer<AVCodecContext, avcodec_free_context>;

/// Returns `result`, or throws an Error with `code` if it is negative. `operation` completes "cannot ...".
int check_libav_call(int result, std::string_view operation, ErrorCode code = ErrorCode::internal);

/// Learns of damage that a demuxer skips or a decoder conceals, which FFmpeg reports only in its log. It receives the
/// reports of every AVFormatContext and AVCodecContext whose `opaque` points to it, possibly on a decoder's thread.
class DamageListener {
 public:
  virtual ~DamageListener() = default;
  /// `packet_number` is the decoder's `reordered_opaque`, or 0 for a demuxer.
  virtual void on_damage(std::int64_t packet_number) = 0;
};

/// Routes FFmpeg's log to the DamageListeners instead of stderr.
void install_libav_log_handler();

inline std::span<AVStream*> list_streams(const AVFormatContext& format) { return {format.streams, format.nb_streams}; }

/// Source time is a container's timestamp in seconds. It differs from film time by the time of the first video frame.
inline double to_source_time_s(std::int64_t timestamp, const AVStream& stream) {
  return static_cast<double>(timestamp) * av_q2d(stream.time_base);
}

/// Returns the source time of `packet`: its presentation time, or its decoding time if the container has no other.
std::optional<double> get_packet_time_s(const AVPacket& packet);

/// Returns how many clockwise quarter turns, 0 to 3, display the frames of `stream` upright.
int get_quarter_turn_count(const AVStream& stream);

std::string remove_invalid_utf8(std::string_view text);

}  // namespace playhead
