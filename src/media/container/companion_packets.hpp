#pragma once

#include "media/container/demuxer.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

inline constexpr int audio_sample_rate = 48000;
inline constexpr int aac_frame_size = 1024;
/// The AAC frames before and after a segment whose samples decide the window shapes at its joins.
inline constexpr int leading_aac_frame_count = 1;
inline constexpr int trailing_aac_frame_count = 2;

/// Returns how long a new decoder for the audio `stream` runs before its output has the right level. The output is
/// exact one AAC frame later.
double get_decoder_warmup_s(const AVStream& stream);

/// Returns consecutive packets of an audio `stream`, from one at or before the beginning of `window` to the
/// first at or after its end, as far as they exist. The search for the first begins at `seek_time_s`.
std::vector<Packet> read_companion_packets(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream,
                                           double seek_time_s, TimeWindow window);

}  // namespace playhead
