#include "store/file_names.hpp"

#include <algorithm>
#include <climits>

#include "core/error.hpp"

namespace playhead {

std::string check_file_name(const std::string& name) {
  if (name.empty() || name.size() > NAME_MAX || name == "." || name == ".." || name.find('/') != std::string::npos ||
      name.find('\0') != std::string::npos) {
    throw Error(ErrorCode::bad_request, fmt::format("{} is not a valid name in a storage key", dump_json(name)));
  }
  return name;
}

std::vector<std::string> list_file_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    names.push_back(entry.path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory) {
    throw std::system_error(error, "cannot list " + directory.string());
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> try_list_file_names(const std::filesystem::path& directory, std::vector<std::string>& errors) {
  try {
    return list_file_names(directory);
  } catch (const std::system_error& error) {
    errors.push_back(fmt::format("{}: {}", directory.string(), error.code().message()));
  }
  return {};
}

}  // namespace playhead
