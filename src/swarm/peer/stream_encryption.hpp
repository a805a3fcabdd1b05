#pragma once

#include "swarm/peer/peer_stream.hpp"

// The handshake of Message Stream Encryption. It leaves the stream with RC4, or in plain text if `requires_rc4` is
// false and the other side agrees. Both functions throw an Error if it fails.
namespace playhead {

/// `initial_payload` is the first that the peer reads after the handshake. Clients accept up to 68 bytes.
Task<> initiate_encryption(PeerStream& stream, std::string info_hash, std::string initial_payload, bool requires_rc4,
                           TimePoint deadline, std::stop_token stop);

/// `info_hashes` are those of the torrents that the peer may ask for.
Task<> accept_encryption(PeerStream& stream, std::vector<std::string> info_hashes, bool requires_rc4,
                         TimePoint deadline, std::stop_token stop);

}  // namespace playhead
