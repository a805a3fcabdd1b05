#pragma once

#include "encoder/libav/downmix.hpp"
#include "media/container/audio/audio_packets.hpp"

namespace playhead {

/// Counted at the sample rate of the output from the start of the film.
using SampleRange = Interval<std::int64_t>;

/// Returns the source times of the packets that decode_audio() needs for `samples`. They begin earlier if one of the
/// known `packets` has another codec than `stream`.
TimeWindow get_audio_window(const AVStream& stream, const SourceLayout& layout, SampleRange samples, PcmFormat format,
                            std::span<const Packet> packets = {});

/// Returns a decoder for the codec of `packet`, or null if the extradata of `headers` is invalid.
CodecContext open_audio_decoder(const AVStream& stream, const StreamHeaders& headers, const AVPacket& packet);

struct DecodedAudio {
  /// Interleaved.
  std::vector<float> samples;
  /// Whether any of them comes from a packet.
  bool has_sound = false;
  /// The factor by which they have been stretched; see measure_time_scale().
  double time_scale = 1;
};

/// Returns `samples` of `track`, which may exceed full scale, with silence where `packets` are missing or damaged. A
/// new decoder starts at the last packet before their window, so the result does not depend on how many earlier packets
/// are given. `headers` are those at the first of `packets`. Without `time_scale`, it measures one.
DecodedAudio decode_audio(const AVStream& stream, const SourceLayout& layout, const SourceTrack& track,
                          StreamHeaders headers, std::span<const Packet> packets, SampleRange samples,
                          PcmFormat format = {}, std::optional<double> time_scale = {});

}  // namespace playhead
