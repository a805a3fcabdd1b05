#pragma once

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/failure_policy.hpp"

namespace playhead {

/// Runs tasks and passes their results to callbacks. Destroying the group cancels the tasks that were given its token,
/// and no callback runs after that. So callbacks may refer to the group's owner, but tasks must not.
class TaskGroup {
 public:
  explicit TaskGroup(EventLoop& loop) : loop_(loop) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel(); }

  std::stop_token get_token() const { return stop_.get_token(); }
  void cancel() { stop_.request_stop(); }

  /// Calls either `on_result` with the value of `task` or `on_error` with its Error.
  template <typename T>
  void start(Task<T> task, auto on_result, auto on_error) {
    loop_.spawn(run_task(std::move(task), std::move(on_result), std::move(on_error), get_token()));
  }

  /// Calls `callback` in a later iteration of the loop.
  void post(std::function<void()> callback) {
    loop_.post([stop = get_token(), callback = std::move(callback)] {
      if (!stop.stop_requested()) {
        callback();
      }
    });
  }

  /// Calls `update` every `interval`, as a supervised task with the name `name`.
  void run_periodically(std::string name, Duration interval, std::function<void()> update) {
    loop_.supervise(std::move(name),
                    std::bind_front(&repeat_update, std::ref(loop_), interval, std::move(update), get_token()),
                    get_token());
  }

 private:
  static Task<> repeat_update(EventLoop& loop, Duration interval, std::function<void()> update, std::stop_token stop) {
    while (true) {
      co_await loop.sleep_for(interval, stop);
      update();
    }
  }

  template <typename T>
  static Task<> run_task(Task<T> task, auto on_result, auto on_error, std::stop_token stop) {
    std::optional<T> result;
    try {
      if (!stop.stop_requested()) {
        result.emplace(co_await std::move(task));
      }
    } catch (const std::exception& exception) {
      if (is_defect(exception)) {
        report_defect(exception.what());
      }
      if (!stop.stop_requested()) {
        on_error(Error::from_exception(exception));
      }
    }
    if (result && !stop.stop_requested()) {
      on_result(std::move(*result));
    }
  }

  EventLoop& loop_;
  std::stop_source stop_;
};

}  // namespace playhead
