#pragma once

#include <cstdint>
#include <vector>

#include "media/film_info.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// A keyframe and the frames up to the next one, stored contiguously.
struct KeyframeInterval {
  std::int64_t first_frame = 0;
  std::int64_t frame_count = 0;
  /// The file offset of the container's header for the interval.
  std::int64_t offset = 0;
  /// The size of each frame, without the container's header for it.
  std::int64_t frame_size = 0;
};

/// The positions of a film's frames. The file is a head, the intervals in order, and a tail.
struct FilmLayout {
  VideoSpec video;
  Timeline timeline;
  std::vector<Chapter> chapters;
  std::vector<KeyframeInterval> intervals;
  std::int64_t tail_offset = 0;
  /// The filler in the tail that brings the file to exactly `file_size`.
  std::int64_t padding_size = 0;
  std::int64_t file_size = 0;
};

}  // namespace playhead::sim
