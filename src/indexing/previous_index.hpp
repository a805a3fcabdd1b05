#pragma once

#include "catalogue/catalogue.hpp"
#include "media/media_index.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Returns the film's stored index in the first of `profiles` that has one, or nullopt. It never has an index made.
Task<std::optional<MediaIndex>> fetch_previous_index(EventLoop& loop, SegmentService& segments,
                                                     std::shared_ptr<const FilmRecord> film,
                                                     std::vector<ProfileId> profiles);

}  // namespace playhead
