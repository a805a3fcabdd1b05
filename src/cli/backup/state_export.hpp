#pragma once

#include "catalogue/catalogue.hpp"
#include "cli/backup/list_export.hpp"
#include "cli/transfer/fleet_client.hpp"

namespace playhead {

struct ExportReporters {
  /// Receives what the fleet cannot supply.
  std::function<void(const std::string&)> report_failure;
  DamageReporter report_list_damage;
};

struct ExportedState {
  /// The films of which the backup has a record, and the fleet has no record or no metainfo.
  std::set<std::string> unreadable_films;
  /// By film, the entries that remove a film of the previous backup. The catalogue has yet to get them.
  std::map<std::string, Json> removals;
};

/// Joins the fleet's catalogue, revocations and members' state into the backup's, by the fleet's own merge rules. So
/// nothing is replaced by something older.
///
/// A fleet forgets neither a film, even a removed one, nor a member's revocation. So one that lacks any has lost its
/// data or is another fleet, and is refused with ErrorCode::conflict before anything is replaced.
ExportedState export_fleet_state(const FleetClient& client, const BackupDirectory& directory,
                                 const ExportReporters& reporters);

/// Call it once the files are copied, because a new film may have taken the place of a removed one.
void commit_removals(const BackupDirectory& directory, const ExportedState& state);

bool is_missing_film_error(const Error& error, const FilmId& film);
/// Returns the image of `record.poster_digest`, or nothing if no reachable host has it. Throws if the film is removed.
Bytes fetch_poster(const FleetClient& client, const FilmRecord& record);

}  // namespace playhead
