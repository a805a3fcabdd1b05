#pragma once

#include "media/media_index.hpp"
#include "media/scan_result.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// Reads all of `source` in bounded memory, and returns the corrections that its sampled index needs. Each is checked
/// against the file, and none loses picture, sound or a track. `index` has been made with `corrections`, which the
/// result repeats literally if it agrees with them; only those of the audio files are not found anew. Throws like
/// build_media_index().
ScanResult scan_source(SourceReader& source, const MediaIndex& index, const std::string& corrections);

}  // namespace playhead
