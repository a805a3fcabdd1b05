#include "coordination/owner_router.hpp"

#include "cluster/relay_selection.hpp"

namespace playhead {
namespace {

constexpr std::size_t relay_rank_count = 4;
constexpr std::size_t owner_rank_count = 4;

}  // namespace

std::optional<HostId> OwnerRouter::find_owner(const FilmId& film) const {
  const std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film);
  return record ? std::optional(select_owner(*record)) : std::nullopt;
}

bool OwnerRouter::has_owner_changed(const FilmId& film) const {
  const std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film);
  return record && find_film_owner(membership_, *record) != get_route(film).owner;
}

bool OwnerRouter::has_relays(const FilmId& film) const {
  const Route route = get_route(film);
  const std::optional<HostId>& owner = route.unreachable_owner;
  const bool is_cut_off = owner && membership_.get_hosts().contains(*owner) && !membership_.is_reachable(*owner);
  return route.relay_count > 0 && !is_cut_off;
}

bool OwnerRouter::record_acknowledgement(const FilmId& film, const PlayheadAcknowledgement& acknowledgement) {
  Route& route = routes_[film];
  const bool is_misrouted = has_relays(film) && !membership_.is_reachable(acknowledgement.owner);
  if (is_misrouted) {
    route.unreachable_owner = acknowledgement.owner;
  }
  route.owner = acknowledgement.owner;
  route.relay_count = acknowledgement.routing.relay_count;
  return is_misrouted && !has_relays(film);
}

void OwnerRouter::record_failure(const FilmId& film) {
  Route& route = routes_[film];
  route.relay_rank = (route.relay_rank + 1) % relay_rank_count;
}

HostId OwnerRouter::select_owner(const FilmRecord& film) const {
  const std::optional<HostId> current = get_route(film.id).owner;
  return current && membership_.is_reachable(*current) ? *current : find_film_owner(membership_, film);
}

std::optional<HostId> OwnerRouter::find_runner_up(const FilmRecord& film, const std::set<HostId>& passed_hosts) const {
  for (const HostId& host : rank_film_owners(membership_, film.profile, film.id, owner_rank_count)) {
    if (!passed_hosts.contains(host)) {
      return host;
    }
  }
  return std::nullopt;
}

std::optional<HostId> OwnerRouter::find_relay(const FilmId& film) const {
  if (!has_relays(film)) {
    return std::nullopt;
  }
  const Route route = get_route(film);
  return select_relay(membership_, rpc_.get_local_host(), film.value, route.relay_count, route.relay_rank);
}

}  // namespace playhead
