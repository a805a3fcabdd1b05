#pragma once

#include "store/disk.hpp"

namespace playhead {

/// Converts the catalogue files that an earlier release has written in `data_directory`, and returns that path. Call it
/// before anything else reads them. Each file is replaced atomically, so the next call completes an interrupted one.
std::filesystem::path convert_data_directory(Disk& disk, const std::filesystem::path& data_directory);

}  // namespace playhead
