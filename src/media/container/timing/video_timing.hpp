#pragma once

#include "media/container/index/packet_sample.hpp"

namespace playhead {

/// Returns the nominal frame rate of the video stream; for a variable rate, that of its most typical frames. The
/// header's rate counts unless the packets contradict it. `tail` holds the last packets, unless they are indexed.
AVRational measure_frame_rate(Demuxer& demuxer, const PacketSample& tail);

/// Whether the first frames of a Matroska or MP4 video are reordered although their timestamps ascend, as in an
/// elementary stream that was muxed without parsing it.
bool has_false_presentation_times(Demuxer& demuxer);

/// Returns the source time at which the last frame of the consecutive video `records` ends. They must not be empty.
/// It ignores a late timestamp whose position among the others shows that it is damaged.
double find_intact_video_end_s(std::span<const PacketRecord> records, double frame_duration_s);

/// Returns the source time at which the last video frame of the file ends.
double measure_video_end_s(Demuxer& demuxer, const PacketSample& tail, double frame_duration_s);

/// Returns thresholds that stay clear of the frames at `times_s`. Frames whose timestamps jitter around a threshold
/// would be repeated and dropped in turn. `layout` gives the frame grid.
std::vector<RoundingThreshold> choose_rounding_thresholds(const SourceLayout& layout, std::vector<double> times_s);

}  // namespace playhead
