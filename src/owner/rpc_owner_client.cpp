#include "owner/rpc_owner_client.hpp"

#include "cluster/relay_selection.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "owner/ownership.hpp"

namespace playhead {
namespace {

constexpr Duration retry_delay = 50ms;
constexpr Duration poll_timeout = poll_duration + 1s;
constexpr Duration operator_call_timeout = 5s;
constexpr std::size_t relay_rank_count = 4;

bool has_changes(const PlayheadBatch& batch) {
  return !batch.playheads.empty() || !batch.released.empty() || !batch.closed.empty();
}

/// Returns whether `code` is an owner's answer, as opposed to a failure to get one.
bool is_refusal(ErrorCode code) {
  return code == ErrorCode::over_capacity || code == ErrorCode::swarm_unavailable || code == ErrorCode::disk_full ||
         code == ErrorCode::profile_mismatch || code == ErrorCode::source_damaged;
}

}  // namespace

RpcOwnerClient::RpcOwnerClient(HostContext& host)
    : host_(host), playhead_relay_(host.loop, host.rpc, [this](const FilmId& film, Json request) {
        return call_owner(film, update_playheads_method, std::move(request));
      }) {
  host.rpc.register_untyped_method(relay_poll_method, [this](const RpcMessage& request, const RpcContext& context) {
    return make_poll_reply(wait_for_holders(request.body.at("key").get<SegmentKey>(), PollRoute::direct,
                                            host_.loop.now() + poll_duration, context.stop));
  });
  membership_subscription_ = host.membership.subscribe([this] {
    for (const auto& [film, forwarded] : films_) {
      const std::shared_ptr<const FilmRecord> record = host_.catalogue.find_film(film);
      if (record && find_film_owner(host_.membership, *record) != forwarded.owner) {
        resend_playheads(film);
      }
    }
  });
}

void RpcOwnerClient::set_playhead(const FilmId& film, const ViewerKey& viewer, const Statement& statement,
                                  TimePoint stated_at) {
  ForwardedFilm& forwarded = open_film(film);
  const auto [entry, is_new] = forwarded.playheads.try_emplace(viewer, statement, stated_at);
  if (is_new || entry->second.apply_statement({statement, stated_at})) {
    forwarded.pending.playheads[viewer] = entry->second;
  }
}

void RpcOwnerClient::release_playhead(const FilmId& film, const ViewerKey& viewer) {
  ForwardedFilm& forwarded = open_film(film);
  forwarded.pending.playheads.erase(viewer);
  if (forwarded.playheads.erase(viewer) > 0) {
    forwarded.pending.released.push_back(viewer);
  }
}

void RpcOwnerClient::close_playhead(const FilmId& film, const ViewerKey& viewer) {
  ForwardedFilm& forwarded = open_film(film);
  forwarded.playheads.erase(viewer);
  forwarded.pending.closed.push_back(viewer);
}

Task<Bytes> RpcOwnerClient::wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) {
  while (true) {
    std::vector<HostId> holders = co_await wait_for_holders(key, PollRoute::any, deadline, stop);
    const auto fetching = start_task(host_.loop, fetch_or_recover(key, std::move(holders)));
    if (std::optional<Bytes> bytes = co_await fetching.get(deadline, stop)) {
      co_return *std::move(bytes);
    }
  }
}

Task<Json> RpcOwnerClient::explain_wait(SegmentKey key) {
  co_return (co_await call_owner(key.track.film, explain_wait_method, {{"key", key}})).body;
}

Task<Json> RpcOwnerClient::describe_film(FilmId film) {
  co_return (co_await call_owner(film, describe_film_method, Json::object(), {operator_call_timeout})).body;
}

Task<Json> RpcOwnerClient::prepare_film(FilmId film, std::vector<RenditionId> renditions) {
  co_return (co_await call_owner(film, prepare_film_method, {{"renditions", renditions}}, {operator_call_timeout}))
      .body;
}

/// Keeps to the current owner while it is reachable, so that a returning host gets the film only by handover.
std::optional<HostId> RpcOwnerClient::find_owner(const FilmRecord& film) const {
  const std::optional<HostId> current = films_.contains(film.id) ? films_.at(film.id).owner : std::nullopt;
  return current && host_.membership.is_reachable(*current) ? current : find_film_owner(host_.membership, film);
}

std::optional<HostId> RpcOwnerClient::find_relay(const FilmId& film) const {
  if (!films_.contains(film) || films_.at(film).relay_count == 0) {
    return std::nullopt;
  }
  const ForwardedFilm& forwarded = films_.at(film);
  return select_relay(host_.membership, host_.rpc.get_local_host(), film.value, forwarded.relay_count,
                      forwarded.relay_rank);
}

Task<RpcMessage> RpcOwnerClient::call_owner(FilmId film, std::string method, Json request, RpcCallOptions options) {
  const std::shared_ptr<const FilmRecord> record = co_await host_.fetch_ready_film(film);
  const std::optional<HostId> owner = find_owner(*record);
  if (!owner) {
    throw make_no_owner_error(record->profile);
  }
  request["film"] = film;
  co_return co_await call_while_reachable(*owner, std::move(method), std::move(request), std::move(options));
}

/// A call with a long timeout ends as soon as the failure detector suspects `host`.
Task<RpcMessage> RpcOwnerClient::call_while_reachable(HostId host, std::string method, Json request,
                                                      RpcCallOptions options) const {
  const std::stop_source host_lost;
  const Subscription subscription = host_.membership.stop_when_unreachable(host, host_lost);
  const Subscription monitor = options.timeout >= poll_timeout ? host_.membership.monitor_host(host) : Subscription();
  options.stop = host_lost.get_token();
  co_return co_await host_.call_host(host, std::move(method), std::move(request), std::move(options));
}

RpcOwnerClient::ForwardedFilm& RpcOwnerClient::open_film(const FilmId& film) {
  const auto [entry, is_new] = films_.try_emplace(film, Condition(host_.loop));
  if (is_new) {
    host_.loop.spawn(forward_playheads(film));
  }
  entry->second.has_work.notify_all();
  return entry->second;
}

void RpcOwnerClient::resend_playheads(const FilmId& film) {
  if (films_.contains(film)) {
    open_film(film).renew_at = host_.loop.now();
  }
}

Task<> RpcOwnerClient::forward_playheads(FilmId film) {
  const ForwardedFilm& forwarded = films_.at(film);
  while (!forwarded.playheads.empty() || has_changes(forwarded.pending)) {
    if (has_changes(forwarded.pending) || host_.loop.now() >= forwarded.renew_at) {
      co_await host_.loop.sleep_for(co_await send_batch(film));
    } else {
      co_await forwarded.has_work.wait(forwarded.renew_at);
    }
  }
  films_.erase(film);
}

Task<Duration> RpcOwnerClient::send_batch(FilmId film) {
  ForwardedFilm& forwarded = films_.at(film);
  const TimePoint now = host_.loop.now();
  PlayheadBatch batch = std::exchange(forwarded.pending, {});
  batch.edge = host_.rpc.get_local_host();
  const bool is_renewal = now >= forwarded.renew_at;
  if (is_renewal) {
    batch.playheads = forwarded.playheads;
    forwarded.renew_at = now + playhead_renewal_interval;
  }
  try {
    Json request = {{"film", film}, {"batches", Json::array({encode_playhead_batch(batch, now)})}};
    const std::optional<HostId> relay = find_relay(film);
    const RpcMessage reply =
        co_await (relay ? call_while_reachable(*relay, relay_playheads_method, std::move(request), {})
                        : call_owner(film, update_playheads_method, std::move(request)));
    const auto acknowledgement = reply.body.get<PlayheadAcknowledgement>();
    forwarded.owner = acknowledgement.owner;
    forwarded.relay_count = acknowledgement.relay_count;
    if (std::exchange(forwarded.session, acknowledgement.session) != acknowledgement.session && !is_renewal) {
      forwarded.renew_at = now;
    }
    co_return acknowledgement.batch_delay;
  } catch (const Error& error) {
    log_debug("playhead_batch_failed", {{"film", film}, {"cause", error.to_json()}});
    forwarded.relay_rank = (forwarded.relay_rank + 1) % relay_rank_count;
    // Released playheads are left to expire with their leases.
    forwarded.renew_at = now;
    if (const auto record = host_.catalogue.find_film(film); record && find_owner(*record)) {
      std::ranges::copy(batch.closed, std::back_inserter(forwarded.pending.closed));
    }
    co_return retry_delay;
  }
}

Task<std::vector<HostId>> RpcOwnerClient::wait_for_holders(SegmentKey key, PollRoute route, TimePoint deadline,
                                                           std::stop_token stop) {
  std::shared_ptr<Poll> poll = polls_[{key, route}].lock();
  if (!poll) {
    poll = std::make_shared<Poll>(host_.loop);
    polls_[{key, route}] = poll;
    host_.loop.spawn(poll_segment(key, route, poll));
  }
  co_return co_await poll->get(deadline, std::move(stop));
}

Task<> RpcOwnerClient::poll_segment(SegmentKey key, PollRoute route, std::shared_ptr<Poll> poll) {
  const ScopeExit on_exit([&] { polls_.erase({key, route}); });
  while (poll.use_count() > 1 && !poll->is_ready()) {
    try {
      if (const RpcMessage reply = co_await send_poll(key, route); !reply.body.at("holders").is_null()) {
        poll->set_value(reply.body.at("holders").get<std::vector<HostId>>());
      }
      continue;
    } catch (const Error& error) {
      if (is_refusal(error.get_code())) {
        poll->set_error(error);
        co_return;
      }
    }
    // The owner may have restarted without the playheads that this segment is for.
    resend_playheads(key.track.film);
    co_await host_.loop.sleep_for(retry_delay);
  }
}

Task<RpcMessage> RpcOwnerClient::send_poll(const SegmentKey& key, PollRoute route) {
  if (const std::optional<HostId> relay = find_relay(key.track.film); relay && route == PollRoute::any) {
    return call_while_reachable(*relay, relay_poll_method, {{"key", key}}, {poll_timeout});
  }
  return call_owner(key.track.film, wait_for_segment_method, {{"key", key}}, {poll_timeout});
}

/// Returns nullopt if the segment has to be waited for again.
Task<std::optional<Bytes>> RpcOwnerClient::fetch_or_recover(SegmentKey key, std::vector<HostId> holders) {
  if (std::optional<Bytes> bytes = co_await host_.segments.fetch(key, std::move(holders))) {
    co_return bytes;
  }
  try {
    const RpcMessage recovered = co_await call_owner(key.track.film, recover_segment_method, {{"key", key}},
                                                     {.timeout = poll_timeout, .is_bulk = true});
    if (!recovered.payload.empty()) {
      co_return recovered.payload;
    }
  } catch (const Error& error) {
    log_debug("segment_recovery_failed", error.to_json());
  }
  co_await host_.loop.sleep_for(retry_delay);
  co_return std::nullopt;
}

}  // namespace playhead
