#pragma once

#include <filesystem>

#include "sim/check/wait.hpp"

namespace playhead::sim {

struct CheckResult {
  Json summary;
  /// The slowest first.
  std::vector<Wait> waits;
};

/// Judges a whole run's history against the promises and computes its figures. Throws ErrorCode::bad_request if the
/// history is truncated, has another version or lacks a part.
CheckResult check_history(const std::filesystem::path& history_path);

/// Judges the requests in the history of one part of a split run, and returns the result. Writes that, and the events
/// which check_history() needs from this part, to `digest_path`.
Json check_part(const std::filesystem::path& history_path, const std::filesystem::path& digest_path);

}  // namespace playhead::sim
