#pragma once

#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

inline const HostInfo& get_local_host_info(const Membership& membership, const Rpc& rpc) {
  return membership.get_hosts().at(rpc.get_local_host());
}

}  // namespace playhead
