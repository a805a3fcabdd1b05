#pragma once

#include "core/file.hpp"
#include "net/rpc/rpc_frame.hpp"
#include "net/rpc/rpc_handshake.hpp"

namespace playhead {

/// An authenticated connection that carries frames. Destroying it closes the connection without a callback.
class RpcChannel {
 public:
  /// The first two callbacks may destroy the channel.
  struct Callbacks {
    std::function<void(RpcFrame)> on_frame;
    std::function<void(const Error&)> on_failure;
    std::function<void()> on_connected = [] {};
  };

  /// Connects to `host`. Frames are queued until the handshake has completed.
  RpcChannel(EventLoop& loop, const HostId& host, const RpcHandshake& handshake, Callbacks callbacks);
  /// Completes the upgrade `request` that arrived on `socket`.
  RpcChannel(EventLoop& loop, FileDescriptor socket, const HttpRequest& request,
             const RpcHandshake::Acceptance& acceptance, Callbacks callbacks);
  RpcChannel(const RpcChannel&) = delete;
  RpcChannel& operator=(const RpcChannel&) = delete;
  ~RpcChannel();

  /// Returns whether the other machine has not acknowledged a packet that TCP has had to resend.
  bool is_retransmitting() const;
  /// Like is_retransmitting(), once TCP has doubled its delay so often that a new connection would be faster.
  bool is_backing_off() const;
  /// Returns when the kernel last received data, or TimePoint::min() if it is not connected.
  TimePoint get_last_receive_time() const;
  /// Makes the kernel space the packets, or with nullopt no longer. It has no effect before the connection is open.
  void set_pacing_rate(std::optional<std::int64_t> bytes_per_second) const;
  /// Returns false, and drops `frame`, if the send queue is full.
  bool send(RpcFrame frame);
  /// Drops the request `call_id` if it is still queued, and otherwise sends its cancellation.
  void cancel_call(std::uint64_t call_id);
  /// Drops the frame of `call_id` unless its transmission has begun. Returns whether it did.
  bool withdraw_frame(std::uint64_t call_id);
  /// Returns once the kernel has taken every queued frame, the channel has closed, or `deadline` has passed. After such
  /// a timeout it returns at once, until the queue has drained.
  Task<> wait_until_sent(TimePoint deadline) const;

 private:
  class Stream;
  std::shared_ptr<Stream> stream_;
};

}  // namespace playhead
