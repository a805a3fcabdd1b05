#pragma once

#include "swarm/transport/byte_stream.hpp"

namespace playhead {

/// Makes `descriptor` connect from `address`, with a port that it may share with connections to other peers.
void bind_source_address(int descriptor, const IpAddress& address);

/// Starts to connect `socket`, which must be open.
std::shared_ptr<ByteStream> connect_tcp_stream(boost::asio::ip::tcp::socket socket, const Endpoint& peer);
/// `socket` must be connected.
std::shared_ptr<ByteStream> accept_tcp_stream(boost::asio::ip::tcp::socket socket);

}  // namespace playhead
