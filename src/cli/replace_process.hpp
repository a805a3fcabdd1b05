#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include <unistd.h>

#include "core/error.hpp"

namespace playhead {

/// Executes the program `arguments[0]` in this process. Throws std::system_error.
[[noreturn]] inline void replace_process(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  ::execv(pointers.front(), pointers.data());
  throw_errno("cannot run " + arguments.front());
}

}  // namespace playhead
