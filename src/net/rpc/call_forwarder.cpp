#include "net/rpc/call_forwarder.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr auto forward_method = "rpc.forward_call";

struct Envelope {
  HostId caller;
  HostId callee;
  std::string method;
  Json body;
  double timeout_s = 0;
  TrafficClass traffic = TrafficClass::control;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Envelope, caller, callee, method, body, timeout_s, traffic)

}  // namespace

CallForwarder::CallForwarder(RpcDispatcher& rpc, RemoteSiteFinder find_remote_site)
    : rpc_(rpc), find_remote_site_(std::move(find_remote_site)) {
  rpc.register_untyped_method(forward_method, std::bind_front(&CallForwarder::serve_call, this));
}

void CallForwarder::on_connected(const HostId& host, TrafficClass traffic) {
  if (!find_remote_site_ || traffic == TrafficClass::background) {
    return;
  }
  if (std::string site = find_remote_site_(host); !site.empty()) {
    forwarding_hosts_[{std::move(site), traffic}] = host;
  }
}

std::optional<HostId> CallForwarder::find_forwarding_host(const HostId& host, const RpcCallOptions& options) const {
  if (!find_remote_site_ || options.forwarding == Forwarding::never) {
    return std::nullopt;
  }
  const auto found = forwarding_hosts_.find({find_remote_site_(host), options.traffic});
  return found == forwarding_hosts_.end() ? std::nullopt : std::optional(found->second);
}

Task<> CallForwarder::forward_call(HostId forwarding_host, HostId host, std::string method, RpcMessage request,
                                   RpcCallOptions options, Future<RpcMessage> reply) {
  request.body = Envelope{rpc_.get_local_host(),       std::move(host), std::move(method), std::move(request.body),
                          to_seconds(options.timeout), options.traffic};
  try {
    reply.set_value(co_await rpc_.call_untyped(forwarding_host, forward_method, std::move(request), options));
  } catch (const Error& error) {
    if (!options.stop.stop_requested()) {
      log_debug("call_not_forwarded", {{"host", forwarding_host}, {"cause", error.to_json()}});
    }
  }
}

Task<RpcMessage> CallForwarder::serve_call(RpcMessage message, RpcContext context) {
  auto envelope = decode_rpc_message<Envelope>(message, rpc_.get_loop().now(), forward_method);
  if (envelope.callee == rpc_.get_local_host()) {
    co_return co_await rpc_.dispatch(std::move(envelope.method), {std::move(envelope.body), std::move(message.payload)},
                                     {std::move(envelope.caller), std::move(context.stop)});
  }
  if (context.caller != envelope.caller) {
    throw Error(ErrorCode::bad_request, fmt::format("a call to host {} has been forwarded already", envelope.callee));
  }
  co_return co_await rpc_.call_untyped(std::move(envelope.callee), forward_method, std::move(message),
                                       {from_seconds(envelope.timeout_s), std::move(context.stop), envelope.traffic});
}

}  // namespace playhead
