#pragma once

#include "cluster/membership.hpp"
#include "edge/viewing/viewing_id.hpp"

namespace playhead {

/// False for a host whose viewers should move to another. A slow disk or failing workers do not delay its replies.
inline bool can_serve_viewers(const HostInfo& host) {
  return !host.is_draining && host.slow_resource != "cpu" && host.slow_resource != "network";
}

inline bool is_serving_viewers(const Membership& membership, const HostId& host) {
  return membership.is_reachable(host) && can_serve_viewers(membership.get_hosts().at(host));
}

inline std::string make_base_url(const HostInfo& host, const ViewingId& id) {
  return fmt::format("{}/v1/viewings/{}", host.public_url, id.text);
}

}  // namespace playhead
