#pragma once

#include "core/future.hpp"
#include "core/scope_exit.hpp"

namespace playhead {

/// Looks for a value in one location. It is asked to stop when another has found the value.
template <typename T>
using SearchAttempt = std::function<Task<std::optional<T>>(std::stop_token)>;

/// Returns the first value that an attempt finds, or nullopt after all have ended. Attempts start in order, each when
/// the earlier ones have ended or `hedge_delay` after the previous one, so a silent location costs only that delay.
template <typename T>
Task<std::optional<T>> search_with_hedging(EventLoop& loop, std::vector<SearchAttempt<T>> attempts,
                                           Duration hedge_delay) {
  struct Search {
    Condition attempt_ended;
    std::size_t running_count = 0;
    std::optional<T> result;
  };
  const auto run_attempt = [](std::shared_ptr<Search> search, Task<std::optional<T>> attempt) -> Task<> {
    const ScopeExit on_exit([&search] {
      --search->running_count;
      search->attempt_ended.notify_all();
    });
    if (auto result = co_await std::move(attempt)) {
      search->result = std::move(result);
    }
  };

  const auto search = std::make_shared<Search>(Condition(loop));
  const std::stop_source stop;
  for (std::size_t index = 0; index < attempts.size() && !search->result; ++index) {
    ++search->running_count;
    loop.spawn(run_attempt(search, attempts[index](stop.get_token())));
    const TimePoint deadline = index + 1 < attempts.size() ? loop.now() + hedge_delay : no_deadline;
    while (!search->result && search->running_count > 0 && co_await search->attempt_ended.wait(deadline)) {
    }
  }
  stop.request_stop();
  co_return search->result;
}

}  // namespace playhead
