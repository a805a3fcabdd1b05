#pragma once

#include "media/media_index.hpp"
#include "media/scan_result.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// Reads all of `source` in bounded memory, and checks `index`, which build_media_index() has made with `corrections`.
/// The result has the same corrections unless further ones change the index. In that case it checks the new index too.
/// Throws like build_media_index().
ScanResult scan_source(SourceReader& source, const MediaIndex& index, const std::string& corrections);

}  // namespace playhead
