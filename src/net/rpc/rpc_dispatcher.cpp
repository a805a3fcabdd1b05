#include "net/rpc/rpc_dispatcher.hpp"

#include "core/failure_policy.hpp"
#include "core/future.hpp"
#include "core/scope_exit.hpp"

namespace playhead {

void RpcDispatcher::register_untyped_method(const std::string& method, Handler handler) {
  methods_[method] = {std::move(handler), &get_counter("playhead_rpc_calls_total", "Calls that this host has served.",
                                                       {{"method", method}})};
}

Task<RpcMessage> RpcDispatcher::call_untyped(HostId host, std::string method, RpcMessage request,
                                             RpcCallOptions options) {
  if (host == local_host_) {
    co_return co_await call_local(std::move(method), std::move(request), std::move(options));
  }
  RpcMessage reply = co_await call_remote(host, std::move(method), std::move(request), std::move(options));
  last_reply_times_[std::move(host)] = loop_.now();
  co_return reply;
}

TimePoint RpcDispatcher::get_last_reply_time(const HostId& host) const {
  const auto found = last_reply_times_.find(host);
  return found == last_reply_times_.end() ? TimePoint::min() : found->second;
}

Task<RpcMessage> RpcDispatcher::dispatch(std::string method, RpcMessage request, RpcContext context) {
  // A host that resumes after a pause finds many requests in its sockets, together with their cancellations.
  if (context.stop.stop_requested()) {
    throw Error(ErrorCode::cancelled, fmt::format("the call of {} was cancelled before its dispatch", method));
  }
  const auto found = methods_.find(method);
  if (found == methods_.end()) {
    throw Error(ErrorCode::protocol_mismatch, fmt::format("host {} has no method {}", local_host_, method));
  }
  found->second.call_counter->Increment();
  try {
    co_return co_await found->second.handler(std::move(request), std::move(context));
  } catch (const std::exception& exception) {
    if (is_defect(exception)) {
      report_defect(exception.what(), {{"method", method}});
    }
    throw Error::from_exception(exception);
  }
}

Task<RpcMessage> RpcDispatcher::call_local(std::string method, RpcMessage request, RpcCallOptions options) {
  const std::stop_source handler_stop;
  const auto reply =
      start_task(loop_, dispatch(std::move(method), std::move(request), {local_host_, handler_stop.get_token()}));
  const ScopeExit on_exit([&] {
    if (!reply.is_ready()) {
      handler_stop.request_stop();
    }
  });
  co_return co_await reply.get(loop_.now() + options.timeout, options.stop);
}

}  // namespace playhead
