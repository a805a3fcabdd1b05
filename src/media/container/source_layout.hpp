#pragma once

#include <cmath>

#include "media/container/block_cache.hpp"
#include "media/film_info.hpp"

namespace playhead {

/// Source times in seconds.
struct TimeWindow {
  double begin_s = 0;
  double end_s = 0;
};

/// The stream from which an audio or subtitle rendition is made.
struct SourceTrack {
  int stream_index = 0;
  /// For audio whose timestamps are rounded to milliseconds, the source time of any one frame.
  std::optional<double> frame_grid_origin_s;
  /// As in Sidecar, for subtitles beside the film. `stream_index` then counts the tracks of that file.
  std::optional<int> file_index;
  std::optional<int> data_file_index;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceTrack, stream_index, frame_grid_origin_s, file_index,
                                                data_file_index)

/// What indexing measured that the container's header does not state.
struct SourceLayout {
  /// The source times at which the first video frame begins and the last one ends.
  double start_s = 0;
  double end_s = 0;
  /// The source's nominal frame rate, which is `frame_step` times the output's.
  double frames_per_second = 0;
  std::int64_t frame_step = 1;
  std::map<RenditionId, SourceTrack> tracks;

  TimeWindow get_segment_window(const Timeline& timeline, SegmentIndex index) const {
    return {start_s + timeline.get_segment_start_s(index), start_s + timeline.get_segment_start_s(index + 1)};
  }
  /// Rounds a source time to the nominal frame grid, on which output frame n has the number n * `frame_step`.
  std::int64_t get_frame_number(double time_s) const { return std::llround((time_s - start_s) * frames_per_second); }
  /// Returns a source time just below the latest that has `frame_number`.
  double get_latest_time_s(std::int64_t frame_number) const {
    return start_s + (static_cast<double>(frame_number) + 0.45) / frames_per_second;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceLayout, start_s, end_s, frames_per_second, frame_step, tracks)

/// The content of MediaIndex::container_state.
struct ContainerState {
  SourceLayout layout;
  /// Every block that constructing a Demuxer reads.
  SourceBlocks header_blocks;
};

Bytes serialize_container_state(const ContainerState& state);
ContainerState parse_container_state(const Bytes& serialized);

}  // namespace playhead
