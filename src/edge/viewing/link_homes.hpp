#pragma once

#include "edge/viewing/serving_hosts.hpp"
#include "edge/viewing/viewing_table.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Names the one host that infers a link's playhead, whichever hosts serve its requests.
///
/// A link's home is the host in its id. While that is unreachable, draining or slow, it is the first host in the
/// rendezvous order of the link's key, so hosts agree without a message. A new home rebuilds its state from the next
/// request. See journal/link-failover.md.
class LinkHomes {
 public:
  LinkHomes(Rpc& rpc, Membership& membership, const ViewingTable& viewings)
      : rpc_(rpc), membership_(membership), viewings_(viewings) {}

  /// Returns the local host if every other candidate is in `excluded`.
  HostId find_home(const ViewingId& id, const std::set<HostId>& excluded = {}) const;
  /// Returns the hosts that become the home in turn, which may include the host in `id`.
  std::vector<HostId> list_successors(const ViewingId& id) const;
  bool is_local_home(const ViewingId& id) const { return is_local(find_home(id)); }
  bool is_local(const HostId& host) const { return host == rpc_.get_local_host(); }

 private:
  template <typename Request, typename Reply>
  friend class HomeMethod;

  /// Returns the reply of the first home that answers, or nullopt if the home is this host.
  Task<std::optional<RpcMessage>> call_remote_home(const ViewingId& id, const char* method, Json request,
                                                   TimePoint deadline, std::stop_token stop) const;
  ViewingId decode_id(const std::string& text) const;

  Rpc& rpc_;
  Membership& membership_;
  const ViewingTable& viewings_;
};

/// What a HomeMethod's handler gets besides its request.
struct HomeCall {
  ViewingId id;
  HostId caller;
  TimePoint deadline;
  /// Requested when the caller cancels or fails.
  std::stop_token stop;
};

/// A function that runs on a link's home. If that fails during a call, the next home runs the call again.
template <typename Request, typename Reply>
class HomeMethod {
 public:
  using Handler = std::function<Task<Reply>(HomeCall, Request)>;

  /// `handler` must end by its deadline. `Request` has no payload.
  HomeMethod(LinkHomes& homes, const char* name, Handler handler)
      : homes_(homes), name_(name), handler_(std::move(handler)) {
    homes.rpc_.register_untyped_method(name, std::bind_front(&HomeMethod::serve_call, this));
  }
  HomeMethod(const HomeMethod&) = delete;
  HomeMethod& operator=(const HomeMethod&) = delete;

  Task<Reply> call(ViewingId id, Request request, TimePoint deadline, std::stop_token stop = {}) const {
    if (!homes_.is_local_home(id)) {
      Json body = RpcCodec<Request>::encode(request, now()).body;
      if (const auto reply = co_await homes_.call_remote_home(id, name_, std::move(body), deadline, stop)) {
        co_return decode_rpc_message<Reply>(*reply, now(), name_);
      }
    }
    co_return co_await handler_({std::move(id), homes_.rpc_.get_local_host(), deadline, std::move(stop)},
                                std::move(request));
  }

  /// Starts a call whose result, or failure, nobody waits for.
  void notify(ViewingId id, Request request) const {
    start_task(homes_.rpc_.get_loop(), call(std::move(id), std::move(request), now()));
  }

 private:
  TimePoint now() const { return homes_.rpc_.get_loop().now(); }

  Task<RpcMessage> serve_call(RpcMessage message, RpcContext context) const {
    const auto [id_text, timeout, body] =
        decode_rpc_message<std::tuple<std::string, Duration, Json>>(message, now(), name_);
    Reply reply = co_await handler_({homes_.decode_id(id_text), context.caller, now() + timeout, context.stop},
                                    decode_rpc_message<Request>({body}, now(), name_));
    co_return RpcCodec<Reply>::encode(std::move(reply), now());
  }

  LinkHomes& homes_;
  const char* name_;
  Handler handler_;
};

}  // namespace playhead
