#include "net/rpc_dispatcher.hpp"

#include "core/future.hpp"

namespace playhead {

Task<RpcMessage> RpcDispatcher::call(HostId host, std::string method, RpcMessage request, RpcCallOptions options) {
  return host == local_host_ ? call_local(std::move(method), std::move(request), std::move(options))
                             : call_remote(std::move(host), std::move(method), std::move(request), std::move(options));
}

Task<RpcMessage> RpcDispatcher::dispatch(std::string method, RpcMessage request, RpcContext context) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) {
    throw Error(ErrorCode::protocol_mismatch, fmt::format("host {} has no method {}", local_host_, method));
  }
  try {
    co_return co_await handler->second(std::move(request), std::move(context));
  } catch (const std::exception& exception) {
    throw Error::from_exception(exception);
  }
}

Task<RpcMessage> RpcDispatcher::call_local(std::string method, RpcMessage request, RpcCallOptions options) {
  const std::stop_source handler_stop;
  const auto reply =
      start_task(loop_, dispatch(std::move(method), std::move(request), {local_host_, handler_stop.get_token()}));
  const Subscription on_exit([&] {
    if (!reply.is_ready()) {
      handler_stop.request_stop();
    }
  });
  co_return co_await reply.get(loop_.now() + options.timeout, options.stop);
}

}  // namespace playhead
