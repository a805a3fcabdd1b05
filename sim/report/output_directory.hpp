#pragma once

#include <filesystem>
#include <vector>

#include "core/interval_set.hpp"

// The commands that work on the output directories of runs. Each prints its figures and returns whether there was no
// violation.
namespace playhead::sim {

/// Checks history.jsonl and writes summary.json, waits.json and report.html.
bool check_output_directory(const std::filesystem::path& directory);

/// Checks the requests in the history.jsonl of one part of a split run, and writes digest.jsonl.
bool check_part_directory(const std::filesystem::path& directory);

/// Merges the digests of all parts of a split run into a history in `output_directory`, and checks that.
bool merge_parts(const std::vector<std::filesystem::path>& part_directories,
                 const std::filesystem::path& output_directory);

/// Prints the percentiles of the waits that began within `period_s` in any of the checked runs.
bool pool_runs(const std::vector<std::filesystem::path>& directories, Interval<double> period_s, bool prints_json);

}  // namespace playhead::sim
