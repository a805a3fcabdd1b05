#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// Returns the core-seconds per film second that the video `rendition` of `film` is expected to take before it has been
/// measured. Decoding adds the same to every rendition, by the source's codec and size.
double get_nominal_cost(const FilmInfo& film, const RenditionId& rendition);

}  // namespace playhead
