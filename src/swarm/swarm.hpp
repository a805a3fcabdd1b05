#pragma once

#include <memory>

#include "core/byte_demand.hpp"
#include "core/event_loop.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

struct SourceMetadata {
  std::int64_t size = 0;
  /// The .torrent file, also for a film that was added by magnet link.
  Bytes metainfo;
};

struct SourceChunk {
  Bytes bytes;
  /// False if a part has not passed the torrent's hash yet. Nothing made from it may be saved before verify() agrees.
  bool is_verified = true;
};

/// Records which unverified bytes a reader used.
struct ReadChecksum {
  ByteRange range;
  /// compute_checksum() of those bytes.
  std::uint64_t checksum = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadChecksum, range, checksum)

/// Why a source does or does not receive the bytes that it needs.
enum class SwarmState {
  /// The source has just been opened, and has received nothing yet.
  connecting,
  /// Bytes arrive, or none are needed.
  healthy,
  no_peers,
  /// Peers have the bytes, but give this host no upload slot at present.
  choked,
  /// Peers are connected, but none has the bytes or answers requests.
  dead,
};
NLOHMANN_JSON_SERIALIZE_ENUM(SwarmState, {{SwarmState::connecting, "connecting"},
                                          {SwarmState::healthy, "healthy"},
                                          {SwarmState::no_peers, "no_peers"},
                                          {SwarmState::choked, "choked"},
                                          {SwarmState::dead, "dead"}})

struct SwarmStatus {
  SwarmState state = SwarmState::connecting;
  /// For the operator: why peers may be missing, such as a tracker's failure or a refused address. Often empty.
  std::string detail;
  std::int64_t peer_count = 0;
  /// The peers that accept this host's requests.
  std::int64_t unchoked_peer_count = 0;
  double download_bytes_per_second = 0;
  /// The estimated sum of the peers' upload rates; 0 while unknown.
  double capacity_bytes_per_second = 0;
  /// Whether `state` is `no_peers` or `dead`.
  bool is_unavailable = false;
  /// Whether `state` is `dead` only because no peer has the needed pieces, so that the peers may supply others.
  bool is_incomplete = false;
  /// Missing bytes that no peer has: all of them if `is_incomplete`, and otherwise those that have been needed for 6 s.
  ByteSet unannounced;
  /// Whether every piece of the file that this host lacks is announced by a connected peer.
  bool is_fully_available = false;
  /// In a source of several files, the first one whose own state is `state`.
  ByteRange state_range;
  ByteSet verified;
  /// The part of `verified` that any host can read from the library.
  ByteSet stored;
  /// The blocks of incomplete pieces that have passed their leaf hashes. They can be read, but are only in memory.
  ByteSet verified_blocks;
  /// The bytes that have arrived of pieces that are incomplete. They are lost when the host leaves the swarm.
  std::int64_t partial_size = 0;
  /// When the host last gained bytes of any file of the torrent. A file may wait long for its turn among the others.
  TimePoint torrent_progress_time = TimePoint::min();
  /// The torrent verifies only whole units of this size: pieces, or blocks if it has hash trees. 0 without metadata.
  std::int64_t unit_size = 0;
  /// The number of bytes of the file's first unit that precede the file.
  std::int64_t unit_offset = 0;
  /// Returns the fraction of `capacity_bytes_per_second` whose peers have a range, averaged over its pieces. It is
  /// unset while every peer is a seed.
  std::function<double(ByteRange)> get_supply_fraction;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SwarmStatus, state, detail, peer_count, unchoked_peer_count,
                                   download_bytes_per_second, capacity_bytes_per_second, is_unavailable, verified)

/// One film's source file, as its swarm and the pieces on disk supply it. Offsets are relative to the file.
///
/// Waiting functions wait until `stop`; the caller decides how long a dead swarm is worth waiting for.
class FilmSource {
 public:
  virtual ~FilmSource() = default;

  virtual Task<SourceMetadata> wait_for_metadata(std::stop_token stop) = 0;
  /// Replaces the previous demands. They may overlap and may cover bytes that are already there.
  /// `playback_bytes_per_second` is the film's mean bitrate, or 0 while nobody watches it.
  virtual void set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) = 0;
  /// Waits for the first byte of `demand.range` and returns the longest available prefix of the range. While it waits,
  /// `demand` counts as one more demand. Pieces that come from disk are verified again.
  virtual Task<SourceChunk> read(ByteDemand demand, bool allow_unverified, std::stop_token stop) = 0;
  /// Waits until the ranges of `read_checksums` are verified, demanding them with `urgency` and `deadline`, and returns
  /// whether the verified bytes have the recorded checksums.
  virtual Task<bool> verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                            std::stop_token stop) = 0;
  virtual SwarmStatus get_status() const = 0;
  /// Makes a swarm's source defer its announces briefly, until set_library_bytes(). Call it right after opening.
  virtual void expect_library_bytes() {}
  /// Tells a swarm's source the bytes that the library has, and how to read a prefix of a range of them. It uploads
  /// those to peers from there, and drops its own copies.
  virtual void set_library_bytes(const ByteSet& /*bytes*/,
                                 const std::function<Task<Bytes>(ByteRange)>& /*read_range*/) {}
  /// Calls `on_change` after the result of get_status() has changed.
  Subscription subscribe_status(std::function<void()> on_change) {
    return status_callbacks_.subscribe(std::move(on_change));
  }

 protected:
  void notify_status() const { status_callbacks_.notify(); }

 private:
  CallbackList<> status_callbacks_;
};

/// What a film's stored pieces are for, which decides how late they are evicted.
struct PieceUse {
  bool is_watched = true;
  /// The pieces may be the only copy of bytes that the library has yet to take.
  bool is_awaited_by_library = false;
};
using PieceUseQuery = std::function<PieceUse(const FilmId&)>;

/// The host's BitTorrent client. All functions, those of FilmSource too, are called on the host's loop.
class Swarm {
 public:
  virtual ~Swarm() = default;

  /// Joins the film's swarm. The host leaves it when the last source of the torrent is dropped; verified pieces stay on
  /// disk.
  virtual std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) = 0;
  /// Like open_source(), for any file of the film's torrent. All open files of a torrent share its connections. The
  /// file's pieces are stored with those of `film`.
  virtual std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent,
                                                int file_index) = 0;
  /// Makes the open sources of `torrent` use its trackers, web seeds, peers and piece layers too.
  virtual void update_torrent(const TorrentDescription& torrent) = 0;
  /// Adds "host:port" addresses of etcd and of the fleet's hosts, which no torrent may make this host contact.
  virtual void set_fleet_addresses(std::vector<std::string> addresses) = 0;
  virtual void set_piece_use_query(const PieceUseQuery& /*query*/) {}
  /// Deletes the film's stored pieces, and makes its open sources fail.
  virtual void remove_film(const FilmId& film) = 0;
};

}  // namespace playhead
