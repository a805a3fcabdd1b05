#include "support/worker_program.hpp"

namespace playhead {

std::filesystem::path get_worker_program() { return PLAYHEAD_BINARY_DIRECTORY "/playhead-worker"; }

}  // namespace playhead
