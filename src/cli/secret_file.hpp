#pragma once

#include <filesystem>

#include "net/secrets.hpp"

namespace playhead {

/// Writes a random secret with mode 0600 unless `path` exists. Hosts that do so concurrently agree on one secret.
void create_secret_file(const std::filesystem::path& path);

/// Reads one secret from each line that is not blank. Throws ErrorCode::bad_request if there is none or one is short.
Secrets read_secret_file(const std::filesystem::path& path);

}  // namespace playhead
