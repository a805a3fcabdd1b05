#pragma once

#include <cstdint>
#include <string>

#include "core/event_loop.hpp"

namespace playhead {

/// Asks a router to forward `port`, for TCP and UDP, to the same port of this machine for `lease`, and returns whether
/// it agrees. It blocks for up to a few seconds.
using PortMapper = std::function<bool(std::uint16_t port, Duration lease)>;

/// Calls `map_port` on a blocking thread, now and before each lease ends, until `loop` shuts down.
void keep_port_mapped(EventLoop& loop, std::uint16_t port, PortMapper map_port);

/// `gateway` is an IPv4 address; the default route's if empty.
bool map_port_by_nat_pmp(std::uint16_t port, Duration lease, const std::string& gateway = {});
/// `description_url` names the router's root description; it is found by multicast if empty.
bool map_port_by_upnp(std::uint16_t port, Duration lease, const std::string& description_url = {});

}  // namespace playhead
