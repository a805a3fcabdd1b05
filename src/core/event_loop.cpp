#include "core/event_loop.hpp"

#include <map>
#include <random>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/version.hpp>

#include "core/blocking_pool.hpp"
#include "core/error.hpp"
#include "core/exponential_backoff.hpp"
#include "core/failure_policy.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace asio = boost::asio;
namespace {

constexpr Duration initial_restart_delay = 50ms;
/// A task that has run for this long restarts after the initial delay again.
constexpr Duration maximum_restart_delay = 10s;

using Continuation = asio::async_result<asio::use_awaitable_t<>, void()>::handler_type;

/// A call of EventLoop::suspend().
struct Suspension {
  /// Owns the task from its suspension until its resumption is posted.
  std::optional<Continuation> continuation;
  std::optional<bool> is_woken;

  Continuation take_continuation() {
    Continuation taken = *std::move(continuation);
    continuation.reset();
    return taken;
  }
};

void log_task_failure(const std::exception_ptr& failure) {
  try {
    if (failure) {
      std::rethrow_exception(failure);
    }
  } catch (const LoopShutdown&) {
    return;
  } catch (const std::exception& exception) {
    if (Error::from_exception(exception).get_code() != ErrorCode::cancelled) {
      report_failure("task_failed", exception);
    }
  }
}

}  // namespace

struct EventLoop::State {
  using Timers = std::map<std::pair<TimePoint, std::uint64_t>, std::function<void()>>;

  bool fire_due_timers() {
    bool has_fired = false;
    for (const TimePoint now = clock(); !timers->empty() && timers->begin()->first.first <= now; has_fired = true) {
      try {
        timers->extract(timers->begin()).mapped()();
      } catch (const std::exception& exception) {
        report_failure("timer_failed", exception);
      }
    }
    return has_fired;
  }

  void resume_task(std::uint64_t suspension_id, bool by_waker) {
    const auto found = suspensions.find(suspension_id);
    if (found != suspensions.end() && !found->second->is_woken.has_value()) {
      found->second->is_woken = by_waker;
      if (found->second->continuation) {
        // The lambda hides the task's type-erased executor, through which Asio would dispatch a second time.
        asio::post(io_context, [resume = found->second->take_continuation()]() mutable { resume(); });
      }
    }
  }

  Clock clock;
  std::mt19937_64 random;
  Failpoint failpoint;
  /// The name of the supervised task that is running, or null.
  const std::string* running_task = nullptr;
  /// The tasks that `io_context` destroys remove their entries.
  std::map<std::uint64_t, Suspension*> suspensions;
  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  std::shared_ptr<Timers> timers = std::make_shared<Timers>();
  std::uint64_t next_id = 0;
  bool is_shutting_down = false;
  std::optional<BlockingPool> blocking_pool;
};

EventLoop::EventLoop(std::size_t blocking_thread_count, Clock clock, std::optional<std::uint64_t> seed,
                     Failpoint failpoint)
    : state_(std::make_unique<State>()) {
  state_->clock = std::move(clock);
  state_->random.seed(seed ? *seed : std::random_device()());
  state_->failpoint = std::move(failpoint);
  if (blocking_thread_count > 0) {
    state_->blocking_pool.emplace(blocking_thread_count);
  }
}

EventLoop::~EventLoop() {
  for (const auto& [id, suspension] : state_->suspensions) {
    if (suspension->continuation) {
      // Its destructor posts the destruction of the task.
      suspension->take_continuation();
    }
  }
}

TimePoint EventLoop::now() const { return state_->clock(); }

double EventLoop::draw_uniform() { return std::uniform_real_distribution()(state_->random); }

void EventLoop::post(std::function<void()> callback) { asio::post(state_->io_context, std::move(callback)); }

void EventLoop::post_blocking(std::function<void()> work) {
  if (state_->blocking_pool) {
    state_->blocking_pool->post(std::move(work));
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

void EventLoop::spawn(Task<> task) {
  auto start_task = [&context = state_->io_context, task = std::move(task)]() mutable {
    asio::co_spawn(context, std::move(task), &log_task_failure);
  };
#if BOOST_ASIO_VERSION > 101800
  // Here co_spawn would run the task before it returns. That of Boost 1.74 posts it.
  asio::post(state_->io_context, std::move(start_task));
#else
  start_task();
#endif
}

void EventLoop::supervise(std::string name, std::function<Task<>()> make_task, std::stop_token stop) {
  spawn(run_supervised(std::move(name), std::move(make_task), std::move(stop)));
}

Task<> EventLoop::run_supervised(std::string name, std::function<Task<>()> make_task, std::stop_token stop) {
  for (ExponentialBackoff backoff(initial_restart_delay, maximum_restart_delay);; co_await backoff.wait(*this, stop)) {
    const TimePoint started_at = now();
    try {
      state_->running_task = &name;
      const ScopeExit on_exit([this] { state_->running_task = nullptr; });
      co_return co_await make_task();
    } catch (const std::exception& exception) {
      if (stop.stop_requested()) {
        throw;
      }
      report_failure("task_restarted", exception, {{"task", name}});
    }
    get_counter("playhead_task_restarts_total", "Restarts of long-lived tasks after a failure.", {{"task", name}})
        .Increment();
    if (now() - started_at > maximum_restart_delay) {
      backoff.reset();
    }
  }
}

Task<bool> EventLoop::suspend(std::function<void(Waker)> register_waker, TimePoint deadline, std::stop_token stop) {
  // Each callback captures two words, which std::function stores without an allocation.
  State* const state = state_.get();
  const std::uint64_t id = state->next_id++;
  Suspension suspension;
  const auto entry = state->suspensions.emplace_hint(state->suspensions.end(), id, &suspension);
  const ScopeExit on_exit([state, entry] { state->suspensions.erase(entry); });
  register_waker([state, id] { state->resume_task(id, true); });
  if (!suspension.is_woken.has_value() && !state->is_shutting_down) {
    const auto interrupt = [state, id] { state->resume_task(id, false); };
    const std::pair timer_key(deadline, id);
    if (deadline != no_deadline) {
      state->timers->emplace(timer_key, interrupt);
    }
    const std::stop_callback on_stop(stop, [state, interrupt] { asio::post(state->io_context, interrupt); });
    const std::string* task = std::exchange(state->running_task, nullptr);
    co_await asio::async_initiate<const asio::use_awaitable_t<>&, void()>(
        [&suspension](Continuation continuation) { suspension.continuation.emplace(std::move(continuation)); },
        asio::use_awaitable);
    state->running_task = task;
    if (deadline != no_deadline) {
      state->timers->erase(timer_key);
    }
  }
  if (state_->is_shutting_down) {
    throw LoopShutdown{};  // NOLINT(bugprone-std-exception-baseclass)
  }
  if (stop.stop_requested()) {
    throw Error(ErrorCode::cancelled, "the operation was cancelled");
  }
  if (state_->failpoint && state_->running_task) {
    state_->failpoint(*state_->running_task);
  }
  co_return *suspension.is_woken;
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
    state_->resume_task(id, false);
  }
  do {
    state_->io_context.restart();
  } while (state_->io_context.poll() > 0);
}

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

}  // namespace playhead
