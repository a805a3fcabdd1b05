#include "swarm/peer/handshake.hpp"

#include "core/byte_order.hpp"
#include "swarm/peer/stream_encryption.hpp"
#include "swarm/transport/network.hpp"

namespace playhead {
namespace {

constexpr std::string_view protocol_name = "\023BitTorrent protocol";
constexpr std::size_t reserved_size = 8;
constexpr std::size_t peer_id_size = 20;
// Bits of the last four reserved bytes.
constexpr std::uint32_t fast_extension_flag = 0x04;
constexpr std::uint32_t v2_upgrade_flag = 0x10;
constexpr std::uint32_t extension_protocol_flag = 0x100000;

/// Few reachable peers take longer to accept a TCP connection.
constexpr Duration utp_delay = 500ms;
constexpr Duration handshake_timeout = 10s;
constexpr Duration assumed_round_trip = 100ms;

struct Handshake {
  std::uint32_t flags = 0;
  std::string info_hash;
  std::string peer_id;
};

std::string encode_handshake(const LocalPeer& local, const std::string& info_hash) {
  const bool offers_upgrade = info_hash == local.hashes.v1 && !local.hashes.v2.empty();
  const std::uint32_t flags = fast_extension_flag | extension_protocol_flag | (offers_upgrade ? v2_upgrade_flag : 0);
  return std::string(protocol_name) + encode_integer<reserved_size>(flags) + info_hash + local.peer_id;
}

Task<Handshake> read_handshake(PeerStream& stream, TimePoint deadline, std::stop_token stop) {
  if (co_await stream.read(protocol_name.size(), deadline, stop) != protocol_name) {
    throw Error(ErrorCode::protocol_mismatch, "the peer does not speak BitTorrent");
  }
  const std::string bytes = co_await stream.read(reserved_size + InfoHashes::wire_size + peer_id_size, deadline, stop);
  co_return Handshake{parse_integer<4>(bytes, reserved_size - 4), bytes.substr(reserved_size, InfoHashes::wire_size),
                      bytes.substr(reserved_size + InfoHashes::wire_size)};
}

bool has_info_hash(const LocalPeer& local, const std::string& info_hash) {
  return info_hash == local.hashes.v1 || info_hash == local.hashes.get_truncated_v2();
}

/// `info_hash` is the one in the answering side's handshake.
GreetedPeer describe_peer(std::shared_ptr<PeerStream> stream, const Endpoint& endpoint, const LocalPeer& local,
                          const Handshake& handshake, const std::string& info_hash) {
  if (handshake.peer_id == local.peer_id) {
    throw Error(ErrorCode::conflict, "the peer is this host");
  }
  return {.stream = std::move(stream),
          .endpoint = endpoint,
          .torrent = local.hashes.get_primary(),
          .peer_id = handshake.peer_id,
          .has_fast_extension = (handshake.flags & fast_extension_flag) != 0,
          .has_extension_protocol = (handshake.flags & extension_protocol_flag) != 0,
          .has_protocol_v2 = info_hash == local.hashes.get_truncated_v2()};
}

/// Starts each of `transports` once those before it have failed or `utp_delay` has passed, and returns the first stream
/// that connects.
Task<std::shared_ptr<PeerStream>> connect_stream(Network& network, Endpoint endpoint, std::vector<Transport> transports,
                                                 Duration connect_timeout, std::stop_token stop) {
  EventLoop& loop = network.get_loop();
  const Condition change(loop);
  std::vector<std::shared_ptr<PeerStream>> streams;
  for (const Transport transport : transports) {
    streams.push_back(std::make_shared<PeerStream>(network.connect(endpoint, transport), transport, change));
    const TimePoint deadline = loop.now() + (transport == transports.back() ? connect_timeout : utp_delay);
    while (!std::ranges::all_of(streams, &PeerStream::is_closed) && co_await change.wait(deadline, stop)) {
      if (const auto stream = std::ranges::find_if(streams, &PeerStream::has_connected); stream != streams.end()) {
        co_return *stream;
      }
    }
  }
  throw Error(ErrorCode::timeout, "the peer accepts no connection");
}

Task<GreetedPeer> greet_peer(EventLoop& loop, std::shared_ptr<PeerStream> stream, Endpoint endpoint, LocalPeer local,
                             bool is_encrypted, Duration timeout, std::stop_token stop) {
  const TimePoint start = loop.now();
  const std::string handshake = encode_handshake(local, local.hashes.get_primary());
  if (is_encrypted) {
    co_await initiate_encryption(*stream, local.hashes.get_primary(), handshake, local.requires_encryption,
                                 start + timeout, stop);
  } else {
    stream->send(handshake);
  }
  const Handshake reply = co_await read_handshake(*stream, start + timeout, stop);
  if (!has_info_hash(local, reply.info_hash)) {
    throw Error(ErrorCode::protocol_mismatch, "the peer answers for another torrent");
  }
  GreetedPeer peer = describe_peer(std::move(stream), endpoint, local, reply, reply.info_hash);
  peer.is_outgoing = true;
  peer.handshake_time = (loop.now() - start) / (is_encrypted ? 2 : 1);
  co_return peer;
}

}  // namespace

Task<GreetedPeer> dial_peer(Network& network, Endpoint endpoint, LocalPeer local, Duration connect_timeout,
                            std::stop_token stop) {
  // A peer that refuses plain text, or TCP, shows that only by closing the connection during the handshake.
  std::vector transports{Transport::tcp, Transport::utp};
  for (bool is_encrypted = local.requires_encryption;; is_encrypted = !is_encrypted || local.requires_encryption) {
    const std::shared_ptr<PeerStream> stream =
        co_await connect_stream(network, endpoint, transports, connect_timeout, stop);
    try {
      co_return co_await greet_peer(network.get_loop(), stream, endpoint, local, is_encrypted,
                                    std::min(handshake_timeout, 4 * connect_timeout), stop);
    } catch (const Error& error) {
      const bool is_utp = stream->get_transport() == Transport::utp;
      if (error.get_code() != ErrorCode::host_unreachable || (is_utp && is_encrypted)) {
        throw;
      }
      transports = {is_utp || is_encrypted ? Transport::utp : Transport::tcp};
    }
  }
}

Task<GreetedPeer> answer_peer(EventLoop& loop, std::shared_ptr<PeerStream> stream, Endpoint endpoint,
                              std::vector<LocalPeer> torrents, std::stop_token stop) {
  const TimePoint deadline = loop.now() + handshake_timeout;
  const std::string first_bytes = co_await stream->read(protocol_name.size(), deadline, stop);
  stream->unread(first_bytes);
  const bool requires_encryption = std::ranges::any_of(torrents, &LocalPeer::requires_encryption);
  if (first_bytes != protocol_name) {
    std::vector<std::string> info_hashes;
    for (const LocalPeer& torrent : torrents) {
      info_hashes.insert(info_hashes.end(), {torrent.hashes.v1, torrent.hashes.get_truncated_v2()});
    }
    std::erase(info_hashes, "");
    co_await accept_encryption(*stream, std::move(info_hashes), requires_encryption, deadline, stop);
  } else if (requires_encryption) {
    throw Error(ErrorCode::forbidden, "swarm.require_encryption is set, and the peer does not encrypt");
  }
  const Handshake request = co_await read_handshake(*stream, deadline, stop);
  const auto local = std::ranges::find_if(
      torrents, [&](const LocalPeer& torrent) { return has_info_hash(torrent, request.info_hash); });
  if (local == torrents.end()) {
    throw Error(ErrorCode::not_found, "the peer asks for a torrent that is not open");
  }
  const bool is_upgrade = (request.flags & v2_upgrade_flag) != 0 && !local->hashes.v2.empty();
  const std::string info_hash = is_upgrade ? local->hashes.get_truncated_v2() : request.info_hash;
  stream->send(encode_handshake(*local, info_hash));
  GreetedPeer peer = describe_peer(std::move(stream), endpoint, *local, request, info_hash);
  // The initiator sends first, so nothing has measured a round trip yet.
  peer.handshake_time = assumed_round_trip;
  co_return peer;
}

}  // namespace playhead
