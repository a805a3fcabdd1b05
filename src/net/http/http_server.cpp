#include "net/http/http_server.hpp"

#include <deque>
#include <thread>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

#include "core/exponential_backoff.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "net/http/http_connection.hpp"
#include "net/http/stored_socket.hpp"
#include "net/socket_io.hpp"

namespace playhead {
namespace {

/// A suspension lasts a whole pass of the loop, so on a busy host one for each connection would let the backlog grow.
constexpr std::size_t accept_batch_size = 64;

struct IoThread {
  ~IoThread() { io_context.stop(); }

  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  std::jthread thread{[this] { io_context.run(); }};
};

Error make_listen_error(const HostPort& address, const boost::system::error_code& error) {
  return {ErrorCode::conflict, fmt::format("cannot listen on {}: {}", address.to_string(), error.message())};
}

asio::ip::tcp::acceptor bind_acceptor(asio::io_context& io_context, const HostPort& address) {
  try {
    const auto endpoints = asio::ip::tcp::resolver(io_context).resolve(address.host, std::to_string(address.port));
    const asio::ip::tcp::endpoint endpoint = endpoints.begin()->endpoint();
    asio::ip::tcp::acceptor acceptor(io_context);
    if (FileDescriptor stored = take_stored_socket(endpoint); stored.get() >= 0) {
      acceptor.assign(endpoint.protocol(), stored.release());
    } else {
      acceptor.open(endpoint.protocol());
      acceptor.set_option(asio::socket_base::reuse_address(true));
      acceptor.bind(endpoint);
    }
    acceptor.non_blocking(true);
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw make_listen_error(address, error.code());
  }
}

}  // namespace

void declare_settings(HttpServerOptions& options, Settings& settings) {
  settings.insert(
      settings.end(),
      {
          {"http.thread_count", &options.thread_count,
           "Threads that read requests and send responses. With 0, the coordination thread does both.", 0, 256},
          {"http.max_connections", &options.max_connections,
           "Open client connections. At the limit, a new one replaces the one that has waited longest for its client.",
           1},
          {"http.max_header_bytes", &options.max_header_bytes, "The size of a request's line and headers.", 1024,
           1024 * 1024},
          {"http.max_body_bytes", &options.max_body_bytes, "The size of a request body without an admin token.", 1024},
          {"http.max_upload_bytes", &options.max_upload_bytes, "The size of a request body with an admin token.", 1024},
          {"http.max_unsent_response_bytes", &options.max_unsent_response_bytes,
           "The memory for the responses that clients are reading. Further ones wait in temporary files in data_dir.",
           1024},
          {"http.max_spilled_response_bytes", &options.max_spilled_response_bytes,
           "The total size of those files. Beyond it, the connection with the oldest response is closed.", 0},
          {"http.client_timeout_s", &options.client_timeout,
           "The time that a client has to send a request or read a response, plus 1 s for each 16 KiB of body.", 0.1,
           3600},
          {"http.idle_timeout_s", &options.idle_timeout, "The time that a connection may stay open without a request.",
           0.1, 3600},
      });
}

class HttpServer::Listener {
 public:
  Listener(EventLoop& loop, const HostPort& address, const HttpServerOptions& options)
      : state(std::make_shared<HttpServerState>(loop, options)),
        acceptor(bind_acceptor(loop.get_io_context(), address)),
        bound_address{address.host, acceptor.local_endpoint().port()},
        threads(options.thread_count) {}

  asio::io_context& select_io_context(std::size_t connection_index) {
    return threads.empty() ? state->loop.get_io_context() : threads[connection_index % threads.size()].io_context;
  }

  static Task<> accept_connections(std::shared_ptr<Listener> self) {
    EventLoop& loop = self->state->loop;
    ExponentialBackoff backoff(10ms, 200ms);
    for (std::size_t index = 0; self->acceptor.is_open();) {
      Socket socket(self->select_io_context(index));
      boost::system::error_code error;
      self->acceptor.accept(socket, error);
      if (error == asio::error::would_block) {
        const Future<> readable(loop);
        self->acceptor.async_wait(Socket::wait_read, [readable](boost::system::error_code) { readable.set_value(); });
        co_await readable.get();
      } else if (!error) {
        backoff.reset();
        serve_http_connection(self->state, std::move(socket));
        if (++index % accept_batch_size == 0) {
          co_await loop.sleep_for({});
        }
      } else {
        log_warning("accept_failed", {{"reason", error.message()}});
        co_await backoff.wait(loop);
      }
    }
  }

  std::shared_ptr<HttpServerState> state;
  asio::ip::tcp::acceptor acceptor;
  HostPort bound_address;
  std::deque<IoThread> threads;
};

HttpServer::HttpServer(EventLoop& loop, const HostPort& address, const HttpServerOptions& options)
    : listener_(std::make_shared<Listener>(loop, address, options)) {}

HttpServer::~HttpServer() = default;

HostPort HttpServer::get_address() const { return listener_->bound_address; }

void HttpServer::start(HttpHandlers handlers) {
  boost::system::error_code error;
  listener_->acceptor.listen(asio::socket_base::max_listen_connections, error);
  if (error) {
    throw make_listen_error(get_address(), error);
  }
  store_socket(listener_->acceptor.native_handle());
  listener_->state->handlers = std::move(handlers);
  for (std::size_t index = 0; StoredResponse& stored : take_stored_responses()) {
    Socket socket(listener_->select_io_context(index++), listener_->acceptor.local_endpoint().protocol(),
                  stored.socket.release());
    serve_http_connection(listener_->state, std::move(socket), std::move(stored));
  }
  listener_->state->loop.supervise("net.accept_connections",
                                   [listener = listener_] { return Listener::accept_connections(listener); });
}

void HttpServer::store_unresumable_responses() {
  if (has_descriptor_store()) {
    listener_->state->storing.request_stop();
  }
}

void HttpServer::stop_accepting() {
  listener_->acceptor.close();
  listener_->state->is_stopping = true;
  listener_->state->connections.cancel_busy_connections();
}

Task<> HttpServer::wait_for_responses(Duration timeout) const {
  const HttpServerState& state = *listener_->state;
  const TimePoint deadline = state.loop.now() + timeout;
  // The first sleep lets connections that have just been accepted begin their requests.
  do {
    co_await state.loop.sleep_for(20ms);
  } while (state.active_request_count > 0 && state.loop.now() < deadline);
}

void HttpServer::stop() {
  listener_->acceptor.close();
  listener_->state->connections.close_all();
  for (IoThread& io_thread : listener_->threads) {
    asio::post(io_thread.io_context, [&io_thread] { io_thread.io_context.stop(); });
    io_thread.thread = {};
  }
}

}  // namespace playhead
