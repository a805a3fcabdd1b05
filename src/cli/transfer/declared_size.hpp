#pragma once

#include "cli/transfer/local_file.hpp"

namespace playhead {

/// Returns the size that the top-level headers of a Matroska, MP4 or AVI file declare, which exceeds the file's if that
/// is truncated. So does the result for an MPEG-TS file that ends within a packet, and for no other file.
/// web/src/pages/operator/declared_size.ts does the same in a browser.
std::int64_t read_declared_size(const LocalFile& file);

}  // namespace playhead
