#pragma once

#include "cli/backup/backup_directory.hpp"
#include "cli/transfer/fleet_client.hpp"

namespace playhead {

using FailureReporter = std::function<void(const std::string&)>;

/// Replaces the backup's catalogue, revocations and members' state. The last two keep what the fleet lacks of the
/// previous ones. Returns the fleet's messages about the films whose torrents it has lost.
///
/// A fleet forgets neither a film, even a removed one, nor a member's revocation. So one that lacks any has lost its
/// data or is another fleet, and is refused with ErrorCode::conflict before anything is replaced.
std::string export_fleet_state(const FleetClient& client, const BackupDirectory& directory,
                               const FailureReporter& report_failure);

}  // namespace playhead
