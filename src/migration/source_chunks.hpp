#pragma once

#include "catalogue/catalogue.hpp"
#include "store/disk.hpp"

namespace playhead {

/// Gives the chunks that an earlier release has stored for `film` the id of `source`, if they include a file of its
/// name and size. That is one durable rename, so an interrupted conversion can be repeated.
///
/// `source` must be from this disk's own catalogue: the names of the chunks do not show which files are appended. A
/// copy that stays unidentified is kept, and CopyHolder identifies it if its size fits only one choice of files.
void identify_source_chunks(Disk& disk, const std::filesystem::path& data_directory, const FilmId& film,
                            const SourceChoice& source);

}  // namespace playhead
