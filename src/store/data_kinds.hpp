#pragma once

#include <array>
#include <optional>
#include <string_view>

namespace playhead {

/// What a host's data directory can have that the fleet needs. A retirement ends only when Handover has found each kind
/// safe on other hosts, and it does not compile without a rule for each.
enum class DataKind {
  /// The copies that the library pins: kept films, partial downloads, and those that never expire.
  film_copies,
  trash_copies,
  torrents,
  posters,
  segments,
  member_shards,
  /// This host's registration, and the entries of the replicated maps, as far as etcd lacks them.
  shared_entries,
};
inline constexpr std::size_t data_kind_count = static_cast<std::size_t>(DataKind::shared_entries) + 1;

struct DataDirectoryEntry {
  std::string_view name;
  /// Absent for what matters only to this host, or can be fetched again.
  std::optional<DataKind> kind;
};

/// Every top-level entry of a data directory. A retirement logs `unknown_data_not_handed_over` for any other.
inline constexpr auto data_directory_entries = std::to_array<DataDirectoryEntry>({
    {"source-replicas", DataKind::film_copies},
    {"source-replicas", DataKind::trash_copies},
    {"torrents", DataKind::torrents},
    {"posters", DataKind::posters},
    {"segments", DataKind::segments},
    {"members", DataKind::member_shards},
    {"catalogue", DataKind::shared_entries},
    {"closed-viewings"},
    {"disk-check"},
    {"encoder-slots"},
    {"fleet-id"},
    {"hosts"},
    {"latency-probe"},
    {"link-progress"},
    {"played-links"},
    {"purge-reserve"},
    {"removal-reserve"},
    {"remux-slots"},
    {"reservations"},
    {"restore-marker"},
    {"secret"},
    {"source"},
});

}  // namespace playhead
