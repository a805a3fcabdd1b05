#pragma once

#include <filesystem>

#include "core/json.hpp"

namespace playhead::sim {

/// Judges the history at `history_path` against the promises and returns its summary, with every wait in "wait_list".
Json check_history(const std::filesystem::path& history_path);

/// Checks `directory`/history.jsonl, writes summary.json and waits.json beside it and prints the main figures. Returns
/// whether there was no violation.
bool check_output_directory(const std::filesystem::path& directory);

}  // namespace playhead::sim
