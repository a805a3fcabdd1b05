#pragma once

#include "media/container/demux/demuxer.hpp"

namespace playhead {

struct BitRates {
  double mean = 0;
  /// The highest over any consecutive keyframe intervals that last at least half of HLS's target duration.
  double peak = 0;
};

/// Returns the rates of the video alone, in a film that has seek points. They are exact with a packet index. Matroska's
/// index gives the sizes of keyframe intervals, from which it subtracts the mean rates of the other tracks.
BitRates estimate_video_bit_rates(Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline);

/// Returns the mean rate of each stream by its index: from the packet index, from Matroska's statistics tags, or else
/// from samples of the packets. Samples rate only audio.
std::vector<double> estimate_stream_bit_rates(Demuxer& demuxer, const SourceLayout& layout);

}  // namespace playhead
