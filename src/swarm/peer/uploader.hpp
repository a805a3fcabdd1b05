#pragma once

#include <map>

#include "core/bytes.hpp"
#include "swarm/network_timer.hpp"
#include "swarm/peer/upload_limiter.hpp"
#include "swarm/peer/wire_connection.hpp"
#include "swarm/scheduling/unchoke_policy.hpp"

namespace playhead {

/// Serves stored pieces to the peers that UnchokePolicy chooses, within the upload limit. A peer gets its next block
/// only when the previous one has left this host, so this host's own requests wait behind one block at most.
class Uploader {
 public:
  /// Starts to read a stored range; send_block() must follow.
  using BlockReader = std::function<void(ByteRange)>;

  Uploader(EventLoop& loop, UploadLimiter& limiter, const PieceSet& stored_pieces, BlockReader read_block);

  /// Nothing is offered before this call.
  void set_layout(const TorrentLayout& layout) { layout_ = layout; }
  /// Call it before WireConnection::start().
  void add_peer(const std::shared_ptr<WireConnection>& connection);
  void credit_peer(PeerId peer, std::int64_t received_size);
  /// `bytes` is empty if the read failed. Returns the size of the payload that was sent.
  std::int64_t send_block(const Bytes& bytes);
  /// Tells the peers that have `piece` at once that this host has verified it, whether it is stored or not.
  void acknowledge_piece(PieceIndex piece);
  /// Announces the new and the lost pieces, with the next request to each peer.
  void announce_changes();
  /// Also assigns the upload slots. Call it periodically.
  void update();

 private:
  class Peer;

  void choose_unchoked_peers();
  void serve_next_request();

  UploadLimiter& limiter_;
  const PieceSet& stored_pieces_;
  BlockReader read_block_;
  std::optional<TorrentLayout> layout_;
  std::multimap<PeerId, std::shared_ptr<Peer>> peers_;
  /// What every peer has been told.
  PieceSet announced_pieces_;
  /// Sends the block that is being read, and returns its size.
  std::function<std::int64_t(const Bytes&)> pending_reply_;
  TimePoint next_block_time_;
  UnchokePolicy unchoke_policy_;
  NetworkTimer pacing_timer_;
};

}  // namespace playhead
