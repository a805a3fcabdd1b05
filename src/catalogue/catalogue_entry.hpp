#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/etcd/etcd.hpp"

// The catalogue's entries, and how two entries of one film id relate. Nothing here does I/O.
namespace playhead {

/// For each part of a record, the version of the write that last changed it.
struct ChangeVersions {
  /// The latest request to add the film.
  EntryVersion addition = 0;
  EntryVersion source = 0;
  /// The state, the profile and all else that indexing writes.
  EntryVersion index = 0;
  EntryVersion title = 0;
  EntryVersion keep = 0;
  EntryVersion preparation = 0;

  static ChangeVersions make_uniform(EntryVersion version) {
    return {version, version, version, version, version, version};
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeVersions, addition, source, index, title, keep, preparation)

/// What the catalogue stores for one film id.
struct CatalogueEntry {
  /// Null if the film has been removed. Only such an entry removes a film: a missing entry never does.
  std::shared_ptr<const FilmRecord> record;
  /// Names the film's torrent in the TorrentStore.
  std::string torrent_digest;
  EntryVersion version = 0;
  /// The entry is from a host without etcd, or from another fleet. The host publishes it when it joins a fleet.
  bool is_local = false;
  /// If unset, every part is as of `version`.
  std::optional<ChangeVersions> change_versions;
  /// Identifies the history of writes that led to this one: a checksum of the etcd revision and value of an earlier
  /// release's last write, or else the `addition_version` of the id's first film. It is 0 if unknown.
  std::uint64_t origin_checksum = 0;
  /// Nobody has added the film since an earlier release wrote it, so its version of `addition` is only an upper bound.
  bool is_addition_assumed = false;
  /// The entries of other origins that this one has replaced or been merged with, on this host or on a writer.
  ObservedVersions observed_versions;
  /// The entry came to etcd from a disk or an export, so its removal or addition may be a command of another fleet.
  bool is_restored = false;
  /// In the entry of a torrent's main film: requests before this version add no further episode. 0 if there is none.
  EntryVersion pack_removal_version = 0;
  /// The version at which a copy from a disk or an export created the entry's key in etcd. 0 if an addition did.
  EntryVersion key_restore_version = 0;

  // These four are stored on this host's disk only.

  /// The revision at which this host last accepted the entry from etcd, in any epoch.
  std::int64_t accepted_revision = 0;
  /// An earlier release wrote the entry, and this host has derived `version`, which other hosts must not rely on.
  bool is_version_derived = false;
  /// etcd has an older or incomplete form of the entry, which this host has yet to replace.
  bool needs_write_back = false;
  /// Earlier entries whose torrents stay on this disk until the current torrent is known to contain them.
  std::vector<CatalogueEntry> superseded;

  /// The entry's revision in etcd, if this process has seen it there. It is not stored.
  std::int64_t revision = 0;

  ChangeVersions get_change_versions() const { return change_versions.value_or(ChangeVersions::make_uniform(version)); }
  /// Returns the version of the id's latest removal, or 0 if there was none.
  EntryVersion get_removal_version() const { return record ? record->removal_version : version; }
  bool has_clock_version() const { return !is_version_derived && version >= minimum_clock_version; }
};

/// The form on disk.
void to_json(Json& output, const CatalogueEntry& entry);
/// A record that fails validate_record() is read in state `failed`, so that no code acts on its values.
void from_json(const Json& input, CatalogueEntry& entry);
/// Returns the form in etcd and between hosts.
Json encode_shared_entry(const CatalogueEntry& entry);

/// Returns nullopt for a missing or malformed value. An earlier release writes no version and drops the members that it
/// does not know; both are then derived from `known`, this host's entry.
std::optional<CatalogueEntry> parse_catalogue_entry(const EtcdEntry& stored,
                                                    const std::optional<CatalogueEntry>& known);

/// Returns whether `other` proves that the film of `entry` has been removed since it was last added.
bool precedes_removal(const CatalogueEntry& entry, const CatalogueEntry& other);
/// Returns whether `removal` is a removal, and `entry` a film whose addition it has not observed. Such a removal
/// applies only if a command has written it to this fleet's etcd.
bool is_unobserved_by_removal(const CatalogueEntry& entry, const CatalogueEntry& removal);
/// Returns whether both precedes_removal() and is_unobserved_by_removal() hold.
bool precedes_foreign_removal(const CatalogueEntry& entry, const CatalogueEntry& other);
/// Like precedes_foreign_removal(), but `other` is a film that has been added again since that removal.
bool precedes_foreign_replacement(const CatalogueEntry& entry, const CatalogueEntry& other);
/// Adds `other`, and all that it has observed, to `entry.observed_versions`. Also passes on `pack_removal_version`.
void record_observation(CatalogueEntry& entry, const CatalogueEntry& other);
/// Returns whether `entry.origin_checksum` is the version of an addition, and not the checksum of an earlier release's
/// write.
bool has_addition_origin(const CatalogueEntry& entry);
/// Returns the `origin_checksum` of an entry with `record` that replaces `previous`.
std::uint64_t inherit_origin(const std::optional<CatalogueEntry>& previous, const FilmRecord& record);

/// Returns whether `received` precedes `known`, as it does after an etcd snapshot or an old export has been restored.
bool is_outdated(const CatalogueEntry& received, const CatalogueEntry& known);

/// Returns whether all that has been derived from the film of `previous` is valid for that of `next`. Both have
/// records.
bool has_same_source(const CatalogueEntry& previous, const CatalogueEntry& next);

/// Returns whether the fleet has removed the film of `previous`, although `next` may have added its id again.
bool is_removed_since(const CatalogueEntry& previous, const CatalogueEntry& next);

}  // namespace playhead
