#pragma once

#include "swarm/info_hashes.hpp"
#include "swarm/peer/peer_stream.hpp"

namespace playhead {

class Network;

/// What a handshake must know about this host and a torrent.
struct LocalPeer {
  std::string peer_id;
  InfoHashes hashes;
  bool requires_encryption = false;
};

/// A stream on which the handshakes are complete. Nothing is sent before that, because aria2 drops a connection on
/// which a message arrives together with the handshake.
struct GreetedPeer {
  std::shared_ptr<PeerStream> stream;
  Endpoint endpoint;
  bool is_outgoing = false;
  /// InfoHashes::get_primary() of the torrent.
  std::string torrent;
  std::string peer_id;
  bool has_fast_extension = false;
  bool has_extension_protocol = false;
  bool has_protocol_v2 = false;
  /// About one round trip.
  Duration handshake_time{};
};

/// Connects by TCP, and by uTP if that fails or is slow. Unless encryption is required, it greets in plain text, and
/// once more with encryption if the peer then closes the connection. The handshake may take
/// four times `connect_timeout`, at most 10 s. Throws an Error if the peer cannot be reached.
Task<GreetedPeer> dial_peer(Network& network, Endpoint endpoint, LocalPeer local, Duration connect_timeout,
                            std::stop_token stop);

/// Answers a peer that has connected to this host, if it asks for one of `torrents`.
Task<GreetedPeer> answer_peer(EventLoop& loop, std::shared_ptr<PeerStream> stream, Endpoint endpoint,
                              std::vector<LocalPeer> torrents, std::stop_token stop);

}  // namespace playhead
