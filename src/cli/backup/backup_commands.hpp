#pragma once

#include "cli/api_command.hpp"

namespace playhead {

// Both take the positional argument DIRECTORY.
void back_up_fleet(const ApiCommand& command);
void restore_fleet(const ApiCommand& command);

}  // namespace playhead
