#include "net/rpc/rpc_channel.hpp"

#include <deque>

#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <netinet/tcp.h>

#include "core/future.hpp"
#include "core/metrics.hpp"
#include "net/rpc/plaintext_transport.hpp"
#include "net/rpc/tls_transport.hpp"
#include "net/socket_io.hpp"

namespace playhead {
namespace {

constexpr Duration connect_timeout = 3s;
/// A host that has accepted the connection and is only slow would get the same work again with each new attempt.
constexpr Duration handshake_timeout = 30s;
constexpr auto tls_protocol_name = "playhead-tls";
/// The kernel adds the measured round trip to it.
constexpr Duration min_retransmission_timeout = 20ms;
/// TCP reaches this retransmission timeout after about as long without an acknowledgement.
constexpr Duration max_retransmission_timeout = 1s;
constexpr std::uint64_t unlimited_pacing_rate = UINT64_MAX;
constexpr std::size_t max_queued_size = 64 * 1024 * 1024;

}  // namespace

/// The state that the channel's coroutines share. `callbacks_` is empty once the channel has failed or been destroyed.
class RpcChannel::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(EventLoop& loop, Callbacks callbacks)
      : loop_(loop), socket_(loop.get_io_context()), callbacks_(std::move(callbacks)) {}

  void start(Task<> handshake) {
    set_handshake_timeout(connect_timeout);
    loop_.spawn(report_failure_of(receive_frames(std::move(handshake)), shared_from_this()));
  }

  void close() {
    callbacks_.reset();
    handshake_timer_ = {};
    close_socket(socket_);
    queue_drained_.notify_all();
  }

  static Task<> wait_until_sent(std::shared_ptr<Stream> self, TimePoint deadline) {
    if (self->callbacks_ && self->transport_) {
      // Otherwise the kernel would take the next payloads at once, however slowly they leave.
      limit_unsent_bytes(self->socket_);
    }
    if (self->callbacks_ && !self->queue_.empty() && !self->is_stalled_) {
      self->is_stalled_ = !co_await self->queue_drained_.wait(deadline) && !self->queue_.empty();
    }
  }

  /// Returns nullopt unless the connection is established.
  std::optional<tcp_info> read_tcp_info() {
    tcp_info info{};
    socklen_t size = sizeof(info);
    // The call fails while a host name is being resolved.
    const bool is_established = ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                                info.tcpi_state == TCP_ESTABLISHED;
    return is_established ? std::optional(info) : std::nullopt;
  }

  TimePoint get_last_receive_time() {
    const std::optional<tcp_info> info = read_tcp_info();
    return info ? loop_.now() - std::chrono::milliseconds(info->tcpi_last_data_recv) : TimePoint::min();
  }

  void set_pacing_rate(std::uint64_t bytes_per_second) {
    if (transport_ && std::exchange(pacing_rate_, bytes_per_second) != bytes_per_second) {
      // It fails only if the socket has been closed.
      ::setsockopt(socket_.native_handle(), SOL_SOCKET, SO_MAX_PACING_RATE, &pacing_rate_, sizeof(pacing_rate_));
    }
  }

  bool send(RpcFrame frame) {
    if (queued_size_ > max_queued_size) {
      return false;
    }
    Bytes payload = frame.message.payload;
    const std::uint64_t call_id = frame.call_id;
    const QueuedFrame& queued =
        queue_.emplace_back(call_id, serialize_frame_header(std::move(frame)), std::move(payload));
    queued_size_ += queued.get_size();
    if (transport_ && queue_.size() == 1) {
      start_sending();
    }
    return true;
  }

  void cancel_call(std::uint64_t call_id) {
    if (!withdraw_frame(call_id) && transport_) {
      send({RpcFrame::Type::cancel, call_id});
    }
  }

  bool withdraw_frame(std::uint64_t call_id) {
    const auto first_unsent = queue_.begin() + (transport_ && !queue_.empty() ? 1 : 0);
    const auto frame = std::ranges::find(first_unsent, queue_.end(), call_id, &QueuedFrame::call_id);
    if (frame == queue_.end()) {
      return false;
    }
    queued_size_ -= frame->get_size();
    if (transport_) {
      // The transport may leave the end of the current frame to be flushed with its successor, so one must remain. The
      // other host ignores it, because it has no such call.
      *frame = {call_id, serialize_frame_header({RpcFrame::Type::cancel, call_id})};
      queued_size_ += frame->get_size();
    } else {
      queue_.erase(frame);
    }
    return true;
  }

  Task<> connect(HostId host, const RpcHandshake& handshake) {
    check_open();
    HttpRequest offer{.target = std::string(rpc_path), .headers = handshake.make_tls_offer()};
    const std::string key = handshake.derive_tls_key(host);
    // The HTTP server hands over the socket of a request that lists WebSocket.
    offer.headers.insert({{"host", host.value},
                          {"connection", "upgrade"},
                          {"upgrade", fmt::format("{}, websocket", tls_protocol_name)}});
    co_await connect_socket(socket_, parse_host_port(host.value));
    check_open();
    set_handshake_timeout(handshake_timeout);
    limit_retransmission_delay(socket_, min_retransmission_timeout);
    co_await beast::http::async_write(socket_, make_beast_request(offer), asio::use_awaitable);
    beast::flat_buffer buffer;
    beast::http::response<beast::http::string_body> reply;
    co_await beast::http::async_read(socket_, buffer, reply, asio::use_awaitable);
    check_open();
    if (reply.result() == beast::http::status::switching_protocols) {
      RpcHandshake::check_callee(host, copy_headers(reply));
      transport_ = co_await start_tls(socket_, TlsRole::client, key);
      co_return;
    }
    const Json refusal = Json::parse(reply.body());
    if (!refusal.contains("challenge")) {
      throw Error::from_json(refusal);
    }
    handshake.require_plaintext_host(host);
    const HttpHeaders headers = handshake.answer_challenge(refusal.at("challenge"), true);
    PlaintextConnection connection = co_await connect_in_plaintext(socket_, host, headers);
    check_open();
    handshake.check_reply(headers, connection.reply_headers);
    RpcHandshake::check_callee(host, connection.reply_headers);
    transport_ = std::move(connection.transport);
  }

  Task<> accept(FileDescriptor socket, HttpRequest request, RpcHandshake::Acceptance acceptance) {
    // The protocol argument only selects the family of options that are never set here, so it suits IPv6 too.
    socket_.assign(asio::ip::tcp::v4(), socket.release());
    limit_retransmission_delay(socket_, min_retransmission_timeout);
    // The HTTP server has set a limit, which costs a wake-up for each part of a payload.
    limit_unsent_bytes(socket_, 0);
    check_open();
    set_handshake_timeout(handshake_timeout);
    if (acceptance.tls_key.empty()) {
      transport_ = co_await accept_in_plaintext(socket_, std::move(request), std::move(acceptance.reply_headers));
      co_return;
    }
    beast::http::response<beast::http::string_body> reply(beast::http::status::switching_protocols, 11);
    acceptance.reply_headers.insert({{"connection", "upgrade"}, {"upgrade", tls_protocol_name}});
    set_headers(reply, acceptance.reply_headers);
    co_await beast::http::async_write(socket_, reply, asio::use_awaitable);
    transport_ = co_await start_tls(socket_, TlsRole::server, std::move(acceptance.tls_key));
  }

 private:
  struct QueuedFrame {
    std::uint64_t call_id = 0;
    std::string header;
    Bytes payload;

    std::size_t get_size() const { return header.size() + payload.size(); }
  };

  static Task<> report_failure_of(Task<> task, std::shared_ptr<Stream> self) {
    try {
      co_await std::move(task);
    } catch (const std::exception& exception) {
      self->fail(Error::from_exception(exception));
    }
  }

  void fail(const Error& error) {
    const std::optional<Callbacks> callbacks = callbacks_;
    close();
    if (callbacks) {
      callbacks->on_failure(error);
    }
  }

  void set_handshake_timeout(Duration timeout) {
    handshake_timer_ = loop_.schedule(loop_.now() + timeout, [this] {
      shared_from_this()->fail(Error(ErrorCode::timeout, "the handshake timed out"));
    });
  }

  void check_open() const {
    if (!callbacks_) {
      throw Error(ErrorCode::cancelled, "the channel is closed");
    }
  }

  Task<> receive_frames(Task<> handshake) {
    co_await std::move(handshake);
    check_open();
    handshake_timer_ = {};
    callbacks_->on_connected();
    if (!queue_.empty()) {
      start_sending();
    }
    while (true) {
      const Bytes frame = co_await transport_->receive_frame();
      check_open();
      const auto on_frame = callbacks_->on_frame;
      on_frame(parse_frame(frame));
    }
  }

  void start_sending() { loop_.spawn(report_failure_of(send_queued_frames(), shared_from_this())); }

  Task<> send_queued_frames() {
    static auto& message_counter = get_counter("playhead_rpc_messages_total", "Messages sent to other hosts.");
    static auto& byte_counter = get_counter("playhead_rpc_sent_bytes_total", "Bytes sent to other hosts.");
    for (; !queue_.empty(); queue_.pop_front()) {
      const QueuedFrame& frame = queue_.front();
      message_counter.Increment();
      byte_counter.Increment(static_cast<double>(frame.get_size()));
      // Each write ends behind all other work of the loop, so a busy host would fall behind with one for each frame.
      co_await transport_->send_frame(frame.header, frame.payload.view(), queue_.size() > 1);
      queued_size_ -= frame.get_size();
    }
    is_stalled_ = false;
    queue_drained_.notify_all();
  }

  EventLoop& loop_;
  Socket socket_;
  /// Null until the handshake has completed.
  std::unique_ptr<FrameTransport> transport_;
  std::optional<Callbacks> callbacks_;
  Subscription handshake_timer_;
  std::deque<QueuedFrame> queue_;
  std::size_t queued_size_ = 0;
  Condition queue_drained_{loop_};
  bool is_stalled_ = false;
  std::uint64_t pacing_rate_ = unlimited_pacing_rate;
};

RpcChannel::RpcChannel(EventLoop& loop, const HostId& host, const RpcHandshake& handshake, Callbacks callbacks)
    : stream_(std::make_shared<Stream>(loop, std::move(callbacks))) {
  stream_->start(stream_->connect(host, handshake));
}

RpcChannel::RpcChannel(EventLoop& loop, FileDescriptor socket, const HttpRequest& request,
                       const RpcHandshake::Acceptance& acceptance, Callbacks callbacks)
    : stream_(std::make_shared<Stream>(loop, std::move(callbacks))) {
  stream_->start(stream_->accept(std::move(socket), request, acceptance));
}

RpcChannel::~RpcChannel() { stream_->close(); }

bool RpcChannel::is_retransmitting() const {
  const std::optional<tcp_info> info = stream_->read_tcp_info();
  return info && info->tcpi_retransmits > 0;
}

bool RpcChannel::is_backing_off() const {
  const std::optional<tcp_info> info = stream_->read_tcp_info();
  return info && info->tcpi_retransmits > 0 && std::chrono::microseconds(info->tcpi_rto) >= max_retransmission_timeout;
}

TimePoint RpcChannel::get_last_receive_time() const { return stream_->get_last_receive_time(); }

void RpcChannel::set_pacing_rate(std::optional<std::int64_t> bytes_per_second) const {
  stream_->set_pacing_rate(bytes_per_second ? *bytes_per_second : unlimited_pacing_rate);
}

Task<> RpcChannel::wait_until_sent(TimePoint deadline) const { return Stream::wait_until_sent(stream_, deadline); }

void RpcChannel::cancel_call(std::uint64_t call_id) { stream_->cancel_call(call_id); }

bool RpcChannel::withdraw_frame(std::uint64_t call_id) { return stream_->withdraw_frame(call_id); }

bool RpcChannel::send(RpcFrame frame) { return stream_->send(std::move(frame)); }

}  // namespace playhead
