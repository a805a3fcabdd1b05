#pragma once

#include "catalogue/catalogue.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Returns `renditions`, or every video rendition of `film` if that is empty, as in Preparation::renditions.
std::vector<RenditionId> resolve_renditions(const FilmRecord& film, std::vector<RenditionId> renditions);

/// Adds `renditions` to the preparation of `film`, and replaces one that has failed.
void extend_preparation(const std::vector<RenditionId>& renditions, FilmRecord& film);

/// Returns the number of segments of a video rendition that reachable hosts store together with their default audio.
Task<std::int64_t> count_prepared_segments(SegmentService& segments, std::shared_ptr<const FilmRecord> film,
                                           RenditionId rendition);

}  // namespace playhead
