#include "edge/viewing/load_shedder.hpp"

#include <ranges>

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "edge/api_request.hpp"

namespace playhead {
namespace {

/// About as often as a statement waits behind the other ready work, on its hosts together.
constexpr int probe_yield_count = 10;
constexpr Duration max_queueing_delay = 20ms;
constexpr Duration probe_interval = 20ms;
/// For this long after a refusal, opens are released one by one, since each viewer begins by filling its buffer.
constexpr Duration shedding_duration = 2s;
/// Opens are held after this many long delays in a row. A single one may be a preemption of the thread.
constexpr int required_long_delay_count = 2;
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

Error make_shedding_error() { return {ErrorCode::over_capacity, "this host lacks the CPU time for a further viewer"}; }

bool is_open_of_new_viewer(const HttpRequest& request) {
  return request.method == "POST" && request.target == "/v1/viewings" &&
         request.body.find("has_played") == std::string::npos;
}

HttpResponse shed_queued_open() {
  shed_open_counter.Increment();
  HttpResponse response = refuse_request(make_shedding_error());
  // Only the loop knows the fleet's origins, and this refusal is the same for every client.
  response.headers.insert({{"Access-Control-Allow-Origin", "*"}, {"X-Content-Type-Options", "nosniff"}});
  return response;
}

Task<Duration> measure_queueing_delay(EventLoop& loop) {
  const TimePoint start_time = loop.now();
  for (int count = 0; count < probe_yield_count; ++count) {
    co_await loop.sleep_for({});
  }
  co_return loop.now() - start_time;
}

Task<bool> LoadShedder::check_overload() {
  for (int count = 0; count < required_long_delay_count && !is_monitoring_; ++count) {
    if (co_await probe_delay_() <= max_queueing_delay) {
      co_return is_monitoring_;
    }
  }
  if (!std::exchange(is_monitoring_, true)) {
    loop_.spawn(monitor_delay());
  }
  co_return true;
}

Task<bool> LoadShedder::admit_open(bool has_played, TimePoint received_at) {
  const TimePoint deadline = received_at + max_open_hold_time;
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
