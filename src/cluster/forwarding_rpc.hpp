#pragma once

#include "net/rpc/rpc.hpp"

namespace playhead {

/// The base of an Rpc that adds behaviour to another one.
class ForwardingRpc : public Rpc {
 public:
  explicit ForwardingRpc(Rpc& rpc) : rpc_(rpc) {}

  const HostId& get_local_host() const override { return rpc_.get_local_host(); }
  EventLoop& get_loop() const override { return rpc_.get_loop(); }
  TimePoint get_last_reply_time(const HostId& host) const override { return rpc_.get_last_reply_time(host); }
  TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const override {
    return rpc_.get_last_receive_time(host, traffic);
  }
  void register_untyped_method(const std::string& method, Handler handler) override {
    rpc_.register_untyped_method(method, std::move(handler));
  }
  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    return rpc_.call_untyped(std::move(host), std::move(method), std::move(request), std::move(options));
  }

 private:
  Rpc& rpc_;
};

}  // namespace playhead
