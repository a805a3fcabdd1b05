#pragma once

#include "catalogue/peer_catalogues.hpp"
#include "catalogue/stored_catalogue.hpp"
#include "cluster/membership/change_follower.hpp"

namespace playhead {

/// The catalogue of a fleet. Entries are durable in etcd and replicated to every host's snapshot, and each film's
/// likely owners keep its torrent on disk.
///
/// A host publishes only the films that it added while it ran alone, so an old disk brings no removed film back.
/// It keeps an entry whose version is later than that in etcd, and writes it back.
class EtcdCatalogue : public StoredCatalogue {
 public:
  EtcdCatalogue(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, CatalogueSnapshot& snapshot,
                TorrentStore& torrents, StateFiles files, bool has_hosts_file, std::function<bool()> is_registered);

  /// Returns once the snapshot is current. It stays current from then on.
  Task<> start();
  /// Copies the entries that other hosts have in a later version, and returns whether one of them has answered.
  Task<bool> copy_from_peers() { return peers_.copy_entries(); }
  /// Repeats that in the background whenever etcd may not suffice. `is_etcd_reachable` shows an outage sooner than the
  /// catalogue's own polls do.
  void start_following_peers(std::function<bool()> is_etcd_reachable);
  /// Finishes the removals that this host has missed or a crash has interrupted. The snapshot must be current.
  Task<> purge_removed_torrents();

  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override;
  /// Also waits until the snapshot has the episodes that the film's indexing has added.
  Task<> remove_film(FilmId film) override;
  Task<> remove_with_pending_episodes(FilmId main_film) override;

 protected:
  Task<bool> modify_entry(FilmId film, Planner plan) override;
  Task<std::int64_t> fetch_revision(FilmId film) override { co_return (co_await refresh_entry(film)).revision; }

 private:
  bool is_following_etcd() const;
  /// Returns the entry in etcd, after applying it to the snapshot.
  Task<EtcdEntry> refresh_entry(FilmId film);
  /// Sets `is_restored` and `key_restore_version` in `next`, which replaces `durable` in etcd.
  void record_restore(Replacement& next, const OptionalEntry& durable, bool has_known_entry);
  void apply_batch(const ChangeBatch& batch);
  Task<> save_fleet_change();
  void apply_entry(const EtcdEntry& stored);
  void accept_entry(const FilmId& film, CatalogueEntry entry);
  void accept_peer_entry(const FilmId& film, CatalogueEntry entry);
  /// Returns whether this process has read the latest removal in `entry` from etcd, except as a restored removal. It is
  /// then this fleet's, whatever its origin.
  bool is_confirmed_removal(const FilmId& film, const CatalogueEntry& entry) const;
  /// Returns whether `known` must be written over `received`, which etcd has.
  bool prefers_known_entry(const FilmId& film, const CatalogueEntry& received, const CatalogueEntry& known) const;
  /// Returns whether `received` is this fleet's film, and `known` follows a removal that may be another fleet's.
  bool is_foreign_replacement(const FilmId& film, const CatalogueEntry& received, const CatalogueEntry& known) const;
  /// Accepts a peer's `entry` unless etcd has one; see precedes_foreign_removal().
  Task<> replace_foreign_removal(FilmId film, CatalogueEntry entry);

  Plan plan_write_back(FilmId film, OptionalEntry current);
  /// Rewrites an earlier release's entry, so that a snapshot of etcd that has it cannot undo a later removal.
  Plan plan_clock_version(OptionalEntry current);
  /// Deletes this host's copy of the torrent of `superseded`, once the film's entry has all that it contributes.
  Task<> remove_superseded_torrent(FilmId film, CatalogueEntry superseded);
  void request_check(const FilmId& film);
  /// Publishes what etcd lacks and loads the torrents of `unchecked_films_`, until all has succeeded.
  Task<> check_films();
  Task<> check_film(FilmId film);

  Etcd& etcd_;
  HostDirectory& hosts_;
  StateFiles files_;
  /// The entries may be another fleet's, until all have been compared with etcd's. Peers get them before that only
  /// while this host is not registered in etcd.
  bool is_fleet_change_pending_;
  std::string initial_epoch_;
  ChangeRelay relay_;
  ChangeFollower follower_;
  PeerCatalogues peers_;
  std::optional<Future<bool>> peer_lookup_;
  TimePoint peer_lookup_started_at_;
  /// The snapshot has every change that etcd had at this time.
  TimePoint confirmed_at_ = TimePoint::min();
  std::size_t refresh_count_ = 0;
  std::set<FilmId> unchecked_films_;
  std::set<std::string> loaded_digests_;
  std::map<FilmId, EntryVersion> confirmed_removal_versions_;
  Condition check_needed_;
  Condition batch_applied_{loop_};
  Subscription hosts_subscription_;
};

}  // namespace playhead
