#pragma once

#include <string>
#include <vector>

#include "core/json.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// What earlier packets of a stream have told a decoder, and what one that starts in mid-stream would otherwise lack.
struct StreamHeaders {
  /// These headers apply to the packets from this offset of the file on.
  std::int64_t offset = 0;
  /// Replaces the extradata of the container's header, unless it is empty.
  std::string extradata;
  std::string palette;
  /// In-band headers in the order of decoding: the parameter sets of H.264 and HEVC without lengths or start codes, or
  /// the sequence header of MPEG-1, MPEG-2, MPEG-4 or VC-1, or the configuration of AAC after a change of the codec.
  std::vector<std::string> units;
  /// FFmpeg's H.264 decoder works around the bugs of this version of x264; -1 if it is unknown.
  int x264_build = -1;
  /// The value of the latest SEI message with alternative transfer characteristics.
  int preferred_transfer = AVCOL_TRC_UNSPECIFIED;

  bool operator==(const StreamHeaders&) const = default;

  /// Adds the headers in the data and side data of `packet`, which is the next packet of a stream with `codec`.
  void update_from_packet(const AVCodecParameters& codec, const AVPacket& packet);
  /// Returns a copy of the video `keyframe` with `palette` and `units`, unless it has its own.
  Packet complete_keyframe(const AVCodecParameters& codec, const AVPacket& keyframe) const;
  /// `decoder` must not be open yet.
  void configure_decoder(AVCodecContext& decoder) const;
};
void to_json(Json& json, const StreamHeaders& headers);
void from_json(const Json& json, StreamHeaders& headers);

/// Returns the last element of the sorted `history` that applies at `offset`. A negative `offset` counts as 0.
StreamHeaders find_stream_headers(std::span<const StreamHeaders> history, std::int64_t offset);

/// Whether the video `codec` can have in-band headers.
bool can_have_header_units(const AVCodecParameters& codec);
bool has_sequence_header(const AVCodecParameters& codec, const AVPacket& packet);
/// Whether `packet` is an ADTS frame whose channels are described by a program config element, in it or earlier.
bool needs_program_config(const AVCodecParameters& codec, const AVPacket& packet);

}  // namespace playhead
