#pragma once

#include <cstdint>
#include <cstdio>
#include <string>
#include <vector>

#include "core/format_bytes.hpp"
#include "core/time.hpp"

namespace playhead {

/// Makes users' text safe for a terminal by replacing its control characters with spaces.
std::string remove_control_characters(const std::string& text);

using Table = std::vector<std::vector<std::string>>;

/// Prints aligned columns. Only the last column may hold text other than ASCII.
void print_table(const Table& rows, std::FILE* output = stdout);

std::string format_duration(Duration duration);
std::string format_progress_bar(std::int64_t done_count, std::int64_t total_count);

}  // namespace playhead
