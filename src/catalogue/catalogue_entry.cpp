#include "catalogue/catalogue_entry.hpp"

#include "catalogue/entry_commands.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

std::shared_ptr<const FilmRecord> parse_record(const Json& input) {
  auto record = std::make_shared<FilmRecord>(input.get<FilmRecord>());
  // An earlier release indexes a film without clearing the flag.
  record->is_source_undecided = record->is_source_undecided && record->state != FilmState::ready;
  try {
    validate_record(*record);
  } catch (const Error& error) {
    record->state = FilmState::failed;
    record->info = {};
    record->preparation.reset();
    record->failure = Error(ErrorCode::unsupported_media,
                            fmt::format("the film's record is invalid: {}; add its torrent again", error.what()))
                          .to_json();
  }
  return record;
}

bool has_same_info(const FilmRecord& left, const FilmRecord& right) {
  return dump_json(left.info) == dump_json(right.info);
}

/// Adds the members of `complete` that `value` lacks, at any depth.
// NOLINTNEXTLINE(misc-no-recursion): `complete` is part of a FilmRecord.
void add_missing_members(Json& value, const Json& complete) {
  if (value.is_object() && complete.is_object()) {
    for (const auto& [name, member] : complete.items()) {
      add_missing_members(*value.emplace(name, member).first, member);
    }
  } else if (value.is_array() && complete.is_array() && value.size() == complete.size()) {
    for (std::size_t index = 0; index < value.size(); ++index) {
      add_missing_members(value[index], complete[index]);
    }
  }
}

/// Returns whether `info`, as an earlier release has written it, is that of `record` without some members.
bool is_subset_of_info(Json info, const FilmRecord& record) {
  add_missing_members(info, record.info);
  return dump_json(info.get<FilmInfo>()) == dump_json(record.info);
}

/// Returns whether an earlier release may have made `received` by changing `known`, without a removal in between.
bool is_modification(const CatalogueEntry& received, const CatalogueEntry& known, bool is_info_unchanged) {
  return (known.record->is_file_undecided || !received.record->is_file_undecided) &&
         (!known.record->source || received.torrent_digest == known.torrent_digest || is_info_unchanged);
}

/// Returns whether the history of `observer` includes the latest addition of the film of `entry`.
bool has_observed_addition(const CatalogueEntry& observer, const CatalogueEntry& entry) {
  const auto observed = observer.observed_versions.find(std::to_string(entry.origin_checksum));
  return observer.origin_checksum == entry.origin_checksum ||
         (observed != observer.observed_versions.end() &&
          (entry.is_addition_assumed || entry.get_change_versions().addition <= observed->second));
}

}  // namespace

Json encode_shared_entry(const CatalogueEntry& entry) {
  return {{"record", entry.record ? Json(*entry.record) : Json()},
          {"torrent_digest", entry.torrent_digest},
          {"version", entry.version},
          {"is_local", entry.is_local},
          {"change_versions", entry.change_versions},
          {"origin_checksum", entry.origin_checksum},
          {"is_addition_assumed", entry.is_addition_assumed},
          {"observed_versions", entry.observed_versions},
          {"is_restored", entry.is_restored},
          {"pack_removal_version", entry.pack_removal_version},
          {"key_restore_version", entry.key_restore_version}};
}

// NOLINTNEXTLINE(misc-no-recursion): a superseded entry has no superseded entries.
void to_json(Json& output, const CatalogueEntry& entry) {
  output = encode_shared_entry(entry);
  output.update({{"accepted_revision", entry.accepted_revision},
                 {"is_version_derived", entry.is_version_derived},
                 {"needs_write_back", entry.needs_write_back},
                 {"superseded", entry.superseded}});
}

// NOLINTNEXTLINE(misc-no-recursion)
void from_json(const Json& input, CatalogueEntry& entry) {
  const Json& record = input.at("record");
  entry = {.record = record.is_null() ? nullptr : parse_record(record),
           .torrent_digest = input.at("torrent_digest"),
           .version = input.value("version", EntryVersion()),
           .is_local = input.at("is_local"),
           .change_versions = input.value("change_versions", Json()).get<std::optional<ChangeVersions>>(),
           .origin_checksum = input.value("origin_checksum", std::uint64_t()),
           .is_addition_assumed = input.value("is_addition_assumed", false),
           .observed_versions = input.value("observed_versions", ObservedVersions()),
           .is_restored = input.value("is_restored", false),
           .pack_removal_version = input.value("pack_removal_version", EntryVersion()),
           .key_restore_version = input.value("key_restore_version", EntryVersion()),
           .accepted_revision = input.value("accepted_revision", std::int64_t()),
           .is_version_derived = input.value("is_version_derived", false),
           .needs_write_back = input.value("needs_write_back", false),
           .superseded = input.value("superseded", std::vector<CatalogueEntry>())};
}

std::optional<CatalogueEntry> parse_catalogue_entry(const EtcdEntry& stored,
                                                    const std::optional<CatalogueEntry>& known) {
  std::optional<CatalogueEntry> entry = parse_etcd_value<CatalogueEntry>(stored);
  if (!entry || (entry->record && entry->record->id.value != stored.get_name())) {
    return std::nullopt;
  }
  entry->revision = entry->accepted_revision = stored.revision;
  if (entry->version != 0) {
    return entry;
  }
  // A snapshot of etcd preserves revisions, and every revision is lower than every version from a clock.
  entry->version = stored.revision;
  entry->is_version_derived = true;
  entry->change_versions.reset();
  entry->origin_checksum = compute_checksum(fmt::format("{}/{}", stored.revision, stored.value));
  entry->is_addition_assumed = entry->record != nullptr;
  if (!known || known->is_local || stored.revision < known->accepted_revision) {
    return entry;
  }
  entry->version = std::max(entry->version, known->version + (stored.revision == known->accepted_revision ? 0 : 1));
  if (!entry->record || !known->record) {
    return entry;
  }
  const Json written = Json::parse(stored.value).at("record");
  const bool is_info_unchanged = is_subset_of_info(written.value("info", Json::object()), *known->record);
  if (is_modification(*entry, *known, is_info_unchanged)) {
    Json members = *known->record;
    members.update(written);
    if (is_info_unchanged && entry->record->profile == known->record->profile) {
      members["info"] = known->record->info;
    }
    const auto incomplete_record = std::exchange(entry->record, parse_record(members));
    entry->needs_write_back = Json(*incomplete_record) != Json(*entry->record);
  }
  return entry;
}

bool precedes_removal(const CatalogueEntry& entry, const CatalogueEntry& other) {
  if (entry.is_addition_assumed && !other.record && entry.origin_checksum == other.origin_checksum) {
    return true;
  }
  // A removal deletes a source for good, so otherwise only a version from a clock proves that a film precedes it.
  const EntryVersion addition_version = entry.get_change_versions().addition;
  return entry.record && addition_version >= minimum_clock_version && addition_version < other.get_removal_version();
}

bool is_unobserved_by_removal(const CatalogueEntry& entry, const CatalogueEntry& removal) {
  return entry.record && !removal.record && !has_observed_addition(removal, entry);
}

bool precedes_foreign_removal(const CatalogueEntry& entry, const CatalogueEntry& other) {
  return is_unobserved_by_removal(entry, other) && precedes_removal(entry, other);
}

bool precedes_foreign_replacement(const CatalogueEntry& entry, const CatalogueEntry& other) {
  // An earlier release's write drops `observed_versions`, so a film that follows one is ordered by its versions alone.
  return other.record && has_addition_origin(other) && precedes_removal(entry, other) &&
         !has_observed_addition(other, entry);
}

void record_observation(CatalogueEntry& entry, const CatalogueEntry& other) {
  const auto record_version = [&entry](const std::string& origin, EntryVersion version) {
    EntryVersion& latest_version = entry.observed_versions[origin];
    latest_version = std::max(latest_version, version);
  };
  record_version(std::to_string(other.origin_checksum), other.version);
  for (const auto& [origin, version] : other.observed_versions) {
    record_version(origin, version);
  }
  entry.observed_versions.erase(std::to_string(entry.origin_checksum));
  // A film that stays must get its episodes, also if it is an earlier release's or the removal is another fleet's.
  if (!entry.record || entry.record->addition_version > other.pack_removal_version) {
    entry.pack_removal_version = std::max(entry.pack_removal_version, other.pack_removal_version);
  }
}

bool has_addition_origin(const CatalogueEntry& entry) {
  return std::cmp_greater_equal(entry.origin_checksum, minimum_clock_version) &&
         std::cmp_less_equal(entry.origin_checksum, entry.version);
}

std::uint64_t inherit_origin(const std::optional<CatalogueEntry>& previous, const FilmRecord& record) {
  return previous ? previous->origin_checksum : static_cast<std::uint64_t>(std::max(record.addition_version, 0L));
}

bool is_outdated(const CatalogueEntry& received, const CatalogueEntry& known) {
  // A derived version is only a lower bound, so the film may have been added again since that removal.
  if (known.is_version_derived && known.record && !received.record &&
      received.accepted_revision < known.accepted_revision) {
    return true;
  }
  if (known.is_local || precedes_removal(known, received)) {
    return false;
  }
  return precedes_removal(received, known) || ((known.record || !received.record) && received.version < known.version);
}

bool has_same_source(const CatalogueEntry& previous, const CatalogueEntry& next) {
  const FilmRecord& left = *previous.record;
  const FilmRecord& right = *next.record;
  if (left.source && right.source) {
    return left.source == right.source;
  }
  if (left.state == FilmState::ready && right.state == FilmState::ready) {
    return left.get_source_tag() == right.get_source_tag() &&
           (previous.torrent_digest == next.torrent_digest ||
            (!previous.is_local && !is_removed_since(previous, next) &&
             (left.profile != right.profile || has_same_info(left, right))));
  }
  return left.addition_version == right.addition_version && (left.is_file_undecided || !right.is_file_undecided);
}

bool is_removed_since(const CatalogueEntry& previous, const CatalogueEntry& next) {
  return !next.record ||
         (!previous.is_local && next.record->removal_version > std::max(previous.get_change_versions().addition, 0L));
}

}  // namespace playhead
