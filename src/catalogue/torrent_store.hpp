#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/handover_tracker.hpp"
#include "cluster/register.hpp"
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
/// have loaded it. etcd has a copy only of a torrent of a few kilobytes, and a magnet link for the others, so its
/// default quota suffices. It has no private torrent, and no URL that may hold a passkey.
class TorrentStore {
 public:
  enum class Purpose {
    /// The last host of a fleet that has lost the others suffices only with a magnet link in etcd.
    new_film,
    change,
    /// etcd has lost the film's entry. A torrent that fits in etcd is not sent to the likely owners again.
    write_back,
  };

  /// `etcd` is null for a host that runs alone.
  TorrentStore(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Etcd* etcd, StateFiles files);

  /// Returns once the torrent is durable: in etcd, on two hosts, or on the only one. `entry_timestamp` is the latest
  /// one in the film's current entry. Throws ErrorCode::catalogue_unavailable or ErrorCode::disk_full.
  Task<> save_torrent(FilmId film, EncodedTorrent torrent, Timestamp entry_timestamp, Purpose purpose);
  /// Returns the torrent from this disk, other hosts or etcd, and keeps it on this disk.
  Task<std::optional<EncodedTorrent>> load_torrent(FilmId film, std::string digest);
  /// Returns nullopt if the file is missing or damaged. Throws std::system_error if it cannot be read.
  Task<std::optional<EncodedTorrent>> read_from_disk(std::string digest);
  /// Returns the magnet link that stands in for a large torrent while no host can supply it.
  Task<std::optional<TorrentDescription>> load_magnet(std::string digest);
  /// Removes each torrent of `film` that `is_obsolete` by an entry with `entry_timestamp`, unless it has been saved for
  /// a write that follows that entry. Throws std::system_error.
  Task<> remove_files(FilmId film, std::function<bool(const std::string&)> is_obsolete, Timestamp entry_timestamp);

  /// For a retiring host. Returns the number of its torrents that too few other hosts have.
  Task<std::int64_t> hand_over_files();

  /// Returns once get_stored_torrents() includes the files from before this process.
  Task<> list_files() { co_await listing_.get(); }
  /// For each film, the digests of its torrents on this disk, each with the latest `entry_timestamp` of its saves.
  using StoredTorrents = std::map<FilmId, std::map<std::string, Timestamp>>;
  const StoredTorrents& get_stored_torrents() const { return stored_torrents_; }

  static Etcd::KeyRange get_etcd_range(const std::string& digest);

 private:
  /// Throws unless `required_count` hosts have the torrent.
  Task<> save_on_hosts(FilmId film, EncodedTorrent torrent, Timestamp entry_timestamp, std::size_t required_count);
  Task<NoMessage> accept_torrent(WithPayload<Timestamp> request);
  /// See HandoverTracker::FileSender.
  Task<std::optional<bool>> offer_file(std::string digest, Timestamp entry_timestamp, HostId host);
  Task<> read_file_headers();
  Task<std::optional<EncodedTorrent>> try_read_from_disk(std::string digest);
  Task<std::optional<EncodedTorrent>> read_from_host(HostId host, std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> read_from_etcd(std::string digest, std::stop_token stop);
  Task<std::optional<EncodedTorrent>> verify_digest(Bytes bytes, std::string digest);
  Task<> write_to_disk(EncodedTorrent torrent, Timestamp entry_timestamp);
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
  HandoverTracker tracker_{loop_, hosts_};
  StoredTorrents stored_torrents_;
  Future<> listing_ = start_task(loop_, read_file_headers());
};

}  // namespace playhead
