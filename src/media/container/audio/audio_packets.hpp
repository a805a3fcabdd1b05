#pragma once

#include <functional>

#include "media/audio_format.hpp"
#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// The AAC frames before and after a segment whose samples decide the window shapes at its joins.
inline constexpr int leading_aac_frame_count = 1;
inline constexpr int trailing_aac_frame_count = 2;

inline constexpr double maximum_decoder_warmup_s = 1.1;

/// Returns how long a new decoder for the audio `stream` runs before its output has the right level. The output is
/// exact one AAC frame later.
double get_decoder_warmup_s(const AVStream& stream);

/// Returns the packets from the last at or before the beginning of `window` to the first at or after its end, of
/// `first` and those that `read_next` returns until null. It removes a timestamp that the packets around it contradict.
std::vector<Packet> collect_audio_packets(Packet first, TimeWindow window, const std::function<Packet()>& read_next);

/// The same for the audio that follows the position of `demuxer`, up to a packet of another stream that is
/// `maximum_lag_s` after `window`.
std::vector<Packet> read_next_audio_packets(Demuxer& demuxer, int stream_index, TimeWindow window,
                                            double maximum_lag_s);

/// Returns consecutive packets of the audio `track`, from one at or before the beginning of `window` to the first at or
/// after its end, as far as they exist. The search for interleaved packets begins at the video of `seek_time_s`.
std::vector<Packet> read_audio_packets(Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track,
                                       double seek_time_s, TimeWindow window);

}  // namespace playhead
