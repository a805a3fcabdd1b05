#pragma once

#include <future>
#include <list>
#include <optional>
#include <type_traits>
#include <variant>

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/failure_policy.hpp"
#include "core/scope_exit.hpp"

namespace playhead {

/// A condition variable for the tasks of one loop.
class Condition {
 public:
  explicit Condition(EventLoop& loop) : loop_(&loop) {}

  void notify_all() const {
    for (const auto& wake : *wakers_) {
      wake();
    }
  }

  /// Returns true after the next notify_all() and false at `deadline`; throws ErrorCode::cancelled on `stop`.
  Task<bool> wait(TimePoint deadline = no_deadline, std::stop_token stop = {}) const {
    const auto entry = wakers_->emplace(wakers_->end());
    const ScopeExit registration([wakers = wakers_, entry] { wakers->erase(entry); });
    co_return co_await loop_->suspend([entry](EventLoop::Waker waker) { *entry = std::move(waker); }, deadline,
                                      std::move(stop));
  }

 private:
  EventLoop* loop_;
  std::shared_ptr<std::list<EventLoop::Waker>> wakers_ = std::make_shared<std::list<EventLoop::Waker>>();
};

/// A result that is set once, on the loop's thread, and that any number of tasks await. Copies share the result.
/// A failure that is a defect, and that nobody has read, is reported when the last copy is destroyed.
template <typename T = std::monostate>
class Future {
 public:
  explicit Future(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  bool is_ready() const { return state_->value.has_value() || state_->failure; }

  /// Has no effect on a future that is ready; nor have set_exception() and set_error().
  void set_value(T value = {}) const {
    if (!is_ready()) {
      state_->value.emplace(std::move(value));
      state_->ready.notify_all();
    }
  }

  void set_exception(const std::exception_ptr& failure) const {
    if (!is_ready()) {
      state_->failure = failure;
      state_->ready.notify_all();
    }
  }

  void set_error(const Error& error) const { set_exception(std::make_exception_ptr(error)); }

  /// Returns a copy of the value or rethrows the failure. Throws ErrorCode::timeout at `deadline` and
  /// ErrorCode::cancelled on `stop`; neither affects the producer.
  Task<T> get(TimePoint deadline = no_deadline, std::stop_token stop = {}) const {
    return await_result(*this, deadline, std::move(stop));
  }

  /// Like get(), without waiting. Throws ErrorCode::cancelled if the future is not ready.
  T get_result() const {
    if (state_->failure) {
      state_->is_failure_read = true;
      std::rethrow_exception(state_->failure);
    }
    if (!state_->value) {
      throw Error(ErrorCode::cancelled, "the operation did not complete");
    }
    return *state_->value;
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : ready(loop) {}
    State(const State&) = delete;
    State& operator=(const State&) = delete;
    ~State() {
      if (failure && !is_failure_read) {
        report_dropped_failure(failure);
      }
    }

    Condition ready;
    std::optional<T> value;
    std::exception_ptr failure;
    bool is_failure_read = false;
  };

  static Task<T> await_result(Future future, TimePoint deadline, std::stop_token stop) {
    if (!future.is_ready() && !co_await future.state_->ready.wait(deadline, std::move(stop))) {
      throw Error(ErrorCode::timeout, "the operation timed out");
    }
    co_return future.get_result();
  }

  std::shared_ptr<State> state_;
};

template <typename T>
using FutureOf = Future<std::conditional_t<std::is_void_v<T>, std::monostate, T>>;

/// Runs `task` concurrently with the caller and returns its result as a Future.
template <typename T>
FutureOf<T> start_task(EventLoop& loop, Task<T> task) {
  FutureOf<T> future(loop);
  loop.spawn([](Task<T> work, FutureOf<T> result) -> Task<> {
    try {
      if constexpr (std::is_void_v<T>) {
        co_await std::move(work);
        result.set_value();
      } else {
        result.set_value(co_await std::move(work));
      }
    } catch (const std::exception&) {
      result.set_exception(std::current_exception());
    }
  }(std::move(task), future));
  return future;
}

/// Calls `work` on a thread that may block, and returns its result or rethrows its exception. The caller does not
/// resume earlier, so `work` may capture the caller's variables by reference.
template <typename Work>
Task<std::invoke_result_t<Work>> run_blocking(EventLoop& loop, Work work) {
  std::packaged_task<std::invoke_result_t<Work>()> packaged_work(std::move(work));
  auto result = packaged_work.get_future();
  co_await loop.suspend(
      [&](const EventLoop::Waker& wake) {
        loop.post_blocking([&loop, &packaged_work, wake] {
          packaged_work();
          loop.post(wake);
        });
      },
      no_deadline, {});
  co_return result.get();
}

/// Runs `loop` in real time until `task` ends, and returns its result. For commands and tests.
template <typename T>
T run_until_complete(EventLoop& loop, Task<T> task) {
  const auto future = start_task(loop, [](EventLoop& running_loop, Task<T> work) -> Task<T> {
    const ScopeExit on_exit([&running_loop] { running_loop.stop(); });
    co_return co_await std::move(work);
  }(loop, std::move(task)));
  loop.run();
  return static_cast<T>(future.get_result());
}

}  // namespace playhead
