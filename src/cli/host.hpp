#pragma once

#include "cli/config.hpp"

namespace playhead {

/// Runs a host in all four roles until SIGTERM or SIGINT has drained it. A second signal ends it at once, and SIGHUP
/// reads the secret file again. A host whose installed worker has been upgraded drains and executes its program again.
void run_host(const Config& config);

}  // namespace playhead
