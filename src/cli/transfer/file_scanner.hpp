#pragma once

#include <map>

#include "import/upload_plan.hpp"

namespace playhead {

struct ScannedFiles {
  /// With absolute paths.
  ReleaseFiles files;
  std::vector<Selection> selections;
  /// The selected files and directories that cannot be read, each with the cause.
  std::vector<std::pair<std::filesystem::path, std::string>> failures;
  /// Those of `files` that are only nearby and cannot be read, each with the cause. They matter if a film has them.
  std::map<std::filesystem::path, std::string> unreadable;
  /// The selected entries that are neither, or are a system's own, each with the reason.
  std::vector<std::pair<std::filesystem::path, std::string>> ignored;
};

/// Lists each of `paths` with all that is below it, and the files nearby that may accompany a film. It follows symbolic
/// links, and enters no directory twice.
ScannedFiles scan_files(const std::vector<std::filesystem::path>& paths);

}  // namespace playhead
