#pragma once

#include <map>

#include <libtorrent/extensions.hpp>

#include "core/bytes.hpp"
#include "swarm/libtorrent/session.hpp"
#include "swarm/network_timer.hpp"
#include "swarm/scheduling/unchoke_policy.hpp"

namespace playhead {

/// Serves stored pieces to the peers that UnchokePolicy chooses, within the session's upload limit. It replaces
/// libtorrent's choker, which knows neither the stored pieces nor what peers have sent.
class Uploader final : public lt::torrent_plugin {
 public:
  /// Starts to read a stored range; send_block() must follow.
  using BlockReader = std::function<void(ByteRange)>;

  Uploader(Session& session, const PieceSet& stored_pieces, BlockReader read_block);

  /// Nothing is offered before this call.
  void set_layout(const TorrentLayout& layout) { layout_ = layout; }
  void announce_piece(PieceIndex piece) { new_pieces_.insert(piece); }
  void credit_peer(const lt::tcp::endpoint& endpoint, std::int64_t received_size);
  /// `bytes` is empty if the read failed.
  void send_block(const Bytes& bytes);

  std::shared_ptr<lt::peer_plugin> new_connection(const lt::peer_connection_handle& connection) override;
  void tick() override;

 private:
  class Peer;

  void choose_unchoked_peers();
  void serve_next_request();

  Session& session_;
  const PieceSet& stored_pieces_;
  BlockReader read_block_;
  std::optional<TorrentLayout> layout_;
  std::map<lt::tcp::endpoint, std::shared_ptr<Peer>> peers_;
  /// The pieces stored since the last tick.
  PieceSet new_pieces_;
  /// Sends the block that is being read.
  std::function<void(const Bytes&)> pending_reply_;
  TimePoint next_block_time_;
  UnchokePolicy unchoke_policy_;
  NetworkTimer pacing_timer_;
};

}  // namespace playhead
