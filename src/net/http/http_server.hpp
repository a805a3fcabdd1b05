#pragma once

#include <memory>

#include "core/event_loop.hpp"
#include "core/file.hpp"
#include "core/settings.hpp"
#include "net/http/http.hpp"
#include "net/url.hpp"

namespace playhead {

struct HttpServerOptions {
  std::int64_t thread_count = 4;
  std::int64_t max_connections = 8192;
  std::int64_t max_header_bytes = 16 * 1024;
  std::int64_t max_body_bytes = 64 * 1024;
  std::int64_t max_upload_bytes = 64 * 1024 * 1024;
  std::int64_t max_unsent_response_bytes = 256 * 1024 * 1024;
  std::int64_t max_spilled_response_bytes = 16'000'000'000;
  /// Not a setting. See ResponseMemory.
  std::filesystem::path spill_directory;
  Duration client_timeout = 10s;
  Duration idle_timeout = 75s;
};

void declare_settings(HttpServerOptions& options, Settings& settings);

/// For requests that yield to all others; see LowPriorityQueue.
struct LowPriorityHandlers {
  /// Thread-safe. If it is null, no request has low priority.
  std::function<bool(const HttpRequest&)> matches_request;
  /// Replaces HttpHandlers::handle_request. It also gets the time at which the request was read.
  std::function<Task<HttpResponse>(HttpRequest, std::stop_token, TimePoint)> handle_request;
  /// A request that is still in a backlog after this time gets the result of `shed_request`, without the loop.
  Duration max_queueing_time{};
  /// Thread-safe.
  std::function<HttpResponse()> shed_request;
};

/// The server calls these on the loop. An exception from the first or the third becomes an error response.
struct HttpHandlers {
  /// The stop token is requested if the client disconnects.
  std::function<Task<HttpResponse>(HttpRequest, std::stop_token)> handle_request;
  /// Returns whether a request, whose body has not been read, may send `max_upload_bytes` instead of `max_body_bytes`.
  /// An Error that it throws is the reply to a body over `max_body_bytes`.
  std::function<bool(const HttpRequest&)> allows_upload;
  /// Takes the socket of a WebSocket upgrade request, or throws.
  std::function<void(const HttpRequest&, FileDescriptor)> accept_upgrade;
  /// Gets the rest of a response that the previous process has stored, and the target of its request. Returns it when
  /// it may be sent, or throws to reset the connection. If the request has a Range header, no body has been stored,
  /// and it returns a response with that `resource_range`.
  std::function<Task<HttpResponse>(HttpRequest, HttpResponse, std::stop_token)> resume_response;
  LowPriorityHandlers low_priority;
};

/// An HTTP/1.1 server whose I/O threads parse requests and send responses, so that large bodies never occupy the loop.
///
/// Slow clients cannot exhaust it: every wait for a client has a timeout, at `max_connections` a new connection
/// replaces the one that has waited longest for its client, and bodies beyond `max_unsent_response_bytes` go to
/// files. Only if those are at their limit too does a new response replace the oldest.
class HttpServer {
 public:
  /// Binds `address`; port 0 selects a free port. Until start(), connections are refused, or wait in a stored socket.
  HttpServer(EventLoop& loop, const HostPort& address, const HttpServerOptions& options);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  HostPort get_address() const;
  void start(HttpHandlers handlers);
  /// Under systemd, from now on each response with an `unresumable_token` is written to memory instead of its socket,
  /// and stored for the next process. Beyond `max_unsent_response_bytes` in total, it is cut short after a whole part.
  void store_unresumable_responses();
  /// Closes the listener, and each connection after its next response. It requests the stop token of every present and
  /// future handler, so that held requests are refused.
  void stop_accepting();
  /// Returns once no request is in progress, or after `timeout`.
  Task<> wait_for_responses(Duration timeout) const;
  /// Closes the listener and every connection. Call it before EventLoop::shut_down().
  void stop();

 private:
  class Listener;
  std::shared_ptr<Listener> listener_;
};

}  // namespace playhead
