#pragma once

#include "swarm/scheduling/fetch_order.hpp"
#include "swarm/scheduling/peer_state.hpp"

namespace playhead {

struct PlannedRequest {
  std::size_t peer_index = 0;
  ByteRange range;
  /// See RequestQueue::add_request().
  bool is_paced = false;
};

struct RequestPlan {
  std::vector<PlannedRequest> cancels;
  std::vector<PlannedRequest> requests;
  /// How soon to plan again so that every peer stays busy.
  Duration interval;
};

struct Audience {
  /// The film's mean bitrate; 0 without viewers.
  double playback_bytes_per_second = 0;
  /// Whether a wait is likely enough to keep the peers ready for it, at the cost of throughput.
  bool expects_wait = true;
};

/// Returns the messages to send now, so that `fetches` arrive in order and the last urgent byte as early as possible.
///
/// Each peer has just enough requested to stay busy, so the swarm follows a change of demand within a round trip and a
/// fraction of a request. A request lasts about equally long on every peer and lies within one block. A peer that
/// answers late skips the bytes that quicker peers will deliver in the meantime. Bytes are requested a second time only
/// if their peer is overdue, or if they are urgent and another peer delivers them clearly sooner. Bytes with slack are
/// requested below the rate of a bursty peer, so that it has credit for the next wait.
RequestPlan plan_requests(std::span<const PeerState* const> peers, std::span<const FetchRange> fetches,
                          const DownloadProgress& progress, const TorrentLayout& layout, Audience audience,
                          TimePoint now);

}  // namespace playhead
