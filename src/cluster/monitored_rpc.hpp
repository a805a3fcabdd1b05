#pragma once

#include "cluster/forwarding_rpc.hpp"
#include "cluster/membership.hpp"

namespace playhead {

/// An Rpc that reports each host that does not answer to the failure detector.
class MonitoredRpc final : public ForwardingRpc {
 public:
  MonitoredRpc(Rpc& rpc, Membership& membership) : ForwardingRpc(rpc), membership_(membership) {}

  Task<RpcMessage> call_untyped(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    try {
      co_return co_await ForwardingRpc::call_untyped(host, std::move(method), std::move(request), std::move(options));
    } catch (const Error& error) {
      membership_.report_call_error(host, error);
      throw;
    }
  }

 private:
  Membership& membership_;
};

}  // namespace playhead
