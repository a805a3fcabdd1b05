#pragma once

#include "core/bytes.hpp"
#include "core/event_loop.hpp"
#include "core/json.hpp"

namespace playhead {

struct RpcMessage {
  Json body;
  /// Bulk data, up to 64 MiB, which is not copied into `body`.
  Bytes payload;
};

struct RpcCallOptions {
  Duration timeout = 1s;
  /// Ends the call, and requests the stop token of the remote handler.
  std::stop_token stop;
  /// Set if the request or the reply has a large payload. Such calls use a connection of their own, so that they do not
  /// delay control messages.
  bool is_bulk = false;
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
  /// `method` is "<role>.<verb>_<noun>". The handler stays registered until the loop shuts down.
  virtual void register_method(const std::string& method, Handler handler) = 0;
  /// Returns the handler's reply or rethrows its Error. Throws ErrorCode::host_unreachable if the connection fails or
  /// its queue is full, ErrorCode::timeout and ErrorCode::cancelled. A call to the local host uses no socket.
  virtual Task<RpcMessage> call(HostId host, std::string method, RpcMessage request, RpcCallOptions options) = 0;
};

}  // namespace playhead
