#include "catalogue/film_entry.hpp"

#include <ranges>
#include <utility>

#include "core/hash.hpp"

namespace playhead {
namespace {

/// An empty register of Addition::groups, which import_entry() writes at the `removed_at` of a purged addition. It
/// records the purge without authorizing a holder to delete its copy.
constexpr auto imported_purge_group = "imported_purge";

bool is_purged(const Addition& addition) {
  const auto purge = addition.groups.find(imported_purge_group);
  return addition.get_status() == PinStatus::purged ||
         (addition.get_status() > PinStatus::suspended && purge != addition.groups.end() &&
          purge->second.written_at >= addition.removed_at);
}

/// The join of a request's `withdrawn_elsewhere` with a lower status. It outranks every converted state, and its
/// version is exact as a JSON number.
constexpr Mark conflicting_request{PinStatus::suspended, (Timestamp{1} << 53) - 1};

/// The hosts of one fleet order a converted request by its version, so it does not count.
bool has_unconverted_live_request(const Addition& addition) {
  return std::ranges::any_of(std::views::values(addition.requests), [](const Mark& request) {
    return request.status == PinStatus::live && request.converted_version == 0;
  });
}

PinStatus get_status_of_pin(const FilmEntry& entry, const PinId& pin) {
  const std::size_t separator = pin.value.find('/');
  const auto addition = entry.additions.find(pin.value.substr(0, separator));
  const std::string key = pin.value.substr(separator + 1);
  if (addition == entry.additions.end() || !addition->second.pins.contains(key)) {
    return PinStatus::suspended;
  }
  const PinStatus release = addition->second.pins.at(key).release.status;
  // A release without pins has given the chunks of a released film to its cache.
  return std::max(release == PinStatus::suspended ? PinStatus::withdrawn_elsewhere : release,
                  addition->second.get_status());
}

}  // namespace

// NOLINTBEGIN(misc-use-internal-linkage): argument-dependent lookup must find them.
void to_json(Json& output, const Mark& mark) { output = {mark.status, mark.converted_version}; }
void from_json(const Json& input, Mark& mark) {
  mark = {static_cast<PinStatus>(input.at(0).get<int>()), input.at(1)};
  if (mark.status < PinStatus::live || mark.status > PinStatus::purged) {
    throw Json::out_of_range::create(406, "the status of a request or pin must be 0 to 4", &input);
  }
}
// NOLINTEND(misc-use-internal-linkage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pin, release, is_explicit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceIndex, chosen_at, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Addition, added_at, removed_at, import_count, are_episodes_removed, requests, pins,
                                   torrents, indexes, groups)

void to_json(Json& output, const FilmEntry& entry) {
  output = {{"fleet_id", entry.fleet_id}, {"additions", entry.additions}};
}

void from_json(const Json& input, FilmEntry& entry) {
  input.at("fleet_id").get_to(entry.fleet_id);
  input.at("additions").get_to(entry.additions);
}

void Mark::join(const Mark& other) {
  // Another fleet's removal may hide a film that this fleet has seen live, but must not let its copies expire.
  if (status != other.status && std::max(status, other.status) == PinStatus::withdrawn_elsewhere) {
    *this = conflicting_request;
    return;
  }
  // A command outranks every converted state. Of two converted states with one version, the live one wins.
  const auto get_rank = [](const Mark& mark) {
    return std::tuple(std::max(mark.status, PinStatus::suspended), mark.converted_version,
                      mark.status == PinStatus::live);
  };
  *this = std::ranges::max(*this, other, {}, get_rank);
}

void Pin::join(const Pin& other) {
  // Another fleet's release ranks below every other state, so it ends no pin that this fleet has seen live.
  if (release.status == other.release.status ||
      std::max(release.status, other.release.status) != PinStatus::withdrawn_elsewhere) {
    release.join(other.release);
  } else if (release.status == PinStatus::withdrawn_elsewhere) {
    release = other.release;
  }
  is_explicit = is_explicit || other.is_explicit;
}

void SourceIndex::join(const SourceIndex& other) {
  chosen_at = std::min(chosen_at, other.chosen_at);
  members.join(other.members);
}

PinStatus Addition::get_status() const {
  return requests.empty() ? PinStatus::suspended
                          : std::ranges::min(requests | std::views::values | std::views::transform(&Mark::status));
}

std::vector<std::string> Addition::list_current_torrents() const {
  std::vector<std::string> digests;
  for (const auto& [digest, is_current] : torrents) {
    if (is_current.value) {
      digests.push_back(digest);
    }
  }
  std::ranges::sort(digests, std::greater(),
                    [&](const std::string& digest) { return std::tie(torrents.at(digest).written_at, digest); });
  return digests;
}

Timestamp Addition::get_latest_timestamp() const {
  Timestamp latest = std::max(added_at, removed_at);
  for (const auto& is_current : std::views::values(torrents)) {
    latest = std::max(latest, is_current.written_at);
  }
  for (const SourceIndex& index : std::views::values(indexes)) {
    latest = std::max(latest, index.members.written_at);
  }
  for (const auto& group : std::views::values(groups)) {
    latest = std::max(latest, group.written_at);
  }
  return latest;
}

void Addition::join(const Addition& other) {
  added_at = std::max(added_at, other.added_at);
  removed_at = std::max(removed_at, other.removed_at);
  import_count = std::min(import_count, other.import_count);
  are_episodes_removed = are_episodes_removed || other.are_episodes_removed;
  join_maps(requests, other.requests);
  join_maps(pins, other.pins);
  join_maps(torrents, other.torrents);
  join_maps(indexes, other.indexes);
  join_maps(groups, other.groups);
}

const Addition* FilmEntry::find_current_addition() const {
  const Addition* current = nullptr;
  bool has_native_addition = false;
  // Equal times mean one addition that has come through different fleets.
  const auto get_rank = [](const Addition& addition) {
    return std::tuple(addition.import_count, addition.added_at, -addition.get_latest_timestamp());
  };
  for (const Addition& addition : std::views::values(additions)) {
    has_native_addition = has_native_addition || addition.import_count == 0;
    if (addition.is_live() && (current == nullptr || get_rank(addition) < get_rank(*current))) {
      current = &addition;
    }
  }
  return current != nullptr && current->import_count > 0 && has_native_addition ? nullptr : current;
}

Addition* FilmEntry::find_current_addition() {
  return const_cast<Addition*>(std::as_const(*this).find_current_addition());  // NOLINT(*-const-cast)
}

const Addition* FilmEntry::find_restorable_addition() const {
  const Addition* latest = nullptr;
  const auto get_rank = [](const Addition& addition) {
    return std::tuple(addition.removed_at, -addition.import_count, -addition.added_at);
  };
  for (const Addition& addition : std::views::values(additions)) {
    if (!is_purged(addition) && !addition.indexes.empty() &&
        (latest == nullptr || get_rank(addition) > get_rank(*latest))) {
      latest = &addition;
    }
  }
  return latest;
}

Timestamp FilmEntry::get_latest_timestamp() const {
  Timestamp latest = 0;
  for (const Addition& addition : std::views::values(additions)) {
    latest = std::max(latest, addition.get_latest_timestamp());
  }
  return latest;
}

bool is_generated_fleet_id(std::string_view fleet_id) {
  return fleet_id.size() == 16 && fleet_id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

FilmEntry join_entries(FilmEntry left, const FilmEntry& right) {
  if (left.fleet_id != right.fleet_id) {
    throw std::logic_error(fmt::format("cannot join entries of the fleets {} and {}", left.fleet_id, right.fleet_id));
  }
  join_maps(left.additions, right.additions);
  return left;
}

FilmEntry import_entry(FilmEntry entry, const std::string& fleet_id) {
  if (entry.fleet_id == fleet_id) {
    return entry;
  }
  const auto demote = [](Mark& mark) { mark.status = std::min(mark.status, PinStatus::withdrawn_elsewhere); };
  FilmEntry imported{fleet_id};
  for (auto& [id, addition] : entry.additions) {
    ++addition.import_count;
    if (addition.get_status() == PinStatus::purged) {
      addition.groups[imported_purge_group] = {addition.removed_at, Json::object()};
    }
    std::ranges::for_each(std::views::values(addition.requests), demote);
    std::ranges::for_each(std::views::values(addition.pins), demote, &Pin::release);
    const std::string imported_id =
        encode_hex(compute_sha256(dump_json(Json{entry.fleet_id, fleet_id, id})).substr(0, 8));
    if (!is_generated_fleet_id(fleet_id) && has_unconverted_live_request(addition)) {
      // Every host derives the same request, and no removal of the previous fleet names it.
      addition.requests.try_emplace(imported_id);
    }
    imported.additions[imported_id] = std::move(addition);
  }
  return imported;
}

std::set<PinId> list_live_pins(const FilmEntry& entry) {
  std::set<PinId> pins;
  const Addition* current = entry.find_current_addition();
  for (const auto& [id, addition] : entry.additions) {
    for (const auto& [key, pin] : addition.pins) {
      if (&addition == current && pin.release.status == PinStatus::live) {
        pins.emplace(fmt::format("{}/{}", id, key));
      }
    }
  }
  return pins;
}

PinStatus get_pin_status(const FilmEntry& entry, const std::set<PinId>& pins) {
  return pins.empty()
             ? PinStatus::suspended
             : std::ranges::min(pins | std::views::transform(std::bind_front(get_status_of_pin, std::cref(entry))));
}

}  // namespace playhead
