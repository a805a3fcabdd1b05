#pragma once

#include "core/segment_key.hpp"
#include "media/film_info.hpp"
#include "planner/admission.hpp"
#include "planner/run_plan.hpp"

namespace playhead {

/// Estimates what runs cost, from the measurements of this host's encoders.
struct RunCosts {
  /// Returns the expected core-seconds per film second of a video rendition.
  std::function<double(const Rendition&)> estimate_cost;

  double estimate_segment_cpu_s(const FilmInfo& film, const SegmentKey& key) const {
    return estimate_cost(*film.find_rendition(key.track.rendition)) * film.timeline.get_segment_duration_s(key.index);
  }

  /// Segments whose deadline is after `horizon` are not encoded yet.
  RunLoad estimate_load(const FilmInfo& film, const Run& run, TimePoint horizon) const {
    // The margin covers the transmission of a run that has just become due.
    return estimate_run_load(run.demands, estimate_cost(*film.find_rendition(run.rendition)), horizon + 1s);
  }
};

}  // namespace playhead
