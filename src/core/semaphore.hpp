#pragma once

#include <deque>

#include "core/future.hpp"

namespace playhead {

/// Limits how many tasks of one loop do something at once. Tasks get permits in the order of their requests.
class Semaphore {
 public:
  Semaphore(EventLoop& loop, std::size_t permit_count) : loop_(&loop), free_permit_count_(permit_count) {}

  /// The permit is held until the result is destroyed.
  Task<Subscription> acquire() {
    if (free_permit_count_ == 0) {
      co_await waiters_.emplace_back(*loop_).get();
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
  std::deque<Future<>> waiters_;
};

}  // namespace playhead
