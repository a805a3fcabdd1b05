#pragma once

#include "catalogue/catalogue.hpp"
#include "core/segment_key.hpp"

namespace playhead {

/// Estimates what encoding costs, from the measurements of this host's encoders.
struct RunCosts {
  /// Returns the expected core-seconds per film second of a video rendition.
  std::function<double(const FilmRecord&, const RenditionId&)> estimate_cost;

  double estimate_segment_cpu_s(const FilmRecord& film, const SegmentKey& key) const {
    return estimate_cost(film, key.track.rendition) * film.info.timeline.get_segment_duration_s(key.index);
  }
};

}  // namespace playhead
