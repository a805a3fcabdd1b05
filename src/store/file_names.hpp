#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace playhead {

/// Returns `name` if it names an entry of a directory and nothing outside it; otherwise throws ErrorCode::bad_request.
std::string check_file_name(const std::string& name);

/// Returns the sorted names in `directory`; none if it is missing or no directory.
std::vector<std::string> list_file_names(const std::filesystem::path& directory);
/// Adds a message to `errors` instead of throwing.
std::vector<std::string> try_list_file_names(const std::filesystem::path& directory, std::vector<std::string>& errors);

}  // namespace playhead
