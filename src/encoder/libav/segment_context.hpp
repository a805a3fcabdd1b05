#pragma once

#include "media/container/audio/audio_packets.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// For how many segments of an open film a worker remembers where their packets begin. It exceeds a host's viewers.
inline constexpr std::size_t remembered_segment_count = 2048;

/// One segment of an open film.
struct SegmentContext {
  Demuxer& demuxer;
  const SourceLayout& layout;
  const Timeline& timeline;
  SegmentIndex index;

  /// Returns the output frames.
  Interval<std::int64_t> get_frames() const {
    return {timeline.get_first_frame(index), timeline.get_first_frame(index + 1)};
  }
  /// Returns the source time at which the search for the segment's packets begins.
  double get_seek_time_s() const {
    return layout.get_latest_time_s(layout.get_source_frame_number(get_frames().begin));
  }
};

}  // namespace playhead
