#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "net/http/http.hpp"
#include "net/rpc/frame_transport.hpp"

// The WebSocket connections of the previous release, which has no TLS. They exist only during a rolling upgrade; see
// RpcHandshake.
namespace playhead {

struct PlaintextConnection {
  std::unique_ptr<FrameTransport> transport;
  HttpHeaders reply_headers;
};

/// Sends an upgrade request with `headers` to `host`. Throws the Error of a refusal.
Task<PlaintextConnection> connect_in_plaintext(boost::asio::ip::tcp::socket& socket, HostId host, HttpHeaders headers);
/// Completes the upgrade `request` with `reply_headers`.
Task<std::unique_ptr<FrameTransport>> accept_in_plaintext(boost::asio::ip::tcp::socket& socket, HttpRequest request,
                                                          HttpHeaders reply_headers);

}  // namespace playhead
