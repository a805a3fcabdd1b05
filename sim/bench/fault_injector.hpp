#pragma once

#include <random>

#include "sim/bench/film_library.hpp"
#include "sim/fleet/process_sampler.hpp"

namespace playhead::sim {

/// Carries out a workload's faults. It records `fault` before each and `fault_ended` after it. In a split
/// run, every part records every fault and applies it to what that part runs.
class FaultInjector {
 public:
  struct Targets {
    EventLoop& loop;
    Recorder& recorder;
    Fleet& fleet;
    ProcessSampler& sampler;
    FilmLibrary& films;
    std::function<int()> find_busiest_host;
  };

  /// Copies the disks that `workload` restores to their present state.
  FaultInjector(Targets targets, const Workload& workload);

  Task<> inject_fault(std::size_t fault_index, TimePoint start_time);

 private:
  Task<> apply_fleet_fault(Fault fault);
  Task<> apply_host_fault(Fault fault, int host_index);
  void apply_swarm_fault(const Fault& fault) const;
  Task<> kill_host(Fault fault, int host_index);
  Task<> stop_site_host(Fault fault, int host_index);
  Task<> slow_host(Fault fault, int host_index);
  void start_host(int host_index);
  void corrupt_segments(int host_index, int count);
  void corrupt_source(int host_index, int count);

  Targets targets_;
  HostsSpec hosts_spec_;
  const std::vector<Fault>& faults_;
  const std::vector<FleetHost>& hosts_ = targets_.fleet.get_hosts();
  std::mt19937_64 random_;
};

}  // namespace playhead::sim
