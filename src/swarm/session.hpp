#pragma once

#include <libtorrent/session.hpp>

#include "swarm/memory_disk.hpp"
#include "swarm/swarm_options.hpp"

namespace playhead {

/// A libtorrent session with its network thread.
class Session {
 public:
  explicit Session(const SwarmOptions& options);

  lt::session_handle get_handle() const { return session_; }
  lt::io_context& get_context() { return session_.get_context(); }
  /// Only for the network thread.
  PieceBuffers& get_buffers() { return buffers_; }

 private:
  PieceBuffers buffers_;
  lt::session session_;
};

}  // namespace playhead
