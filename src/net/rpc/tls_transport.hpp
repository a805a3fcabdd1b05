#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "net/rpc/frame_transport.hpp"

namespace playhead {

enum class TlsRole { client, server };

/// Performs a TLS 1.3 handshake with the pre-shared `key` and an ephemeral key exchange, and no certificate. Throws
/// ErrorCode::unauthorized unless the peer proves that it has `key`.
Task<std::unique_ptr<FrameTransport>> start_tls(boost::asio::ip::tcp::socket& socket, TlsRole role, std::string key);

}  // namespace playhead
