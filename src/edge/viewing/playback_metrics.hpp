#pragma once

#include "core/metrics.hpp"

namespace playhead {

/// Viewers' statements and the estimates for plain links count together.
struct PlaybackMetrics {
  prometheus::Counter& played_seconds = get_counter("playhead_played_seconds_total", "Time for which viewers played.");
  prometheus::Counter& stalled_seconds =
      get_counter("playhead_stalled_seconds_total", "Time for which viewers' buffers were empty.");
  prometheus::Counter& stalls = get_counter("playhead_stalls_total", "Times that a playing viewer's buffer ran out.");
};

inline const PlaybackMetrics& get_playback_metrics() {
  static const PlaybackMetrics metrics;
  return metrics;
}

}  // namespace playhead
