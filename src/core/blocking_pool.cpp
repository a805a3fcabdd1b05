#include "core/blocking_pool.hpp"

#include <system_error>
#include <utility>

namespace playhead {

BlockingPool::BlockingPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {
  const std::scoped_lock lock(mutex_);
  start_worker();
}

void BlockingPool::post(std::function<void()> work) {
  std::unique_lock lock(mutex_);
  queue_.push_back(std::move(work));
  if (!idle_workers_.empty()) {
    Worker* worker = idle_workers_.back();
    idle_workers_.pop_back();
    worker->is_idle = false;
    lock.unlock();
    worker->woken.notify_one();
  } else if (workers_.size() < max_thread_count_ && !is_joining_) {
    try {
      start_worker();
    } catch (const std::system_error&) {
      // The system's limit on threads is reached, so the work waits for one that exists.
      workers_.pop_back();
    }
  }
}

void BlockingPool::join() {
  {
    const std::scoped_lock lock(mutex_);
    is_joining_ = true;
  }
  for (Worker& worker : workers_) {
    worker.woken.notify_one();
  }
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) {
      worker.thread.join();
    }
  }
}

void BlockingPool::start_worker() {
  Worker& worker = workers_.emplace_back();
  worker.thread = std::thread(&BlockingPool::run_worker, this, std::ref(worker));
}

void BlockingPool::run_worker(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!queue_.empty() || !is_joining_) {
    if (queue_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.woken.wait(lock, [&] { return !worker.is_idle || is_joining_; });
      continue;
    }
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
  }
}

}  // namespace playhead
