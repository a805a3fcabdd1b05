#include "net/rpc/socket_rpc.hpp"

#include "core/future.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "net/rpc/rpc_channel.hpp"

namespace playhead {
namespace {

constexpr std::size_t max_pending_call_count = 8192;
constexpr Duration sweep_interval = 10s;
/// A new connection costs three round trips, and a second if its first packet is lost.
constexpr Duration outgoing_idle_timeout = 4min;
/// Longer, so that the caller closes first and no call races with the close. It removes callers that lost power.
constexpr Duration incoming_idle_timeout = 5min;
/// After a timeout with this much silence, later calls reconnect instead of waiting for TCP's retransmission backoff.
constexpr Duration unacknowledged_silence_limit = 1s;
/// The same if the other machine acknowledges the packets. Its process is then slow or stopped, and handshakes would
/// add to its load (journal/retry-storms.md), unless a proxy in between has lost the connection.
constexpr Duration acknowledged_silence_limit = 30s;
/// A call that has exceeded its timeout ends after this long without data; see RpcCallOptions::transfer_timeout.
constexpr Duration transfer_silence_limit = 500ms;
/// One payload is sent while the previous one drains from its socket.
constexpr std::size_t background_turn_count = 1;
/// Bounds how long a host that does not read keeps the turn from the others. A payload on a saturated link must take
/// less, because the payloads for a host that has exceeded it take no turns.
constexpr Duration max_turn_duration = 1s;

bool needs_turn(const RpcMessage& message, bool is_background) { return is_background && !message.payload.empty(); }

void release_when_sent(EventLoop& loop, const RpcChannel& channel, Subscription turn) {
  if (turn) {
    loop.spawn([](Task<> sending, Subscription /*turn*/) -> Task<> {
      co_await std::move(sending);
    }(channel.wait_until_sent(loop.now() + max_turn_duration), std::move(turn)));
  }
}

}  // namespace

class SocketRpc::OutgoingConnection {
 public:
  OutgoingConnection(EventLoop& loop, const HostId& host, const RpcHandshake& handshake,
                     std::function<void()> on_connected)
      : loop_(loop),
        host_(host),
        channel_(loop, host, handshake,
                 {[this](RpcFrame frame) { on_frame(std::move(frame)); }, [this](const Error& error) { fail(error); },
                  [this, on_connected = std::move(on_connected)] {
                    is_connected_ = true;
                    on_connected();
                  }}) {}

  /// A connection whose calls were all cancelled has seen no timeout, so the kernel is asked too.
  bool is_usable() const {
    return is_usable_ && !(loop_.now() - last_frame_time_ >= unacknowledged_silence_limit && channel_.is_backing_off());
  }
  bool is_connected() const { return is_connected_ && is_usable_; }
  const RpcChannel& get_channel() const { return channel_; }
  bool is_idle() const { return pending_calls_.empty() && loop_.now() > last_call_time_ + outgoing_idle_timeout; }

  /// `turn` is released once the request has been sent. The call also ends if another task sets `reply`.
  Task<RpcMessage> call(std::string method, RpcMessage request, RpcCallOptions options, Subscription turn,
                        Future<RpcMessage> reply) {
    const std::uint64_t call_id = next_call_id_++;
    if (pending_calls_.size() >= max_pending_call_count ||
        !channel_.send({RpcFrame::Type::request, call_id, std::move(method), std::move(request),
                        options.traffic == TrafficClass::background})) {
      throw Error(ErrorCode::host_unreachable, fmt::format("the queue of calls to host {} is full", host_));
    }
    release_when_sent(loop_, channel_, std::move(turn));
    last_call_time_ = loop_.now();
    silent_since_ = std::min(silent_since_, last_call_time_);
    TimePoint deadline = last_call_time_ + options.timeout;
    const TimePoint transfer_deadline = last_call_time_ + options.transfer_timeout;
    pending_calls_.emplace(call_id, reply);
    const ScopeExit on_exit([&] {
      if (pending_calls_.erase(call_id) > 0) {
        channel_.cancel_call(call_id);
        silent_since_ = reply.is_ready() && pending_calls_.empty() ? no_deadline : silent_since_;
        is_usable_ = is_usable_ && !(loop_.now() >= deadline && is_silent());
      }
    });
    while (true) {
      try {
        co_return co_await reply.get(deadline, options.stop);
      } catch (const Error&) {
        if (reply.is_ready() || options.stop.stop_requested() || loop_.now() >= transfer_deadline) {
          throw;
        }
        deadline = std::min(transfer_deadline, channel_.get_last_receive_time() + transfer_silence_limit);
        if (loop_.now() >= deadline) {
          throw;
        }
      }
    }
  }

 private:
  bool is_silent() const {
    const Duration limit = channel_.is_retransmitting() ? unacknowledged_silence_limit : acknowledged_silence_limit;
    return loop_.now() - limit >= silent_since_;
  }

  void on_frame(RpcFrame frame) {
    silent_since_ = no_deadline;
    last_frame_time_ = loop_.now();
    const auto call = pending_calls_.extract(frame.call_id);
    if (!call) {
      return;
    }
    if (frame.type == RpcFrame::Type::reply) {
      call.mapped().set_value(std::move(frame.message));
    } else {
      call.mapped().set_error(Error::from_json(frame.message.body));
    }
  }

  void fail(const Error& cause) {
    is_usable_ = false;
    if (!is_retryable(cause.get_code())) {
      log_warning("host_handshake_refused", {{"host", host_}, {"reason", cause.what()}});
    }
    for (const auto& [call_id, reply] : std::exchange(pending_calls_, {})) {
      reply.set_error(Error(ErrorCode::host_unreachable, fmt::format("cannot reach host {}: {}", host_, cause.what())));
    }
  }

  EventLoop& loop_;
  HostId host_;
  std::map<std::uint64_t, Future<RpcMessage>> pending_calls_;
  std::uint64_t next_call_id_ = 0;
  TimePoint last_call_time_ = loop_.now();
  TimePoint last_frame_time_ = loop_.now();
  /// When the first call after the last received frame was made.
  TimePoint silent_since_ = no_deadline;
  bool is_usable_ = true;
  bool is_connected_ = false;
  RpcChannel channel_;
};

class SocketRpc::IncomingConnection : public std::enable_shared_from_this<IncomingConnection> {
 public:
  IncomingConnection(SocketRpc& rpc, const HttpRequest& request, FileDescriptor socket)
      : rpc_(rpc), credentials_(request.headers) {
    channel_.emplace(rpc.get_loop(), std::move(socket), request, rpc.handshake_.accept_request(request.headers),
                     RpcChannel::Callbacks{[this](RpcFrame frame) { on_frame(std::move(frame)); },
                                           [this](const Error&) { close(); }});
  }

  bool is_finished() const {
    return !channel_ || (running_calls_.empty() && rpc_.get_loop().now() > last_frame_time_ + incoming_idle_timeout);
  }

  void close_unless_authenticated() {
    if (!rpc_.handshake_.has_valid_signature(credentials_)) {
      close();
    }
  }

 private:
  void close() {
    channel_.reset();
    for (const auto& [call_id, stop] : running_calls_) {
      stop.request_stop();
    }
  }

  void on_frame(RpcFrame frame) {
    last_frame_time_ = rpc_.get_loop().now();
    if (frame.type == RpcFrame::Type::request) {
      RpcContext context{RpcHandshake::get_caller(credentials_), running_calls_[frame.call_id].get_token()};
      rpc_.get_loop().spawn(serve_call(shared_from_this(), std::move(frame), std::move(context)));
    } else if (const auto call = running_calls_.find(frame.call_id); call != running_calls_.end()) {
      call->second.request_stop();
    } else {
      channel_->withdraw_frame(frame.call_id);
    }
  }

  static Task<> serve_call(std::shared_ptr<IncomingConnection> self, RpcFrame request, RpcContext context) {
    RpcFrame reply{RpcFrame::Type::reply, request.call_id};
    const std::stop_token stop = context.stop;
    Subscription turn;
    try {
      reply.message = co_await self->rpc_.dispatch(request.method, std::move(request.message), std::move(context));
      if (needs_turn(reply.message, request.is_background)) {
        turn = co_await self->rpc_.background_turns_.acquire(no_deadline, stop);
      }
    } catch (const Error& error) {
      reply.type = RpcFrame::Type::error;
      reply.message = {error.to_json()};
    }
    self->running_calls_.erase(request.call_id);
    if (stop.stop_requested() || !self->channel_) {
      co_return;
    }
    if (turn) {
      self->channel_->set_pacing_rate(self->rpc_.get_background_rate_());
    }
    if (self->channel_->send(std::move(reply))) {
      release_when_sent(self->rpc_.get_loop(), *self->channel_, std::move(turn));
    } else {
      self->close();
    }
  }

  SocketRpc& rpc_;
  HttpHeaders credentials_;
  std::map<std::uint64_t, std::stop_source> running_calls_;
  TimePoint last_frame_time_ = rpc_.get_loop().now();
  std::optional<RpcChannel> channel_;
};

SocketRpc::SocketRpc(EventLoop& loop, const HostId& local_host, const Secrets& secrets,
                     CallForwarder::RemoteSiteFinder find_remote_site)
    : RpcDispatcher(loop, local_host),
      handshake_(loop, local_host, secrets),
      forwarder_(*this, std::move(find_remote_site)),
      background_turns_(loop, background_turn_count) {
  schedule_sweep();
}

SocketRpc::~SocketRpc() = default;

TimePoint SocketRpc::get_last_receive_time(const HostId& host, TrafficClass traffic) const {
  const auto connection = outgoing_.find({host, traffic});
  return connection == outgoing_.end() ? TimePoint::min() : connection->second->get_channel().get_last_receive_time();
}

HttpResponse SocketRpc::refuse_plain_request(const HttpRequest& request) const {
  try {
    handshake_.accept_request(request.headers);
    throw Error(ErrorCode::bad_request, fmt::format("{} requires an upgrade of the connection", rpc_path));
  } catch (const Error& error) {
    return make_error_response(error);
  }
}

void SocketRpc::accept_upgrade(const HttpRequest& request, FileDescriptor socket) {
  if (request.target != rpc_path) {
    throw Error(ErrorCode::bad_request, "this path does not accept a WebSocket upgrade");
  }
  incoming_.push_back(std::make_shared<IncomingConnection>(*this, request, std::move(socket)));
}

void SocketRpc::on_secrets_changed() {
  outgoing_.clear();
  for (const auto& connection : incoming_) {
    connection->close_unless_authenticated();
  }
}

Task<RpcMessage> SocketRpc::call_remote(HostId host, std::string method, RpcMessage request, RpcCallOptions options) {
  Subscription turn;
  if (needs_turn(request, options.traffic == TrafficClass::background)) {
    // The timeout begins afterwards, because callers take it for a failure of `host`.
    turn = co_await background_turns_.acquire(no_deadline, options.stop);
  }
  auto& current = outgoing_[{host, options.traffic}];
  if (!current || !current->is_usable()) {
    current = std::make_shared<OutgoingConnection>(
        get_loop(), host, handshake_,
        std::bind_front(&CallForwarder::on_connected, &forwarder_, host, options.traffic));
  }
  const std::shared_ptr connection = current;
  if (turn) {
    connection->get_channel().set_pacing_rate(get_background_rate_());
  }
  const Future<RpcMessage> reply(get_loop());
  Subscription forwarded_call;
  if (const auto forwarding_host =
          connection->is_connected() ? std::nullopt : forwarder_.find_forwarding_host(host, options);
      forwarding_host && is_connected(*forwarding_host, options.traffic)) {
    const std::stop_source stop;
    forwarded_call = Subscription([stop] { stop.request_stop(); });
    get_loop().spawn(forwarder_.forward_call(*forwarding_host, host, method, request,
                                             {options.timeout, stop.get_token(), options.traffic}, reply));
  }
  co_return co_await connection->call(std::move(method), std::move(request), std::move(options), std::move(turn),
                                      reply);
}

bool SocketRpc::is_connected(const HostId& host, TrafficClass traffic) const {
  const auto connection = outgoing_.find({host, traffic});
  return connection != outgoing_.end() && connection->second->is_connected();
}

void SocketRpc::schedule_sweep() {
  sweep_timer_ = get_loop().schedule(get_loop().now() + sweep_interval, [this] {
    std::erase_if(outgoing_, [](const auto& entry) { return !entry.second->is_usable() || entry.second->is_idle(); });
    std::erase_if(incoming_, [](const auto& connection) { return connection->is_finished(); });
    get_gauge("playhead_rpc_connections", "Open connections to and from other hosts.")
        .Set(static_cast<double>(outgoing_.size() + incoming_.size()));
    schedule_sweep();
  });
}

}  // namespace playhead
