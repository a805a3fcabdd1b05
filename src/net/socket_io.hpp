#pragma once

// Socket code that the files of this directory share. Their I/O coroutines await Asio directly, which
// EventLoop::shut_down() cannot unwind, so they hold only shared state and never a reference to a component.

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "net/http/http.hpp"
#include "net/url.hpp"

namespace playhead {

namespace asio = boost::asio;
namespace beast = boost::beast;
using Socket = asio::ip::tcp::socket;

inline void close_socket(Socket& socket) {
  boost::system::error_code ignored;
  socket.close(ignored);
}

/// A completion condition like asio::transfer_all(), which gives each system call only 64 KiB.
inline std::size_t transfer_all_at_once(const boost::system::error_code& error, std::size_t /*transferred_size*/) {
  return error ? 0 : std::numeric_limits<std::size_t>::max();
}

inline constexpr int max_unsent_socket_bytes = 128 * 1024;

/// The kernel then accepts no more data while `size` bytes wait for the window, so the caller's queue shows the
/// backlog. Unlike SO_SNDBUF, it does not limit the bytes in flight, and so the throughput to a distant peer. A `size`
/// of 0 removes the limit.
inline void limit_unsent_bytes(Socket& socket, int size = max_unsent_socket_bytes) {
  check_system_call(::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &size, sizeof(size)),
                    "setsockopt");
}

/// Linux waits at least 200 ms before it resends the last packet of a message, which a busy link often drops.
/// Linux 6.15 and later let a socket lower that. Earlier versions refuse the option, and keep the delay.
inline void limit_retransmission_delay(Socket& socket, Duration minimum_timeout) {
  constexpr int tcp_rto_min_us = 45;
  const auto value = static_cast<int>(minimum_timeout / 1us);
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, tcp_rto_min_us, &value, sizeof(value));
}

inline Task<> connect_socket(Socket& socket, HostPort address) {
  boost::system::error_code parse_error;
  const auto ip_address = asio::ip::make_address(address.host, parse_error);
  if (parse_error) {
    asio::ip::tcp::resolver resolver(socket.get_executor());
    const auto endpoints =
        co_await resolver.async_resolve(address.host, std::to_string(address.port), asio::use_awaitable);
    co_await asio::async_connect(socket, endpoints, asio::use_awaitable);
  } else {
    // The resolver has one thread, on which a literal address would queue behind slow names.
    co_await socket.async_connect({ip_address, address.port}, asio::use_awaitable);
  }
  socket.set_option(asio::ip::tcp::no_delay(true));
}

inline HttpHeaders copy_headers(const beast::http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers[boost::to_lower_copy(std::string(field.name_string()))] = std::string(field.value());
  }
  return headers;
}

inline void set_headers(beast::http::fields& fields, const HttpHeaders& headers) {
  for (const auto& [name, value] : headers) {
    if (value.find_first_of("\r\n") != std::string::npos) {
      throw Error(ErrorCode::bad_request, fmt::format("the value of header {} contains a line break", name));
    }
    fields.set(name, value);
  }
}

inline beast::http::request<beast::http::string_body> make_beast_request(HttpRequest request) {
  beast::http::request<beast::http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  set_headers(message, request.headers);
  message.body() = std::move(request.body);
  message.prepare_payload();
  return message;
}

}  // namespace playhead
