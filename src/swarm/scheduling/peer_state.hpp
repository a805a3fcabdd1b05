#pragma once

#include "swarm/peer_id.hpp"
#include "swarm/scheduling/request_queue.hpp"
#include "swarm/torrent_layout.hpp"

namespace playhead {

/// What the scheduler knows of a peer that accepts requests.
struct PeerState {
  PeerId id;
  RequestQueue queue;
  bool is_seed = false;
  /// By piece index; pieces past the end are missing.
  std::vector<bool> pieces;
  /// How many unanswered requests the peer accepts.
  std::int64_t request_limit = 250;
  /// A request that begins inside a block also costs the peer the bytes of the block before it.
  bool requires_aligned_requests = false;
  /// Other downloaders compete for the peer's upload slots.
  bool is_contended = false;

  bool has_piece(PieceIndex piece) const {
    return is_seed || (piece.value < std::ssize(pieces) && pieces[piece.value]);
  }
};

}  // namespace playhead
