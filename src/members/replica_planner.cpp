#include "members/replica_planner.hpp"

namespace playhead {
namespace {

constexpr std::size_t ranked_host_count = 2 * member_replica_count;
/// A retirement waits for hosts that are merely absent, rather than leave fewer copies.
constexpr std::size_t min_staying_replica_count = 2;
constexpr DiskId unknown_disk_id = -1;

}  // namespace

bool ReplicaPlanner::is_lost(const Replica& replica, const KnownDisks& disks) const {
  if (const auto disk = disks.find(replica.host); disk != disks.end()) {
    return disk->second != replica.disk_id;
  }
  return replica.disk_id == lost_disk_id || (!hosts_.get_hosts().contains(replica.host) && is_retired_(replica.host));
}

std::vector<HostId> ReplicaPlanner::list_candidates(int group) const {
  std::vector<HostId> candidates = table_.rank_hosts(group, ranked_host_count);
  for (const Replica& replica : table_.get_set(group).replicas) {
    if (std::ranges::count(candidates, replica.host) == 0) {
      candidates.push_back(replica.host);
    }
  }
  std::erase_if(candidates, [this](const HostId& host) {
    return !hosts_.is_reachable(host) || !hosts_.get_hosts().at(host).has_replica_sets;
  });
  return candidates;
}

std::vector<Replica> ReplicaPlanner::plan_replicas(int group, const KnownDisks& disks) const {
  const ReplicaSet& set = table_.get_set(group);
  const std::map<HostId, HostInfo>& registered = hosts_.get_hosts();
  const auto has_answered = [&disks](const Replica& replica) { return disks.contains(replica.host); };
  ReplicaCandidates candidates;
  for (Replica replica : set.replicas) {
    const auto info = registered.find(replica.host);
    if (!is_lost(replica, disks) && (info == registered.end() || !info->second.is_retiring)) {
      replica.site = info == registered.end() ? replica.site : info->second.site;
      candidates.current.push_back(replica);
    }
  }
  std::ranges::sort(candidates.current, {},
                    [&](const Replica& replica) { return std::pair(!has_answered(replica), replica.host); });
  const std::vector<HostId> ranking = table_.rank_hosts(group, ranked_host_count);
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    const HostId& host = ranking[index];
    std::vector<Replica>& list = index < member_replica_count ? candidates.preferred : candidates.spare;
    if (const auto current = std::ranges::find(candidates.current, host, &Replica::host);
        current != candidates.current.end()) {
      list.push_back(*current);
    } else if (disks.contains(host) && registered.contains(host)) {
      list.push_back({host, disks.at(host), registered.at(host).site});
    }
  }
  const ReplicaSet planned{.replicas = choose_replicas(candidates)};
  const std::size_t staying_count = hosts_.get_remaining_fleet_size();
  const bool is_sufficient =
      std::cmp_greater_equal(std::ranges::count_if(planned.replicas, has_answered), planned.get_write_quorum()) &&
      planned.replicas.size() >= std::min({set.replicas.size(), staying_count, min_staying_replica_count});
  return is_sufficient ? planned.replicas : set.replicas;
}

std::vector<Replica> ReplicaPlanner::estimate_replicas(int group) const {
  KnownDisks disks;
  for (const HostId& host : list_candidates(group)) {
    const Replica* replica = table_.get_set(group).find_replica(host);
    if (hosts_.is_local(host)) {
      disks[host] = table_.get_disk_id();
    } else {
      disks[host] = replica != nullptr && replica->disk_id != lost_disk_id ? replica->disk_id : unknown_disk_id;
    }
  }
  return plan_replicas(group, disks);
}

}  // namespace playhead
