#pragma once

#include "swarm/transport/byte_stream.hpp"

namespace playhead {

/// Starts to connect `socket`, which must be open.
std::shared_ptr<ByteStream> connect_tcp_stream(boost::asio::ip::tcp::socket socket, const Endpoint& peer);
/// `socket` must be connected.
std::shared_ptr<ByteStream> accept_tcp_stream(boost::asio::ip::tcp::socket socket);

}  // namespace playhead
