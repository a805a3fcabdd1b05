#pragma once

#include "core/bytes.hpp"

namespace playhead {

/// Returns the samples of consecutive fMP4 fragments of `source_rendition` as one fragment, with the same presentation
/// times and with decoding times that are never later than those. The fragments must be a whole keyframe interval. At
/// the film's start, the decoding times are negative, which only libavformat is known to accept.
///
/// Throws ErrorCode::source_damaged if `fragments` is malformed.
Bytes remove_negative_offsets(std::string_view fragments);

}  // namespace playhead
