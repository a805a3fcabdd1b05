#pragma once

#include "coordination/owner_router.hpp"

namespace playhead {

/// A read-only call to a film's owner. Once the film has relays, equal queries share one answer at each edge and at
/// each relay, so the owner's load grows with the relays and not with the viewers. An answer is then up to a second
/// old.
template <typename Body, typename Reply>
class SharedQuery {
 public:
  using Method = OwnerMethod<Body, Reply>;

  SharedQuery(EventLoop& loop, Rpc& rpc, OwnerRouter& router, Method method, Method relay_method,
              Duration timeout = RpcCallOptions().timeout)
      : loop_(loop), router_(router), method_(method), relay_method_(relay_method), timeout_(timeout) {
    rpc.register_method(relay_method, [this](const OwnerRequest<Body>& request, const RpcContext&) {
      return join_query(request.film, request.body, false);
    });
  }

  Task<Reply> send_query(const FilmId& film, const Body& body) {
    return router_.has_relays(film) ? join_query(film, body, true)
                                    : router_.call_owner(film, method_, body, {timeout_});
  }

 private:
  static constexpr Duration answer_lifetime = 500ms;

  /// The film, the body, and whether a relay may be asked. A relay asks the owner, so that queries form no cycle.
  using Key = std::tuple<FilmId, Json, bool>;
  struct Answer {
    Future<Reply> reply;
    Subscription expiry_timer;
  };

  Task<Reply> join_query(const FilmId& film, const Body& body, bool may_use_relay) {
    const Key key{film, RpcCodec<Body>::encode(body, loop_.now()).body, may_use_relay};
    if (!answers_.contains(key)) {
      answers_.emplace(key, Answer{start_task(loop_, fetch_answer(key, body))});
    }
    return answers_.at(key).reply.get();
  }

  Task<Reply> fetch_answer(Key key, Body body) {
    const ScopeExit on_exit([&] {
      answers_.at(key).expiry_timer =
          loop_.schedule(loop_.now() + answer_lifetime, [this, key] { answers_.erase(key); });
    });
    const FilmId& film = std::get<FilmId>(key);
    if (std::get<bool>(key)) {
      try {
        co_return co_await router_.call_relay_or_owner(film, relay_method_, method_, body, {timeout_});
      } catch (const Error& error) {
        // A late answer may mean that the owner is overloaded, and direct calls would add to that.
        if (error.get_code() == ErrorCode::timeout) {
          throw;
        }
      }
    }
    co_return co_await router_.call_owner(film, method_, body, {timeout_});
  }

  EventLoop& loop_;
  OwnerRouter& router_;
  Method method_;
  Method relay_method_;
  Duration timeout_;
  std::map<Key, Answer> answers_;
};

}  // namespace playhead
