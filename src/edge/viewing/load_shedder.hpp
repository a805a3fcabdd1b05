#pragma once

#include <array>
#include <list>

#include "core/future.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// From an open's arrival to its refusal. It is below the second after which a player gives up, and slows a client that
/// retries without backoff.
inline constexpr Duration max_open_hold_time = 600ms;

/// Lets viewings open only as fast as the event loop has time for further viewers (journal/load-shedding.md).
///
/// The signal is the loop's queueing delay, as a request experiences it. While it is short, an open passes at once.
/// Otherwise opens are held until it is short again, those of viewers who have played first, and are shed after less
/// than a player's timeout. No other request is shed, so the viewers who play keep the CPU time.
class LoadShedder {
 public:
  using DelayProbe = std::function<Task<Duration>()>;

  LoadShedder(EventLoop& loop, DelayProbe probe_delay) : loop_(loop), probe_delay_(std::move(probe_delay)) {}

  /// Returns false if the open is shed. That is no exception, which would add a third to the cost of a refusal.
  Task<bool> admit_open(bool has_played, TimePoint received_at);
  /// Returns whether the delay is long or has just been, or opens are being shed.
  Task<bool> check_overload();

 private:
  bool is_shedding() const { return loop_.now() < shedding_end_time_; }
  Task<> monitor_delay();
  /// Releases one while shedding, and otherwise all.
  void release_held_opens();
  /// Returns whether a further viewer could leave the loop too little time to refuse the others before they time out.
  bool lacks_headroom() const;

  EventLoop& loop_;
  DelayProbe probe_delay_;
  /// The held opens of viewers who have played, and of the others. A released one is null.
  std::array<std::list<EventLoop::Waker>, 2> held_opens_;
  bool is_monitoring_ = false;
  /// A moving average of the probes while `is_monitoring_`.
  Duration mean_delay_{};
  TimePoint last_release_time_ = TimePoint::min();
  TimePoint shedding_end_time_ = TimePoint::min();
};

Error make_shedding_error();
/// Returns whether `request` opens a viewing for a viewer who has not played. It is thread-safe, and parses nothing.
bool is_open_of_new_viewer(const HttpRequest& request);
/// Counts and returns the refusal of such an open that has not reached the loop. It is thread-safe.
HttpResponse shed_queued_open();

/// Returns how long a task that yields as often as a request waits for the other ready work of `loop`.
Task<Duration> measure_queueing_delay(EventLoop& loop);

}  // namespace playhead
