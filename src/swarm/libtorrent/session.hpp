#pragma once

#include <set>

#include <libtorrent/session.hpp>

#include "core/lru_cache.hpp"
#include "swarm/libtorrent/memory_disk.hpp"
#include "swarm/swarm_options.hpp"

namespace playhead {

/// A libtorrent session with its network thread.
class Session {
 public:
  using Endpoints = std::set<lt::tcp::endpoint>;
  /// Sizes count endpoints.
  using PeerCache = LruCache<lt::info_hash_t, Endpoints>;

  explicit Session(const SwarmOptions& options);

  lt::session_handle get_handle() const { return session_; }
  lt::io_context& get_context() { return session_.get_context(); }
  // The rest is only for the network thread.

  PieceBuffers& get_buffers() { return buffers_; }

  bool allows_uploads() const { return upload_limit_ > 0; }
  /// Counts `size` bytes against the upload limit, and returns when the caller may send again.
  TimePoint charge_upload(std::int64_t size, TimePoint now);

  /// The peers of the swarms that were left, so that joining one again need not wait for a tracker or the DHT.
  PeerCache& get_remembered_peers() { return remembered_peers_; }

 private:
  double upload_limit_;
  TimePoint upload_end_;
  PeerCache remembered_peers_;
  PieceBuffers buffers_;
  lt::session session_;
};

}  // namespace playhead
