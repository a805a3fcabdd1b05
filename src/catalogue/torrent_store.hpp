#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/host_directory.hpp"
#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"
#include "store/hang_detector.hpp"
#include "store/read_runner.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

/// A film's TorrentDescription as the catalogue stores it, named by a digest of its bytes.
struct EncodedTorrent {
  EncodedTorrent(const FilmId& film, const TorrentDescription& torrent);
  explicit EncodedTorrent(Bytes content);

  TorrentDescription decode() const;
  FilmId get_film() const;

  Bytes bytes;
  std::string digest;
};

/// The torrents of the catalogue. In a fleet, each is on the disks of its film's likely owners and of the hosts that
/// have loaded it. etcd has a copy only of a small torrent, and a magnet link for a large one, so its default quota
/// suffices. It has no private torrent, and no URL that may hold a passkey.
class TorrentStore {
 public:
  /// `etcd` is null for a host that runs alone.
  TorrentStore(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Etcd* etcd, StateFiles files);

  /// Returns once the torrent is durable: in etcd, on two hosts, or on the only one. `revision` is that of the film's
  /// current entry. Throws ErrorCode::catalogue_unavailable or ErrorCode::disk_full.
  /// If `is_new_film`, the last host of a fleet that has lost the others suffices only with a magnet link in etcd.
  Task<> save_torrent(FilmId film, EncodedTorrent torrent, std::int64_t revision, bool is_new_film = false);
  /// Moves a torrent that may hold a passkey to the hosts, if an earlier release has written it to etcd.
  Task<> remove_credentials_from_etcd(FilmId film, EncodedTorrent torrent, std::int64_t revision);
  /// Returns the torrent from this disk, other hosts or etcd, and keeps it on this disk.
  Task<std::optional<EncodedTorrent>> load_torrent(FilmId film, std::string digest);
  /// Returns nullopt if the file is missing or damaged. Throws std::system_error if it cannot be read.
  Task<std::optional<EncodedTorrent>> read_from_disk(std::string digest);
  /// Returns the magnet link that stands in for a large torrent while no host can supply it.
  Task<std::optional<TorrentDescription>> load_magnet(std::string digest);
  /// Removes a torrent that the entry of `revision` has made obsolete, unless it has been saved again since.
  Task<> remove_file(std::string digest, std::int64_t revision);
  /// Does that for each torrent of `film` that has been saved here, whether or not this host has seen its entry.
  Task<> remove_saved_files(FilmId film, std::int64_t revision);
  /// Call it when etcd begins another epoch, whose revisions are not comparable.
  void forget_revisions();

  /// Removes each torrent whose digest is not among `current_digests` and whose film has a removal.
  Task<> remove_leftover_files(std::set<std::string> current_digests,
                               std::function<std::optional<std::int64_t>(const FilmId&)> find_removal_revision);

  bool is_likely_owner(const FilmId& film) const;
  static Etcd::KeyRange get_etcd_range(const std::string& digest);

 private:
  Task<> save_on_hosts(FilmId film, EncodedTorrent torrent, std::int64_t revision, bool counts_lost_hosts);
  Task<NoMessage> accept_torrent(WithPayload<std::int64_t> request);
  Task<std::optional<EncodedTorrent>> try_read_from_disk(std::string digest);
  Task<std::optional<EncodedTorrent>> read_from_host(HostId host, std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> read_from_etcd(std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> verify_digest(Bytes bytes, std::string digest);
  Task<> repeat_removal(std::string digest);
  Task<> write_to_disk(EncodedTorrent torrent);
  Task<> write_to_cache(EncodedTorrent torrent);
  Task<Bytes> serve_torrent(std::string digest);

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  Etcd* etcd_;
  StateFiles files_;
  Semaphore disk_mutex_;
  ReadRunner reads_{loop_};
  HangDetector cache_writes_{loop_};
  /// By digest, the `revision` of the latest save_torrent() that reached this host, if it was not 0.
  std::map<std::string, std::int64_t> saved_revisions_;
  /// The digests of all that have reached this process.
  std::map<FilmId, std::set<std::string>> saved_digests_;
  /// The digests whose removal has failed, and that have not been written since.
  std::set<std::string> pending_removals_;
};

}  // namespace playhead
