#pragma once

#include <optional>

#include "swarm/transport/socket_binding.hpp"

namespace playhead {

/// The forwarding of a gateway's port, for TCP and UDP, to a port of this machine.
struct PortMapping {
  std::uint16_t internal_port = 0;
  std::uint16_t external_port = 0;
  Duration lifetime{};
  /// Set if the gateway keeps the mapping until this is called. It blocks.
  std::function<void()> remove;
};

/// Asks a gateway for a mapping, and returns the one that it grants, whose external port and lifetime may differ. It
/// blocks for up to a few seconds.
using PortMapper = std::function<std::optional<PortMapping>(const PortMapping& request)>;
/// Receives the external port after each attempt, or nullopt once the mapping has expired.
using MappedPortCallback = std::function<void(std::optional<std::uint16_t>)>;

/// Calls `map_port` on a blocking thread, now and when half of each lifetime has passed, until `stop` is requested or
/// `loop` shuts down.
void keep_port_mapped(EventLoop& loop, std::uint16_t port, PortMapper map_port, MappedPortCallback on_port,
                      const std::stop_token& stop);

/// Returns the gateway of a route through `interface`, preferably of the default route. Any interface matches "".
std::optional<boost::asio::ip::address_v4> find_gateway(const std::string& interface);

std::optional<PortMapping> map_port_by_nat_pmp(const PortMapping& request, const boost::asio::ip::address_v4& gateway,
                                               const SocketBinding& binding);
/// `description_url` names the gateway's root description; it is found by multicast if empty.
std::optional<PortMapping> map_port_by_upnp(const PortMapping& request, const std::string& description_url = {});

}  // namespace playhead
