#pragma once

#include <array>

#include "core/hash.hpp"
#include "media/media_index.hpp"

namespace playhead {

/// The ratios between renditions are those of x264, scaled so that a realtime 1080p encoder takes one core.
struct RenditionCost {
  std::string_view rendition;
  double cpu_s_per_film_s = 0;
  std::int64_t output_bits_per_second = 0;
};

/// A video rendition below the standard ladder counts as 360p. The cost of `source_rendition` is that of its audio.
inline const RenditionCost& get_rendition_cost(const RenditionId& rendition) {
  static constexpr auto costs = std::to_array<RenditionCost>({{"source", 0.03},
                                                              {"1080p", 1.0, 5'000'000},
                                                              {"720p", 0.55, 2'800'000},
                                                              {"480p", 0.35, 1'400'000},
                                                              {"360p", 0.25, 800'000}});
  const auto* found =
      std::ranges::find(costs, SubtitledVideo::parse_id(rendition).video.value, &RenditionCost::rendition);
  return found == costs.end() ? costs.back() : *found;
}

/// The core-seconds that the simulated encoder spends on one video segment. Only `parallel_s` uses several threads.
struct SegmentCost {
  static constexpr int thread_count = 4;

  /// These two are not spent on the successor of the encoder's previous segment.
  double start_s = 0;
  double preroll_s = 0;
  double serial_s = 0;
  double parallel_s = 0;

  /// Returns the wall-clock time of start, pre-roll and encoding on `thread_count` idle cores.
  double get_cold_duration_s() const { return start_s + preroll_s + serial_s + parallel_s / thread_count; }
};

/// The segment's random factor, uniform in [0.7, 1.3), is seeded by its index and its range in the source file.
inline SegmentCost compute_segment_cost(const MediaIndex& media, const RenditionId& rendition, SegmentIndex index) {
  constexpr double serial_fraction = 0.22;
  const SegmentSource& source = media.segments.at(index.value);
  const std::uint64_t random = compute_checksum(fmt::format("{} {} {}", index, source.range.begin, source.range.end));
  const double factor = 0.7 + 0.6 * std::ldexp(static_cast<double>(random), -64);
  const double duration_s = media.info.timeline.get_segment_duration_s(index);
  const double encode_s = get_rendition_cost(rendition).cpu_s_per_film_s * duration_s * factor;
  if (rendition == source_rendition) {
    return {.serial_s = encode_s};
  }
  return {.start_s = 0.1,
          .preroll_s = 0.08 * source.preroll_s,
          .serial_s = encode_s * serial_fraction,
          .parallel_s = encode_s * (1 - serial_fraction)};
}

}  // namespace playhead
