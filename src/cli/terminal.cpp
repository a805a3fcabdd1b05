#include "cli/terminal.hpp"

#include <map>
#include <regex>

#include <fmt/chrono.h>

namespace playhead {

std::string remove_control_characters(const std::string& text) {
  // The second alternative is U+0080 to U+009F in UTF-8.
  static const std::regex control_character("[[:cntrl:]]|\xC2[\x80-\x9F]");
  return std::regex_replace(text, control_character, " ");
}

void print_table(const Table& rows, std::FILE* output) {
  std::map<std::size_t, std::size_t> widths;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size() + 2);
    }
  }
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      fmt::print(output, "{:<{}}", remove_control_characters(row[column]), widths[column]);
    }
    fmt::print(output, "\n");
  }
}

std::string format_duration(Duration duration) {
  return fmt::format("{:%T}", std::chrono::round<std::chrono::seconds>(duration));
}

std::string format_progress_bar(std::int64_t done_count, std::int64_t total_count) {
  constexpr std::int64_t width = 40;
  const std::string filled(width * done_count / std::max<std::int64_t>(total_count, 1), '#');
  return fmt::format("[{:.<{}}] {} of {}", filled, width, done_count, total_count);
}

}  // namespace playhead
