#pragma once

#include "cluster/hedged_search.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

template <typename T>
struct HostAttempt {
  /// The host that `run` calls first.
  HostId host;
  SearchAttempt<T> run;
};

struct HedgingOptions {
  /// The limits of the time for which a host may be silent. Between them it follows the measured searches.
  Duration min_delay;
  Duration max_delay = min_delay;
  /// That of the attempts' calls.
  TrafficClass traffic = TrafficClass::bulk;
  std::stop_token stop;
};

/// Decides when the transfers of one kind are also requested from a further host; see journal/hedging.md.
///
/// A silent host is always hedged, because it puts no bytes on the link. A host that is sending is only slow, and its
/// reply may be queued already, so a hedge can double the load that delays it. Such a hedge waits for a multiple of the
/// measured time of a search, and takes a token from a budget that the searches refill, as in gRPC and Envoy.
class HedgingPolicy {
 public:
  static constexpr int max_burst_count = 10;
  static constexpr int searches_per_hedge = 10;

  explicit HedgingPolicy(Rpc& rpc, Duration initial_mean_time = {}) : rpc_(rpc), mean_time_(initial_mean_time) {}

  /// Like search_with_hedging().
  template <typename T>
  Task<std::optional<T>> search_hosts(std::vector<HostAttempt<T>> attempts, HedgingOptions options) {
    std::vector<SearchAttempt<T>> runs;
    runs.reserve(attempts.size());
    for (HostAttempt<T>& attempt : attempts) {
      runs.push_back(std::move(attempt.run));
    }
    const auto schedule = [&](std::size_t index, TimePoint start_time) {
      return schedule_hedge(attempts[index].host, start_time, options);
    };
    const TimePoint start_time = rpc_.get_loop().now();
    std::optional<T> result = co_await search_with_hedging(rpc_.get_loop(), std::move(runs), schedule, options.stop);
    if (result) {
      record_success(rpc_.get_loop().now() - start_time);
    }
    co_return result;
  }

 private:
  /// See HedgeSchedule.
  std::optional<TimePoint> schedule_hedge(const HostId& host, TimePoint start_time, const HedgingOptions& options);
  void record_success(Duration search_time);

  Rpc& rpc_;
  /// An exponential moving average, which includes the round trip and the transfer.
  Duration mean_time_;
  /// A hedge costs `searches_per_hedge`.
  int token_count_ = max_burst_count * searches_per_hedge;
};

}  // namespace playhead
