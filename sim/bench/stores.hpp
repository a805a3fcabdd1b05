#pragma once

#include "sim/check/reference_film.hpp"
#include "sim/fleet/fleet.hpp"
#include "sim/viewer/viewer_context.hpp"
#include "store/segment_files.hpp"

namespace playhead::sim {

/// Writes the film's presaved segments to their homes, or to every host if `is_isolated`, and records `presaved`.
/// The copies of a segment are hard links to one file.
void presave_film(const ViewedFilm& film, const ReferenceFilm& reference, const std::vector<FleetHost>& hosts,
                  bool is_isolated, Recorder& recorder);

std::vector<SegmentKey> list_stored_segments(const SegmentFiles& files);

/// Records the segments that are intact on each host's disk as `store_contents`.
void record_store_contents(const std::vector<FleetHost>& hosts, Recorder& recorder);

}  // namespace playhead::sim
