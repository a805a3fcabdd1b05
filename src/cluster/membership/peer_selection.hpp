#pragma once

#include "cluster/membership/host_directory.hpp"

namespace playhead {

/// Returns the hosts with which this one compares replicated state when etcd does not suffice: the 16 that follow it in
/// the order of addresses, and those at distances 32, 64 and so on. A change so reaches n hosts in log2(n) rounds.
std::vector<HostId> select_peers(const HostDirectory& hosts);

/// Returns select_peers() and, for each suspected one, the next other host that is not suspected.
std::set<HostId> select_peers_and_substitutes(const HostDirectory& hosts);

}  // namespace playhead
