#pragma once

#include <map>
#include <mutex>

#include "core/event_loop.hpp"

namespace playhead {

/// Starts one task in each pass of a loop, so a backlog of them delays the loop's other work by only that task. The
/// newest starts first, because its client has the most time left. It is thread-safe.
class LowPriorityQueue : public std::enable_shared_from_this<LowPriorityQueue> {
 public:
  using Ticket = std::uint64_t;

  explicit LowPriorityQueue(EventLoop& loop) : loop_(loop) {}

  Ticket push_task(Task<> task);
  /// Destroys the task of `ticket` if it has not started, and either a newer one has or the queue has `min_queue_size`
  /// tasks. Returns whether so.
  bool try_remove_task(Ticket ticket, std::size_t min_queue_size);

 private:
  void post_start();
  void start_newest_task();

  EventLoop& loop_;
  std::mutex mutex_;
  std::map<Ticket, Task<>> tasks_;
  Ticket last_ticket_ = 0;
  Ticket max_started_ticket_ = 0;
  bool is_start_posted_ = false;
};

}  // namespace playhead
