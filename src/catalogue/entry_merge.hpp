#pragma once

#include "catalogue/catalogue_entry.hpp"

// After etcd has lost history, a host can modify an entry that others know to be outdated. Its write has the later
// version but lacks their changes, so hosts compare the two entries part by part.
namespace playhead {

/// Sets the `change_versions` of `next`, which replaces `previous`, unless it has them. `is_addition` says that an
/// operator has added the film again.
void record_changes(const std::optional<CatalogueEntry>& previous, CatalogueEntry& next, bool is_addition);

/// Returns `known` as a second addition of the film of `received`, without the removal between them; see
/// precedes_foreign_replacement().
CatalogueEntry discard_foreign_removal(CatalogueEntry known, const CatalogueEntry& received);

/// Returns `received` with each part that `known` has changed later. If there is one, the result has a higher version
/// and `needs_write_back`.
CatalogueEntry merge_entries(CatalogueEntry received, const CatalogueEntry& known);

}  // namespace playhead
