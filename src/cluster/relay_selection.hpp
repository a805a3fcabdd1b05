#pragma once

#include "cluster/membership.hpp"
#include "core/hash.hpp"

namespace playhead {

/// Divides the fleet into `relay_count` groups, and returns the relay for `key` of the group that `host` is in. A
/// `rank` above 0 selects a substitute.
inline HostId select_relay(const Membership& membership, const HostId& host, std::string_view key,
                           std::uint64_t relay_count, std::size_t rank = 0) {
  const std::string group_key = fmt::format("{}/relay/{}", key, compute_checksum(host.value) % relay_count);
  return membership.rank_hosts(group_key, rank + 1).back();
}

}  // namespace playhead
