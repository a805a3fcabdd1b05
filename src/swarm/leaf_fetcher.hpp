#pragma once

#include "swarm/peer_link.hpp"

namespace playhead {

/// Requests the leaf hashes that verify single blocks: each group from the peer that should answer first, and after
/// each timeout from another.
class LeafFetcher {
 public:
  using Links = std::span<const std::shared_ptr<PeerLink>>;

  /// Requests what `hashes` lacks for `ranges`, and abandons all other requests. `links` must accept requests.
  void request_leaves(const ByteSet& ranges, const TorrentHashes& hashes, const TorrentLayout& layout, Links links,
                      TimePoint now);
  /// Returns the offset of the group that `request` is pending for.
  std::optional<std::int64_t> find_requested_group(const LeafRequest& request) const;

 private:
  struct Attempt {
    LeafRequest request;
    std::shared_ptr<PeerLink> link;
    TimePoint retry_time;
    PeerSet asked_peers;
  };

  void request_group(Attempt& attempt, PieceIndex piece, Links links, TimePoint now);
  Duration estimate_delay(const PeerLink& link, TimePoint now) const;

  /// By the offset of the group.
  std::map<std::int64_t, Attempt> attempts_;
};

}  // namespace playhead
