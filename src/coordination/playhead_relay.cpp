#include "coordination/playhead_relay.hpp"

#include "core/scope_exit.hpp"

namespace playhead {

PlayheadRelay::PlayheadRelay(EventLoop& loop, Rpc& rpc, OwnerRouter& router) : loop_(loop), router_(router) {
  rpc.register_method(relay_playheads_method, [this](OwnerRequest<PlayheadBatches> request, const RpcContext&) {
    return enqueue_batches(std::move(request));
  });
}

Task<PlayheadAcknowledgement> PlayheadRelay::enqueue_batches(OwnerRequest<PlayheadBatches> request) {
  const auto [call, is_new] = next_calls_.try_emplace(request.film, Future<PlayheadAcknowledgement>(loop_));
  if (is_new) {
    loop_.supervise("edge.relay_playheads", [this, film = request.film] { return forward_batches(film); });
  }
  std::ranges::move(request.body, std::back_inserter(call->second.batches));
  return call->second.reply.get();
}

Task<> PlayheadRelay::forward_batches(FilmId film) {
  while (!next_calls_.at(film).batches.empty()) {
    MergedCall call = std::exchange(next_calls_.at(film), {Future<PlayheadAcknowledgement>(loop_)});
    const ScopeExit on_exit([&call] {
      if (!call.reply.is_ready()) {
        call.reply.set_error({ErrorCode::cancelled, "the relay's task has ended"});
      }
    });
    try {
      const PlayheadAcknowledgement acknowledgement =
          co_await router_.call_owner(film, update_playheads_method, std::move(call.batches));
      call.reply.set_value(acknowledgement);
      co_await loop_.sleep_for(acknowledgement.routing.batch_delay);
    } catch (const Error& error) {
      call.reply.set_error(error);
    }
  }
  next_calls_.erase(film);
}

}  // namespace playhead
