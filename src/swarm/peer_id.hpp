#pragma once

#include <set>

#include "core/ids.hpp"

namespace playhead {

/// Identifies a peer by its address, across its connections.
using PeerId = StrongType<struct PeerIdTag, std::uint64_t>;
using PeerSet = std::set<PeerId>;

}  // namespace playhead
