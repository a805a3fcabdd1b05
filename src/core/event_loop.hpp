#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include <boost/asio/awaitable.hpp>

#include "core/subscription.hpp"
#include "core/time.hpp"

namespace boost::asio {
class io_context;
}

namespace playhead {

/// A coroutine that starts when it is awaited or spawned. Its reference parameters must outlive it.
template <typename T = void>
using Task = boost::asio::awaitable<T>;

/// Unwinds a task when its loop shuts down. It is no std::exception, so retry loops do not catch it.
struct LoopShutdown {};

/// The thread, clock and timers of one host. Components that share a loop need no locks.
///
/// Every task suspends through suspend(), so shut_down() can unwind all of them while the components that they refer
/// to still exist. Only post(), spawn() and stop() may be called from another thread.
class EventLoop {
 public:
  using Clock = std::function<TimePoint()>;
  /// Resumes a suspended task. Calls after the first, or after the task's deadline, do nothing.
  using Waker = std::function<void()>;

  /// Called with the name of a supervised task each time that it resumes. The task throws what this throws.
  using Failpoint = std::function<void(const std::string&)>;

  /// With a `blocking_thread_count` of 0, blocking work runs on the loop, which keeps virtual-time tests deterministic.
  /// So does a `seed`.
  explicit EventLoop(std::size_t blocking_thread_count = 4, Clock clock = std::chrono::steady_clock::now,
                     std::optional<std::uint64_t> seed = {}, Failpoint failpoint = {});
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  TimePoint now() const;
  /// Returns a random number in [0, 1), for jitter and sampling.
  double draw_uniform();

  void post(std::function<void()> callback);
  /// Runs `work` on a thread that may block. See run_blocking() in core/future.hpp for the awaitable form.
  void post_blocking(std::function<void()> work);
  /// Calls `callback` at `time`, unless the result is destroyed first.
  Subscription schedule(TimePoint time, std::function<void()> callback);
  /// Starts `task` in a later iteration of the loop. An exception that escapes it goes to report_failure().
  void spawn(Task<> task);
  /// Spawns a long-lived task. If an exception escapes it, that is reported, and `make_task` is called again after an
  /// ExponentialBackoff, so the task must keep what it has not finished outside its frame. It ends when it returns, or
  /// fails after `stop` is requested. `name` is a metric label: "<role>.<verb>_<noun>".
  void supervise(std::string name, std::function<Task<>()> make_task, std::stop_token stop = {});

  /// Passes a Waker to `register_waker` and suspends. Returns true if woken and false at `deadline`; throws
  /// ErrorCode::cancelled once `stop` is requested.
  Task<bool> suspend(std::function<void(Waker)> register_waker, TimePoint deadline, std::stop_token stop);
  Task<> sleep_for(Duration duration, std::stop_token stop = {});

  /// Runs until stop() is called.
  void run();
  void stop();
  /// Runs the callbacks and timers that are ready, without blocking. Returns whether there were any.
  bool poll();
  /// Returns the time of the earliest timer, or no_deadline.
  TimePoint get_next_timer_time() const;
  /// Finishes blocking work, then unwinds every task with LoopShutdown. Call it outside run(), before destroying the
  /// components that use this loop.
  void shut_down();

  /// For sockets and signals. Use callbacks that complete a Future: shut_down() cannot unwind use_awaitable.
  boost::asio::io_context& get_io_context();

 private:
  struct State;

  Task<> run_supervised(std::string name, std::function<Task<>()> make_task, std::stop_token stop);

  std::unique_ptr<State> state_;
};

}  // namespace playhead
