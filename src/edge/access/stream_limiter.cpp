#include "edge/access/stream_limiter.hpp"

#include <ranges>

#include "core/future.hpp"

namespace playhead {
namespace {

constexpr Duration stream_report_interval = 2s;
/// Longer than the interval of heartbeats and of a stock player's requests. A stream that resumes later is new.
constexpr Duration stream_timeout = 15s;
/// A player that refills its buffer in blocks may read nothing for this long.
constexpr Duration max_read_gap = 60s;
/// A player may close its old viewing this long after its new one has begun to play.
constexpr Duration overlap_tolerance = 2s;
constexpr Duration min_observed_overlap = 1s;
/// Players have given up by then, and a device's link is the same when its user plays the film again.
constexpr Duration refusal_duration = 20s;

}  // namespace

StreamLimiter::StreamLimiter(Rpc& rpc, Membership& membership, std::int64_t max_stream_count)
    : rpc_(rpc), loop_(rpc.get_loop()), membership_(membership), max_stream_count_(max_stream_count) {
  rpc.register_method(report_method, [this](const Report& report, const RpcContext&) { return apply_report(report); });
  if (max_stream_count > 0) {
    loop_.supervise("edge.report_streams", [this] { return report_periodically(); });
  }
}

void StreamLimiter::record_playback(const ViewingId& id, TimePoint start_time, TimePoint time) {
  if (max_stream_count_ > 0) {
    unreported_[id.claims.member].insert(id.key.value);
    Interval& stream = local_streams_.try_emplace(id.key.value, start_time, time).first->second;
    stream = {std::min(stream.started_at, start_time), time};
  }
}

void StreamLimiter::record_link_playback(const ViewingId& id, Duration played) {
  if (max_stream_count_ == 0) {
    return;
  }
  const TimePoint now = loop_.now();
  Link& link = links_.try_emplace(id.key.value, Interval{now, now}).first->second;
  if (link.latest.played_at + stream_timeout <= now) {
    link = {{now, now}, {}, link.latest};
  }
  link.played += played;
  link.latest = {std::min(link.latest.started_at, now - link.played), now};
  // A player that has read what it would have played during its gap has not paused.
  if (link.before_gap && link.latest.started_at <= link.before_gap->played_at + overlap_tolerance) {
    link.latest.started_at = std::min(link.latest.started_at, link.before_gap->started_at);
  }
  record_playback(id, link.latest.started_at, now);
}

void StreamLimiter::require_within_limit(const ViewingId& id) {
  if (refused_.contains(id.key.value)) {
    throw Error(ErrorCode::viewing_closed,
                fmt::format("the member has {} newer streams (edge.max_streams_per_member)", max_stream_count_),
                {{"reason", "stream_limit"}});
  }
  if (max_stream_count_ > 0) {
    unreported_[id.claims.member].insert(id.key.value);
  }
}

std::vector<std::string> StreamLimiter::apply_report(const Report& report) {
  if (max_stream_count_ == 0) {
    return {};
  }
  const TimePoint now = loop_.now();
  std::map<std::string, Stream>& streams = streams_[report.first];
  for (const auto& [key, ages] : report.second) {
    if (ages && ages->second < stream_timeout) {
      const Stream reported{now - ages->first, now - ages->second, now};
      Stream& stream = streams.try_emplace(key, reported).first->second;
      if (!stream.displaced_at && stream.played_at + stream_timeout <= reported.started_at) {
        stream = reported;
      }
      // The delay of a report makes its times later.
      stream.started_at = std::min(stream.started_at, reported.started_at);
      stream.played_at = std::max(stream.played_at, reported.played_at);
    }
  }
  std::vector<Stream*> active;
  for (Stream& stream : std::views::values(streams)) {
    if (!stream.displaced_at) {
      active.push_back(&stream);
    }
  }
  // Of the streams that have played since one began, the newest stay.
  std::ranges::sort(active, std::greater(), &Stream::started_at);
  for (auto newest = active.begin(); newest != active.end(); ++newest) {
    if ((*newest)->played_at + stream_timeout <= now) {
      continue;
    }
    std::int64_t count = 1;
    for (Stream* older : std::ranges::subrange(newest + 1, active.end())) {
      // Reports that have waited in a queue arrive together, and make streams of different times look simultaneous.
      const TimePoint overlap_start =
          std::max({(*newest)->started_at + overlap_tolerance, (*newest)->first_reported_at + min_observed_overlap,
                    older->first_reported_at + min_observed_overlap});
      if (std::min(older->played_at, (*newest)->played_at) > overlap_start && ++count > max_stream_count_) {
        older->displaced_at = older->displaced_at.value_or(now);
      }
    }
  }
  std::vector<std::string> displaced;
  for (const auto& [key, stream] : streams) {
    if (stream.displaced_at) {
      displaced.push_back(key);
    }
  }
  return displaced;
}

Task<> StreamLimiter::send_report(Report report) {
  const auto can_count = [](const HostInfo& info) { return info.fleet_version > 0; };
  const std::vector<HostId> hosts = membership_.rank_eligible_hosts(report.first.value, 1, can_count);
  const HostId host = hosts.empty() ? rpc_.get_local_host() : hosts.front();
  try {
    for (const std::string& key : co_await rpc_.call(host, report_method, report)) {
      refused_.try_emplace(key, loop_.now() + refusal_duration);
      links_.erase(key);
    }
  } catch (const Error& error) {
    membership_.report_call_error(host, error);
  }
}

Task<> StreamLimiter::report_periodically() {
  while (true) {
    co_await loop_.sleep_for(stream_report_interval);
    const TimePoint now = loop_.now();
    for (const auto& [member, keys] : std::exchange(unreported_, {})) {
      Report report{member, {}};
      for (const std::string& key : keys) {
        auto& ages = report.second[key];
        if (const auto stream = local_streams_.find(key); stream != local_streams_.end()) {
          ages.emplace(now - stream->second.started_at, now - stream->second.played_at);
        }
      }
      loop_.spawn(send_report(std::move(report)));
    }
    std::erase_if(local_streams_, [now](const auto& entry) { return entry.second.played_at + stream_timeout <= now; });
    std::erase_if(links_, [now](const auto& entry) { return entry.second.latest.played_at + max_read_gap <= now; });
    std::erase_if(refused_, [now](const auto& entry) { return entry.second <= now; });
    for (auto& streams : std::views::values(streams_)) {
      std::erase_if(streams, [now](const auto& entry) {
        const Stream& stream = entry.second;
        return (stream.displaced_at ? *stream.displaced_at + stream_timeout : stream.played_at + max_read_gap) <= now;
      });
    }
    std::erase_if(streams_, [](const auto& entry) { return entry.second.empty(); });
  }
}

}  // namespace playhead
