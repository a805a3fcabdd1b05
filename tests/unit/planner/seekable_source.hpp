#pragma once

#include "planner/source_map.hpp"

namespace playhead {

inline constexpr std::int64_t bytes_per_segment = 800'000;
inline constexpr std::int64_t piece_size = 2 << 20;

/// A film with segments of 2 s and a seek point every `interval` segments.
inline SourceMap make_source(std::int64_t segment_count, std::int64_t interval) {
  SourceMap source{{.frame_count = 48 * segment_count}, {}, segment_count * bytes_per_segment, piece_size};
  TimelineCuts cuts;
  for (std::int64_t index = 0; index < segment_count; ++index) {
    cuts.first_frames.push_back(48 * index);
    if (index % interval == 0) {
      cuts.seek_points.emplace_back(index);
    }
    source.ranges.push_back({(index - index % interval) * bytes_per_segment, (index + 1) * bytes_per_segment});
  }
  source.timeline.set_cuts(cuts);
  return source;
}

}  // namespace playhead
