#include "coordination/ownership.hpp"

namespace playhead {

namespace {

/// Ranks only the hosts of `profile`, if it is given.
std::vector<HostId> rank_healthy_hosts(const Membership& membership, const ProfileId* profile, std::string_view key,
                                       std::size_t count) {
  const auto has_profile = [profile](const HostInfo& host) { return !profile || host.profile == *profile; };
  // A slow host is better than one that fails.
  for (const auto is_healthy : {+[](const HostInfo& host) { return !host.is_impaired(); },
                                +[](const HostInfo& host) { return !host.is_sick; }}) {
    std::vector<HostId> hosts = membership.rank_eligible_hosts(
        key, count, [&](const HostInfo& host) { return has_profile(host) && is_healthy(host); });
    if (!hosts.empty()) {
      return hosts;
    }
  }
  return membership.rank_eligible_hosts(key, count, has_profile);
}

bool is_draining_or_unhealthy(const HostInfo& host) { return host.is_draining || host.is_impaired(); }

}  // namespace

bool has_profile_host(const Membership& membership, const ProfileId& profile) {
  return membership.get_summary().get_profile_counts().contains(profile);
}

std::optional<ProfileId> find_successor_profile(const Membership& membership, const ProfileId& profile) {
  const std::map<ProfileId, std::size_t>& host_counts = membership.get_summary().get_profile_counts();
  const auto& [most_common, count] =
      *std::ranges::max_element(host_counts, {}, [](const auto& entry) { return entry.second; });
  const bool is_superseded =
      !host_counts.contains(profile) || (most_common != profile && 2 * count > membership.get_hosts().size());
  return is_superseded ? std::optional(most_common) : std::nullopt;
}

std::vector<HostId> rank_profile_hosts(const Membership& membership, const ProfileId& profile, std::string_view key,
                                       std::size_t count) {
  // Without an eligible host, a ranking visits every host.
  return has_profile_host(membership, profile) ? rank_healthy_hosts(membership, &profile, key, count)
                                               : std::vector<HostId>();
}

std::vector<HostId> rank_film_owners(const Membership& membership, const ProfileId& profile, const FilmId& film,
                                     std::size_t count) {
  return rank_profile_hosts(membership, profile, membership.get_summary().get_owner_key(film), count);
}

HostId find_film_owner(const Membership& membership, const FilmSummary& film) {
  const std::vector<HostId> hosts = rank_film_owners(membership, film.profile, film.id, 1);
  return hosts.empty()
             ? rank_healthy_hosts(membership, nullptr, membership.get_summary().get_owner_key(film.id), 1).front()
             : hosts.front();
}

bool is_host_leaving(const Membership& membership, const HostId& host) {
  const auto found = membership.get_hosts().find(host);
  if (found == membership.get_hosts().end() || !is_draining_or_unhealthy(found->second)) {
    return false;
  }
  const std::vector<HostId> successors = rank_profile_hosts(membership, found->second.profile, host.value, 1);
  return !successors.empty() && !is_draining_or_unhealthy(membership.get_hosts().at(successors.front()));
}

Task<std::shared_ptr<const FilmRecord>> fetch_ready_film(Catalogue& catalogue, FilmId film) {
  const Json details{{"is_film_lacking", true}};
  std::shared_ptr<const FilmRecord> record;
  try {
    record = co_await catalogue.fetch_film(film);
  } catch (const Error& error) {
    throw Error(error.get_code(), error.what(), details);
  }
  if (!record || record->state != FilmState::ready) {
    // The caller has the film, so only a recorded removal proves that this host does not merely know less.
    const bool is_removed = !record && catalogue.find_entry(film);
    throw Error(is_removed ? ErrorCode::not_found : ErrorCode::catalogue_unavailable,
                fmt::format("film {} is not in state ready in this host's catalogue", film), details);
  }
  co_return record;
}

bool is_film_lacking(const Error& error) { return error.get_details().contains("is_film_lacking"); }

Error make_no_encoder_error(const ProfileId& profile, const std::vector<RenditionId>& available_renditions) {
  return {ErrorCode::over_capacity,
          fmt::format("no reachable host has the film's encoder profile {}; it moves to the fleet's profile once its "
                      "source is available",
                      profile),
          {{"available_renditions", available_renditions}}};
}

}  // namespace playhead
