#pragma once

#include "swarm/scheduling/fetch_order.hpp"
#include "swarm/scheduling/request_queue.hpp"

namespace playhead {

/// A peer that accepts requests.
struct Supplier {
  PeerId id;
  RequestQueue queue;
  bool is_seed = false;
  /// By piece index; pieces past the end are missing.
  std::vector<bool> pieces;

  bool has_piece(PieceIndex piece) const {
    return is_seed || (piece.value < std::ssize(pieces) && pieces[piece.value]);
  }
};

struct PlannedRequest {
  std::size_t supplier_index = 0;
  ByteRange range;
};

struct RequestPlan {
  std::vector<PlannedRequest> requests;
  /// How soon to plan again so that every peer stays busy.
  Duration interval;
};

/// Returns the requests to send now, so that `fetches` arrive in order and the last urgent byte as early as possible.
///
/// Each peer has just enough requested to stay busy, so the swarm follows a change of demand within a round trip and a
/// fraction of a request. A request lasts about equally long on every peer and lies within one block. A peer that
/// answers late skips the bytes that quicker peers will deliver in the meantime. Bytes are requested a second time only
/// if their peer is overdue, or if they are urgent and another peer delivers them clearly sooner.
RequestPlan plan_requests(std::span<const Supplier* const> suppliers, std::span<const FetchRange> fetches,
                          const DownloadProgress& progress, const TorrentLayout& layout,
                          double playback_bytes_per_second, TimePoint now);

}  // namespace playhead
