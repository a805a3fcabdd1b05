#pragma once

#include "cluster/membership.hpp"
#include "core/hash.hpp"

namespace playhead {

inline std::string make_relay_key(std::string_view key, const HostId& host, std::uint64_t relay_count) {
  return fmt::format("{}/relay/{}", key, compute_checksum(host.value) % relay_count);
}

/// Divides the fleet into `relay_count` groups, and returns the relay for `key` of the group that `host` is in. A
/// `rank` above 0 selects a substitute.
inline HostId select_relay(const Membership& membership, const HostId& host, std::string_view key,
                           std::uint64_t relay_count, std::size_t rank = 0) {
  const std::string group_key = make_relay_key(key, host, relay_count);
  const std::vector<HostId> relays = membership.rank_eligible_hosts(
      group_key, rank + 1, [](const HostInfo& info) { return info.slow_resource.empty(); });
  return relays.empty() ? membership.get_local_host().id : relays.back();
}

/// Returns the first host for `key` among those of this host's site that are not impaired.
inline std::optional<HostId> select_site_host(const Membership& membership, std::string_view key) {
  const std::string& site = membership.get_local_host().site;
  const std::vector<HostId> hosts = membership.rank_eligible_hosts(
      key, 1, [&site](const HostInfo& host) { return host.site == site && !host.is_impaired(); });
  return hosts.empty() ? std::nullopt : std::optional(hosts.front());
}

/// Like select_relay(), among the hosts of this host's site that are not impaired, in groups of about `group_size`.
/// Returns nullopt if the site has fewer than two groups.
inline std::optional<HostId> select_site_relay(const Membership& membership, std::string_view key,
                                               std::size_t group_size) {
  const HostInfo& local = membership.get_local_host();
  const std::size_t relay_count = membership.get_summary().count_site_hosts(local.site) / group_size;
  return relay_count < 2 ? std::nullopt : select_site_host(membership, make_relay_key(key, local.id, relay_count));
}

}  // namespace playhead
