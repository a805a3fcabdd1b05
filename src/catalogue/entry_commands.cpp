#include "catalogue/entry_commands.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "media/media_index.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace {

using MemberNames = std::vector<std::string_view>;

/// The members of FilmRecord that each register of Addition::groups holds. Concurrent writes to different groups both
/// take effect. The groups apply in the order of their names, so an operator's title overrides the derived one.
const std::map<std::string, MemberNames> record_groups{
    {"default_title", {"title"}},
    {"library", {"was_kept", "was_stalled", "kept_optional_files", "has_abandoned_optional_files"}},
    {"metadata", {"metadata", "poster_digest"}},
    {"operator_title", {"title", "has_custom_title"}},
    {"preparation", {"preparation", "prepared_renditions"}},
    {"torrent", {"has_pending_episodes", "pending_selections", "info_hashes", "upload_digest"}},
};
const MemberNames index_members{"state",
                                "profile",
                                "info",
                                "failure",
                                "is_file_undecided",
                                "is_source_undecided",
                                "source",
                                "previous_profile",
                                "expected_film_size",
                                "index_corrections",
                                "scanned_profile"};

void erase_default_members(Json& object, const Json& defaults) {
  for (const auto& [name, value] : defaults.items()) {
    if (object.at(name) == value) {
      object.erase(name);
    }
  }
}

/// Leaves out the members that have their default value.
Json select_members(const Json& record, const MemberNames& names) {
  static const Json defaults = FilmRecord();
  Json members = Json::object();
  for (const std::string_view name : names) {
    if (record.at(name) != defaults.at(name)) {
      members[name] = record.at(name);
    }
  }
  if (members.contains("info")) {
    // Two thirds of an entry would be the default members of its renditions.
    static const Json rendition_defaults = Rendition();
    for (const char* name : {"renditions", "alternate_audio"}) {
      for (Json& rendition : members["info"][name]) {
        erase_default_members(rendition, rendition_defaults);
      }
    }
    erase_default_members(members["info"], defaults.at("info"));
  }
  return members;
}

bool is_failure(const Json& value) {
  return value.is_object() && value.value("error", Json()).is_string() && value.value("message", Json()).is_string();
}

/// Returns the key of the earliest choice of files, or the empty key if there is none.
std::string select_source_key(const Addition& addition) {
  const auto get_rank = [](const auto& entry) { return std::pair(entry.first.empty(), entry.second.chosen_at); };
  return addition.indexes.empty() ? "" : std::ranges::min_element(addition.indexes, {}, get_rank)->first;
}

/// Throws Json::exception if they are no object.
const Json::object_t& get_index_members(const Addition& addition) {
  static const Json::object_t no_members;
  return addition.indexes.empty()
             ? no_members
             : addition.indexes.at(select_source_key(addition)).members.value.get_ref<const Json::object_t&>();
}

std::string make_source_key(const SourceChoice& source) {
  const Json files = {source.file_index, source.appended_file_indexes, source.size, source.tag};
  return fmt::format("{:016x}", compute_checksum(dump_json(files)));
}

/// Writes the groups in which `next` differs from `previous`.
void write_changes(Addition& addition, const FilmRecord& previous, const FilmRecord& next, Timestamp timestamp) {
  const Json previous_members = previous;
  const Json next_members = next;
  for (const auto& [group, names] : record_groups) {
    const bool is_operator_title = group == "operator_title";
    const bool is_other_title = next.has_custom_title ? group == "default_title" : is_operator_title;
    Json members = select_members(next_members, names);
    if (!is_other_title &&
        (members != select_members(previous_members, names) || (is_operator_title && next.title_command_count > 0))) {
      addition.groups[group] = {timestamp, std::move(members)};
    }
  }
  Json members = select_members(next_members, index_members);
  if (addition.indexes.empty() || members != select_members(previous_members, index_members)) {
    std::string key = select_source_key(addition);
    if (key.empty() && next.source) {
      key = make_source_key(*next.source);
    }
    addition.indexes.try_emplace(key, timestamp).first->second.members = {timestamp, std::move(members)};
  }
}

/// Erases the requests and pins of an `imported` export that `current` has as withdrawn_elsewhere. Their live marks
/// protect no copy, and a join with them would cancel the expiry of the trash.
void erase_outdated_marks(FilmEntry& imported, const FilmEntry& current) {
  for (auto& [id, addition] : imported.additions) {
    const auto known = current.additions.find(id);
    if (known == current.additions.end()) {
      continue;
    }
    // import_entry() has added this request. It applies only together with another live one.
    auto import_request = addition.requests.extract(id);
    for (const auto& [key, request] : known->second.requests) {
      if (request.status == PinStatus::withdrawn_elsewhere) {
        addition.requests.erase(key);
      }
    }
    for (const auto& [key, pin] : known->second.pins) {
      if (pin.release.status == PinStatus::withdrawn_elsewhere) {
        addition.pins.erase(key);
      }
    }
    if (addition.is_live()) {
      addition.requests.insert(std::move(import_request));
    }
  }
}

}  // namespace

void validate_record(const FilmRecord& record) {
  if (record.state == FilmState::ready) {
    check_file_name(record.get_track_profile().value);
    validate_film_info(record.info);
  }
  if ((record.state == FilmState::failed && !is_failure(record.failure)) ||
      (record.preparation && !record.preparation->failure.is_null() && !is_failure(record.preparation->failure))) {
    throw Error(ErrorCode::bad_request, "failure is no object with the strings error and message");
  }
}

FilmRecord derive_record(const FilmId& film, const Addition& addition) {
  const Json::object_t& index = get_index_members(addition);
  // `info` is most of an entry, so it is not copied.
  Json members = Json::object();
  for (const auto& [name, value] : index) {
    if (name != "info") {
      members[name] = value;
    }
  }
  for (const Register<Json>& group : std::views::values(addition.groups)) {
    members.update(group.value);
  }
  auto record = members.get<FilmRecord>();
  if (index.contains("info")) {
    index.at("info").get_to(record.info);
    record.info_checksum = compute_checksum(dump_json(index.at("info")));
  }
  record.id = film;
  record.addition_version = addition.added_at;
  record.keep = false;
  for (const Pin& pin : std::views::values(addition.pins)) {
    if (pin.release.status == PinStatus::live && record.keep != true) {
      record.keep = pin.is_explicit ? std::optional(true) : std::nullopt;
    }
  }
  if (record.keep == false) {
    // The owner may have recorded progress concurrently with the release.
    record.set_keep(false);
    record.keep_command_count = 0;
  }
  return record;
}

std::shared_ptr<const FilmRecord> derive_record(const FilmId& film, const FilmEntry& entry) {
  const Addition* current = entry.find_current_addition();
  if (current == nullptr) {
    return nullptr;
  }
  auto record = std::make_shared<FilmRecord>(derive_record(film, *current));
  for (const Addition& addition : std::views::values(entry.additions)) {
    record->removal_version = std::max(record->removal_version, addition.removed_at);
    // The previous fleet may be this one before a loss of etcd's data, and an `add` that had found the film would have
    // kept its title.
    if (const auto title = addition.groups.find("operator_title");
        !record->has_custom_title && addition.import_count == 1 && addition.is_live() &&
        is_generated_fleet_id(entry.fleet_id) && title != addition.groups.end() &&
        title->second.written_at < current->added_at && title->second.value.contains("title")) {
      record->title = title->second.value.at("title");
      record->has_custom_title = true;
    }
  }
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

std::optional<SourceChoice> find_source_choice(const Addition& addition) {
  const Json::object_t& index = get_index_members(addition);
  return index.contains("source") ? index.at("source").get<std::optional<SourceChoice>>() : std::nullopt;
}

Addition make_addition(const FilmRecord& record, Timestamp timestamp) {
  Addition addition{.added_at = timestamp};
  for (const std::string& group : std::views::keys(record_groups)) {
    addition.groups[group] = {timestamp, Json::object()};
  }
  write_changes(addition, {}, record, timestamp);
  return addition;
}

void set_torrent(Addition& addition, const std::string& digest, const std::vector<std::string>& included_digests,
                 Timestamp timestamp) {
  for (const std::string& included_digest : included_digests) {
    addition.torrents[included_digest] = {timestamp, false};
  }
  addition.torrents[digest] = {timestamp, true};
}

Addition& apply_addition(FilmEntry& entry, const FilmRecord& record, const CommandId& command) {
  Addition* addition = entry.find_current_addition();
  if (addition == nullptr) {
    addition = &(entry.additions[command.token] = make_addition(record, command.timestamp));
    std::erase_if(addition->groups, [](const auto& group) { return group.second.value.empty(); });
    addition->pins[command.token] = {{record.keep == false ? PinStatus::withdrawn : PinStatus::live},
                                     record.keep.has_value()};
  }
  addition->import_count = 0;
  addition->requests.try_emplace(command.token);
  return *addition;
}

void apply_modification(FilmEntry& entry, const FilmRecord& next, const CommandId& command) {
  const std::shared_ptr<const FilmRecord> previous = derive_record(next.id, entry);
  Addition& current = *entry.find_current_addition();
  write_changes(current, *previous, next, command.timestamp);
  if (!next.keep || (next.keep == previous->keep && next.keep_command_count == 0)) {
    return;
  }
  if (*next.keep) {
    // A pin ends with its addition, which a removal that has not read the pin must therefore not end.
    current.import_count = 0;
    current.requests.try_emplace(command.token);
    current.pins[command.token].is_explicit = true;
    return;
  }
  for (Addition& addition : std::views::values(entry.additions)) {
    for (Pin& pin : std::views::values(addition.pins)) {
      pin.release.join({PinStatus::withdrawn});
    }
  }
}

void apply_removal(FilmEntry& entry, PinStatus status, const CommandId& command) {
  if (Addition* current = entry.find_current_addition()) {
    current->import_count = 0;
  }
  for (Addition& addition : std::views::values(entry.additions)) {
    if (addition.get_status() >= status) {
      continue;
    }
    addition.removed_at = command.timestamp;
    for (Mark& request : std::views::values(addition.requests)) {
      request.join({status});
    }
    for (SourceIndex& index : std::views::values(addition.indexes)) {
      index.members.written_at = command.timestamp;
      for (const std::string_view name : {"state", "info", "failure"}) {
        index.members.value.erase(name);
      }
    }
  }
}

void apply_undeletion(FilmEntry& entry, const CommandId& command) {
  const Addition* restorable = entry.find_restorable_addition();
  for (Addition& addition : std::views::values(entry.additions)) {
    if (&addition == restorable) {
      addition.import_count = 0;
      addition.requests.try_emplace(command.token);
      // The default of `source.keep` must not undo what the trash has preserved.
      addition.pins[command.token].is_explicit =
          std::ranges::any_of(std::views::values(addition.pins),
                              [](const Pin& pin) { return pin.is_explicit || pin.release.status != PinStatus::live; });
    }
  }
}

void apply_pin_purge(FilmEntry& entry) {
  for (Addition& addition : std::views::values(entry.additions)) {
    for (Pin& pin : std::views::values(addition.pins)) {
      if (pin.release.status != PinStatus::live) {
        pin.release.join({PinStatus::purged});
      }
    }
  }
}

void apply_adoption(FilmEntry& entry, const CommandId& command) {
  if (Addition* addition = entry.find_current_addition()) {
    const std::optional<bool> keep = derive_record({}, *addition).keep;
    addition->import_count = 0;
    addition->requests.try_emplace(command.token);
    if (keep != false) {
      addition->pins[command.token].is_explicit = keep.has_value();
    }
  }
}

bool is_unfinished_upload(const Addition* addition) {
  const FilmRecord record = addition != nullptr ? derive_record({}, *addition) : FilmRecord();
  return !record.upload_digest.empty() && !record.was_kept;
}

bool is_abandoned_upload(const FilmEntry& entry) {
  return entry.find_current_addition() == nullptr && entry.find_restorable_addition() != nullptr &&
         std::ranges::all_of(std::views::values(entry.additions),
                             [](const Addition& addition) { return is_unfinished_upload(&addition); });
}

FilmEntry join_exported_entry(FilmEntry entry, const FilmEntry& exported) {
  if (exported.fleet_id == entry.fleet_id) {
    return join_entries(std::move(entry), exported);
  }
  FilmEntry imported = import_entry(exported, entry.fleet_id);
  erase_outdated_marks(imported, entry);
  const auto is_known = [&](const std::string& id) { return entry.additions.contains(id); };
  if (std::ranges::any_of(std::views::keys(imported.additions), is_known)) {
    return join_entries(std::move(entry), imported);
  }
  return entry;
}

void apply_restoration(FilmEntry& entry, const FilmEntry& exported, const CommandId& command) {
  const auto was_kept = [](const Addition* addition) {
    return addition != nullptr && derive_record({}, *addition).was_kept;
  };
  if (exported.fleet_id != entry.fleet_id &&
      (entry.additions.empty() || (is_abandoned_upload(entry) && was_kept(exported.find_current_addition())))) {
    FilmEntry imported = import_entry(exported, entry.fleet_id);
    apply_adoption(imported, command);
    entry = join_entries(std::move(entry), imported);
  } else {
    entry = join_exported_entry(std::move(entry), exported);
  }
}

}  // namespace playhead
