#pragma once

#include "media/container/index/packet_sample.hpp"

namespace playhead {

/// Finds the points at which the video timestamps of an MPEG transport or program stream go back by more than 0.5 s,
/// or forward by more than 10 s, as they do between joined recordings. `demuxer` must not correct any jump yet.
///
/// It probes a few offsets, and then bisects each interval whose duration is negative or does not fit the bit rate of
/// a neighbor, and a few that fit the median bit rate worst. A jump that is smaller than the effect of the varying bit
/// rate on those durations goes unnoticed, unless the parts or the corrections of `layout` locate it.
std::vector<TimestampJump> find_timestamp_jumps(Demuxer& demuxer, const SourceLayout& layout, const PacketSample& tail,
                                                double frame_duration_s);

/// Throws ErrorCode::source_damaged if `window` lies within a forward jump that find_timestamp_jumps() has missed. It
/// reads from the video of `seek_time_s` to the window's first packet.
void require_no_missed_jump(Demuxer& demuxer, const SourceLayout& layout, double seek_time_s, TimeWindow window);

/// Whether `sample` has sound between the decoding times of two consecutive video records, which makes their distance a
/// still picture. With reordering, the first can be shown after that picture.
bool has_audio_between(const PacketSample& sample, const PacketRecord& previous, const PacketRecord& next);

/// Whether the bytes between two consecutive video records are about those of their distance in time, as in a hole.
bool is_file_hole(const SourceLayout& layout, std::int64_t file_size, const PacketRecord& previous,
                  const PacketRecord& next);

/// Whether the timestamps jump between two consecutive records of a video stream.
bool is_timestamp_jump(const PacketRecord& previous, const PacketRecord& next);

}  // namespace playhead
