#include "net/http/http_connection.hpp"

#include <sstream>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <netinet/tcp.h>
#include <poll.h>

#include "core/failure_policy.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "net/socket_io.hpp"

namespace playhead {
namespace {

namespace http = beast::http;
using RequestParser = http::request_parser<http::string_body>;
using ResponseMessage = http::response<http::span_body<const char>>;

/// A client that transfers a body more slowly than this could not play the lowest rendition either.
constexpr double minimum_bytes_per_second = 16 * 1024;
/// How long the rest of a refused request is discarded, so that the client reads the response instead of a reset.
constexpr Duration linger_timeout = 2s;
/// How long the handler of a request that must give up its connection may take to refuse it.
constexpr Duration cancellation_timeout = 2s;
/// The limits on connections and on unsent bytes still disconnect such a client.
constexpr Duration unresumable_body_timeout = 24h;
constexpr std::size_t paced_write_size = 256 * 1024;
/// A paced stream may be this far ahead of its rate, so that its start is not slowed.
constexpr Duration stream_burst_duration = 2500ms;
constexpr int switching_protocols_status = 101;
constexpr std::string_view last_chunk = "0\r\n\r\n";
/// Fewer requests of low priority wait for a loop that is stalled, not overloaded, so none of them is shed.
constexpr std::size_t min_shed_backlog_size = 32;

/// `queued_at` is set for a request of low priority.
Task<HttpResponse> call_request_handler(const HttpHandlers& handlers, HttpRequest request,
                                        std::optional<FileDescriptor> upgraded_socket, std::stop_token disconnected,
                                        std::optional<TimePoint> queued_at) {
  try {
    if (upgraded_socket) {
      handlers.accept_upgrade(request, std::move(*upgraded_socket));
      co_return HttpResponse{.status = switching_protocols_status};
    }
    if (queued_at) {
      co_return co_await handlers.low_priority.handle_request(std::move(request), std::move(disconnected), *queued_at);
    }
    co_return co_await handlers.handle_request(std::move(request), std::move(disconnected));
  } catch (const std::exception& exception) {
    co_return make_error_response(Error::from_exception(exception));
  }
}

/// Returns a response without a stream if the handler refuses.
Task<HttpResponse> call_resume_handler(const HttpServerState& server, StoredResponse stored,
                                       std::stop_token disconnected) {
  try {
    HttpRequest request{"GET", std::move(stored.request_target)};
    request.admit_bytes = std::bind_front(&ResponseMemory::admit_bytes, server.response_memory);
    HttpResponse rest;
    if (const ByteRange range = stored.unsent_range; range.empty()) {
      rest.body = Bytes(std::move(stored.unsent_bytes));
    } else {
      request.headers["range"] = fmt::format("bytes={}-{}", range.begin, range.end - 1);
    }
    co_return co_await server.handlers.resume_response(std::move(request), std::move(rest), std::move(disconnected));
  } catch (const std::exception& exception) {
    report_routine_failure("response_aborted", exception);
  }
  co_return HttpResponse();
}

/// Returns the limit in bytes, and the error that replaces the usual refusal of a larger body.
Task<std::pair<std::uint64_t, std::optional<Error>>> get_body_limit(const HttpServerState& server,
                                                                    HttpRequest request) {
  try {
    co_return std::pair(
        server.handlers.allows_upload(request) ? server.options.max_upload_bytes : server.options.max_body_bytes,
        std::nullopt);
  } catch (const Error& error) {
    co_return std::pair(server.options.max_body_bytes, error);
  }
}

ResponseMessage make_message(const HttpResponse& response, bool is_persistent) {
  ResponseMessage message(static_cast<http::status>(response.status), 11);
  set_headers(message, response.headers);
  message.keep_alive(is_persistent);
  if (response.stream && !response.stream->size) {
    message.chunked(true);
  } else if (message.result() != http::status::no_content && message.result() != http::status::not_modified) {
    message.content_length(response.stream ? *response.stream->size : std::ssize(response.body));
  }
  return message;
}

/// Returns whether they reach the size given to limit_unsent_bytes(). A connection that has been reset has none.
bool has_unsent_bytes(Socket& socket) {
  pollfd state{.fd = socket.native_handle(), .events = POLLOUT};
  return socket.is_open() && ::poll(&state, 1, 0) == 0;
}

std::array<asio::const_buffer, 2> make_buffers(const Bytes& prefix, const Bytes& part) {
  return {asio::buffer(prefix.view()), asio::buffer(part.view())};
}

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(std::shared_ptr<HttpServerState> server, Socket socket)
      : server_(std::move(server)), socket_(std::move(socket)) {}

  /// A socket error ends it with an exception.
  static Task<> serve(std::shared_ptr<HttpConnection> self, std::optional<StoredResponse> stored) {
    ConnectionTable& table = self->server_->connections;
    const auto handle = table.add_connection(self->bind_to_executor(self->make_closer()),
                                             self->bind_to_executor(self->make_canceller()));
    if (!handle) {
      co_await self->refuse_request(Error(
          ErrorCode::over_capacity,
          fmt::format("all {} connections (http.max_connections) are in use", self->get_options().max_connections)));
      co_return;
    }
    self->handle_ = *handle;
    const ScopeExit on_exit([&] { table.remove_connection(*handle); });
    self->socket_.set_option(asio::ip::tcp::no_delay(true));
    limit_unsent_bytes(self->socket_);
    if (stored) {
      co_await self->resume_response(*std::move(stored));
      co_return;
    }
    std::optional<Error> refusal;
    try {
      co_await self->serve_requests();
    } catch (const Error& error) {
      refusal = error;
    }
    if (refusal) {
      co_await self->refuse_request(*refusal);
    }
  }

 private:
  const HttpServerOptions& get_options() const { return server_->options; }

  std::function<void()> make_closer(bool always_resets = false) {
    return [weak_self = weak_from_this(), always_resets] {
      if (const auto self = weak_self.lock()) {
        // After an orderly close, the kernel would keep the unsent bytes for a client that does not read.
        boost::system::error_code ignored;
        self->socket_.set_option(Socket::linger(always_resets || self->is_sending_, 0), ignored);
        close_socket(self->socket_);
      }
    };
  }

  std::function<void()> make_canceller() {
    return [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) {
        self->is_cancelled_ = true;
        self->disconnected_.request_stop();
        self->set_timeout(cancellation_timeout);
      }
    };
  }

  /// The result may be called on any thread.
  std::function<void()> bind_to_executor(std::function<void()> function) const {
    return [executor = executor_, function = std::move(function)] { asio::post(executor, function); };
  }

  std::stop_callback<std::function<void()>> close_on_abort(const HttpResponse& response) {
    return std::stop_callback(response.abort_source ? response.abort_source->get_token() : std::stop_token(),
                              bind_to_executor(make_closer(true)));
  }

  void set_timeout(Duration timeout, std::uint64_t transfer_size = 0) {
    timer_.expires_after(timeout + from_seconds(static_cast<double>(transfer_size) / minimum_bytes_per_second));
    timer_.async_wait([close = make_closer()](const boost::system::error_code& error) {
      if (!error) {
        close();
      }
    });
  }

  Task<> resume_response(StoredResponse stored) {
    ++server_->active_request_count;
    const ScopeExit on_exit([this] { --server_->active_request_count; });
    request_target_ = stored.request_target;
    is_client_local_ = stored.is_client_local;
    if (!stored.unsent_range.empty()) {
      unsent_range_ = stored.unsent_range;
      prefix_ = std::exchange(stored.unsent_bytes, {});
    }
    // The server may stop again before the handler has returned.
    const auto on_storing = cancel_range_on_storing();
    co_await run_on_loop(answer_request(call_resume_handler(*server_, std::move(stored), disconnected_.get_token()),
                                        false, false, true));
    end_stream();
  }

  /// A stream that waits for its next part would otherwise outlast the process.
  std::stop_callback<std::function<void()>> cancel_range_on_storing() {
    return std::stop_callback(unsent_range_ ? server_->storing.get_token() : std::stop_token(),
                              bind_to_executor([disconnected = disconnected_] { disconnected.request_stop(); }));
  }

  Task<> serve_requests() {
    for (bool is_persistent = true; is_persistent;) {
      if (buffer_.size() == 0) {
        set_timeout(get_options().idle_timeout);
        buffer_.commit(co_await socket_.async_read_some(buffer_.prepare(1024), asio::use_awaitable));
      }
      ++server_->active_request_count;
      const ScopeExit on_exit([this] { --server_->active_request_count; });
      RequestParser parser;
      HttpRequest request = co_await read_request(parser);
      request_target_ = request.target;
      unsent_range_.reset();
      const bool is_head = parser.get().method() == http::verb::head;
      request.accepts_deferred_body =
          parser.get().method() == http::verb::get && server_->response_memory->has_spare_memory();
      std::optional<FileDescriptor> upgraded_socket;
      if (beast::websocket::is_upgrade(parser.get())) {
        upgraded_socket.emplace(check_system_call(::fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0), "fcntl"));
      }
      std::optional<HttpResponse> response =
          co_await dispatch_request(parser, std::move(request), std::move(upgraded_socket));
      Subscription reservation;
      if (response && response->deferred_body && !try_read_body(*response, reservation)) {
        reservation = {};
        response = co_await dispatch_request(parser, describe_request(parser), std::nullopt);
      }
      if (response && response->status == switching_protocols_status) {
        // Closing alone would leave the socket in this thread's epoll set, because its duplicate keeps it open.
        const FileDescriptor released(socket_.release());
        co_return;
      }
      server_->connections.set_account(handle_, "");
      is_persistent = parser.keep_alive() && !server_->is_stopping && !is_cancelled_;
      if (response) {
        const auto on_abort = close_on_abort(*response);
        set_sending_size(response->body.size());
        if (reservation && !is_paced(*response)) {
          co_await write_response_at_once(std::move(*response), is_persistent);
        } else {
          co_await write_response(*response, is_persistent, is_head);
        }
        set_sending_size(0);
      } else if (!end_stream()) {
        co_return;
      }
    }
  }

  /// Returns like answer_request(), on this connection's thread.
  Task<std::optional<HttpResponse>> dispatch_request(const RequestParser& parser, HttpRequest request,
                                                     std::optional<FileDescriptor> upgraded_socket) {
    request.set_account = std::bind_front(&ConnectionTable::set_account, &server_->connections, handle_);
    request.admit_bytes = std::bind_front(&ResponseMemory::admit_bytes, server_->response_memory);
    const bool is_head = parser.get().method() == http::verb::head;
    if (is_head) {
      request.method = "GET";
    }
    const LowPriorityHandlers& low_priority = server_->handlers.low_priority;
    const std::optional<TimePoint> queued_at = low_priority.matches_request && low_priority.matches_request(request)
                                                   ? std::optional(std::chrono::steady_clock::now())
                                                   : std::nullopt;
    auto answer = answer_request(call_request_handler(server_->handlers, std::move(request), std::move(upgraded_socket),
                                                      disconnected_.get_token(), queued_at),
                                 parser.keep_alive(), is_head);
    return queued_at ? run_or_shed(std::move(answer)) : run_on_loop(std::move(answer));
  }

  /// Like run_on_loop(), for the answer to a request of low priority.
  Task<std::optional<HttpResponse>> run_or_shed(Task<std::optional<HttpResponse>> answer) {
    const auto result = std::make_shared<std::optional<HttpResponse>>();
    begin_wait_for_loop();
    const LowPriorityQueue::Ticket ticket =
        server_->low_priority_queue->push_task(deliver_result(std::move(answer), result, shared_from_this()));
    const auto shed_timer = std::make_shared<asio::steady_timer>(executor_);
    schedule_shedding(shed_timer, ticket, result);
    co_await wait_for_loop();
    co_return std::move(*result);
  }

  /// Tries to shed the task of `ticket` after each `max_queueing_time`, until `timer` is destroyed.
  void schedule_shedding(const std::shared_ptr<asio::steady_timer>& timer, LowPriorityQueue::Ticket ticket,
                         const std::shared_ptr<std::optional<HttpResponse>>& result) {
    timer->expires_after(server_->handlers.low_priority.max_queueing_time);
    timer->async_wait([self = shared_from_this(), weak_timer = std::weak_ptr(timer), ticket,
                       result](const boost::system::error_code& error) {
      const auto running_timer = weak_timer.lock();
      if (error || !running_timer) {
        return;
      }
      if (self->server_->low_priority_queue->try_remove_task(ticket, min_shed_backlog_size)) {
        *result = self->server_->handlers.low_priority.shed_request();
        self->result_signal_.cancel();
      } else {
        self->schedule_shedding(running_timer, ticket, result);
      }
    });
  }

  /// Replaces the `deferred_body` of `response` with a body, which `reservation` counts. Returns false if that fails.
  bool try_read_body(HttpResponse& response, Subscription& reservation) {
    const DeferredBytes deferred = std::exchange(response.deferred_body, std::nullopt).value();
    reservation = server_->response_memory->try_reserve(static_cast<std::int64_t>(deferred.size));
    const std::optional<Bytes> body = reservation ? deferred.try_read() : std::nullopt;
    response.body = body.value_or(Bytes());
    return body.has_value();
  }

  /// Stores or resets the connection unless the streamed response has been sent whole. Returns whether it has.
  bool end_stream() {
    if (bytes_to_store_) {
      store_response({FileDescriptor(socket_.release()), request_target_, std::move(*bytes_to_store_)});
    } else if (unstreamed_size_ != 0 && unsent_range_ && server_->storing.stop_requested() && socket_.is_open()) {
      store_response({FileDescriptor(socket_.release()), request_target_, prefix_, *unsent_range_, is_client_local_});
    } else if (unstreamed_size_ != 0) {
      make_closer(true)();
    }
    return socket_.is_open();
  }

  /// Runs on the loop. Returns nullopt for a streamed response, which it sends itself: the stream refers to the loop's
  /// components, so it must not outlive a shutdown on this connection's thread. If `is_resumed`, the previous process
  /// has made the header.
  Task<std::optional<HttpResponse>> answer_request(Task<HttpResponse> handler, bool is_persistent, bool is_head,
                                                   bool is_resumed = false) {
    unstreamed_size_ = -1;
    HttpResponse response = co_await std::move(handler);
    if (!is_head) {
      response.body = co_await server_->response_memory->admit_bytes(std::move(response.body));
    }
    is_unresumable_ = response.unresumable_token != nullptr;
    if (is_unresumable_ && !response.stream) {
      response.stream = {std::ssize(response.body),
                         [body = response.body](const BodyStream::Writer& write) { return write(body); }};
    }
    if (!response.stream || (is_resumed && response.resource_range != unsent_range_)) {
      co_return response;
    }
    unsent_range_ = is_head ? std::nullopt : response.resource_range;
    const auto on_storing = cancel_range_on_storing();
    const auto on_abort = close_on_abort(response);
    stream_bytes_per_second_ = is_client_local_ ? 0 : response.max_bytes_per_second;
    try {
      const std::string header = is_resumed
                                     ? std::exchange(prefix_, {})
                                     : (std::ostringstream() << make_message(response, is_persistent).base()).str();
      const std::int64_t body_size = is_head ? 0 : response.stream->size.value_or(std::ssize(last_chunk));
      unstreamed_size_ = body_size;
      append_prefix(header);
      if (!is_unresumable_ || body_size == 0) {
        co_await stream_with_prefix(Bytes());
      }
      if (!is_head && response.stream->size) {
        co_await response.stream->write_parts(std::bind_front(&HttpConnection::stream_part, this));
      } else if (!is_head) {
        co_await response.stream->write_parts(std::bind_front(&HttpConnection::stream_chunk, this));
        co_await stream_part(Bytes(std::string(last_chunk)));
      }
    } catch (const std::exception& exception) {
      report_routine_failure("response_aborted", exception);
    }
    co_return std::nullopt;
  }

  /// Runs on the loop.
  void append_prefix(std::string_view bytes) {
    prefix_ += bytes;
    unstreamed_size_ += std::ssize(bytes);
  }

  /// Runs on the loop.
  Task<> stream_part(Bytes part) {
    if (!part.empty()) {
      co_await stream_with_prefix(std::move(part));
    }
  }

  /// Runs on the loop.
  Task<> stream_with_prefix(Bytes part) {
    const std::int64_t size = std::ssize(prefix_) + std::ssize(part);
    if (size > unstreamed_size_) {
      throw std::logic_error("the parts of a streamed body exceed its size");
    }
    EventLoop& loop = server_->loop;
    part = co_await server_->response_memory->admit_bytes(std::move(part));
    if (stream_bytes_per_second_ > 0) {
      stream_time_ = std::max(stream_time_, loop.now() - stream_burst_duration) +
                     from_seconds(static_cast<double>(part.size()) / stream_bytes_per_second_);
      co_await loop.sleep_for(stream_time_ - loop.now(), disconnected_.get_token());
    }
    const Bytes prefix(std::exchange(prefix_, {}));
    const Future<bool> is_written(loop);
    asio::co_spawn(executor_, write_part(shared_from_this(), prefix, part, size == unstreamed_size_),
                   [&loop, is_written](const std::exception_ptr& failure) {
                     loop.post([is_written, failure] { is_written.set_value(!failure); });
                   });
    if (!co_await is_written.get()) {
      throw Error(ErrorCode::cancelled, "the client has disconnected");
    }
    unstreamed_size_ -= size;
  }

  /// Runs on the loop.
  Task<> stream_chunk(Bytes part) {
    if (!part.empty()) {
      // A copy of `part` for each client would take memory that no limit counts yet.
      append_prefix(fmt::format("{:x}\r\n", part.size()));
      const std::array pieces{part, Bytes("\r\n")};
      for (const Bytes& piece : pieces) {
        unstreamed_size_ += std::ssize(piece);
        co_await stream_part(piece);
      }
    }
  }

  static Task<> write_part(std::shared_ptr<HttpConnection> self, Bytes prefix, Bytes part, bool is_last) {
    // A paused player stops reading, and resumes on the same connection.
    self->set_timeout(self->is_unresumable_ ? unresumable_body_timeout : self->get_options().idle_timeout, part.size());
    self->set_waiting_for_client(true);
    self->set_sending_size(part.size());
    if (self->is_unresumable_) {
      co_await self->write_or_store(std::move(prefix), std::move(part), is_last);
    } else {
      co_await asio::async_write(self->socket_, make_buffers(prefix, part), &transfer_all_at_once, asio::use_awaitable);
    }
    self->set_sending_size(0);
    self->set_waiting_for_client(false);
  }

  /// Writes a part of an unresumable response. Once the server stores responses, the rest goes to `bytes_to_store_`.
  /// With `unsent_range_`, it throws instead, and returns the rest of `prefix` to `prefix_`.
  Task<> write_or_store(Bytes prefix, Bytes part, bool is_last) {
    if (bytes_to_store_ && server_->stored_byte_count + std::ssize(part) > get_options().max_unsent_response_bytes) {
      throw Error(ErrorCode::over_capacity, "the stored responses exceed http.max_unsent_response_bytes");
    }
    const std::stop_token storing = server_->storing.get_token();
    const std::stop_callback on_storing(storing, bind_to_executor([weak_self = weak_from_this()] {
                                          if (const auto self = weak_self.lock(); self && self->socket_.is_open()) {
                                            self->socket_.cancel();
                                          }
                                        }));
    boost::system::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    while (prefix.size() + part.size() > 0 && !error && !storing.stop_requested()) {
      const std::size_t size = co_await socket_.async_write_some(make_buffers(prefix, part), token);
      const std::size_t prefix_size = std::min(size, prefix.size());
      prefix = prefix.slice(prefix_size);
      part = part.slice(size - prefix_size);
      if (unsent_range_) {
        unsent_range_->begin += static_cast<std::int64_t>(size - prefix_size);
      }
    }
    if (is_last && !error) {
      // The kernel discards the unsent bytes of a closed socket after minutes, so the response lasts until it has none.
      limit_unsent_bytes(socket_, 1);
      while (has_unsent_bytes(socket_) && !error && !storing.stop_requested()) {
        co_await socket_.async_wait(Socket::wait_write, token);
      }
      limit_unsent_bytes(socket_);
    }
    if (storing.stop_requested()) {
      if (unsent_range_) {
        prefix_ = prefix.view();
        throw Error(ErrorCode::cancelled, "the next process sends the rest of the range");
      }
      server_->stored_byte_count += std::ssize(prefix) + std::ssize(part);
      (bytes_to_store_ ? *bytes_to_store_ : bytes_to_store_.emplace()).append(prefix.view()).append(part.view());
    } else if (error) {
      throw boost::system::system_error(error);
    }
  }

  void set_sending_size(std::size_t size) {
    is_sending_ = size > 0;
    server_->connections.set_response_size(handle_, size);
  }

  void set_waiting_for_client(bool is_waiting) {
    if (!is_waiting) {
      timer_.cancel();
    }
    server_->connections.set_waiting_for_client(handle_, is_waiting);
  }

  Task<HttpRequest> read_request(RequestParser& parser) {
    set_timeout(get_options().client_timeout);
    parser.header_limit(get_options().max_header_bytes);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    boost::system::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    const std::size_t header_size = co_await http::async_read_header(socket_, buffer_, parser, token);
    if (error == http::error::header_limit || std::cmp_greater(header_size, get_options().max_header_bytes)) {
      throw Error(ErrorCode::headers_too_large,
                  fmt::format("the request header exceeds {} bytes", get_options().max_header_bytes));
    }
    check_read(error);
    auto& message = parser.get();
    if (remote_address_.is_unspecified()) {
      remote_address_ = socket_.remote_endpoint().address();
      local_address_ = socket_.local_endpoint().address();
    }
    HttpRequest request = describe_request(parser);
    is_client_local_ = remote_address_.is_loopback() && !request.headers.contains("x-forwarded-for");
    if (parser.is_done()) {
      co_return request;
    }

    std::uint64_t limit = get_options().max_body_bytes;
    std::optional<Error> limit_cause;
    if (parser.chunked() || *parser.content_length() > limit) {
      std::tie(limit, limit_cause) = co_await run_on_loop(get_body_limit(*server_, request));
    }
    if (parser.content_length().value_or(0) <= limit) {
      set_timeout(get_options().client_timeout, parser.content_length().value_or(limit));
      if (beast::iequals(message[http::field::expect], "100-continue")) {
        co_await http::async_write(socket_, ResponseMessage(http::status::continue_, 11), asio::use_awaitable);
      }
      parser.body_limit(limit);
      // Beast reads only as much at a time as the buffer has capacity for.
      buffer_.reserve(std::min<std::uint64_t>(parser.content_length().value_or(0), buffer_.max_size()));
      co_await http::async_read(socket_, buffer_, parser, token);
    }
    if (error == http::error::body_limit || parser.content_length().value_or(0) > limit) {
      throw limit_cause.value_or(
          Error(ErrorCode::payload_too_large, fmt::format("the request body exceeds {} bytes", limit)));
    }
    check_read(error);
    request.body = std::move(message.body());
    co_return request;
  }

  /// Returns the request without its body.
  HttpRequest describe_request(const RequestParser& parser) const {
    const auto& message = parser.get();
    return {.method = std::string(message.method_string()),
            .target = std::string(message.target()),
            .headers = copy_headers(message),
            .remote_address = remote_address_.to_string(),
            .local_address = local_address_.to_string()};
  }

  static void check_read(const boost::system::error_code& error) {
    if (error) {
      throw Error(ErrorCode::bad_request, "cannot read the HTTP request: " + error.message());
    }
  }

  /// Runs `task`, which must not throw, on the loop, and resumes on this connection's thread with its result.
  template <typename T>
  Task<T> run_on_loop(Task<T> task) {
    const auto result = std::make_shared<T>();
    begin_wait_for_loop();
    server_->loop.spawn(deliver_result(std::move(task), result, shared_from_this()));
    co_await wait_for_loop();
    co_return std::move(*result);
  }

  void begin_wait_for_loop() {
    set_waiting_for_client(false);
    watch_for_disconnect();
  }

  Task<> wait_for_loop() {
    boost::system::error_code cancellation;
    co_await result_signal_.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    socket_.cancel();
    set_waiting_for_client(true);
  }

  template <typename T>
  static Task<> deliver_result(Task<T> task, std::shared_ptr<T> result, std::shared_ptr<HttpConnection> self) {
    *result = co_await std::move(task);
    const auto executor = self->executor_;
    asio::post(executor, [connection = std::move(self)] { connection->result_signal_.cancel(); });
  }

  /// Requests `disconnected_` if the client closes its side before the pending operations are cancelled.
  void watch_for_disconnect() {
    // A client may have given up while its request waited in the socket, and the handler must know that at its start.
    pollfd state{.fd = socket_.native_handle(), .events = POLLRDHUP};
    if (server_->is_stopping || ::poll(&state, 1, 0) > 0) {
      disconnected_.request_stop();
    }
    socket_.async_receive(asio::buffer(&peeked_byte_, 1), Socket::message_peek,
                          [self = shared_from_this()](const boost::system::error_code& error, std::size_t) {
                            if (error && error != asio::error::operation_aborted) {
                              self->disconnected_.request_stop();
                            }
                          });
  }

  bool is_paced(const HttpResponse& response) const { return response.max_bytes_per_second > 0 && !is_client_local_; }

  /// Lets the kernel copy the whole body while that is in this core's cache. The copy then replaces the body in memory,
  /// so the response lasts until the socket has no more unsent bytes than after any other.
  Task<> write_response_at_once(HttpResponse response, bool is_persistent) {
    const auto abort_source = response.abort_source;
    limit_unsent_bytes(socket_, 0);
    co_await write_response(std::move(response), is_persistent, false);
    limit_unsent_bytes(socket_);
    while (has_unsent_bytes(socket_)) {
      co_await socket_.async_wait(Socket::wait_write, asio::use_awaitable);
    }
  }

  Task<> write_response(HttpResponse response, bool is_persistent, bool is_head) {
    set_timeout(response.unresumable_token ? unresumable_body_timeout : get_options().client_timeout,
                response.body.size());
    ResponseMessage message = make_message(response, is_persistent);
    message.body() = {response.body.data(), is_head ? 0 : response.body.size()};
    if (!is_paced(response)) {
      co_await http::async_write(socket_, message, asio::use_awaitable);
      co_return;
    }
    // The kernel's own pacing would lower BBR's estimate of the path, and so slow the connection's next response.
    http::response_serializer<ResponseMessage::body_type> serializer(message);
    serializer.limit(paced_write_size);
    for (asio::steady_timer pause(executor_, 0s);; co_await pause.async_wait(asio::use_awaitable)) {
      const std::size_t size = co_await http::async_write_some(socket_, serializer, asio::use_awaitable);
      if (serializer.is_done()) {
        break;
      }
      pause.expires_at(pause.expiry() + from_seconds(static_cast<double>(size) / response.max_bytes_per_second));
    }
  }

  Task<> refuse_request(Error error) {
    co_await write_response(make_error_response(error), false, false);
    socket_.shutdown(Socket::shutdown_send);
    set_timeout(linger_timeout);
    buffer_.clear();
    while (co_await socket_.async_read_some(buffer_.prepare(buffer_.max_size()), asio::use_awaitable) > 0) {
    }
  }

  std::shared_ptr<HttpServerState> server_;
  Socket socket_;
  const Socket::executor_type executor_ = socket_.get_executor();
  asio::steady_timer timer_{executor_};
  /// Cancelled when a task of run_on_loop() has ended.
  asio::steady_timer result_signal_{executor_, no_deadline};
  beast::flat_buffer buffer_{static_cast<std::size_t>(2 * get_options().max_header_bytes)};
  ConnectionTable::Handle handle_;
  /// Both are unspecified before the first request.
  asio::ip::address remote_address_;
  asio::ip::address local_address_;
  std::stop_source disconnected_;
  bool is_sending_ = false;
  /// The connection has been replaced by a new one, and closes after its response.
  bool is_cancelled_ = false;
  /// The latest request came from this machine, and not through a reverse proxy, so its response does not use the link.
  bool is_client_local_ = false;
  /// What the last streamed response has left unsent, or -1 if its header is invalid.
  std::int64_t unstreamed_size_ = 0;
  /// A response's or a chunk's header, which goes to the kernel in the same system call as the next part.
  std::string prefix_;
  /// A token bucket for streamed bodies: its rate or 0, and the time until which its tokens are spent.
  double stream_bytes_per_second_ = 0;
  TimePoint stream_time_;
  /// Whether the current response has an `unresumable_token`.
  bool is_unresumable_ = false;
  std::string request_target_;
  /// Set once the current response is left to the next process.
  std::optional<std::string> bytes_to_store_;
  /// The part of the current response's `resource_range` that the kernel has not taken.
  std::optional<ByteRange> unsent_range_;
  char peeked_byte_ = 0;
};

}  // namespace

void serve_http_connection(std::shared_ptr<HttpServerState> server, Socket socket,
                           std::optional<StoredResponse> stored) {
  const auto executor = socket.get_executor();
  asio::co_spawn(
      executor,
      HttpConnection::serve(std::make_shared<HttpConnection>(std::move(server), std::move(socket)), std::move(stored)),
      asio::detached);
}

}  // namespace playhead
