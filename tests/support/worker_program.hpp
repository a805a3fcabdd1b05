#pragma once

#include <filesystem>

namespace playhead {

/// Returns the path of this build's playhead-worker.
std::filesystem::path get_worker_program();

}  // namespace playhead
