#include "net/http/low_priority_queue.hpp"

#include <algorithm>
#include <utility>

namespace playhead {

LowPriorityQueue::Ticket LowPriorityQueue::push_task(Task<> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.emplace(++last_ticket_, std::move(task));
  if (!std::exchange(is_start_posted_, true)) {
    post_start();
  }
  return last_ticket_;
}

bool LowPriorityQueue::try_remove_task(Ticket ticket, std::size_t min_queue_size) {
  const std::scoped_lock lock(mutex_);
  return (ticket < max_started_ticket_ || tasks_.size() >= min_queue_size) && tasks_.erase(ticket) > 0;
}

void LowPriorityQueue::post_start() {
  loop_.post(std::bind_front(&LowPriorityQueue::start_newest_task, shared_from_this()));
}

void LowPriorityQueue::start_newest_task() {
  const std::scoped_lock lock(mutex_);
  if (!tasks_.empty()) {
    max_started_ticket_ = std::max(max_started_ticket_, tasks_.rbegin()->first);
    loop_.spawn(std::move(tasks_.extract(std::prev(tasks_.end())).mapped()));
  }
  is_start_posted_ = !tasks_.empty();
  if (is_start_posted_) {
    post_start();
  }
}

}  // namespace playhead
