#pragma once

#include "unit/libav/test_film.hpp"

namespace playhead {

/// Requests each rendition of `film` in `round_count` seeded random runs of segments: from new and used encoders, alone
/// and with companions, and as a whole ladder. Expects the outcome of a new encoder that makes only that segment, as
/// `playhead reference` does. `known_references` spare encoding those again.
void expect_order_independence(IndexedFilm& film, int round_count,
                               const std::vector<RenditionBytes>& known_references = {});

}  // namespace playhead
