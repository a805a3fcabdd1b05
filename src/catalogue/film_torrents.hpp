#pragma once

#include "catalogue/catalogue_replica.hpp"
#include "catalogue/torrent_store.hpp"

namespace playhead {

struct MergedTorrent {
  /// Absent if the film's torrent is lost with its choice of files.
  std::optional<TorrentDescription> torrent;
  /// The stored torrents that it includes. One that was unreachable stays current, until a host that has it merges it.
  std::vector<std::string> included_digests;
};

/// The torrents that the catalogue's entries name: it finds and merges them, keeps each on its film's likely owners,
/// and deletes those that no entry needs any more.
class FilmTorrents {
 public:
  /// A removed film's torrent stays for `trash_retention`. `merge_stored_torrent` gets each torrent on this disk that
  /// list_unmerged_torrents() returns, as its film and its digest.
  using MergeHandler = std::function<Task<>(FilmId, std::string)>;
  FilmTorrents(const ReplicationContext& context, CatalogueReplica& replica, Duration trash_retention,
               MergeHandler merge_stored_torrent);

  TorrentStore& get_store() { return store_; }
  /// Starts the copies and the deletions. A stale replica would cause wrong ones, so it must be current.
  void start();

  /// Returns the latest torrent of `addition` that is reachable. Here and below, `addition` must outlive the call.
  Task<std::optional<EncodedTorrent>> load_stored_torrent(FilmId film, const Addition& addition);
  /// Like load_stored_torrent(), with the addition's choice of files. Falls back to the magnet link in etcd.
  Task<std::optional<TorrentDescription>> load_torrent(FilmId film, const Addition& addition);
  /// Returns the torrent of `addition` with what `added` brings.
  /// Throws ErrorCode::catalogue_unavailable if the result would replace a file that is only unreadable.
  Task<MergedTorrent> merge_torrent(FilmId film, const Addition& addition, TorrentDescription added);

 private:
  void handle_change(const FilmId& film);
  void request_check(const FilmId& film);
  Task<> check_films();
  /// Copies the film's torrent to this host, if it is a likely owner, and merges those that it has.
  Task<> check_film(FilmId film);
  /// Tells the likely owners of each film whose torrent this host has to check it, once for each of their starts. A
  /// change of membership so costs a host one ranking for each of its own torrents, not for each film.
  Task<> offer_torrents();
  /// Returns the offers that are due, and records them in `offers_`.
  Task<std::map<HostId, std::vector<FilmId>>> collect_offers();
  Task<> sweep_periodically();
  Task<> remove_obsolete_torrents(FilmId film);

  EventLoop& loop_;
  HostDirectory& hosts_;
  bool has_etcd_;
  CatalogueReplica& replica_;
  TorrentStore store_;
  Duration trash_retention_;
  MergeHandler merge_stored_torrent_;
  bool is_started_ = false;
  std::set<FilmId> unchecked_films_;
  /// For each film, the likely owners that have had its offer, each with its incarnation.
  std::map<FilmId, std::map<HostId, std::int64_t>> offers_;
  /// This host has offered them, and is no likely owner. The first hosts of a fleet have every film's torrent.
  std::set<FilmId> handed_over_films_;
  /// The films that may have a torrent on this disk which a later sweep deletes.
  std::set<FilmId> sweep_candidates_;
  Condition check_needed_{loop_};
  Condition hosts_changed_{loop_};
  Subscription hosts_subscription_ = hosts_.subscribe([this] { hosts_changed_.notify_all(); });
  Subscription replica_subscription_;
};

/// Returns the digests of the torrents of live additions that the latest one of the current addition does not include.
std::vector<std::string> list_unmerged_torrents(const FilmEntry& entry);

}  // namespace playhead
