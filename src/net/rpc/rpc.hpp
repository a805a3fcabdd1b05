#pragma once

#include "core/event_loop.hpp"
#include "net/rpc/rpc_method.hpp"

namespace playhead {

enum class TrafficClass {
  control,
  /// The request or the reply has a large payload. Such calls use a connection of their own, so that they do not delay
  /// control messages.
  bulk,
  /// A bulk call that no viewer is waiting for. A host sends the payloads of such calls in turns, so that they neither
  /// fill its link's queue nor stand before other payloads.
  background,
};

struct RpcCallOptions {
  Duration timeout = 1s;
  /// Ends the call, and requests the stop token of the remote handler.
  std::stop_token stop;
  TrafficClass traffic = TrafficClass::control;
  /// Rpc::call() takes it from the method.
  Forwarding forwarding = Forwarding::never;
  /// If it exceeds `timeout`, the call lasts up to this long while bytes keep arriving on its connection. The time that
  /// a reply needs depends on its size, on the replies before it and on the link, none of which the caller knows.
  Duration transfer_timeout{};
};

struct RpcContext {
  HostId caller;
  /// Requested when the caller cancels, times out or disconnects.
  std::stop_token stop;
};

/// Authenticated calls between hosts. A request may be lost, delayed, reordered or delivered twice, so handlers must
/// be idempotent.
class Rpc {
 public:
  using Handler = std::function<Task<RpcMessage>(RpcMessage, RpcContext)>;

  virtual ~Rpc() = default;

  virtual const HostId& get_local_host() const = 0;
  virtual EventLoop& get_loop() const = 0;

  /// Returns when `host` last answered a call of this host, or TimePoint::min() if it never has.
  virtual TimePoint get_last_reply_time(const HostId& host) const = 0;
  /// Like get_last_reply_time(), for any bytes on the connection that carries this host's calls of a traffic class.
  virtual TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const = 0;

  /// `handler` takes a Request and an RpcContext, and returns a Reply or a Task<Reply>. It stays registered until the
  /// loop shuts down.
  template <typename Request, typename Reply, typename TypedHandler>
  void register_method(RpcMethod<Request, Reply> method, TypedHandler handler) {
    register_untyped_method(method.name, [this, method, handler](RpcMessage request, RpcContext context) {
      return serve_call(method, handler, std::move(request), std::move(context));
    });
  }

  /// Returns the handler's reply or rethrows its Error. Throws ErrorCode::host_unreachable if the connection fails or
  /// its queue is full, ErrorCode::malformed_message if the request or the reply does not decode, ErrorCode::timeout
  /// and ErrorCode::cancelled. A call to the local host uses no socket.
  template <typename Request, typename Reply>
  Task<Reply> call(HostId host, RpcMethod<Request, Reply> method, std::type_identity_t<Request> request,
                   RpcCallOptions options = {}) {
    options.forwarding = method.forwarding;
    const RpcMessage reply =
        co_await call_untyped(std::move(host), method.name,
                              RpcCodec<Request>::encode(std::move(request), get_loop().now()), std::move(options));
    co_return decode_rpc_message<Reply>(reply, get_loop().now(), method.name);
  }

  /// The transport below register_method() and call().
  virtual void register_untyped_method(const std::string& method, Handler handler) = 0;
  virtual Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request,
                                        RpcCallOptions options) = 0;

 private:
  template <typename Request, typename Reply, typename TypedHandler>
  Task<RpcMessage> serve_call(RpcMethod<Request, Reply> method, TypedHandler handler, RpcMessage message,
                              RpcContext context) {
    auto request = decode_rpc_message<Request>(message, get_loop().now(), method.name);
    if constexpr (std::is_same_v<std::invoke_result_t<TypedHandler&, Request, RpcContext>, Task<Reply>>) {
      Reply reply = co_await handler(std::move(request), std::move(context));
      co_return RpcCodec<Reply>::encode(std::move(reply), get_loop().now());
    } else {
      co_return RpcCodec<Reply>::encode(handler(std::move(request), std::move(context)), get_loop().now());
    }
  }
};

}  // namespace playhead
