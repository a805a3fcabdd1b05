#include "net/rpc/plaintext_transport.hpp"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "net/rpc/rpc_handshake.hpp"
#include "net/socket_io.hpp"

namespace playhead {
namespace {

namespace websocket = beast::websocket;

struct WebSocketTransport final : FrameTransport {
  explicit WebSocketTransport(Socket& socket) : stream(socket) {
    stream.binary(true);
    stream.auto_fragment(false);
    stream.read_message_max(max_frame_size);
    stream.secure_prng(false);
  }

  Task<> send_frame(std::string_view header, std::string_view payload, bool /*has_successor*/) override {
    co_await stream.async_write(std::array{asio::buffer(header), asio::buffer(payload)}, asio::use_awaitable);
  }

  Task<Bytes> receive_frame() override {
    const auto buffer = std::make_shared<beast::flat_buffer>();
    co_await stream.async_read(*buffer, asio::use_awaitable);
    co_return Bytes(buffer, {static_cast<const char*>(buffer->data().data()), buffer->size()});
  }

  websocket::stream<Socket&, false> stream;
};

}  // namespace

Task<PlaintextConnection> connect_in_plaintext(Socket& socket, HostId host, HttpHeaders headers) {
  auto transport = std::make_unique<WebSocketTransport>(socket);
  transport->stream.set_option(websocket::stream_base::decorator(
      [headers = std::move(headers)](websocket::request_type& request) { set_headers(request, headers); }));
  websocket::response_type reply;
  try {
    co_await transport->stream.async_handshake(reply, host.value, std::string(rpc_path), asio::use_awaitable);
  } catch (const boost::system::system_error& error) {
    throw error.code() == websocket::error::upgrade_declined ? Error::from_json(Json::parse(reply.body()))
                                                             : Error::from_exception(error);
  }
  co_return PlaintextConnection{std::move(transport), copy_headers(reply)};
}

Task<std::unique_ptr<FrameTransport>> accept_in_plaintext(Socket& socket, HttpRequest request,
                                                          HttpHeaders reply_headers) {
  auto transport = std::make_unique<WebSocketTransport>(socket);
  transport->stream.set_option(websocket::stream_base::decorator(
      [headers = std::move(reply_headers)](websocket::response_type& reply) { set_headers(reply, headers); }));
  co_await transport->stream.async_accept(make_beast_request(std::move(request)), asio::use_awaitable);
  co_return transport;
}

}  // namespace playhead
