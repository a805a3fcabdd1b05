#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/host_directory.hpp"
#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

/// A film's TorrentDescription as the catalogue stores it, named by a digest of its bytes.
struct EncodedTorrent {
  EncodedTorrent(const FilmId& film, const TorrentDescription& torrent);
  explicit EncodedTorrent(Bytes content);

  TorrentDescription decode() const;

  Bytes bytes;
  std::string digest;
};

/// The torrents of the catalogue. In a fleet, etcd has all of them and a host's disk has those that it has loaded.
class TorrentStore {
 public:
  /// `etcd` is null for a host that runs alone.
  TorrentStore(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Etcd* etcd, StateFiles files);

  /// Returns once the torrent is durable: in etcd if there is one, and otherwise on disk.
  Task<> save_torrent(EncodedTorrent torrent);
  /// Returns the torrent from this disk, the film's likely owners or etcd, and keeps it on this disk. Throws
  /// ErrorCode::catalogue_unavailable.
  Task<EncodedTorrent> load_torrent(FilmId film, std::string digest);
  Task<> remove_file(std::string digest);

  bool is_likely_owner(const FilmId& film) const;
  static Etcd::KeyRange get_etcd_range(const std::string& digest);

 private:
  std::vector<HostId> rank_likely_owners(const FilmId& film) const;
  Task<std::optional<EncodedTorrent>> read_from_disk(std::string digest);
  Task<std::optional<EncodedTorrent>> read_from_host(HostId host, std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> read_from_etcd(std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> verify_digest(Bytes bytes, std::string digest);
  Task<> write_to_disk(EncodedTorrent torrent);
  Task<Bytes> serve_torrent(std::string digest);

  EventLoop& loop_;
  HostDirectory& hosts_;
  Etcd* etcd_;
  StateFiles files_;
  Semaphore disk_mutex_;
};

}  // namespace playhead
