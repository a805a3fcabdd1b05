#include "owner/playhead_relay.hpp"

#include "core/scope_exit.hpp"

namespace playhead {

PlayheadRelay::PlayheadRelay(EventLoop& loop, Rpc& rpc, OwnerCall call_owner)
    : loop_(loop), call_owner_(std::move(call_owner)) {
  rpc.register_untyped_method(relay_playheads_method, [this](RpcMessage request, const RpcContext&) {
    return enqueue_batches(std::move(request.body));
  });
}

Task<RpcMessage> PlayheadRelay::enqueue_batches(Json request) {
  const auto [call, is_new] = next_calls_.try_emplace(request.at("film").get<FilmId>(), Future<RpcMessage>(loop_));
  if (is_new) {
    loop_.spawn(forward_batches(call->first));
  }
  std::ranges::move(request.at("batches").get_ref<Json::array_t&>(), std::back_inserter(call->second.batches));
  return call->second.reply.get();
}

Task<> PlayheadRelay::forward_batches(FilmId film) {
  const ScopeExit on_exit([&] { next_calls_.erase(film); });
  while (!next_calls_.at(film).batches.empty()) {
    MergedCall call = std::exchange(next_calls_.at(film), {Future<RpcMessage>(loop_)});
    try {
      const RpcMessage reply = co_await call_owner_(film, {{"batches", std::move(call.batches)}});
      call.reply.set_value(reply);
      co_await loop_.sleep_for(reply.body.get<PlayheadAcknowledgement>().batch_delay);
    } catch (const Error& error) {
      call.reply.set_error(error);
    }
  }
}

}  // namespace playhead
