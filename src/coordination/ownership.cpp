#include "coordination/ownership.hpp"

namespace playhead {

std::vector<HostId> rank_profile_hosts(const Membership& membership, const ProfileId& profile, std::string_view key,
                                       std::size_t count) {
  const auto has_other_profile = [&](const HostId& host) { return membership.get_hosts().at(host).profile != profile; };
  std::vector<HostId> hosts = membership.rank_hosts(key, count);
  if (std::ranges::any_of(hosts, has_other_profile)) {
    hosts = membership.rank_hosts(key, membership.get_hosts().size());
    std::erase_if(hosts, has_other_profile);
    hosts.resize(std::min(hosts.size(), count));
  }
  return hosts;
}

std::optional<HostId> find_film_owner(const Membership& membership, const FilmRecord& film) {
  const std::vector<HostId> hosts = rank_profile_hosts(membership, film.profile, film.id.value, 1);
  return hosts.empty() ? std::nullopt : std::optional(hosts.front());
}

bool is_host_leaving(const Membership& membership, const HostId& host) {
  const auto found = membership.get_hosts().find(host);
  if (found == membership.get_hosts().end() || !found->second.is_draining) {
    return false;
  }
  const std::vector<HostId> successors = rank_profile_hosts(membership, found->second.profile, host.value, 1);
  return !successors.empty() && !membership.get_hosts().at(successors.front()).is_draining;
}

Task<std::shared_ptr<const FilmRecord>> fetch_ready_film(Catalogue& catalogue, FilmId film) {
  std::shared_ptr<const FilmRecord> record = co_await catalogue.fetch_film(film);
  if (!record || record->state != FilmState::ready) {
    throw Error(ErrorCode::not_found, fmt::format("film {} is not in state ready in this host's catalogue", film));
  }
  co_return record;
}

Error make_no_owner_error(const ProfileId& profile) {
  return {ErrorCode::over_capacity,
          fmt::format("no reachable host has the film's encoder profile {}", profile),
          {{"available_renditions", Json::array()}}};
}

}  // namespace playhead
