#include "migration/legacy_entry.hpp"

#include "catalogue/entry_commands.hpp"

namespace playhead {

FilmEntry convert_legacy_entry(const Json& legacy_entry, const std::string& fleet_id, Timestamp default_version) {
  const Timestamp stored_version = legacy_entry.value("version", Timestamp());
  const Timestamp version = stored_version > 0 ? stored_version : default_version;
  if (legacy_entry.at("record").is_null()) {
    const Addition removal{.removed_at = std::max(version, 1L),
                           .are_episodes_removed = legacy_entry.value("pack_removal_version", Timestamp()) != 0,
                           .requests = {{converted_id, {PinStatus::suspended, version}}}};
    return {fleet_id, {{converted_id, removal}}};
  }
  auto record = legacy_entry.at("record").get<FilmRecord>();
  // Release 0.3.0 indexes a film without clearing the flag.
  record.is_source_undecided = record.is_source_undecided && record.state != FilmState::ready;
  Addition addition = make_addition(record, version);
  // A write that leaves a part alone may have missed a change of it or dropped members of it, and must not replace it.
  const auto get_version = [version, versions = legacy_entry.value("change_versions", Json())](const char* part) {
    return versions.is_object() ? versions.value(part, version) : version;
  };
  addition.groups.at("operator_title").written_at = get_version("title");
  // The revision of a request that has yet to be indexed orders it with the removals of its episodes.
  addition.added_at = stored_version == 0 && record.is_file_undecided ? version : record.addition_version;
  addition.removed_at = record.removal_version;
  addition.requests[converted_id] = {PinStatus::live, version};
  addition.pins[converted_id] = {{record.keep == false ? PinStatus::suspended : PinStatus::live, get_version("keep")},
                                 record.keep.value_or(false)};
  addition.torrents[legacy_entry.at("torrent_digest")] = {version, true};
  SourceIndex index{.members = addition.indexes.begin()->second.members};
  index.members.written_at = std::max(get_version("index"), get_version("source"));
  addition.indexes = {{converted_id, std::move(index)}};
  return {fleet_id, {{converted_id, std::move(addition)}}};
}

}  // namespace playhead
