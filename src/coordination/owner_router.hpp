#pragma once

#include "coordination/ownership.hpp"
#include "coordination/protocol.hpp"
#include "core/linked_stop_source.hpp"

namespace playhead {

/// Sends an edge's calls to each film's owner, directly or through a relay.
class OwnerRouter {
 public:
  OwnerRouter(Rpc& rpc, Membership& membership, Catalogue& catalogue)
      : rpc_(rpc), membership_(membership), catalogue_(catalogue) {}

  /// Passes over hosts that lack the film, as one does that has restarted with an old disk while etcd is down.
  template <typename Body, typename Reply>
  Task<Reply> call_owner(FilmId film, OwnerMethod<Body, Reply> method, std::type_identity_t<Body> body,
                         RpcCallOptions options = {}) {
    const std::shared_ptr<const FilmRecord> record = co_await fetch_ready_film(catalogue_, film);
    std::set<HostId> passed_hosts;
    for (HostId host = select_owner(*record);;) {
      try {
        co_return co_await call_while_reachable(host, method, {film, body, !passed_hosts.empty()}, options);
      } catch (const Error& error) {
        passed_hosts.insert(host);
        const std::optional<HostId> next =
            is_film_lacking(error) ? find_runner_up(*record, passed_hosts) : std::nullopt;
        if (!next) {
          throw;
        }
        host = *next;
      }
    }
  }

  /// Calls `relay_method` on this edge's relay if the film has relays, or else `method` on the owner.
  template <typename Body, typename Reply>
  Task<Reply> call_relay_or_owner(FilmId film, OwnerMethod<Body, Reply> relay_method, OwnerMethod<Body, Reply> method,
                                  std::type_identity_t<Body> body, RpcCallOptions options = {}) {
    std::optional<HostId> relay = find_relay(film);
    return relay ? call_while_reachable(*std::move(relay), relay_method, {std::move(film), std::move(body)},
                                        std::move(options))
                 : call_owner(std::move(film), method, std::move(body), std::move(options));
  }

  /// Keeps to the acknowledged owner while it is reachable, so that a returning host gets the film only by handover.
  /// Returns nullopt if the film is not in the catalogue.
  std::optional<HostId> find_owner(const FilmId& film) const;
  /// Returns whether a host other than the acknowledged owner ranks first for the film.
  bool has_owner_changed(const FilmId& film) const;

  /// Returns false while relays would lead to an owner that this host cannot reach, since the segments that it plans
  /// would be out of reach too.
  bool has_relays(const FilmId& film) const;

  /// Returns whether the edge must send its playheads again, because they have reached such an owner.
  [[nodiscard]] bool record_acknowledgement(const FilmId& film, const PlayheadAcknowledgement& acknowledgement);
  /// Changes to another relay, because one that answers pings may still be unable to reach the owner.
  void record_failure(const FilmId& film);
  void erase_route(const FilmId& film) { routes_.erase(film); }

 private:
  struct Route {
    std::optional<HostId> owner;
    std::uint64_t relay_count = 0;
    std::size_t relay_rank = 0;
    /// The latest owner that has acknowledged through a relay while this host could not reach it.
    std::optional<HostId> unreachable_owner;
  };

  Route get_route(const FilmId& film) const { return routes_.contains(film) ? routes_.at(film) : Route(); }
  HostId select_owner(const FilmRecord& film) const;
  std::optional<HostId> find_runner_up(const FilmRecord& film, const std::set<HostId>& passed_hosts) const;
  std::optional<HostId> find_relay(const FilmId& film) const;

  /// The call ends as soon as the failure detector suspects `host`, which it probes during a long call.
  template <typename Request, typename Reply>
  Task<Reply> call_while_reachable(HostId host, RpcMethod<Request, Reply> method, std::type_identity_t<Request> request,
                                   RpcCallOptions options) const {
    const std::stop_source host_lost;
    const Subscription subscription = membership_.stop_when_unreachable(host, host_lost);
    const Subscription monitor = options.timeout > poll_duration ? membership_.monitor_host(host) : Subscription();
    const LinkedStopSource stop(options.stop, host_lost.get_token());
    options.stop = stop.get_token();
    co_return co_await rpc_.call(host, method, std::move(request), std::move(options));
  }

  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  std::map<FilmId, Route> routes_;
};

}  // namespace playhead
