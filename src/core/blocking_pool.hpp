#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

namespace playhead {

/// Runs work in the order of its arrival on at most `max_thread_count` threads. A thread starts only when all others
/// are busy, and the one that became idle last gets the next work, so a host uses few stacks and allocator caches.
class BlockingPool {
 public:
  explicit BlockingPool(std::size_t max_thread_count);
  BlockingPool(const BlockingPool&) = delete;
  BlockingPool& operator=(const BlockingPool&) = delete;
  ~BlockingPool() { join(); }

  /// Thread-safe. `work` must not throw. It never runs if join() has returned.
  void post(std::function<void()> work);
  /// Returns once all work has ended.
  void join();

 private:
  struct Worker {
    std::condition_variable woken;
    bool is_idle = false;
    std::thread thread;
  };

  void run_worker(Worker& worker);
  void start_worker();

  const std::size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<std::function<void()>> queue_;
  std::list<Worker> workers_;
  std::vector<Worker*> idle_workers_;
  bool is_joining_ = false;
};

}  // namespace playhead
