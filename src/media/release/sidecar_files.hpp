#pragma once

#include "media/release/release_file.hpp"
#include "media/sidecar.hpp"

namespace playhead {

/// Sidecars are searched for in the film's directory, and this many levels below it.
inline constexpr int maximum_sidecar_depth = 2;

/// Returns the files that follow `film` in its source: the other parts of a DVD title, then the audio files that belong
/// to it. The result depends only on the files in and below the film's directory.
std::vector<int> list_appended_file_indexes(const ReleaseFiles& files, const ReleaseFile& film);

/// Returns the subtitle files that belong to `film`, in the order of their paths, then their fonts, its poster, and the
/// audio files among `appended_file_indexes`.
std::vector<Sidecar> find_sidecars(const ReleaseFiles& files, const ReleaseFile& film,
                                   const std::vector<int>& appended_file_indexes = {});

/// Returns the index of the image in or above the film's directory that is named like a poster, or else like the film.
std::optional<int> find_poster_file(const ReleaseFiles& files, const ReleaseFile& film);

}  // namespace playhead
