#include "members/previous_release/member_hosts.hpp"

namespace playhead {
namespace {

using RankingMethod = std::vector<HostId> (HostDirectory::*)(std::string_view, std::size_t) const;

std::vector<HostId> rank_current_hosts(const HostDirectory& hosts, RankingMethod rank_hosts, int shard,
                                       std::size_t count) {
  const auto has_previous_release = [&hosts](const HostId& host) {
    return hosts.get_hosts().at(host).fleet_version < current_fleet_version;
  };
  for (std::size_t ranked_count = count;; ranked_count *= 4) {
    std::vector<HostId> ranking = (hosts.*rank_hosts)(fmt::format("members-{}", shard), ranked_count);
    const bool has_all_hosts = ranking.size() < ranked_count;
    std::erase_if(ranking, has_previous_release);
    if (ranking.size() >= count || has_all_hosts) {
      ranking.resize(std::min(ranking.size(), count));
      return ranking.empty() ? std::vector{hosts.get_local_host().id} : ranking;
    }
  }
}

}  // namespace

std::vector<HostId> rank_reachable_member_hosts(const HostDirectory& hosts, int shard, std::size_t count) {
  return rank_current_hosts(hosts, &HostDirectory::rank_reachable_storage_hosts, shard, count);
}

std::vector<HostId> rank_registered_member_hosts(const HostDirectory& hosts, int shard, std::size_t count) {
  return rank_current_hosts(hosts, &HostDirectory::rank_storage_hosts, shard, count);
}

std::vector<HostId> rank_write_hosts(const HostDirectory& hosts, int shard, std::size_t count) {
  std::vector<HostId> targets = rank_reachable_member_hosts(hosts, shard, count);
  if (targets.size() > 1 || rank_registered_member_hosts(hosts, shard, 2).size() > 1) {
    return targets;
  }
  std::vector<HostId> candidates;
  std::ranges::copy_if(hosts.get_summary().get_draining_hosts(), std::back_inserter(candidates),
                       [&](const HostId& host) {
                         return host != targets.front() && hosts.is_reachable(host) &&
                                hosts.get_hosts().at(host).fleet_version >= current_fleet_version;
                       });
  if (!candidates.empty()) {
    const auto get_site = [&hosts](const HostId& host) { return hosts.get_hosts().at(host).site; };
    targets.push_back(std::ranges::max(
        candidates, {}, [&](const HostId& host) { return get_site(host) != get_site(targets.front()); }));
  }
  return targets;
}

}  // namespace playhead
