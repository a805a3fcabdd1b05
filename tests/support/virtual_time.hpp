#pragma once

#include <list>
#include <set>

#include "core/future.hpp"

namespace playhead {

/// Runs event loops on the calling thread against a clock that jumps to the next timer. A run is deterministic.
class VirtualTime {
 public:
  /// The loop lives as long as this object. Call its shut_down() before destroying the components that use it.
  EventLoop& add_loop();
  /// A paused loop runs nothing while the clock advances, like a process after SIGSTOP.
  void set_paused(const EventLoop& loop, bool is_paused);

  /// Makes the supervised task `name` throw once, when it next resumes on any loop.
  void inject_task_failure(const std::string& name) { pending_failures_.insert(name); }
  bool has_pending_task_failures() const { return !pending_failures_.empty(); }
  /// Returns the names of the supervised tasks that have resumed so far.
  const std::set<std::string>& get_resumed_tasks() const { return resumed_tasks_; }

  TimePoint now() const { return now_; }
  void advance(Duration duration);
  /// Advances until `predicate` holds or `timeout` has passed, and returns whether it holds.
  bool advance_until(const std::function<bool()>& predicate, Duration timeout);

  /// Advances until `task` ends, and returns its result or rethrows its exception.
  template <typename T>
  T run_task(EventLoop& loop, Task<T> task, Duration timeout = 1h) {
    const auto future = start_task(loop, std::move(task));
    advance_until([&future] { return future.is_ready(); }, timeout);
    return static_cast<T>(future.get_result());
  }

 private:
  void resume_task(const std::string& name);
  /// Runs everything that is ready, and returns the time of the earliest timer.
  TimePoint run_ready_work();

  TimePoint now_ = TimePoint() + 1000h;
  std::list<EventLoop> loops_;
  std::set<const EventLoop*> paused_loops_;
  std::set<std::string> resumed_tasks_;
  std::set<std::string> pending_failures_;
};

}  // namespace playhead
