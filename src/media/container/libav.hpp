#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavcodec/bsf.h>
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
using BitstreamFilter = LibavPointer<AVBSFContext, av_bsf_free>;

inline void free_format_context(AVFormatContext** format) { avformat_free_context(*format); }
/// A context without input or output, which only owns streams.
using StreamOwner = LibavPointer<AVFormatContext, free_format_context>;

/// Returns `result`, or throws an Error with `code` if it is negative. `operation` completes "cannot ...".
int check_libav_call(int result, std::string_view operation, ErrorCode code = ErrorCode::internal);

/// Keeps FFmpeg's messages out of stderr, which is the host's log.
void disable_libav_log();

inline std::span<AVStream*> list_streams(const AVFormatContext& format) { return {format.streams, format.nb_streams}; }

inline bool is_subtitle_stream(const AVStream* stream) { return stream->codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE; }

inline std::string_view get_language_tag(const AVStream& stream) {
  const AVDictionaryEntry* entry = av_dict_get(stream.metadata, "language", nullptr, 0);
  return entry ? entry->value : "";
}

/// Source time is a container's timestamp in seconds, without discontinuities. Film time 0 is SourceLayout::start_s.
inline double to_source_time_s(std::int64_t timestamp, const AVStream& stream) {
  return static_cast<double>(timestamp) * av_q2d(stream.time_base);
}

/// In AVPacket::flags: the timestamps are right only to within a few milliseconds.
inline constexpr int estimated_time_flag = 1 << 16;

/// Returns the source time of `packet`: its presentation time, or its decoding time if the container has no other.
std::optional<double> get_packet_time_s(const AVPacket& packet);

/// Returns the stream with the codec parameters of a video `packet` of one of SourceLayout::parts, or null
/// if the packet precedes every change and the film's video stream describes it. The packet's Demuxer owns that stream.
inline const AVStream* get_part_stream(const AVPacket& packet) { return static_cast<const AVStream*>(packet.opaque); }
inline void set_part_stream(AVPacket& packet, const AVStream& stream) {
  packet.opaque = const_cast<AVStream*>(&stream);
}

/// The result is valid until the next read or seek.
std::span<const AVIndexEntry> list_index_entries(const AVStream& stream);

/// Returns null if `stream` has no side data of `type`.
const std::uint8_t* find_side_data(const AVStream& stream, AVPacketSideDataType type);
void add_side_data(AVStream& stream, AVPacketSideDataType type, std::span<const std::byte> data);

/// The operations that display a frame upright, in the order in which they apply.
struct Orientation {
  bool is_transposed = false;
  bool is_flipped_horizontally = false;
  bool is_flipped_vertically = false;
};

Orientation get_orientation(const AVStream& stream);

/// Whether `transfer` is PQ or HLG.
inline bool is_high_dynamic_range(AVColorTransferCharacteristic transfer) {
  return transfer == AVCOL_TRC_SMPTE2084 || transfer == AVCOL_TRC_ARIB_STD_B67;
}

/// Returns the transfer function of a picture from its two labels. The bitstream's decides, as in FFmpeg, unless it is
/// unspecified, or is the BT.2020 label with which HLG is signalled compatibly.
inline AVColorTransferCharacteristic resolve_transfer(AVColorTransferCharacteristic bitstream,
                                                      AVColorTransferCharacteristic container) {
  const bool is_unspecified =
      bitstream == AVCOL_TRC_UNSPECIFIED || bitstream == AVCOL_TRC_RESERVED0 || bitstream == AVCOL_TRC_RESERVED;
  const bool is_compatible_hlg =
      container == AVCOL_TRC_ARIB_STD_B67 && (bitstream == AVCOL_TRC_BT2020_10 || bitstream == AVCOL_TRC_BT2020_12);
  return is_unspecified || is_compatible_hlg ? container : bitstream;
}

/// Returns the matrix that players assume for a picture that states none: BT.601 in standard definition, else BT.709.
inline AVColorSpace get_default_matrix(int width, int height) {
  return width < 1280 && height <= 576 ? AVCOL_SPC_SMPTE170M : AVCOL_SPC_BT709;
}

inline std::string_view get_packet_data(const AVPacket& packet) {
  return {reinterpret_cast<const char*>(packet.data), static_cast<std::size_t>(packet.size)};
}

inline std::string_view get_extradata(const AVCodecParameters& codec) {
  return {reinterpret_cast<const char*>(codec.extradata), static_cast<std::size_t>(codec.extradata_size)};
}

/// Returns an open decoder with one thread for a few frames of `stream`, or null if it cannot be opened.
CodecContext open_probing_decoder(const AVStream& stream);

/// Returns a filter that is not initialized yet. `description` is its name and its options.
BitstreamFilter make_bitstream_filter(const std::string& description, AVCodecID codec);

/// `codec` is an AVCodecParameters or an AVCodecContext.
void set_extradata(auto& codec, std::string_view extradata) {
  av_free(codec.extradata);
  codec.extradata = static_cast<std::uint8_t*>(av_mallocz(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  codec.extradata_size = static_cast<int>(extradata.copy(reinterpret_cast<char*>(codec.extradata), extradata.size()));
}

/// The result is empty if `packet` has no side data of `type`.
std::string_view get_side_data(const AVPacket& packet, AVPacketSideDataType type);
void set_side_data(AVPacket& packet, AVPacketSideDataType type, std::string_view data);
Packet make_packet(std::string_view data);

bool is_interlaced(const AVFrame& frame);

std::string remove_invalid_utf8(std::string_view text);

}  // namespace playhead
