#pragma once

#include "cli/api_command.hpp"

namespace playhead {

/// Prints why peers are missing, and throws the cause if indexing fails.
void wait_until_indexed(const ApiCommand& command, const std::string& film);

}  // namespace playhead
