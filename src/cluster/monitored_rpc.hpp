#pragma once

#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// An Rpc that reports each host that does not answer to the failure detector.
class MonitoredRpc final : public Rpc {
 public:
  MonitoredRpc(Rpc& rpc, Membership& membership) : rpc_(rpc), membership_(membership) {}

  const HostId& get_local_host() const override { return rpc_.get_local_host(); }
  EventLoop& get_loop() const override { return rpc_.get_loop(); }
  TimePoint get_last_reply_time(const HostId& host) const override { return rpc_.get_last_reply_time(host); }
  void register_untyped_method(const std::string& method, Handler handler) override {
    rpc_.register_untyped_method(method, std::move(handler));
  }
  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    try {
      co_return co_await rpc_.call_untyped(host, std::move(method), std::move(request), std::move(options));
    } catch (const Error& error) {
      membership_.report_call_error(host, error);
      throw;
    }
  }

 private:
  Rpc& rpc_;
  Membership& membership_;
};

}  // namespace playhead
