#pragma once

#include "catalogue/film_entry.hpp"
#include "store/source_store.hpp"

// What a holder stores beside each copy, and the rule that decides from it alone whether the copy may be purged.
// Nothing here does I/O. See journal/source-store.md.
namespace playhead {

struct Manifest {
  /// The join of all entries of the film that the holder has seen.
  FilmEntry entry;
  /// The holder's running time since the latest release or removal that has withdrawn the copy's pins.
  Duration trash_time{};
  /// The library has had the whole source, so a shortage of space does not demote the copy.
  bool was_whole = false;
  /// The library has given up a source that has never been whole.
  bool is_demoted = false;
  /// When this holder saw the pins withdrawn. It only orders the trash; 0 outside it.
  Timestamp withdrawn_at = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Manifest, entry, trash_time, was_whole, is_demoted, withdrawn_at)

struct CopyPins {
  /// Those of the additions that have chosen the copy's source. A later join only adds to them.
  std::set<PinId> pins;
  /// The lowest status of `pins`. Unless that is `purged`, it is `suspended` while a live addition has yet to choose
  /// its source.
  PinStatus status = PinStatus::suspended;
  /// The latest Addition::removed_at of those additions.
  Timestamp removed_at = 0;

  bool operator==(const CopyPins&) const = default;
};

/// An unidentified copy has the pins of all additions.
CopyPins list_copy_pins(const CopyKey& copy, const FilmEntry& entry);

Retention get_retention(const Manifest& manifest, PinStatus status);

}  // namespace playhead
