#pragma once

#include "sim/fleet/fleet.hpp"
#include "sim/history/scale.hpp"

namespace playhead::sim {

struct BenchmarkOptions {
  std::filesystem::path workload_file;
  std::filesystem::path output_directory;
  std::optional<Scale> scale;
  /// The workload supplies `hosts`, `faults` and `seed`.
  FleetOptions fleet;
};

/// Replays the workload and writes history.jsonl and the processes' logs to the output directory. Stopping `loop` ends
/// it with ErrorCode::cancelled. It shuts `loop` down.
void run_benchmark(EventLoop& loop, const BenchmarkOptions& options);

}  // namespace playhead::sim
