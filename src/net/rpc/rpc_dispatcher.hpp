#pragma once

#include <map>

#include "core/metrics.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// The part of an Rpc that is independent of the transport: the method table and calls to the local host.
class RpcDispatcher : public Rpc {
 public:
  RpcDispatcher(EventLoop& loop, HostId local_host) : loop_(loop), local_host_(std::move(local_host)) {}

  const HostId& get_local_host() const final { return local_host_; }
  EventLoop& get_loop() const final { return loop_; }
  TimePoint get_last_reply_time(const HostId& host) const final;
  void register_untyped_method(const std::string& method, Handler handler) final;
  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) final;

  /// Runs the handler of `method`. Every failure becomes an Error, as it would on the way to a remote caller.
  Task<RpcMessage> dispatch(std::string method, RpcMessage request, RpcContext context);

 protected:
  virtual Task<RpcMessage> call_remote(HostId host, std::string method, RpcMessage request, RpcCallOptions options) = 0;

 private:
  struct Method {
    Handler handler;
    prometheus::Counter* call_counter = nullptr;
  };

  Task<RpcMessage> call_local(std::string method, RpcMessage request, RpcCallOptions options);

  EventLoop& loop_;
  HostId local_host_;
  std::map<std::string, Method> methods_;
  std::map<HostId, TimePoint> last_reply_times_;
};

}  // namespace playhead
