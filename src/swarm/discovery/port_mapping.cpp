#include "swarm/discovery/port_mapping.hpp"

#include <fstream>
#include <sstream>

#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>
#include <poll.h>

#include "core/byte_order.hpp"
#include "core/exponential_backoff.hpp"
#include "core/file.hpp"
#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "swarm/client_identity.hpp"

namespace playhead {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration requested_lifetime = 30min;
constexpr Duration minimum_renewal_interval = 1s;
constexpr int discovery_time_ms = 1000;
/// libnatpmp repeats a request after 250 and 750 ms.
constexpr int nat_pmp_poll_ms = 260;
constexpr int nat_pmp_poll_count = 4;

// Error codes of UPnP's WANIPConnection service. Many gateways report a conflict as a failed action.
constexpr int action_failed = 501;
constexpr int conflict_in_mapping_entry = 718;
constexpr int only_permanent_leases_supported = 725;
constexpr int maximum_upnp_attempt_count = 6;
constexpr std::uint16_t first_dynamic_port = 49152;

std::optional<PortMapping> request_nat_pmp_mapping(natpmp_t& client, int protocol, const PortMapping& request) {
  natpmpresp_t response{};
  const int sent_size =
      sendnewportmappingrequest(&client, protocol, request.internal_port, request.external_port, request.lifetime / 1s);
  const int response_type =
      protocol == NATPMP_PROTOCOL_TCP ? NATPMP_RESPTYPE_TCPPORTMAPPING : NATPMP_RESPTYPE_UDPPORTMAPPING;
  int result = sent_size < 0 ? -1 : NATPMP_TRYAGAIN;
  for (int count = 0; result == NATPMP_TRYAGAIN && count < nat_pmp_poll_count; ++count) {
    pollfd socket{client.s, POLLIN};
    ::poll(&socket, 1, nat_pmp_poll_ms);
    result = readnatpmpresponseorretry(&client, &response);
  }
  const auto& granted = response.pnu.newportmapping;
  if (result != 0 || std::cmp_not_equal(response.type, response_type) || granted.mappedpublicport == 0 ||
      granted.lifetime == 0) {
    return std::nullopt;
  }
  return PortMapping{request.internal_port, granted.mappedpublicport, granted.lifetime * 1s};
}

std::vector<std::string> discover_description_urls() {
  const std::unique_ptr<UPNPDev, decltype(&freeUPNPDevlist)> devices(
      upnpDiscover(discovery_time_ms, nullptr, nullptr, UPNP_LOCAL_PORT_ANY, 0, 2, nullptr), &freeUPNPDevlist);
  std::vector<std::string> urls;
  for (const UPNPDev* device = devices.get(); device; device = device->pNext) {
    urls.emplace_back(device->descURL);
  }
  return urls;
}

/// The port mapping service of one UPnP gateway.
struct UpnpService {
  std::string control_url;
  std::string type;
  std::string local_address;

  static std::optional<UpnpService> fetch(const std::string& description_url) {
    UPNPUrls urls{};
    const ScopeExit on_exit([&urls] { FreeUPNPUrls(&urls); });
    IGDdatas device{};
    std::array<char, 64> address{};
    if (UPNP_GetIGDFromUrl(description_url.c_str(), &urls, &device, address.data(), address.size()) != 1 ||
        device.first.servicetype[0] == 0) {
      return std::nullopt;
    }
    return UpnpService{urls.controlURL, device.first.servicetype, address.data()};
  }

  /// Maps both protocols or neither, and returns the error code. A lifetime of 0 is permanent.
  int add_mapping(const PortMapping& mapping) const {
    const auto add_protocol = [&](const char* protocol) {
      return UPNP_AddPortMapping(control_url.c_str(), type.c_str(), std::to_string(mapping.external_port).c_str(),
                                 std::to_string(mapping.internal_port).c_str(), local_address.c_str(), client_name,
                                 protocol, nullptr, std::to_string(mapping.lifetime / 1s).c_str());
    };
    if (const int code = add_protocol("TCP"); code != UPNPCOMMAND_SUCCESS) {
      return code;
    }
    const int code = add_protocol("UDP");
    if (code != UPNPCOMMAND_SUCCESS) {
      remove_mapping(mapping.external_port, "TCP");
    }
    return code;
  }

  void remove_mapping(std::uint16_t external_port, const char* protocol) const {
    UPNP_DeletePortMapping(control_url.c_str(), type.c_str(), std::to_string(external_port).c_str(), protocol, nullptr);
  }
};

std::optional<PortMapping> negotiate_upnp_mapping(const UpnpService& service, PortMapping mapping) {
  const Duration renewal_lifetime = mapping.lifetime;
  for (int attempt = 0; attempt < maximum_upnp_attempt_count; ++attempt) {
    const int code = service.add_mapping(mapping);
    if (code == UPNPCOMMAND_SUCCESS) {
      // A permanent mapping is renewed too, because the gateway may restart.
      if (std::exchange(mapping.lifetime, renewal_lifetime) == 0s) {
        mapping.remove = [service, port = mapping.external_port] {
          service.remove_mapping(port, "TCP");
          service.remove_mapping(port, "UDP");
        };
      }
      return mapping;
    }
    if (code == only_permanent_leases_supported) {
      mapping.lifetime = 0s;
    } else if (code == conflict_in_mapping_entry || code == action_failed) {
      mapping.external_port =
          static_cast<std::uint16_t>(parse_integer<2>(generate_random_bytes(2)) | first_dynamic_port);
    } else {
      break;
    }
  }
  return std::nullopt;
}

Task<> renew_mapping(EventLoop& loop, std::uint16_t port, PortMapper map_port, MappedPortCallback on_port,
                     std::stop_token stop) {
  PortMapping mapping{port, port};
  TimePoint expiry;
  const ScopeExit on_exit([&mapping] {
    if (mapping.remove) {
      mapping.remove();
    }
  });
  ExponentialBackoff backoff(2s, 10min);
  for (std::optional<std::uint16_t> logged_port; !stop.stop_requested();) {
    const TimePoint start = loop.now();
    const PortMapping request{port, mapping.external_port, requested_lifetime};
    const std::optional<PortMapping> granted = co_await run_blocking(loop, [&] { return map_port(request); });
    if (granted) {
      mapping = *granted;
      expiry = start + mapping.lifetime;
      backoff.reset();
    }
    const bool is_mapped = loop.now() < expiry;
    if (const std::uint16_t current = is_mapped ? mapping.external_port : 0;
        std::exchange(logged_port, current) != current) {
      log_info(is_mapped ? "swarm_port_mapped" : "swarm_port_not_mapped", {{"port", port}, {"external_port", current}});
    }
    if (!stop.stop_requested()) {
      on_port(is_mapped ? std::optional(mapping.external_port) : std::nullopt);
    }
    const Duration lifetime = std::min(mapping.lifetime, requested_lifetime);
    co_await loop.sleep_for(granted ? std::max(lifetime / 2, minimum_renewal_interval) : backoff.take_delay(loop),
                            stop);
  }
}

}  // namespace

void keep_port_mapped(EventLoop& loop, std::uint16_t port, PortMapper map_port, MappedPortCallback on_port,
                      const std::stop_token& stop) {
  loop.supervise("swarm.renew_port_mapping",
                 std::bind_front(&renew_mapping, std::ref(loop), port, std::move(map_port), std::move(on_port), stop),
                 stop);
}

std::optional<ip::address_v4> find_gateway(const std::string& interface) {
  std::ifstream routes("/proc/thread-self/net/route");
  std::optional<ip::address_v4> result;
  for (std::string line; std::getline(routes, line);) {
    std::string name;
    std::uint32_t destination = 0;
    std::uint32_t gateway = 0;
    std::istringstream(line) >> name >> std::hex >> destination >> gateway;
    if (gateway != 0 && (interface.empty() ? destination == 0 : name == interface)) {
      result = ip::address_v4(ntohl(gateway));
      if (destination == 0) {
        break;
      }
    }
  }
  return result;
}

std::optional<PortMapping> map_port_by_nat_pmp(const PortMapping& request, const ip::address_v4& gateway,
                                               const SocketBinding& binding) {
  // initnatpmp() would connect its socket before it can be bound to an interface.
  const FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  binding.bind_interface(socket.get());
  const Endpoint server(gateway, NATPMP_PORT);
  if (::connect(socket.get(), server.data(), server.size()) != 0) {
    return std::nullopt;
  }
  natpmp_t client{.s = socket.get(), .gateway = htonl(gateway.to_uint())};
  std::optional<PortMapping> mapping = request_nat_pmp_mapping(client, NATPMP_PROTOCOL_TCP, request);
  if (mapping) {
    // Peers know one port for both protocols, and TCP alone makes the host reachable.
    const PortMapping udp_request{request.internal_port, mapping->external_port, request.lifetime};
    const auto udp_mapping = request_nat_pmp_mapping(client, NATPMP_PROTOCOL_UDP, udp_request);
    mapping->lifetime = std::min(mapping->lifetime, udp_mapping.value_or(*mapping).lifetime);
  }
  return mapping;
}

std::optional<PortMapping> map_port_by_upnp(const PortMapping& request, const std::string& description_url) {
  for (const std::string& url : description_url.empty() ? discover_description_urls() : std::vector{description_url}) {
    if (const std::optional<UpnpService> service = UpnpService::fetch(url)) {
      if (std::optional<PortMapping> mapping = negotiate_upnp_mapping(*service, request)) {
        return mapping;
      }
    }
  }
  return std::nullopt;
}

}  // namespace playhead
