#pragma once

#include <optional>
#include <span>

#include "media/container/audio/frame_grid.hpp"
#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// A smaller difference between a timestamp and the count of samples is always ignored.
inline constexpr double minimum_gap_s = 0.015;

/// A decoded frame. Its `best_effort_timestamp` may be unset.
struct AudioFrame {
  Frame frame;
  /// False in a Matroska lace after its first frame, where libavformat estimates the timestamps.
  bool has_stored_timestamp = true;
  /// Set by assign_sample_times(): the frame is the first, or follows a gap or an overlap.
  bool is_discontinuous = false;
};

/// Returns the ratio of the time that the timestamps of the consecutive `frames` span to the duration of their samples.
/// It is 1 unless the two drift apart steadily, as in a dub that a muxer has stretched to another frame rate.
double measure_time_scale(std::span<const AudioFrame> frames, const SourceTrack& track);

/// Divides the sample rate of the consecutive `frames` of `track` by `time_scale`, and sets each `pts` to the film time
/// in samples of that rate. The times count on from a discontinuity. Without any timestamp, it removes all frames.
void assign_sample_times(std::vector<AudioFrame>& frames, const AVStream& stream, const SourceLayout& layout,
                         const SourceTrack& track, double time_scale);

}  // namespace playhead
