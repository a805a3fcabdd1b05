#pragma once

#include <filesystem>

#include "cli/api_command.hpp"

namespace playhead {

/// Uploads the films in `paths`, which are files and directories, and prints a line for each film and each skipped
/// file. Returns the command's exit code. Throws FleetError.
int import_files(const ApiCommand& command, const std::vector<std::filesystem::path>& paths);

}  // namespace playhead
