#include "catalogue/restore_detector.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/failure_policy.hpp"
#include "core/file.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr auto marker_name = "restore-marker";

}  // namespace

Json read_file_identity(const StateFiles& files, const std::string& name) {
  const std::filesystem::path path = files.get_path(name);
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  // The birth time is 0 on a file system that has none.
  return Json::array({status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

Json reserve_file_identity(const StateFiles& files, const std::string& name) {
  // A durable write truncates this file and renames it, which keeps its identity.
  const std::string temporary_name = name + std::string(temporary_file_extension);
  write_file(files.get_path(temporary_name), "");
  return read_file_identity(files, temporary_name);
}

RestoreDetector::RestoreDetector(StateFiles files) : files_(std::move(files)) {
  if (files_.has_file(marker_name)) {
    const std::optional<Json> identity = files_.read_json(marker_name);
    was_restored_ = !identity || *identity != read_file_identity(files_, marker_name);
  } else {
    replace_marker();
  }
}

bool RestoreDetector::replace_marker() const {
  try {
    files_.write_json(marker_name, reserve_file_identity(files_, marker_name));
    return true;
  } catch (const std::exception& error) {
    report_routine_failure("restore_marker_not_written", error);
    return false;
  }
}

}  // namespace playhead
