#include "coordination/playhead_forwarder.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

bool has_changes(const PlayheadBatch& batch) {
  return !batch.playheads.empty() || !batch.released.empty() || !batch.closed.empty();
}

std::optional<ProfileId> find_profile(const Catalogue& catalogue, const FilmId& film) {
  const std::shared_ptr<const FilmRecord> record = catalogue.find_film(film);
  return record ? std::optional(record->profile) : std::nullopt;
}

}  // namespace

PlayheadForwarder::PlayheadForwarder(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                                     OwnerRouter& router)
    : loop_(loop),
      local_host_(std::move(local_host)),
      catalogue_(catalogue),
      router_(router),
      catalogue_subscription_(catalogue.subscribe(std::bind_front(&PlayheadForwarder::handle_film_change, this))) {
  membership_subscription_ = membership.subscribe([this] {
    for (const auto& [film, forwarded] : films_) {
      if (router_.has_owner_changed(film)) {
        resend_playheads(film);
      }
    }
    membership_changed_.notify_all();
  });
}

void PlayheadForwarder::set_playhead(const FilmId& film, const ViewerKey& viewer, const Playhead& playhead) {
  ForwardedFilm& forwarded = open_film(film);
  const auto [entry, is_new] = forwarded.playheads.try_emplace(viewer, playhead);
  if (is_new || entry->second.apply_statement(playhead)) {
    forwarded.pending.playheads[viewer] = entry->second;
  }
}

void PlayheadForwarder::release_playhead(const FilmId& film, const ViewerKey& viewer) {
  ForwardedFilm& forwarded = open_film(film);
  forwarded.pending.playheads.erase(viewer);
  if (forwarded.playheads.erase(viewer) > 0) {
    forwarded.pending.released.push_back(viewer);
  }
}

void PlayheadForwarder::close_playhead(const FilmId& film, const ViewerKey& viewer) {
  ForwardedFilm& forwarded = open_film(film);
  forwarded.playheads.erase(viewer);
  forwarded.pending.closed.push_back(viewer);
}

void PlayheadForwarder::resend_playheads(const FilmId& film) {
  if (films_.contains(film)) {
    open_film(film).renew_at = loop_.now();
  }
}

PlayheadForwarder::ForwardedFilm& PlayheadForwarder::open_film(const FilmId& film) {
  const auto [entry, is_new] = films_.try_emplace(film, Condition(loop_));
  if (is_new) {
    entry->second.profile = find_profile(catalogue_, film);
    loop_.supervise("edge.forward_playheads", [this, film] { return forward_playheads(film); });
  }
  entry->second.has_work.notify_all();
  return entry->second;
}

void PlayheadForwarder::handle_film_change(const FilmId& film) {
  if (!films_.contains(film)) {
    return;
  }
  ForwardedFilm& forwarded = open_film(film);
  const std::optional<ProfileId> previous_profile = std::exchange(forwarded.profile, find_profile(catalogue_, film));
  if (previous_profile && previous_profile != forwarded.profile) {
    forwarded.playheads.clear();
    forwarded.pending = {};
    forwarded.planning_session.clear();
  }
}

Task<> PlayheadForwarder::forward_playheads(FilmId film) {
  const ForwardedFilm& forwarded = films_.at(film);
  ExponentialBackoff backoff = make_coordination_backoff();
  while (!forwarded.playheads.empty() || has_changes(forwarded.pending)) {
    if (!has_changes(forwarded.pending) && loop_.now() < forwarded.renew_at) {
      co_await forwarded.has_work.wait(forwarded.renew_at);
      continue;
    }
    try {
      co_await send_batch(film);
      backoff.reset();
      continue;
    } catch (const Error& error) {
      log_debug("playhead_batch_failed", {{"film", film}, {"cause", error.to_json()}});
    }
    co_await membership_changed_.wait(loop_.now() + backoff.take_delay(loop_));
  }
  router_.erase_route(film);
  films_.erase(film);
}

Task<> PlayheadForwarder::send_batch(FilmId film) {
  ForwardedFilm& forwarded = films_.at(film);
  const TimePoint now = loop_.now();
  PlayheadBatch batch = std::exchange(forwarded.pending, {});
  batch.edge = local_host_;
  batch.token = forwarded.token;
  batch.is_takeover = !forwarded.planning_session.empty() && forwarded.planning_session != forwarded.session;
  const bool is_renewal = now >= forwarded.renew_at;
  if (is_renewal) {
    batch.playheads = forwarded.playheads;
    forwarded.renew_at = now + playhead_renewal_interval;
  }
  PlayheadAcknowledgement acknowledgement;
  try {
    acknowledgement =
        co_await router_.call_relay_or_owner(film, relay_playheads_method, update_playheads_method, {batch});
  } catch (const std::exception&) {
    router_.record_failure(film);
    // Released playheads are left to expire with their leases.
    forwarded.renew_at = now;
    if (router_.find_owner(film)) {
      std::ranges::copy(batch.closed, std::back_inserter(forwarded.pending.closed));
    }
    throw;
  }
  if (router_.record_acknowledgement(film, acknowledgement)) {
    forwarded.renew_at = now;
  }
  if (std::exchange(forwarded.session, acknowledgement.session) != acknowledgement.session && !is_renewal) {
    forwarded.renew_at = now;
  }
  forwarded.token = acknowledgement.token;
  if (!batch.token.is_fresh(forwarded.token)) {
    forwarded.renew_at = now;
    std::ranges::copy(batch.closed, std::back_inserter(forwarded.pending.closed));
    co_return;
  }
  forwarded.planning_session = forwarded.playheads.empty() ? "" : acknowledgement.session;
  co_await loop_.sleep_for(acknowledgement.routing.batch_delay);
}

}  // namespace playhead
