#pragma once

#include "cluster/membership.hpp"
#include "core/hash.hpp"

namespace playhead {

/// Divides the fleet into `relay_count` groups, and returns the relay for `key` of the group that `host` is in.
inline HostId select_relay(const Membership& membership, const HostId& host, std::string_view key,
                           std::uint64_t relay_count) {
  return membership.rank_hosts(fmt::format("{}/relay/{}", key, compute_checksum(host.value) % relay_count), 1).front();
}

}  // namespace playhead
