#pragma once

#include <boost/flyweight/key_value.hpp>

#include "catalogue/film_entry.hpp"
#include "cluster/shared_text.hpp"

namespace playhead {

/// What a replica needs to know of every entry. The FilmEntry itself would take ten times the memory of its text.
struct EntryFacts {
  /// A film's id and the text of its entry.
  using Key = std::pair<std::string, SharedText>;
  struct KeyHash {
    std::size_t operator()(const Key& key) const { return std::hash<std::string>()(key.first); }
  };

  /// Throws Json::exception if the text is no entry.
  explicit EntryFacts(const Key& key);

  std::string fleet_id;
  Timestamp latest_timestamp = 0;
  /// The text is the one that this release would write.
  bool is_canonical = false;
  /// Absent for a removed film.
  std::optional<FilmSummary> summary;
};

/// While one exists, another with the same key costs no parsing and no memory.
using SharedEntryFacts = boost::flyweight<boost::flyweights::key_value<EntryFacts::Key, EntryFacts>,
                                          boost::flyweights::hashed_factory<EntryFacts::KeyHash>>;

inline FilmEntry parse_entry(std::string_view text) { return Json::parse(text).get<FilmEntry>(); }

}  // namespace playhead
