#include "edge/viewing/load_shedder.hpp"

#include <ranges>

#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// About as often as a statement waits behind the other ready work, on its hosts together.
constexpr int probe_yield_count = 10;
constexpr Duration max_queueing_delay = 20ms;
constexpr Duration probe_interval = 20ms;
/// Below the second after which a player gives up. The hold also slows a client that retries without backoff.
constexpr Duration max_hold_time = 600ms;
/// For this long after a refusal, opens are released one by one, since each viewer begins by filling its buffer.
constexpr Duration shedding_duration = 2s;
/// Held opens are released after this many short delays in a row.
constexpr int required_short_delay_count = 5;
/// With this many new viewers held, their refusals are a load of their own. Once the loop is saturated they time out
/// and reconnect, which costs more still, so it would not recover. Admission therefore stops at a shorter delay.
constexpr std::size_t rush_open_count = 100;
constexpr Duration max_mean_delay_in_rush = 2ms;
constexpr int mean_delay_probe_count = 16;
/// A rush whose refusals alone exceed `max_mean_delay_in_rush` still gets one admission in this time.
constexpr Duration max_release_interval = 2s;

prometheus::Counter& shed_open_counter =
    get_counter("playhead_shed_opens_total", "Opens of viewings that were refused because the proxy lacked CPU time.");

}  // namespace

Task<Duration> measure_queueing_delay(EventLoop& loop) {
  const TimePoint start_time = loop.now();
  for (int count = 0; count < probe_yield_count; ++count) {
    co_await loop.sleep_for({});
  }
  co_return loop.now() - start_time;
}

Task<bool> LoadShedder::check_overload() {
  if (!is_monitoring_ && co_await probe_delay_() > max_queueing_delay && !std::exchange(is_monitoring_, true)) {
    loop_.spawn(monitor_delay());
  }
  co_return is_monitoring_;
}

Task<bool> LoadShedder::admit_open(bool has_played) {
  const TimePoint deadline = loop_.now() + max_hold_time;
  if (!co_await check_overload()) {
    co_return true;
  }
  std::list<EventLoop::Waker>& queue = held_opens_.at(has_played ? 0 : 1);
  const auto entry = queue.emplace(queue.end());
  const ScopeExit on_exit([&] { queue.erase(entry); });
  if (co_await loop_.suspend([entry](EventLoop::Waker waker) { *entry = std::move(waker); }, deadline, {})) {
    co_return true;
  }
  if (!is_shedding()) {
    log_warning("shedding_started");
  }
  shedding_end_time_ = loop_.now() + shedding_duration;
  shed_open_counter.Increment();
  co_return false;
}

Task<> LoadShedder::monitor_delay() {
  const ScopeExit on_exit([this] { is_monitoring_ = false; });
  int short_delay_count = 0;
  mean_delay_ = max_queueing_delay;
  do {
    co_await loop_.sleep_for(probe_interval);
    const Duration delay = co_await probe_delay_();
    mean_delay_ += (delay - mean_delay_) / mean_delay_probe_count;
    short_delay_count = delay <= max_queueing_delay ? short_delay_count + 1 : 0;
    if (short_delay_count >= required_short_delay_count) {
      release_held_opens();
    }
  } while (is_shedding() || short_delay_count < required_short_delay_count);
}

bool LoadShedder::lacks_headroom() const {
  return is_shedding() && held_opens_.back().size() >= rush_open_count && mean_delay_ > max_mean_delay_in_rush &&
         loop_.now() < last_release_time_ + max_release_interval;
}

void LoadShedder::release_held_opens() {
  for (std::list<EventLoop::Waker>& queue : held_opens_) {
    if (&queue == &held_opens_.back() && lacks_headroom()) {
      return;
    }
    // The client of the latest open has the most time left.
    for (EventLoop::Waker& waker : queue | std::views::reverse) {
      if (waker) {
        std::exchange(waker, nullptr)();
        last_release_time_ = loop_.now();
        if (is_shedding()) {
          return;
        }
      }
    }
  }
}

}  // namespace playhead
