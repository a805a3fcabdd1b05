#pragma once

#include <optional>
#include <vector>

#include "core/ids.hpp"

namespace playhead {

/// Names the bytes of a film's source. Equal ids mean equal bytes on every host, in every fleet and at all times.
using SourceId = StrongType<struct SourceIdTag, std::string>;

/// `file_index` is absent for the file that the torrent of `film` selects by default.
SourceId make_source_id(const FilmId& film, std::optional<int> file_index,
                        const std::vector<int>& appended_file_indexes);

}  // namespace playhead
