#pragma once

#include <atomic>
#include <future>

#include "core/child_process.hpp"

namespace playhead::sim {

/// Calls `work` for each index below `count`, on one thread per allowed core, and rethrows the first exception.
inline void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> threads(std::min(count, list_allowed_cpus().size()));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        work(index);
      }
    });
  }
  for (auto& thread : threads) {
    thread.get();
  }
}

}  // namespace playhead::sim
