#pragma once

#include "cluster/forwarding_rpc.hpp"
#include "core/future.hpp"

namespace playhead {

/// An Rpc whose methods hold their calls until `gate` is ready.
class GatedRpc final : public ForwardingRpc {
 public:
  GatedRpc(Rpc& rpc, Future<> gate) : ForwardingRpc(rpc), gate_(std::move(gate)) {}

  void register_untyped_method(const std::string& method, Handler handler) override {
    ForwardingRpc::register_untyped_method(
        method, [gate = gate_, handler = std::move(handler)](RpcMessage request, RpcContext context) {
          return gate.is_ready() ? handler(std::move(request), std::move(context))
                                 : hold_call(gate, handler, std::move(request), std::move(context));
        });
  }

 private:
  static Task<RpcMessage> hold_call(Future<> gate, Handler handler, RpcMessage request, RpcContext context) {
    co_await gate.get(no_deadline, context.stop);
    co_return co_await handler(std::move(request), std::move(context));
  }

  Future<> gate_;
};

}  // namespace playhead
