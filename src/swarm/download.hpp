#pragma once

#include "swarm/info_hashes.hpp"
#include "swarm/network_timer.hpp"
#include "swarm/open_file.hpp"
#include "swarm/peer/peer_connection.hpp"
#include "swarm/swarm_health.hpp"

namespace playhead {

class Session;
class SwarmMembership;
class TaskGroup;

struct DownloadSetup {
  InfoHashes hashes;
};

/// Fetches the open files of one torrent over one set of connections, on the swarm's thread. It holds pieces only until
/// they are verified, and then hands them to the files' listeners. A subclass chooses the requests. Offsets are those
/// of the torrent.
class Download : PieceAssembler::Listener, public std::enable_shared_from_this<Download> {
 public:
  /// Unlike the other functions, it may be called on any thread.
  Download(Session& session, DownloadSetup setup);
  ~Download() override;

  /// Joins the swarm. The object keeps itself alive until stop().
  void start();
  void stop();
  /// See SwarmMembership::add_peer_sources().
  void add_peer_sources(const TorrentParameters& params);
  void add_file(OpenFileId file, FileSetup setup);
  void remove_file(OpenFileId file);

  // These ignore a file that has been removed. All but the first require that its listener has the metadata.

  /// Tells that the listener no longer has `pieces`.
  void forget_pieces(OpenFileId file, const PieceSet& pieces);
  /// Replaces the pieces that the listener can read from the library. They count as stored: they are offered to
  /// peers, and not downloaded.
  void set_library_pieces(OpenFileId file, PieceSet pieces);
  void set_demands(OpenFileId file, std::vector<ByteDemand> demands, double playback_bytes_per_second);
  void add_read(OpenFileId file, ReadId id, OpenFile::Read read);
  void cancel_read(OpenFileId file, ReadId id);
  /// See Uploader::send_block().
  void upload_block(OpenFileId file, const Bytes& bytes);

 protected:
  // The subclass is called only once the metadata is known, and may use the functions below from then on.
  virtual void on_peer_connected(std::shared_ptr<PeerConnection> connection) = 0;
  virtual void on_demands_changed() = 0;
  virtual double estimate_capacity() const = 0;
  /// Returns SwarmStatus::get_supply_fraction for torrent offsets. Any thread may call the result.
  virtual std::function<double(ByteRange)> describe_supply() const = 0;

  boost::asio::io_context& get_context();
  /// Returns the layout of the whole torrent.
  const TorrentLayout& get_layout() const { return layout_; }
  const PieceAssembler& get_assembler() const { return *assembler_; }
  /// Counts the connections, including those that are still being made.
  std::int64_t count_peers() const;
  /// Returns the sum over the open files.
  double get_playback_bytes_per_second() const;
  /// Returns the pieces that every open file that overlaps them has.
  const PieceSet& get_stored_pieces() const { return stored_pieces_; }
  /// Returns whether a demand or read other than speculation lacks verified bytes.
  bool needs_bytes() const;
  /// Returns the pieces that a demand or read lacks.
  PieceSet list_demanded_pieces() const;
  /// Returns the pieces that this host may come to request.
  PieceSet list_interesting_pieces() const;
  /// Returns the pieces to fetch so that super-seeders (BEP 16) offer others. It is empty unless a demanded piece has
  /// no holder. A peer that chokes this host counts only if `includes_choking_peers`.
  std::vector<PieceIndex> list_super_seeded_pieces(bool includes_choking_peers = true) const;
  bool was_verified(PieceIndex piece) const { return verified_pieces_.contains(piece); }
  /// Returns the demands and reads, by urgency and then by deadline.
  std::vector<ByteDemand> list_demands() const;

  /// Takes the answer to a request. It may close connections, but calls no function of the subclass.
  void add_fragment(PeerId peer, std::int64_t offset, std::string_view content);
  /// See TorrentHashes::add_leaves().
  bool add_leaves(std::int64_t group_offset, std::string_view hashes);
  /// Completes the reads whose first byte has arrived.
  void complete_reads();
  /// See SwarmMembership::request_peers().
  void request_peers();

 private:
  struct File : OpenFile {
    SwarmHealth health;
    /// Since when each needed piece has had no peer that announces it.
    std::map<PieceIndex, TimePoint> unannounced_times;
  };

  void on_piece_assembled(PieceIndex piece, Bytes bytes) override;
  void on_peer_banned(PeerId peer) override;
  bool has_other_seed(PeerId peer, const PeerSet& candidates) const override;

  void receive_info_section(const std::string& info_section);
  void set_metadata(const lt::add_torrent_params& params);
  /// Applies `change` to `file` if it is open, and tells the subclass.
  void change_file(OpenFileId file, const std::function<void(OpenFile&)>& change);
  void update_stored_pieces();
  void update_missing_size();
  void update_progress_time();
  void read_block_for_upload(ByteRange range);
  void run_periodic_update();
  SwarmHealth::Observation observe_swarm(const OpenFile& file) const;
  /// Returns SwarmStatus::unannounced.
  ByteSet update_unannounced_pieces(File& file, bool is_incomplete) const;

  Session& session_;
  InfoHashes hashes_;
  std::shared_ptr<Download> self_;
  std::map<OpenFileId, File> files_;
  /// Null until the metadata is known.
  std::shared_ptr<lt::torrent_info> torrent_;
  TorrentLayout layout_;
  std::optional<PieceAssembler> assembler_;
  PieceSet stored_pieces_;
  /// Those that this membership has downloaded, even if they were not stored.
  PieceSet verified_pieces_;
  /// The file whose listener is reading a block for a peer.
  std::optional<OpenFileId> uploading_file_;
  std::int64_t progress_count_ = 0;
  /// The size of `verified_pieces_` and of the incomplete pieces at the last update, and when it last grew.
  std::int64_t gained_size_ = 0;
  TimePoint progress_time_ = TimePoint::min();
  std::int64_t unreported_size_ = 0;
  double download_bytes_per_second_ = 0;
  std::unique_ptr<SwarmMembership> membership_;
  std::unique_ptr<TaskGroup> tasks_;
};

}  // namespace playhead
