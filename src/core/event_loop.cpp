#include "core/event_loop.hpp"

#include <map>
#include <optional>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "core/error.hpp"
#include "core/log.hpp"

namespace playhead {
namespace asio = boost::asio;
namespace {

/// A suspended task. It waits on a timer that never expires, and cancelling that timer resumes it.
struct Suspension {
  explicit Suspension(asio::io_context& io_context) : gate(io_context, no_deadline) {}

  void resume(bool by_waker) {
    if (!is_woken.has_value()) {
      is_woken = by_waker;
      gate.cancel();
    }
  }

  asio::steady_timer gate;
  std::optional<bool> is_woken;
};

void log_task_failure(const std::exception_ptr& failure) {
  try {
    if (failure) {
      std::rethrow_exception(failure);
    }
  } catch (const LoopShutdown&) {
    return;
  } catch (const std::exception& exception) {
    if (const Error error = Error::from_exception(exception); error.get_code() != ErrorCode::cancelled) {
      log_error("task_failed", error.to_json());
    }
  }
}

}  // namespace

struct EventLoop::State {
  using Timers = std::map<std::pair<TimePoint, std::uint64_t>, std::function<void()>>;

  bool fire_due_timers() {
    bool has_fired = false;
    for (const TimePoint now = clock(); !timers->empty() && timers->begin()->first.first <= now; has_fired = true) {
      timers->extract(timers->begin()).mapped()();
    }
    return has_fired;
  }

  Clock clock;
  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  std::shared_ptr<Timers> timers = std::make_shared<Timers>();
  std::map<std::uint64_t, Suspension*> suspensions;
  std::uint64_t next_id = 0;
  bool is_shutting_down = false;
  std::optional<asio::thread_pool> blocking_pool;
};

EventLoop::EventLoop(std::size_t blocking_thread_count, Clock clock) : state_(std::make_unique<State>()) {
  state_->clock = std::move(clock);
  if (blocking_thread_count > 0) {
    state_->blocking_pool.emplace(blocking_thread_count);
  }
}

EventLoop::~EventLoop() = default;

TimePoint EventLoop::now() const { return state_->clock(); }

void EventLoop::post(std::function<void()> callback) { asio::post(state_->io_context, std::move(callback)); }

void EventLoop::post_blocking(std::function<void()> work) {
  if (state_->blocking_pool) {
    asio::post(*state_->blocking_pool, std::move(work));
  } else {
    work();
  }
}

Subscription EventLoop::schedule(TimePoint time, std::function<void()> callback) {
  const std::pair key(time, state_->next_id++);
  state_->timers->emplace(key, std::move(callback));
  return Subscription([weak_timers = std::weak_ptr(state_->timers), key] {
    if (const auto timers = weak_timers.lock()) {
      // The callback may own other timers, so it is destroyed only after it has left the map.
      const auto node = timers->extract(key);
    }
  });
}

void EventLoop::spawn(Task<> task) { asio::co_spawn(state_->io_context, std::move(task), &log_task_failure); }

Task<bool> EventLoop::suspend(std::function<void(Waker)> register_waker, TimePoint deadline, std::stop_token stop) {
  const auto suspension = std::make_shared<Suspension>(state_->io_context);
  const auto resume = [weak_suspension = std::weak_ptr(suspension)](bool by_waker) {
    if (const auto target = weak_suspension.lock()) {
      target->resume(by_waker);
    }
  };
  register_waker([resume] { resume(true); });
  if (!suspension->is_woken.has_value() && !state_->is_shutting_down) {
    const auto interrupt = [resume] { resume(false); };
    const Subscription timer = deadline == no_deadline ? Subscription() : schedule(deadline, interrupt);
    const std::stop_callback on_stop(stop, [this, interrupt] { post(interrupt); });
    const auto entry = state_->suspensions.emplace(state_->next_id++, suspension.get()).first;
    boost::system::error_code cancellation;
    co_await suspension->gate.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    state_->suspensions.erase(entry);
  }
  if (state_->is_shutting_down) {
    throw LoopShutdown{};  // NOLINT(bugprone-std-exception-baseclass)
  }
  if (stop.stop_requested()) {
    throw Error(ErrorCode::cancelled, "the operation was cancelled");
  }
  co_return *suspension->is_woken;
}

Task<> EventLoop::sleep_for(Duration duration, std::stop_token stop) {
  co_await suspend([](const Waker&) {}, now() + duration, std::move(stop));
}

void EventLoop::run() {
  while (!state_->io_context.stopped()) {
    state_->fire_due_timers();
    // run_one_until() runs nothing if the time has passed, which would let a busy timer starve the handlers.
    if (state_->io_context.run_one_until(get_next_timer_time()) == 0) {
      state_->io_context.poll_one();
    }
  }
  state_->io_context.restart();
}

void EventLoop::stop() { state_->io_context.stop(); }

bool EventLoop::poll() {
  const bool has_fired = state_->fire_due_timers();
  return state_->io_context.poll() > 0 || has_fired;
}

TimePoint EventLoop::get_next_timer_time() const {
  return state_->timers->empty() ? no_deadline : state_->timers->begin()->first.first;
}

void EventLoop::shut_down() {
  if (state_->blocking_pool) {
    state_->blocking_pool->join();
  }
  state_->is_shutting_down = true;
  for (const auto& [id, suspension] : state_->suspensions) {
    suspension->resume(false);
  }
  do {
    state_->io_context.restart();
  } while (state_->io_context.poll() > 0);
}

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

}  // namespace playhead
