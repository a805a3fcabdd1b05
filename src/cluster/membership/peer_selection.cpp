#include "cluster/membership/peer_selection.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr std::size_t adjacent_peer_count = 16;

/// Returns all hosts in the order of addresses, rotated so that a host's index is its distance from the local host.
std::vector<const HostId*> list_ring(const HostDirectory& hosts) {
  std::vector<const HostId*> ring;
  ring.reserve(hosts.get_hosts().size());
  for (const HostId& host : std::views::keys(hosts.get_hosts())) {
    ring.push_back(&host);
  }
  std::ranges::rotate(ring, std::ranges::find(ring, &hosts.get_hosts().find(hosts.get_local_host().id)->first));
  return ring;
}

std::size_t get_next_distance(std::size_t distance) {
  return distance < adjacent_peer_count ? distance + 1 : 2 * distance;
}

}  // namespace

std::vector<HostId> select_peers(const HostDirectory& hosts) {
  const std::vector<const HostId*> ring = list_ring(hosts);
  std::vector<HostId> peers;
  for (std::size_t distance = 1; distance < ring.size(); distance = get_next_distance(distance)) {
    peers.push_back(*ring[distance]);
  }
  return peers;
}

std::set<HostId> select_peers_and_substitutes(const HostDirectory& hosts) {
  const std::vector<const HostId*> ring = list_ring(hosts);
  std::set<HostId> peers;
  for (std::size_t distance = 1; distance < ring.size(); distance = get_next_distance(distance)) {
    const auto peer = ring.begin() + static_cast<std::ptrdiff_t>(distance);
    const auto substitute =
        std::find_if_not(peer, ring.end(), [&hosts](const HostId* host) { return hosts.is_suspected(*host); });
    peers.insert(**peer);
    if (substitute != ring.end()) {
      peers.insert(**substitute);
    }
  }
  return peers;
}

}  // namespace playhead
