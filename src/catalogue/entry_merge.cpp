#include "catalogue/entry_merge.hpp"

namespace playhead {
namespace {

Json get_index_part(const FilmRecord& record) { return {record.state, record.profile, record.info, record.failure}; }

Json get_title_part(const FilmRecord& record) { return record.has_custom_title ? Json(record.title) : Json(); }

Json get_preparation_part(const FilmRecord& record) { return {record.preparation, record.prepared_renditions}; }

/// A version that stands for a revision is lower than any from a clock, even if its write came after `known`.
bool is_later_change(const CatalogueEntry& received, const CatalogueEntry& known, EntryVersion ChangeVersions::* part) {
  const EntryVersion version = received.get_change_versions().*part;
  return version < known.get_change_versions().*part &&
         (version >= minimum_clock_version || version <= known.accepted_revision);
}

/// The time of a removal without a clock version is unknown, so it counts unless `earlier` has it too.
bool has_removal_between(const FilmRecord& earlier, const FilmRecord& later) {
  return later.removal_version != 0 && later.removal_version != earlier.removal_version &&
         (later.removal_version < minimum_clock_version || later.removal_version > earlier.addition_version);
}

bool prefers_known_index(const CatalogueEntry& received, const CatalogueEntry& known) {
  const FilmRecord& left = *received.record;
  const FilmRecord& right = *known.record;
  if (left.addition_version != 0 && right.addition_version != 0) {
    // A host that lacks a film's entry takes a second request for the first. Only a removal allows other files.
    const FilmRecord& earlier = left.addition_version < right.addition_version ? left : right;
    const FilmRecord& later = left.addition_version < right.addition_version ? right : left;
    const bool replaces_files = earlier.source && left.source != right.source && !has_removal_between(earlier, later);
    if (left.addition_version != right.addition_version && !replaces_files) {
      return left.addition_version < right.addition_version;
    }
    // The first choice of files is final, because the library may have the only copy of that source.
    if (left.source != right.source) {
      return !left.source ||
             (right.source && known.get_change_versions().source < received.get_change_versions().source);
    }
  }
  return is_later_change(received, known, &ChangeVersions::index) &&
         (get_index_part(left) != get_index_part(right) || (right.source && left.source != right.source));
}

ChangeVersions make_initial_versions(const FilmRecord& record, EntryVersion write_version) {
  // An episode is as old as the request for its pack, so it precedes what operators have done since.
  ChangeVersions versions = ChangeVersions::make_uniform(record.addition_version);
  if (record.addition_version < minimum_clock_version) {
    versions.addition = write_version;
  }
  // Other hosts may have the film, with commands that only a removal undoes.
  if (record.removal_version == 0 || record.removal_version >= minimum_clock_version) {
    versions.title = versions.keep = versions.preparation =
        record.removal_version == 0 ? oldest_version : record.removal_version;
  }
  return versions;
}

/// A host that lacked `removal` has added the film of `received`. Hosts that still have the removed film must learn of
/// that removal, or they would merge the two films.
CatalogueEntry merge_removal(CatalogueEntry received, const CatalogueEntry& removal) {
  if (!removal.has_clock_version() || !received.has_clock_version() ||
      received.record->removal_version >= removal.version) {
    return received;
  }
  ChangeVersions versions = received.get_change_versions();
  const bool is_later_film = removal.version < received.record->addition_version;
  // An earlier merge with the removed film must not leave this one evictable.
  const bool has_outdated_release = received.record->keep == false && versions.keep < removal.version &&
                                    received.origin_checksum == removal.origin_checksum;
  if (is_later_film || has_outdated_release) {
    auto record = std::make_shared<FilmRecord>(*received.record);
    if (is_later_film) {
      record->removal_version = removal.version;
    }
    if (has_outdated_release) {
      record->keep.reset();
      versions.keep = removal.version;
    }
    received.record = std::move(record);
    received.change_versions = versions;
    received.needs_write_back = true;
    ++received.version;
  }
  return received;
}

}  // namespace

CatalogueEntry discard_foreign_removal(CatalogueEntry known, const CatalogueEntry& received) {
  auto record = std::make_shared<FilmRecord>(*known.record);
  ChangeVersions versions = known.get_change_versions();
  for (EntryVersion* version : {&versions.title, &versions.keep, &versions.preparation}) {
    *version = *version <= record->removal_version ? oldest_version : *version;
  }
  record->removal_version = received.record->removal_version;
  // The merged entry must be unobserved by that removal on every further host that has it.
  versions.addition = received.get_change_versions().addition;
  known.origin_checksum = received.origin_checksum;
  known.record = std::move(record);
  known.change_versions = versions;
  return known;
}

void record_changes(const std::optional<CatalogueEntry>& previous, CatalogueEntry& next, bool is_addition) {
  if (!next.record || next.change_versions) {
    return;
  }
  const FilmRecord& right = *next.record;
  next.origin_checksum = inherit_origin(previous, right);
  if (!previous || !previous->record) {
    next.change_versions = make_initial_versions(right, next.version);
    return;
  }
  const FilmRecord& left = *previous->record;
  ChangeVersions versions = previous->is_version_derived ? ChangeVersions::make_uniform(previous->accepted_revision)
                                                         : previous->get_change_versions();
  const auto update_version = [&next](EntryVersion& version, bool is_changed) {
    version = is_changed ? next.version : version;
  };
  // An earlier release does not say whether its write has added the film, so no earlier removal may apply to it.
  const bool is_added = is_addition || left.addition_version != right.addition_version;
  update_version(versions.addition, is_added || !previous->has_clock_version());
  next.is_addition_assumed = previous->is_addition_assumed && !is_added;
  update_version(versions.source, left.source != right.source);
  update_version(versions.index, get_index_part(left) != get_index_part(right));
  update_version(versions.title, get_title_part(left) != get_title_part(right) ||
                                     left.title_command_count != right.title_command_count);
  update_version(versions.keep, left.keep != right.keep || left.keep_command_count != right.keep_command_count);
  if (get_preparation_part(left) != get_preparation_part(right)) {
    // The end of a preparation follows its own request only.
    const bool is_end = left.preparation && (!right.preparation || !right.preparation->failure.is_null());
    versions.preparation = is_end ? versions.preparation + 1 : next.version;
  } else if (versions.preparation < right.addition_version && !is_added && previous->has_clock_version() &&
             previous->torrent_digest == next.torrent_digest && Json(left) == Json(right)) {
    // A cancellation that finds nothing to cancel writes an unchanged record, which confirms the default.
    versions.preparation = next.version;
  }
  next.change_versions = versions;
}

CatalogueEntry merge_entries(CatalogueEntry received, const CatalogueEntry& known) {
  if (!received.record || known.is_local || precedes_removal(known, received)) {
    return received;
  }
  if (!known.record) {
    return merge_removal(std::move(received), known);
  }
  const CatalogueEntry& base = prefers_known_index(received, known) ? known : received;
  FilmRecord record = *base.record;
  ChangeVersions versions = base.get_change_versions();
  versions.addition = std::max(received.get_change_versions().addition, known.get_change_versions().addition);
  const auto select_record = [&](EntryVersion ChangeVersions::* part) -> const FilmRecord& {
    const CatalogueEntry& later = is_later_change(received, known, part) ? known : received;
    versions.*part = later.get_change_versions().*part;
    return *later.record;
  };
  if (const FilmRecord& later = select_record(&ChangeVersions::title); later.has_custom_title) {
    record.title = later.title;
    record.has_custom_title = true;
  }
  if (const FilmRecord& later = select_record(&ChangeVersions::keep); later.keep != record.keep) {
    record.keep = later.keep;
    record.was_kept = later.was_kept;
    record.kept_optional_files = later.kept_optional_files;
    record.has_abandoned_optional_files = later.has_abandoned_optional_files;
  }
  // Another profile may have other renditions.
  if (const FilmRecord& later = select_record(&ChangeVersions::preparation); later.profile == record.profile) {
    record.preparation = later.preparation;
    record.prepared_renditions = later.prepared_renditions;
  }
  // A host that knows only an earlier removal must learn that the film has been added since.
  bool lacks_addition = known.has_clock_version() && received.has_clock_version() && !known.is_addition_assumed &&
                        versions.addition != received.get_change_versions().addition;
  if (received.is_addition_assumed && !known.is_addition_assumed && received.origin_checksum == known.origin_checksum) {
    versions.addition = known.get_change_versions().addition;
    lacks_addition = true;
  }
  // Two additions of one film continue under the first origin, so that a removal applies on the hosts that have it.
  const bool lacks_origin =
      has_addition_origin(known) && has_addition_origin(received) && known.origin_checksum < received.origin_checksum;
  if (lacks_addition || lacks_origin || Json(record) != Json(*received.record)) {
    if (lacks_origin) {
      const CatalogueEntry second_addition = received;
      received.origin_checksum = known.origin_checksum;
      record_observation(received, second_addition);
    }
    received.is_addition_assumed = received.is_addition_assumed && !lacks_addition;
    received.record = std::make_shared<FilmRecord>(std::move(record));
    received.torrent_digest = base.torrent_digest;
    received.change_versions = versions;
    received.needs_write_back = true;
    ++received.version;
  }
  return received;
}

}  // namespace playhead
