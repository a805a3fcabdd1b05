#pragma once

#include "catalogue/film_entry.hpp"

// The projection of a FilmEntry to a FilmRecord, and the commands that change an entry. Nothing here does I/O.
namespace playhead {

/// What makes one command unique.
struct CommandId {
  /// Random. It names the addition, request or pin that the command creates.
  std::string token;
  /// Later than FilmEntry::get_latest_timestamp().
  Timestamp timestamp = 0;
};

/// Throws an Error that names the invalid member.
void validate_record(const FilmRecord& record);

/// Returns the film that viewers see, or null if there is none. A record that fails validate_record() is returned in
/// state `failed`, so that no code acts on its values.
std::shared_ptr<const FilmRecord> derive_record(const FilmId& film, const FilmEntry& entry);
/// The same for any addition, also a removed one.
FilmRecord derive_record(const FilmId& film, const Addition& addition);

/// Returns that record's `source`, at a small part of the cost.
std::optional<SourceChoice> find_source_choice(const Addition& addition);

/// Returns an addition with the members of `record`, and no request, pin or torrent.
Addition make_addition(const FilmRecord& record, Timestamp timestamp);
/// Makes `digest` the addition's torrent, in place of those of `included_digests`.
void set_torrent(Addition& addition, const std::string& digest, const std::vector<std::string>& included_digests,
                 Timestamp timestamp);

/// Adds a request to the current addition, or else creates an addition of `record`. Returns that addition.
Addition& apply_addition(FilmEntry& entry, const FilmRecord& record, const CommandId& command);
/// Stores what `next` changes in the current record. FilmRecord::set_keep() creates a pin, or releases all.
void apply_modification(FilmEntry& entry, const FilmRecord& next, const CommandId& command);
/// Withdraws every request that `entry` has. `status` is `withdrawn` or `purged`. The entry keeps the choice of files
/// and drops FilmRecord::info, because the film's index is deleted with its segments.
void apply_removal(FilmEntry& entry, PinStatus status, const CommandId& command);
/// Gives FilmEntry::find_restorable_addition(), which must exist, a new request and a new pin.
void apply_undeletion(FilmEntry& entry, const CommandId& command);

/// Waives the retention period of every released pin.
void apply_pin_purge(FilmEntry& entry);
/// Gives the current addition of an imported entry a request and a pin of this fleet, so that no later import of the
/// other fleet's commands withdraws it.
void apply_adoption(FilmEntry& entry, const CommandId& command);

/// Returns whether `addition`, which may be null, is an upload that has never been kept, and so never been confirmed.
bool is_unfinished_upload(const Addition* addition);
/// Returns whether the film is removed, and has only ever been an unfinished upload. `playhead add` removes those, so
/// that is no operator's decision against the film.
bool is_abandoned_upload(const FilmEntry& entry);

/// Joins the entry of an export into `entry`. One of another fleet is ignored unless the two share an addition, because
/// it says nothing about a film for which this fleet has a history of its own.
FilmEntry join_exported_entry(FilmEntry entry, const FilmEntry& exported);
/// The same, but a fleet without a history of the film adopts another fleet's. An abandoned upload is no history.
void apply_restoration(FilmEntry& entry, const FilmEntry& exported, const CommandId& command);

}  // namespace playhead
