#include "catalogue/fleet_change_marker.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr auto marker_name = "catalogue/fleet-change";

}  // namespace

bool update_fleet_change_marker(const StateFiles& files, bool is_hosts_file_deleted) {
  if (!is_hosts_file_deleted) {
    return files.read_file(marker_name).has_value();
  }
  try {
    files.write_json(marker_name, true);
  } catch (const std::exception& exception) {
    // A host also starts on a full or read-only disk.
    log_warning("catalogue_snapshot_failed", {{"reason", exception.what()}});
  }
  return true;
}

void remove_fleet_change_marker(const StateFiles& files) { files.remove_file(marker_name); }

}  // namespace playhead
