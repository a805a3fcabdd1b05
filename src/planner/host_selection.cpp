#include "planner/host_selection.hpp"

#include "planner/run_split.hpp"

namespace playhead {

std::optional<HostId> find_least_loaded_host(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                             const std::set<HostId>& excluded) {
  if (!can_pool_admit(pool, run)) {
    return std::nullopt;
  }
  std::optional<HostId> selected;
  for (const auto& [host, load] : pool) {
    if (!excluded.contains(host) && load.can_admit(run) &&
        (!selected || load.is_less_loaded_than(pool.at(*selected), run))) {
      selected = host;
    }
  }
  return selected;
}

std::map<HostId, HostLoad> reserve_for_earlier_runs(std::map<HostId, HostLoad> pool, const QueuedRun& claimant) {
  std::vector<QueuedRun> earlier;
  // Several hosts have the queue of one film.
  std::map<FilmId, HostId> host_by_film;
  for (auto& [host, load] : pool) {
    for (QueuedRun& run : std::exchange(load.queue, {})) {
      const bool is_earlier =
          run.get_rank() < claimant.get_rank() || (!claimant.load.is_established && run.wait > claimant.wait);
      if (is_earlier && run.film != claimant.film && host_by_film.emplace(run.film, host).first->second == host) {
        earlier.push_back(std::move(run));
      }
    }
  }
  std::ranges::sort(earlier, {}, [](const QueuedRun& run) { return std::pair(run.get_rank(), -run.wait); });
  for (const QueuedRun& run : earlier) {
    if (const std::optional<HostId> host = find_least_loaded_host(pool, run.load, {})) {
      pool.at(*host).add_run(run.load, true);
    }
  }
  return pool;
}

std::optional<HostChoice> find_split_hosts(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                           std::int64_t minimum_count, const std::set<HostId>& excluded) {
  for (std::int64_t count = minimum_count; count <= maximum_split_host_count && can_pool_admit(pool, run); ++count) {
    RunLoad part = run;
    part.core_count /= static_cast<double>(count);
    std::vector<HostId> hosts;
    std::set<HostId> unavailable = excluded;
    while (const std::optional<HostId> host = find_least_loaded_host(pool, part, unavailable)) {
      unavailable.insert(hosts.emplace_back(*host));
      if (std::ssize(hosts) == count) {
        return HostChoice{.host = hosts.front(), .part_hosts = {hosts.begin() + 1, hosts.end()}};
      }
    }
  }
  return std::nullopt;
}

std::optional<HostChoice> find_yielding_host(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                             const std::set<HostId>& excluded) {
  MemberShares pool_shares;
  for (const auto& [host, load] : pool) {
    add_member_shares(load, pool_shares);
  }
  std::optional<HostChoice> choice;
  std::size_t lowest_count = 0;
  for (const auto& [host, load] : pool) {
    MemberShares remote_shares{{run.member, {}}};
    add_member_shares(load, remote_shares);
    for (auto& [member, share] : remote_shares) {
      share = {pool_shares[member].core_count - share.core_count,
               pool_shares[member].stream_count - share.stream_count};
    }
    const auto yielding = excluded.contains(host) ? std::nullopt : select_yielding_runs(load, remote_shares, run);
    if (yielding && (!choice || yielding->size() < lowest_count)) {
      choice = {host, std::move(remote_shares)};
      lowest_count = yielding->size();
    }
  }
  return choice;
}

bool is_host_sufficient(const HostLoad& load, const RunLoad& run, bool is_local) {
  return is_local ? load.has_spare_cores(run) : load.has_free_slot() && load.has_headroom(run);
}

}  // namespace playhead
