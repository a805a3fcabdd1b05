#pragma once

#include "media/media_index.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// Indexes `source`, reading as little of it as possible. The result does not depend on how reads are split.
/// `corrections` is ScanResult::corrections.
/// Throws ErrorCode::unsupported_media with the cause, or the exception that `source` threw.
MediaIndex build_media_index(SourceReader& source, const std::string& corrections = "");

}  // namespace playhead
