#include "members/replica_set.hpp"

#include <set>

namespace playhead {

const Replica* ReplicaSet::find_replica(const HostId& host) const {
  const auto replica = std::ranges::find(replicas, host, &Replica::host);
  return replica == replicas.end() ? nullptr : &*replica;
}

std::size_t count_sites(const std::vector<Replica>& replicas) {
  std::set<std::string_view> sites;
  for (const Replica& replica : replicas) {
    sites.insert(replica.site);
  }
  return sites.size();
}

std::vector<Replica> choose_replicas(const ReplicaCandidates& candidates) {
  std::vector<Replica> chosen;
  const auto add_replicas = [&chosen](const std::vector<Replica>& replicas, bool needs_new_site) {
    for (const Replica& replica : replicas) {
      if (chosen.size() < member_replica_count && std::ranges::count(chosen, replica.host, &Replica::host) == 0 &&
          (!needs_new_site || std::ranges::count(chosen, replica.site, &Replica::site) == 0)) {
        chosen.push_back(replica);
      }
    }
  };
  for (const bool needs_new_site : {true, false}) {
    add_replicas(candidates.preferred, needs_new_site);
    add_replicas(candidates.current, needs_new_site);
  }
  add_replicas(candidates.spare, false);
  std::ranges::sort(chosen, {}, &Replica::host);
  return chosen;
}

}  // namespace playhead
