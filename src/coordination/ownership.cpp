#include "coordination/ownership.hpp"

namespace playhead {

namespace {

/// In order of preference.
enum class HostCondition { healthy, mildly_slow, severely_slow, sick };

HostCondition get_host_condition(const HostInfo& host) {
  if (host.is_severely_impaired()) {
    return host.is_sick ? HostCondition::sick : HostCondition::severely_slow;
  }
  return host.is_impaired() ? HostCondition::mildly_slow : HostCondition::healthy;
}

/// Ranks the hosts whose condition is no worse than `limit`, or than the lowest limit above it that leaves any. Ranks
/// only the hosts of `profile`, if it is given.
std::vector<HostId> rank_healthy_hosts(const Membership& membership, const ProfileId* profile, std::string_view key,
                                       std::size_t count, HostCondition limit) {
  // Without an eligible host, a ranking visits every host.
  if (profile != nullptr && !has_profile_host(membership, *profile)) {
    return {};
  }
  for (;; limit = static_cast<HostCondition>(static_cast<int>(limit) + 1)) {
    std::vector<HostId> hosts = membership.rank_eligible_hosts(key, count, [&](const HostInfo& host) {
      return (profile == nullptr || host.profile == *profile) && get_host_condition(host) <= limit;
    });
    if (!hosts.empty() || limit == HostCondition::sick) {
      return hosts;
    }
  }
}

/// Returns whether `host` is draining or in a worse condition than `limit`, and another of its profile is neither.
bool has_better_host(const Membership& membership, const HostId& host, HostCondition limit) {
  const auto is_acceptable = [limit](const HostInfo& info) {
    return !info.is_draining && get_host_condition(info) <= limit;
  };
  const auto found = membership.get_hosts().find(host);
  if (found == membership.get_hosts().end() || is_acceptable(found->second)) {
    return false;
  }
  const std::vector<HostId> successors = rank_profile_hosts(membership, found->second.profile, host.value, 1);
  return !successors.empty() && is_acceptable(membership.get_hosts().at(successors.front()));
}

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
  return rank_healthy_hosts(membership, &profile, key, count, HostCondition::healthy);
}

std::vector<HostId> rank_film_owners(const Membership& membership, const ProfileId& profile, const FilmId& film,
                                     std::size_t count) {
  return rank_healthy_hosts(membership, &profile, membership.get_summary().get_owner_key(film), count,
                            HostCondition::mildly_slow);
}

HostId find_film_owner(const Membership& membership, const FilmSummary& film) {
  std::vector<HostId> hosts = rank_film_owners(membership, film.profile, film.id, 1);
  if (hosts.empty()) {
    hosts = rank_healthy_hosts(membership, nullptr, membership.get_summary().get_owner_key(film.id), 1,
                               HostCondition::mildly_slow);
  }
  return hosts.front();
}

bool is_host_leaving(const Membership& membership, const HostId& host) {
  return has_better_host(membership, host, HostCondition::mildly_slow);
}

bool is_host_avoided(const Membership& membership, const HostId& host) {
  return has_better_host(membership, host, HostCondition::healthy) || is_host_leaving(membership, host);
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
