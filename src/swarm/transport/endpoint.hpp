#pragma once

#include <string>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "core/event_loop.hpp"

namespace playhead {

using IpAddress = boost::asio::ip::address;
/// An address and a port, of TCP or UDP.
using Endpoint = boost::asio::ip::tcp::endpoint;

enum class IpVersion { v4, v6 };

inline IpVersion get_ip_version(const Endpoint& endpoint) {
  return endpoint.address().is_v4() ? IpVersion::v4 : IpVersion::v6;
}

/// Replaces an IPv4-mapped IPv6 address by its IPv4 address, and drops a scope id that the kernel would ignore.
Endpoint normalize_endpoint(const IpAddress& address, std::uint16_t port);
Endpoint convert_socket_address(const sockaddr& address, std::size_t size);
std::string format_endpoint(const Endpoint& endpoint);

/// Returns the size of an endpoint in the compact form of BEP 23 and BEP 7.
constexpr std::size_t get_compact_size(IpVersion version) { return version == IpVersion::v4 ? 6 : 18; }
/// Ignores an incomplete last entry.
std::vector<Endpoint> parse_compact_endpoints(std::string_view bytes, IpVersion version);

struct HostAndPort {
  /// A name or an address; an IPv6 address has no brackets.
  std::string host;
  std::uint16_t port = 0;

  auto operator<=>(const HostAndPort&) const = default;
};

/// Takes a URL or "host:port". The port is 0 if neither it nor a known scheme is given. Throws ErrorCode::bad_request.
HostAndPort parse_authority(const std::string& url);

}  // namespace playhead
