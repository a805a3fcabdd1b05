#include "net/http/http_client.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "core/future.hpp"
#include "core/scope_exit.hpp"
#include "net/socket_io.hpp"

namespace playhead {
namespace {

namespace http = beast::http;

/// Beast reads at most this much at a time, and only as much as the buffer's capacity.
constexpr std::size_t read_size = 65536;
/// A firewall may have dropped a connection that has been idle for longer, and a request on it would time out.
constexpr Duration max_idle_duration = 5s;

struct Connection {
  explicit Connection(asio::io_context& io_context) : socket(io_context) {}

  Socket socket;
  std::optional<asio::ssl::stream<Socket&>> tls_stream;
  TimePoint idle_since;
};

/// One request and its response, shared by the caller and the coroutine that performs the I/O.
struct Exchange {
  Url url;
  http::request<http::string_body> request;
  HttpClient::DataHandler on_data;
  HttpClient::DataHandler on_chunk;
  Future<> header_received;
  Future<HttpResponse> response;
  std::unique_ptr<Connection> connection;
  bool is_abandoned = false;

  void check_not_abandoned() const {
    if (is_abandoned) {
      throw boost::system::system_error(asio::error::operation_aborted);
    }
  }
};

/// Completes `exchange.response` and returns whether the connection can be reused.
template <typename Stream>
Task<bool> transfer_messages(Stream& stream, Exchange& exchange) {
  exchange.check_not_abandoned();
  co_await http::async_write(stream, exchange.request, asio::use_awaitable);
  beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  parser.skip(exchange.request.method() == http::verb::head);
  co_await http::async_read_header(stream, buffer, parser, asio::use_awaitable);
  exchange.header_received.set_value();

  auto& message = parser.get();
  buffer.reserve(read_size);
  while (!parser.is_done()) {
    const std::size_t previous_size = message.body().size();
    co_await http::async_read_some(stream, buffer, parser, asio::use_awaitable);
    exchange.check_not_abandoned();
    if (exchange.on_chunk && parser.chunked() && message.result() == http::status::ok &&
        message.body().size() > previous_size) {
      exchange.on_chunk(std::string_view(message.body()).substr(previous_size));
    }
    if (exchange.on_data && message.result() == http::status::ok && !message.body().empty()) {
      exchange.on_data(std::exchange(message.body(), {}));
    }
  }
  exchange.response.set_value(
      {static_cast<int>(message.result_int()), copy_headers(message), Bytes(std::move(message.body()))});
  co_return parser.keep_alive();
}

}  // namespace

class HttpClient::Pool {
 public:
  Pool(EventLoop& loop, TlsClientOptions tls_options) : loop_(loop), tls_options_(std::move(tls_options)) {}

  EventLoop& get_loop() { return loop_; }

  void close_connections_idle_since(TimePoint time) {
    for (auto& [destination, connections] : idle_connections_) {
      std::erase_if(connections, [time](const auto& connection) { return connection->idle_since <= time; });
    }
  }

  static Task<> run_exchange(std::shared_ptr<Pool> pool, std::shared_ptr<Exchange> exchange) {
    try {
      co_await pool->send_on_any_connection(*exchange);
    } catch (const boost::system::system_error& error) {
      exchange->response.set_error(
          Error(ErrorCode::host_unreachable,
                fmt::format("request to {} failed: {}", exchange->url.authority.to_string(), error.what())));
    } catch (const std::exception&) {
      exchange->response.set_exception(std::current_exception());
    }
    exchange->header_received.set_value();
  }

 private:
  Task<> send_on_any_connection(Exchange& exchange) {
    auto& idle_connections = idle_connections_[{exchange.url.authority.to_string(), exchange.url.uses_tls}];
    close_connections_idle_since(loop_.now() - max_idle_duration);
    while (!exchange.response.is_ready()) {
      const bool is_reused = !idle_connections.empty();
      if (is_reused) {
        exchange.connection = std::move(idle_connections.back());
        idle_connections.pop_back();
      } else {
        co_await open_connection(exchange);
      }
      try {
        auto& [socket, tls_stream, idle_since] = *exchange.connection;
        if (co_await (tls_stream ? transfer_messages(*tls_stream, exchange) : transfer_messages(socket, exchange))) {
          idle_since = loop_.now();
          idle_connections.push_back(std::move(exchange.connection));
        }
      } catch (const boost::system::system_error&) {
        // The server may have closed a connection while it was idle.
        if (!is_reused || exchange.is_abandoned || exchange.header_received.is_ready()) {
          throw;
        }
      }
    }
  }

  Task<> open_connection(Exchange& exchange) {
    exchange.connection = std::make_unique<Connection>(loop_.get_io_context());
    auto& [socket, tls_stream, idle_since] = *exchange.connection;
    co_await connect_socket(socket, exchange.url.authority);
    exchange.check_not_abandoned();
    if (exchange.url.uses_tls) {
      tls_stream.emplace(socket, get_tls_context());
      tls_stream->set_verify_callback(asio::ssl::host_name_verification(exchange.url.authority.host));
      SSL_set_tlsext_host_name(tls_stream->native_handle(), exchange.url.authority.host.c_str());
      co_await tls_stream->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
    }
  }

  asio::ssl::context& get_tls_context() {
    if (!tls_context_) {
      asio::ssl::context context(asio::ssl::context::tls_client);
      context.set_verify_mode(asio::ssl::verify_peer);
      if (tls_options_.ca_file.empty()) {
        context.set_default_verify_paths();
      } else {
        context.load_verify_file(tls_options_.ca_file);
      }
      if (!tls_options_.certificate_file.empty()) {
        context.use_certificate_chain_file(tls_options_.certificate_file);
        context.use_private_key_file(tls_options_.key_file, asio::ssl::context::pem);
      }
      tls_context_ = std::move(context);
    }
    return *tls_context_;
  }

  EventLoop& loop_;
  TlsClientOptions tls_options_;
  std::optional<asio::ssl::context> tls_context_;
  /// By authority and use of TLS.
  std::map<std::pair<std::string, bool>, std::vector<std::unique_ptr<Connection>>> idle_connections_;
};

HttpClient::HttpClient(EventLoop& loop, TlsClientOptions tls) : pool_(std::make_shared<Pool>(loop, std::move(tls))) {}

void HttpClient::close_idle_connections() { pool_->close_connections_idle_since(TimePoint::max()); }

Task<HttpResponse> HttpClient::send(HttpRequest request, Duration timeout, std::stop_token stop, DataHandler on_chunk) {
  return perform_request(std::move(request), nullptr, std::move(on_chunk), timeout, std::move(stop));
}

Task<HttpResponse> HttpClient::stream(HttpRequest request, DataHandler on_data, Duration header_timeout,
                                      std::stop_token stop) {
  return perform_request(std::move(request), std::move(on_data), nullptr, header_timeout, std::move(stop));
}

Task<HttpResponse> HttpClient::perform_request(HttpRequest request, DataHandler on_data, DataHandler on_chunk,
                                               Duration timeout, std::stop_token stop) {
  EventLoop& loop = pool_->get_loop();
  Url url = parse_url(request.target);
  request.target = url.target;
  request.headers["Host"] = url.authority.to_string();
  const auto exchange =
      std::make_shared<Exchange>(std::move(url), make_beast_request(std::move(request)), std::move(on_data),
                                 std::move(on_chunk), Future<>(loop), Future<HttpResponse>(loop));
  const ScopeExit on_exit([exchange] {
    exchange->is_abandoned = true;
    if (exchange->connection) {
      close_socket(exchange->connection->socket);
    }
  });
  loop.spawn(Pool::run_exchange(pool_, exchange));

  const TimePoint deadline = loop.now() + timeout;
  if (exchange->on_data) {
    co_await exchange->header_received.get(deadline, stop);
  }
  co_return co_await exchange->response.get(exchange->on_data ? no_deadline : deadline, stop);
}

}  // namespace playhead
