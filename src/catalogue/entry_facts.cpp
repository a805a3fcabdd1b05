#include "catalogue/entry_facts.hpp"

#include <ranges>

#include "catalogue/entry_commands.hpp"

namespace playhead {

EntryFacts::EntryFacts(const Key& key) {
  const FilmId film(key.first);
  const std::string text = key.second.get();
  const FilmEntry entry = parse_entry(text);
  for (const Addition& addition : std::views::values(entry.additions)) {
    if (&addition != entry.find_current_addition()) {
      // It throws if a member has the wrong type.
      derive_record(film, addition);
    }
  }
  if (const std::shared_ptr<const FilmRecord> record = derive_record(film, entry)) {
    summary = static_cast<const FilmSummary&>(*record);
  }
  fleet_id = entry.fleet_id;
  latest_timestamp = entry.get_latest_timestamp();
  is_canonical = dump_json(entry) == text;
}

}  // namespace playhead
