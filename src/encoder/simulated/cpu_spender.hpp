#pragma once

#include "encoder/backend.hpp"

namespace playhead {

/// Spends the simulated encoder's modelled CPU time.
class CpuSpender {
 public:
  virtual ~CpuSpender() = default;

  /// Returns once `thread_count` threads, at most SegmentCost::thread_count, have together spent `cpu_time`.
  virtual void spend_cpu(Duration cpu_time, int thread_count, EncodeMonitor& monitor) = 0;
};

/// `mode` is BackendOptions::simulated_cost.
std::unique_ptr<CpuSpender> make_cpu_spender(std::string_view mode);

}  // namespace playhead
