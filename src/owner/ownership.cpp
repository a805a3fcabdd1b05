#include "owner/ownership.hpp"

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

Error make_no_owner_error(const ProfileId& profile) {
  return {ErrorCode::over_capacity,
          fmt::format("no reachable host has the film's encoder profile {}", profile),
          {{"available_renditions", Json::array()}}};
}

}  // namespace playhead
