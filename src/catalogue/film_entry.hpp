#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/register.hpp"

// What the catalogue stores for one film id, as a state-based CRDT. Nothing here does I/O.
//
// A command creates a random id or marks exactly the ids that it has read, so no order of merges undoes it or extends
// it. Timestamps select what is shown, never what is deleted. See journal/catalogue-join.md.
namespace playhead {

/// "<addition id>/<key in Addition::pins>".
using PinId = StrongType<struct PinIdTag, std::string>;

/// What a holder may do with a copy, in ascending order of permission.
enum class PinStatus {
  live,
  /// The entry lacks the pin, or only a release without pins has removed the film. The copy stays.
  suspended,
  /// An operator of another fleet has removed or released the film. The copy stays for the whole retention period.
  withdrawn_elsewhere,
  /// An operator of this fleet has, so the copy may also give way to a new film.
  withdrawn,
  /// An operator of this fleet has waived the retention period.
  purged,
};

/// The state of a request or a pin. A command only raises `status`.
struct Mark {
  PinStatus status = PinStatus::live;
  /// Orders the `live` and `suspended` states that are converted from a release without pins; otherwise 0.
  Timestamp converted_version = 0;

  void join(const Mark& other);
};

struct Pin {
  Mark release;
  /// `keep` has created the pin, so it overrides `source.keep`.
  bool is_explicit = false;

  void join(const Pin& other);
};

/// The members of FilmRecord that indexing and moves write, for one choice of files.
struct SourceIndex {
  /// The earliest choice is the film's.
  Timestamp chosen_at = 0;
  Register<Json> members;

  void join(const SourceIndex& other);
};

/// One life of a film id, from an `add` that found no film.
struct Addition {
  Timestamp added_at = 0;
  Timestamp removed_at = 0;
  /// The number of changes of fleet since an operator last added, removed or undeleted it.
  int import_count = 0;
  /// The indexing of its magnet link adds no further episode.
  bool are_episodes_removed = false;
  /// One for each `add` and `undelete`. The addition is live while one of them is.
  std::map<std::string, Mark> requests;
  std::map<std::string, Pin> pins;
  /// By digest in the TorrentStore; false once a later torrent includes it.
  std::map<std::string, Register<bool>> torrents;
  /// By a digest of the choice of files. The key is empty while the files are undecided.
  std::map<std::string, SourceIndex> indexes;
  /// The other members of FilmRecord, in groups that are written together. See `record_groups`.
  std::map<std::string, Register<Json>> groups;

  /// Returns the lowest status of the requests.
  PinStatus get_status() const;
  bool is_live() const { return get_status() == PinStatus::live; }
  /// Returns their digests, the latest first.
  std::vector<std::string> list_current_torrents() const;
  Timestamp get_latest_timestamp() const;
  void join(const Addition& other);
};

struct FilmEntry {
  /// The ids below mean something only in this fleet.
  std::string fleet_id;
  std::map<std::string, Addition> additions;

  /// Returns the addition that viewers see, or null: the earliest live one among those with the fewest imports. An
  /// imported addition is hidden by a removed one of this fleet.
  const Addition* find_current_addition() const;
  Addition* find_current_addition();
  /// Returns the addition that `undelete` would make current, or null.
  const Addition* find_restorable_addition() const;
  Timestamp get_latest_timestamp() const;
};

void to_json(Json& output, const FilmEntry& entry);
void from_json(const Json& input, FilmEntry& entry);

/// Returns whether `fleet_id` has the format of FilmCatalogue::choose_fleet_id()'s random ids. Only such a fleet can
/// be the result of a loss of etcd's data.
bool is_generated_fleet_id(std::string_view fleet_id);

/// The only merge of entries. Throws std::logic_error unless both have the same `fleet_id`; see import_entry().
FilmEntry join_entries(FilmEntry left, const FilmEntry& right);

/// Returns `entry` with ids of `fleet_id`, which no addition of that fleet has. So its tombstones name none of those.
/// An entry of that fleet is returned unchanged.
FilmEntry import_entry(FilmEntry entry, const std::string& fleet_id);

/// Returns the unreleased pins of the current addition. A holder syncs them before its copy counts as kept.
std::set<PinId> list_live_pins(const FilmEntry& entry);
/// Returns the lowest status of `pins`, or `suspended` if there are none.
PinStatus get_pin_status(const FilmEntry& entry, const std::set<PinId>& pins);

}  // namespace playhead
