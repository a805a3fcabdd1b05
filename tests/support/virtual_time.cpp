#include "support/virtual_time.hpp"

namespace playhead {

EventLoop& VirtualTime::add_loop() {
  return loops_.emplace_back(
      0, [this] { return now_; }, loops_.size(), std::bind_front(&VirtualTime::resume_task, this));
}

void VirtualTime::resume_task(const std::string& name) {
  resumed_tasks_.insert(name);
  if (pending_failures_.erase(name) > 0) {
    // The component's own handlers catch only Error, so this reaches the supervisor.
    throw std::runtime_error("injected failure");
  }
}

void VirtualTime::set_paused(const EventLoop& loop, bool is_paused) {
  if (is_paused) {
    paused_loops_.insert(&loop);
  } else {
    paused_loops_.erase(&loop);
  }
}

void VirtualTime::advance(Duration duration) {
  advance_until([] { return false; }, duration);
}

bool VirtualTime::advance_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  for (TimePoint next = run_ready_work(); !predicate(); next = run_ready_work()) {
    if (now_ == deadline) {
      return false;
    }
    now_ = std::min(next, deadline);
  }
  return true;
}

TimePoint VirtualTime::run_ready_work() {
  TimePoint next_timer_time;
  for (bool has_run = true; has_run;) {
    has_run = false;
    next_timer_time = no_deadline;
    for (EventLoop& loop : loops_) {
      if (!paused_loops_.contains(&loop)) {
        has_run = loop.poll() || has_run;
        next_timer_time = std::min(next_timer_time, loop.get_next_timer_time());
      }
    }
  }
  return next_timer_time;
}

}  // namespace playhead
