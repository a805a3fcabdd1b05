#include "sim/viewer/viewer_thread.hpp"

#include "sim/threads/call_on_loop.hpp"

namespace playhead::sim {

ViewerThread::~ViewerThread() {
  loop_.stop();
  thread_.join();
  loop_.shut_down();
}

void ViewerThread::start_viewers(const std::vector<const ViewerSpec*>& viewers, std::uint64_t seed,
                                 TimePoint start_time) {
  call_on_loop(loop_, [&] {
    loop_.spawn(measure_lag());
    for (const ViewerSpec* viewer : viewers) {
      tasks_.push_back(start_task(loop_, players_.emplace_back(context_, *viewer, seed).perform_actions(start_time)));
    }
  });
}

void ViewerThread::stop_viewers() {
  call_on_loop(loop_, [this] {
    context_.recorder.record_event("simulator_lag", {{"lag_s", max_lag_}});
    for (Player& player : players_) {
      player.stop(false);
    }
    for (const Future<>& task : tasks_) {
      if (task.is_ready()) {
        task.get_result();
      }
    }
  });
}

std::int64_t ViewerThread::count_viewers(int host_index) {
  return call_on_loop(loop_, [&] { return std::ranges::count(players_, host_index, &Player::get_host_index); });
}

Task<> ViewerThread::measure_lag() {
  constexpr Duration interval = 20ms;
  while (true) {
    const TimePoint due_time = loop_.now() + interval;
    co_await loop_.sleep_for(interval);
    max_lag_ = std::max(max_lag_, loop_.now() - due_time);
  }
}

}  // namespace playhead::sim
