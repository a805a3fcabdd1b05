#pragma once

#include "media/container/libav.hpp"

namespace playhead {

/// What a parser or a decoder needs for a part of an MPEG-TS audio stream.
struct AudioCodec {
  /// The `channel_count` of Opus whose program map table states no standard channel mapping.
  static constexpr int unknown_mapping = -1;

  AVCodecID id = AV_CODEC_ID_NONE;
  /// 0 if it is unknown or not needed. At most 8.
  int channel_count = 0;

  bool operator==(const AudioCodec&) const = default;
  /// Whether a decoder with `parameters` decodes this codec.
  bool matches_parameters(const AVCodecParameters& parameters) const {
    return id == parameters.codec_id && (channel_count == 0 || channel_count == parameters.ch_layout.nb_channels);
  }
  /// The result is not open yet.
  CodecContext allocate_context() const;
};

/// Returns the codec of the audio `packet` if the decoder for its stream's first codec cannot decode it.
std::optional<AudioCodec> get_changed_codec(const AVPacket& packet);
void set_changed_codec(AVPacket& packet, AudioCodec codec);
/// For a `packet` that moves from a stream with the parameters `source` to one with `destination`.
void update_changed_codec(AVPacket& packet, const AVCodecParameters& source, const AVCodecParameters& destination);

}  // namespace playhead
