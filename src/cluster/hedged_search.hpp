#pragma once

#include <set>

#include "core/future.hpp"
#include "core/scope_exit.hpp"

namespace playhead {

/// Looks for a value in one location. It is asked to stop when another has found the value.
template <typename T>
using SearchAttempt = std::function<Task<std::optional<T>>(std::stop_token)>;

/// Takes the index and the start time of an attempt that is still running. Returns nullopt if the next attempt is to
/// start now, and otherwise the time at which to ask again.
using HedgeSchedule = std::function<std::optional<TimePoint>(std::size_t, TimePoint)>;

/// Returns the first value that an attempt finds, or nullopt after all have ended. Attempts start in order, each when
/// the previous one has ended or `schedule` allows it. Throws ErrorCode::cancelled on `stop`.
template <typename T>
Task<std::optional<T>> search_with_hedging(EventLoop& loop, std::vector<SearchAttempt<T>> attempts,
                                           HedgeSchedule schedule, std::stop_token stop) {
  struct Search {
    Condition attempt_ended;
    std::set<std::size_t> running_indexes;
    std::optional<T> result;
  };
  const auto run_attempt = [](std::shared_ptr<Search> search, std::size_t index,
                              Task<std::optional<T>> attempt) -> Task<> {
    const ScopeExit on_exit([&search, index] {
      search->running_indexes.erase(index);
      search->attempt_ended.notify_all();
    });
    if (auto result = co_await std::move(attempt)) {
      search->result = std::move(result);
    }
  };

  const auto search = std::make_shared<Search>(Condition(loop));
  const std::stop_source attempt_stop;
  const ScopeExit on_exit([&attempt_stop] { attempt_stop.request_stop(); });
  for (std::size_t index = 0; index < attempts.size() && !search->result; ++index) {
    search->running_indexes.insert(index);
    loop.spawn(run_attempt(search, index, attempts[index](attempt_stop.get_token())));
    const TimePoint start_time = loop.now();
    while (!search->result && search->running_indexes.contains(index) && index + 1 < attempts.size()) {
      const std::optional<TimePoint> next_check_time = schedule(index, start_time);
      if (!next_check_time) {
        break;
      }
      co_await search->attempt_ended.wait(*next_check_time, stop);
    }
  }
  while (!search->result && !search->running_indexes.empty()) {
    co_await search->attempt_ended.wait(no_deadline, stop);
  }
  co_return search->result;
}

/// Hedges each attempt after `hedge_delay`, so a silent location costs only that delay. For transfers that can fill a
/// link, see HedgingPolicy.
template <typename T>
Task<std::optional<T>> search_with_hedging(EventLoop& loop, std::vector<SearchAttempt<T>> attempts,
                                           Duration hedge_delay) {
  const auto schedule = [&loop, hedge_delay](std::size_t /*index*/, TimePoint start_time) {
    return loop.now() < start_time + hedge_delay ? std::optional(start_time + hedge_delay) : std::nullopt;
  };
  return search_with_hedging(loop, std::move(attempts), schedule, {});
}

}  // namespace playhead
