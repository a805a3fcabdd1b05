#pragma once

#include <map>

#include <libtorrent/extensions.hpp>

#include "core/error.hpp"
#include "swarm/network_timer.hpp"
#include "swarm/peer_finder.hpp"
#include "swarm/session.hpp"
#include "swarm/swarm.hpp"
#include "swarm/thread_bound.hpp"
#include "swarm/uploader.hpp"

namespace playhead {

using ReadId = StrongInteger<struct ReadIdTag>;

/// Receives the results of a Download, on the host's loop.
class DownloadListener {
 public:
  virtual ~DownloadListener() = default;

  virtual void on_metadata(TorrentLayout layout, Bytes metainfo) = 0;
  virtual void on_failure(const Error& error) = 0;
  virtual void on_piece_verified(PieceIndex piece, Bytes bytes) = 0;
  /// `chunk` is empty if the read starts in a piece that the listener has.
  virtual void on_read_completed(ReadId id, SourceChunk chunk) = 0;
  virtual void on_status(SwarmStatus status) = 0;
  /// Asks for stored bytes of one piece, to be passed to Download::upload_block().
  virtual void on_upload_requested(ByteRange range) = 0;
};

struct DownloadSetup {
  TorrentDescription torrent;
  lt::add_torrent_params params;
  PieceSet stored_pieces;
  ThreadBound<DownloadListener> listener;
};

/// One film's membership in its swarm, on libtorrent's thread. It holds pieces only until they are verified, and then
/// hands them to its listener. A subclass chooses the requests. Offsets are those of TorrentLayout.
class Download : public lt::torrent_plugin, public std::enable_shared_from_this<Download> {
 public:
  Download(Session& session, DownloadSetup setup);

  /// Adds the torrent to the session, which owns this object from then until stop().
  void start();
  void stop();
  /// Tells that the listener no longer has `pieces`.
  void forget_pieces(const PieceSet& pieces);

  // These may be called once the listener has the metadata.
  void set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second);
  void add_read(ReadId id, ByteDemand demand, bool allow_unverified);
  void cancel_read(ReadId id);
  /// See Uploader::send_block().
  void upload_block(const Bytes& bytes) { uploader_.send_block(bytes); }

  void on_files_checked() override;

 protected:
  /// Adjusts the parameters with which the torrent is added.
  virtual void configure_torrent(lt::add_torrent_params& params) = 0;
  virtual void on_metadata(const lt::add_torrent_params& /*params*/, lt::file_index_t /*file*/) {}
  virtual void on_demands_changed() = 0;
  /// Returns the longest prefix of `range` that is readable before its pieces are complete.
  virtual SourceChunk read_partial_pieces(ByteRange /*range*/, bool /*allow_unverified*/) const { return {}; }
  /// Returns whether `range` is verified although its pieces are incomplete.
  virtual bool has_verified_blocks(ByteRange /*range*/) const { return false; }
  virtual double estimate_capacity() const { return 0; }

  Session& get_session() { return session_; }
  const lt::torrent_handle& get_torrent() const { return torrent_; }
  const TorrentLayout& get_layout() const { return *layout_; }
  double get_playback_bytes_per_second() const { return playback_bytes_per_second_; }
  const PieceSet& get_stored_pieces() const { return setup_.stored_pieces; }
  /// Returns whether a demand or read other than speculation lacks verified bytes.
  bool needs_bytes() const;
  /// Returns the demands and reads, by urgency and then by deadline.
  std::vector<ByteDemand> list_demands() const;

  void count_received_bytes(const lt::tcp::endpoint& peer, std::int64_t size);
  void store_piece(PieceIndex piece, Bytes bytes);
  /// Completes the reads whose first byte has arrived.
  void complete_reads();

 private:
  struct Read {
    ByteDemand demand;
    bool allow_unverified = false;
  };

  void add_plugin(lt::torrent_plugin& plugin);
  void publish_metadata();
  void publish_status();

  Session& session_;
  DownloadSetup setup_;
  lt::torrent_handle torrent_;
  std::optional<TorrentLayout> layout_;
  std::vector<ByteDemand> demands_;
  double playback_bytes_per_second_ = 0;
  std::map<ReadId, Read> reads_;
  Uploader uploader_;
  std::optional<PeerFinder> peer_finder_;
  NetworkTimer status_timer_;
  SwarmStatus status_;
  std::int64_t unreported_size_ = 0;
  /// The latest time at which bytes arrived or none were needed.
  TimePoint progress_time_ = TimePoint::clock::now();
};

}  // namespace playhead
