#pragma once

#include <cstdint>
#include <string>

#include "core/time.hpp"

// Each function asks a router to forward `port`, for TCP and UDP, to the same port of this machine for `lease`, and
// returns whether it agrees. It blocks for up to a few seconds.
namespace playhead {

/// `gateway` is an IPv4 address; the default route's if empty.
bool map_port_by_nat_pmp(std::uint16_t port, Duration lease, const std::string& gateway = {});
/// `description_url` names the router's root description; it is found by multicast if empty.
bool map_port_by_upnp(std::uint16_t port, Duration lease, const std::string& description_url = {});

}  // namespace playhead
