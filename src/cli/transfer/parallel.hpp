#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace playhead {

/// Calls `work` with each index below `count`, in ascending order, on up to `thread_count` threads, one of which is
/// the caller's. After an exception it begins no further call, and rethrows once the running ones have returned.
inline void run_in_parallel(std::size_t count, std::size_t thread_count, const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next_index = 0;
  std::once_flag failure_flag;
  std::exception_ptr failure;
  const auto run_calls = [&] {
    try {
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        work(index);
      }
    } catch (const std::exception&) {
      next_index = count;
      std::call_once(failure_flag, [&failure] { failure = std::current_exception(); });
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(count, thread_count)) {
      threads.emplace_back(run_calls);
    }
    run_calls();
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace playhead
