#pragma once

#include <map>

#include <libtorrent/extensions.hpp>

#include "core/error.hpp"
#include "swarm/libtorrent/peer_finder.hpp"
#include "swarm/libtorrent/plugin_connection.hpp"
#include "swarm/libtorrent/session.hpp"
#include "swarm/network_timer.hpp"
#include "swarm/swarm.hpp"
#include "swarm/thread_bound.hpp"
#include "swarm/uploader.hpp"
#include "swarm/verification/piece_assembler.hpp"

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
class Download : public lt::torrent_plugin, PieceAssembler::Listener, public std::enable_shared_from_this<Download> {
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
  std::shared_ptr<lt::peer_plugin> new_connection(const lt::peer_connection_handle& connection) override;

 protected:
  // The subclass is called only once the metadata is known, and may use the functions below from then on.
  virtual void on_peer_connected(std::shared_ptr<PeerConnection> connection) = 0;
  virtual void on_demands_changed() = 0;
  virtual double estimate_capacity() const = 0;

  boost::asio::io_context& get_context() { return session_.get_context(); }
  /// Returns the layout of the whole torrent.
  const TorrentLayout& get_layout() const { return *layout_; }
  const PieceAssembler& get_assembler() const { return *assembler_; }
  /// Counts the connections, including those that are still being made.
  std::int64_t count_peers() const { return std::ssize(new_connections_) + std::ssize(connections_); }
  double get_playback_bytes_per_second() const { return playback_bytes_per_second_; }
  const PieceSet& get_stored_pieces() const { return setup_.stored_pieces; }
  /// Returns whether a demand or read other than speculation lacks verified bytes.
  bool needs_bytes() const;
  /// Returns the demands and reads, by urgency and then by deadline.
  std::vector<ByteDemand> list_demands() const;

  /// Takes the answer to a request. It may close connections, but calls no function of the subclass.
  void add_fragment(PeerId peer, std::int64_t offset, std::string_view content);
  /// See TorrentHashes::add_leaves().
  bool add_leaves(std::int64_t group_offset, std::string_view hashes);
  /// Completes the reads whose first byte has arrived.
  void complete_reads();

 private:
  struct Read {
    ByteDemand demand;
    bool allow_unverified = false;
  };

  void on_piece_assembled(PieceIndex piece, Bytes bytes) override;
  void on_peer_banned(PeerId peer) override;

  void adopt_connections();
  void add_plugin(lt::torrent_plugin& plugin);
  void publish_metadata();
  void publish_status();

  Session& session_;
  DownloadSetup setup_;
  lt::torrent_handle torrent_;
  std::optional<TorrentLayout> layout_;
  std::optional<PieceAssembler> assembler_;
  /// The connections that the subclass does not know yet.
  std::vector<std::shared_ptr<PluginConnection>> new_connections_;
  std::map<PeerId, std::shared_ptr<PluginConnection>> connections_;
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
