#include "swarm/discovery/port_mapping.hpp"

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include <arpa/inet.h>
#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>
#include <poll.h>

#include "core/future.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "swarm/client_identity.hpp"

namespace playhead {
namespace {

constexpr Duration lease_duration = 30min;
constexpr int discovery_time_ms = 1000;
/// libnatpmp repeats a request after 250 and 750 ms.
constexpr int nat_pmp_poll_ms = 260;
constexpr int nat_pmp_poll_count = 4;

bool request_nat_pmp_mapping(natpmp_t& client, int protocol, std::uint16_t port, Duration lease) {
  natpmpresp_t response{};
  int result = sendnewportmappingrequest(&client, protocol, port, port, lease / 1s) < 0 ? -1 : NATPMP_TRYAGAIN;
  for (int count = 0; result == NATPMP_TRYAGAIN && count < nat_pmp_poll_count; ++count) {
    pollfd socket{client.s, POLLIN};
    ::poll(&socket, 1, nat_pmp_poll_ms);
    result = readnatpmpresponseorretry(&client, &response);
  }
  return result == 0 && response.pnu.newportmapping.mappedpublicport == port;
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

Task<> renew_mapping(EventLoop& loop, std::uint16_t port, PortMapper map_port) {
  for (std::optional<bool> was_mapped;; co_await loop.sleep_for(lease_duration / 3)) {
    const bool is_mapped = co_await run_blocking(loop, [&] { return map_port(port, lease_duration); });
    if (std::exchange(was_mapped, is_mapped) != is_mapped) {
      log_info(is_mapped ? "swarm_port_mapped" : "swarm_port_not_mapped", {{"port", port}});
    }
  }
}

}  // namespace

void keep_port_mapped(EventLoop& loop, std::uint16_t port, PortMapper map_port) {
  loop.supervise("swarm.renew_port_mapping",
                 std::bind_front(&renew_mapping, std::ref(loop), port, std::move(map_port)));
}

bool map_port_by_nat_pmp(std::uint16_t port, Duration lease, const std::string& gateway) {
  natpmp_t client{};
  const bool is_open = initnatpmp(&client, gateway.empty() ? 0 : 1, ::inet_addr(gateway.c_str())) == 0;
  const ScopeExit on_exit([&client] { closenatpmp(&client); });
  return is_open && request_nat_pmp_mapping(client, NATPMP_PROTOCOL_TCP, port, lease) &&
         request_nat_pmp_mapping(client, NATPMP_PROTOCOL_UDP, port, lease);
}

bool map_port_by_upnp(std::uint16_t port, Duration lease, const std::string& description_url) {
  if (description_url.empty()) {
    return std::ranges::any_of(discover_description_urls(), [&](const std::string& url) {
      return !url.empty() && map_port_by_upnp(port, lease, url);
    });
  }
  UPNPUrls urls{};
  const ScopeExit on_exit([&urls] { FreeUPNPUrls(&urls); });
  IGDdatas device{};
  std::array<char, 64> local_address{};
  const std::string port_text = std::to_string(port);
  const auto add_mapping = [&](const char* protocol) {
    return UPNP_AddPortMapping(urls.controlURL, device.first.servicetype, port_text.c_str(), port_text.c_str(),
                               local_address.data(), client_name, protocol, nullptr,
                               std::to_string(lease / 1s).c_str()) == UPNPCOMMAND_SUCCESS;
  };
  return UPNP_GetIGDFromUrl(description_url.c_str(), &urls, &device, local_address.data(), local_address.size()) == 1 &&
         device.first.servicetype[0] != 0 && add_mapping("TCP") && add_mapping("UDP");
}

}  // namespace playhead
