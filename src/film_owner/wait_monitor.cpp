#include "film_owner/wait_monitor.hpp"

#include "coordination/wait_reports.hpp"

namespace playhead {

void WaitMonitor::check_waits() {
  const TimePoint now = film_.loop.now();
  auto previous_waits = std::exchange(waits_, {});
  for (const PlacedRun& placed : runs_.get_runs()) {
    const SegmentKey key{film_.make_track(placed.run.rendition), runs_.find_cursor(placed)};
    const std::optional<TimePoint> start = find_wait_start(placed.run, key.index);
    if (!start || !placed.run.range.contains(key.index)) {
      continue;
    }
    const std::pair id(placed.run.id, *start);
    Wait& wait = waits_[id] = previous_waits.try_emplace(id, now).first->second;
    // A run that has been given a time for its next attempt waits for a failure's backoff or for a move of the film.
    if (!placed.status.is<PendingRun>() || placed.status.retry_at > wait.decided_at) {
      wait.decided_at = now;
    }
    if (now > wait.decided_at + starvation_timeout && !std::exchange(wait.is_reported_starved, true)) {
      report_starved_wait(key, now - *start, "the run has been neither admitted nor refused");
    }
    if (now > *start + promised_wait && !std::exchange(wait.is_reported_slow, true)) {
      report_slow_wait(key, now - *start, waiters_.find_wait_reason(key), describe_cause(placed, key));
    }
  }
}

std::string WaitMonitor::describe_cause(const PlacedRun& placed, const SegmentKey& key) const {
  if (const std::optional<Error> refusal = placed.status.find_refusal()) {
    return refusal->what();
  }
  if (!placed.status.has_capacity()) {
    return placed.cause.detail.empty() ? "the run has no host" : placed.cause.detail;
  }
  if (!download_.is_fetched(key.index)) {
    return fmt::format("{} peers supply {:.1f} times the bitrate", download_.get_peer_count(),
                       download_.get_throughput_ratio().value_or(0));
  }
  return fmt::format("host {} has not finished the segment",
                     placed.status.find_host().value_or(film_.rpc.get_local_host()));
}

}  // namespace playhead
