#pragma once

#include "library/library_context.hpp"
#include "library/manifest.hpp"
#include "store/key_locks.hpp"

namespace playhead {

/// Keeps the manifest of each copy on this host current, and is the only caller of SourceStore::purge_source() outside
/// the store.
///
/// A holder that has acknowledged a pin gives up its copy only after an operator has withdrawn that pin, or after the
/// remaining holders have acknowledged it. A missing entry or an unreadable manifest purges nothing.
class ManifestKeeper {
 public:
  /// `on_change` is called after a copy's pins or retention have changed.
  ManifestKeeper(const LibraryContext& context, SourceStore& store, Duration trash_retention,
                 std::function<void(const FilmId&)> on_change);

  /// Call it once the catalogue is current. Nothing expires before.
  void start();

  /// Joins the catalogue's entry and `offered`, if that is of this fleet, into the manifest of `copy`. Returns whether
  /// the manifest on disk is current; false if the store lacks the copy.
  Task<bool> sync_manifest(CopyKey copy, std::optional<FilmEntry> offered = std::nullopt);
  /// Like sync_manifest(), but creates a missing copy, and takes a demoted one back from the cache.
  Task<bool> admit_copy(CopyKey copy, std::optional<FilmEntry> offered);
  /// Like admit_copy(), for the copy of a retiring host. A new copy continues that one's time in the trash.
  Task<bool> adopt_copy(CopyKey copy, Manifest offered);
  /// Returns nullopt if the copy's manifest has not been read.
  std::optional<Manifest> find_manifest(const CopyKey& copy);
  /// Returns whether sync_manifest() without `offered` would do nothing.
  bool is_synced(const CopyKey& copy) const { return states_.contains(copy) && states_.at(copy).is_synced; }
  /// Returns the pins that the manifest on disk has.
  std::set<PinId> get_synced_pins(const CopyKey& copy) const {
    return states_.contains(copy) ? states_.at(copy).synced_pins : std::set<PinId>();
  }
  /// Moves a copy to the cache, unless it has been whole. Returns like sync_manifest().
  Task<bool> demote_copy(CopyKey copy);
  /// See SourceStore::identify_copy().
  Task<> identify_copy(CopyKey copy);

  /// See `list_trash_method`.
  Task<std::map<FilmId, std::optional<Duration>>> list_trash();

  /// Purges a surplus copy, unless it has other chunks than `expected_chunks` or a pin outside `transferred_pins`.
  Task<> purge_surplus(CopyKey copy, CopyChunks expected_chunks, std::optional<std::set<PinId>> transferred_pins);
  /// Purges the reclaimable copy that has been in the trash for longest. Returns false if there is none. Throws
  /// like purge_trash().
  Task<bool> reclaim_oldest();

 private:
  struct State {
    /// It may be ahead of the disk, so a pin protects the copy even if the disk refuses writes.
    Manifest manifest;
    CopyPins pins;
    /// Both are as of the disk.
    Bytes synced_content;
    std::set<PinId> synced_pins;
    bool is_synced = false;
    /// When `manifest.trash_time` was last advanced.
    TimePoint update_time;
    Subscription update_timer;
  };

  void handle_film_change(const FilmId& film);
  void request_update(const CopyKey& copy);
  Task<> run_updates();
  /// Reads each manifest periodically, and writes a missing or damaged one again.
  Task<> scrub_manifests();
  Task<> verify_manifest(CopyKey copy);
  /// Syncs the manifest, and purges the copy if its time in the trash has ended.
  Task<> update_copy(CopyKey copy);
  bool is_expired(const State& state) const;
  Task<> expire_copy(CopyKey copy);
  Task<bool> change_manifest(CopyKey copy, std::function<void(Manifest&)> change, bool may_create = false);
  /// The caller holds the film's lock. It throws if the manifest exists and cannot be read.
  Task<> load_manifest(CopyKey copy);
  void join_catalogue_entry(const CopyKey& copy, Manifest& manifest) const;
  void advance_state(const CopyKey& copy, State& state);
  /// Purges `copy` if `is_allowed` holds for its state with the catalogue's latest entry.
  Task<bool> purge_copy(CopyKey copy, PurgeReason reason, std::function<bool(const State&)> is_allowed);
  /// Like purge_copy(), with the entry that etcd has now: a host that has been paused or partitioned may have missed an
  /// `undelete` or a `keep`. Throws if it cannot read that.
  Task<bool> purge_trash(CopyKey copy, PurgeReason reason, std::function<bool(const State&)> is_allowed);

  const LibraryContext& context_;
  SourceStore& store_;
  Duration trash_retention_;
  std::function<void(const FilmId&)> on_change_;
  /// The copies whose manifest has been read.
  std::map<CopyKey, State> states_;
  KeyLocks locks_{context_.loop};
  bool is_started_ = false;
  std::set<CopyKey> pending_copies_;
  Condition update_requested_{context_.loop};
  std::vector<Subscription> subscriptions_;
};

}  // namespace playhead
