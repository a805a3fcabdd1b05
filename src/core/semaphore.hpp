#pragma once

#include <list>

#include "core/future.hpp"

namespace playhead {

/// Limits how many tasks of one loop do something at once. Tasks get permits in the order of their requests.
class Semaphore {
 public:
  Semaphore(EventLoop& loop, std::size_t permit_count) : loop_(&loop), free_permit_count_(permit_count) {}

  /// The permit is held until the result is destroyed. Throws like Future::get() if the caller has to wait, and then
  /// takes no permit.
  Task<Subscription> acquire(TimePoint deadline = no_deadline, std::stop_token stop = {}) {
    if (free_permit_count_ == 0) {
      const Future<> granted(*loop_);
      const auto waiter = waiters_.insert(waiters_.end(), granted);
      try {
        co_await granted.get(deadline, std::move(stop));
      } catch (const Error&) {
        if (granted.is_ready()) {
          release();
        } else {
          waiters_.erase(waiter);
        }
        throw;
      }
    } else {
      --free_permit_count_;
    }
    co_return Subscription([this] { release(); });
  }

 private:
  void release() {
    if (waiters_.empty()) {
      ++free_permit_count_;
    } else {
      waiters_.front().set_value();
      waiters_.pop_front();
    }
  }

  EventLoop* loop_;
  std::size_t free_permit_count_;
  std::list<Future<>> waiters_;
};

}  // namespace playhead
