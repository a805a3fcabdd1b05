#include "planner/host_selection.hpp"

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

bool is_host_sufficient(const HostLoad& load, const RunLoad& run, bool is_local) {
  return is_local ? load.has_spare_cores(run) : load.has_free_slot() && load.has_headroom(run);
}

}  // namespace playhead
