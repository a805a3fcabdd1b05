#include "edge/parallel_calls.hpp"

namespace playhead {
namespace {

/// A host that appears unreachable may have only just joined or recovered.
constexpr Duration suspected_host_timeout = 100ms;

}  // namespace

ParallelCalls::ParallelCalls(EdgeContext& context, const std::vector<HostId>& hosts, const std::string& method,
                             const Json& request)
    : context_(context), started_at_(context.loop.now()), state_(std::make_shared<State>(Condition(context.loop))) {
  for (const HostId& host : hosts) {
    start_call(host, method, request);
  }
}

void ParallelCalls::start_call(const HostId& host, const std::string& method, const Json& request) const {
  if (state_->pending.insert(host).second) {
    context_.loop.spawn(call_host(context_, state_, host, method, request));
  }
}

Task<> ParallelCalls::wait_until(std::function<bool()> is_sufficient, Duration limit) const {
  const auto is_reachable = std::bind_front(&Membership::is_reachable, &context_.membership);
  while (!state_->pending.empty() && !is_sufficient()) {
    const bool expects_reply = std::ranges::any_of(state_->pending, is_reachable);
    const TimePoint deadline = started_at_ + (expects_reply ? limit : std::min(limit, suspected_host_timeout));
    if (!co_await state_->changed.wait(deadline)) {
      break;
    }
  }
}

Task<> ParallelCalls::wait_for_hosts(std::vector<HostId> hosts, Duration limit) const {
  const auto is_pending = [this](const HostId& host) { return state_->pending.contains(host); };
  co_await wait_until([&] { return std::ranges::none_of(hosts, is_pending); }, limit);
}

Error ParallelCalls::get_failure(const HostId& host) const {
  return state_->failures.contains(host) ? state_->failures.at(host)
                                         : Error(ErrorCode::timeout, fmt::format("host {} does not answer", host));
}

Task<> ParallelCalls::call_host(EdgeContext& context, std::shared_ptr<State> state, HostId host, std::string method,
                                Json request) {
  try {
    RpcMessage reply =
        co_await context.rpc.call_untyped(host, std::move(method), {.body = std::move(request)}, {timeout});
    state->replies.emplace(host, std::move(reply.body));
  } catch (const Error& error) {
    context.membership.report_call_error(host, error);
    state->failures.emplace(host, error);
  }
  state->pending.erase(host);
  state->changed.notify_all();
}

}  // namespace playhead
