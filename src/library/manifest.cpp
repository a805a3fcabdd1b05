#include "library/manifest.hpp"

#include <ranges>

namespace playhead {
namespace {

bool is_undecided(const SourceIndex& index) {
  const Json& members = index.members.value;
  return !members.contains("source") &&
         (members.value("is_file_undecided", false) || members.value("is_source_undecided", false));
}

bool has_source(const Addition& addition, const CopyKey& copy) {
  return std::ranges::any_of(std::views::values(addition.indexes), [&copy](const SourceIndex& index) {
    const auto source = index.members.value.value("source", std::optional<SourceChoice>());
    // Only its torrent names the source of a film that an earlier release has indexed.
    return source ? make_source_id(copy.film, source->file_index, source->appended_file_indexes) == copy.source
                  : !is_undecided(index);
  });
}

}  // namespace

CopyPins list_copy_pins(const CopyKey& copy, const FilmEntry& entry) {
  CopyPins result;
  bool may_be_chosen = false;
  for (const auto& [id, addition] : entry.additions) {
    if (copy.source.value.empty() || has_source(addition, copy)) {
      result.removed_at = std::max(result.removed_at, addition.removed_at);
      for (const std::string& key : std::views::keys(addition.pins)) {
        result.pins.emplace(fmt::format("{}/{}", id, key));
      }
    } else if (addition.is_live() && std::ranges::all_of(std::views::values(addition.indexes), is_undecided)) {
      may_be_chosen = true;
    }
  }
  result.status = get_pin_status(entry, result.pins);
  if (may_be_chosen && result.status != PinStatus::purged) {
    result.status = std::min(result.status, PinStatus::suspended);
  }
  return result;
}

Retention get_retention(const Manifest& manifest, PinStatus status) {
  if (manifest.is_demoted) {
    return Retention::cached;
  }
  if (status <= PinStatus::suspended) {
    return Retention::pinned;
  }
  return status == PinStatus::withdrawn_elsewhere ? Retention::trash : Retention::reclaimable_trash;
}

}  // namespace playhead
