#pragma once

#include <random>

#include "sim/fleet/fleet.hpp"
#include "sim/fleet/process_sampler.hpp"
#include "sim/swarm/swarm_network.hpp"

namespace playhead::sim {

/// Carries out a workload's faults. It records `fault` before each and `fault_ended` after it.
class FaultInjector {
 public:
  struct Targets {
    EventLoop& loop;
    Recorder& recorder;
    Fleet& fleet;
    ProcessSampler& sampler;
    SwarmNetwork& swarms;
    std::function<std::int64_t(int host_index)> count_viewers;
  };

  /// Copies the disks that `workload` restores to their present state.
  FaultInjector(Targets targets, const Workload& workload);

  Task<> inject_fault(Fault fault, TimePoint start_time);

 private:
  int find_busiest_host() const;
  Task<> apply_fault(Fault fault, int host_index);
  Task<> kill_host(Fault fault, int host_index);
  void corrupt_segments(int host_index, int count);
  void corrupt_source(int host_index, int count);

  Targets targets_;
  std::vector<FleetHost>& hosts_ = targets_.fleet.get_hosts();
  std::mt19937_64 random_;
};

}  // namespace playhead::sim
