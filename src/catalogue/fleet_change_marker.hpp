#pragma once

#include "cluster/state_files.hpp"

// An operator deletes the `hosts` file to move a data directory to another fleet. The host soon writes that file again,
// so a marker file records the deletion until the catalogue has been compared with etcd's. These functions block.
namespace playhead {

/// Writes the marker if `is_hosts_file_deleted`. Returns whether that is true, or the marker exists.
bool update_fleet_change_marker(const StateFiles& files, bool is_hosts_file_deleted);
void remove_fleet_change_marker(const StateFiles& files);

}  // namespace playhead
