#pragma once

#include <span>

#include "media/media_index.hpp"

namespace playhead {

// The CPU time of the x264 back end, as bench/calibrate_encoder.py measures it. The planner expects it before it has
// measured a film, and the simulated encoder spends it. docs/encoders.md has each processor's factor on it.
// Costs are in core-seconds per film second, unless their name ends in `_s`.

struct RenditionCost {
  std::string_view rendition;
  /// It includes scaling from 1080p, but no decoding.
  double encoding_cost = 0;
  std::int64_t output_bits_per_second = 0;
};

/// A video rendition below the standard ladder counts as 360p.
const RenditionCost& get_rendition_cost(const RenditionId& rendition);

/// Returns the cost of playing the video `rendition` of `film` with its default audio.
double get_nominal_cost(const FilmInfo& film, const RenditionId& rendition);

/// The core-seconds that the simulated encoder spends on one job.
struct SegmentCost {
  static constexpr int thread_count = 4;
  /// The share of a transcode, and of its pre-roll, that runs on one thread. It leaves 3.3 of four cores busy.
  static constexpr double transcode_serial_fraction = 0.07;

  /// These two are not spent on the successor of the encoder's previous segment.
  double start_s = 0;
  double preroll_s = 0;
  double frames_s = 0;
  /// The share of `preroll_s` and `frames_s` that runs on one thread, as all of `start_s` does.
  double serial_fraction = 1;

  /// Returns the wall-clock time of start, pre-roll and encoding on `thread_count` idle cores.
  double get_cold_duration_s() const {
    return start_s + (preroll_s + frames_s) * (serial_fraction + (1 - serial_fraction) / thread_count);
  }
};

/// `renditions` are those of FilmEncoder::encode_segment(). A transcode pays for one audio track even if the film has
/// none, as a synthetic one does not. The film stands for one of `byte_divisor` times its bit rate. The segment's
/// random factor, uniform in [0.7, 1.3), is seeded by its index and its range in the source file.
SegmentCost compute_segment_cost(const MediaIndex& media, std::span<const RenditionId> renditions, SegmentIndex index,
                                 std::int64_t byte_divisor = 1);

}  // namespace playhead
