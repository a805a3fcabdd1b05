#pragma once

#include "cluster/membership/host_directory.hpp"

// The storage order of a shard, in release 0.4.0, without the hosts of earlier ones, which store no members' state.
namespace playhead {

/// Like HostDirectory::rank_reachable_storage_hosts(). The result is never empty.
std::vector<HostId> rank_reachable_member_hosts(const HostDirectory& hosts, int shard, std::size_t count);
/// Like HostDirectory::rank_storage_hosts(). The result is never empty.
std::vector<HostId> rank_registered_member_hosts(const HostDirectory& hosts, int shard, std::size_t count);
/// Returns the hosts that get a write: the first reachable ones, and a draining host if only one other is registered.
std::vector<HostId> rank_write_hosts(const HostDirectory& hosts, int shard, std::size_t count);

}  // namespace playhead
