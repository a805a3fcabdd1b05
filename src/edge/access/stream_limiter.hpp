#pragma once

#include <set>

#include "cluster/membership.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Enforces `edge.max_streams_per_member` in the whole fleet. Every 2 s, hosts report the viewings that they serve to
/// each member's first host in the rendezvous order, which answers with those that newer ones have displaced. No
/// request waits for that, and a viewing is displaced only if it has played after the newer one began.
/// The constructor registers its RPC method.
class StreamLimiter {
 public:
  /// A `max_stream_count` of 0 is no limit.
  StreamLimiter(Rpc& rpc, Membership& membership, std::int64_t max_stream_count);

  /// Notes that the viewing's player was playing from `start_time` to `time`.
  void record_playback(const ViewingId& id, TimePoint start_time, TimePoint time);
  /// Notes that a link's reads show a further `played` of playback.
  void record_link_playback(const ViewingId& id, Duration played);
  /// Notes that this host serves the viewing. Throws ErrorCode::viewing_closed if it has been displaced.
  void require_within_limit(const ViewingId& id);

 private:
  /// A member's viewings, each with how long ago it first and last played, if this host knows that.
  using Report = std::pair<AccountId, std::map<std::string, std::optional<std::pair<Duration, Duration>>>>;

  struct Interval {
    TimePoint started_at;
    TimePoint played_at;
  };

  struct Link {
    Interval latest;
    /// Since the latest gap in its reads.
    Duration played{};
    std::optional<Interval> before_gap;
  };

  struct Stream {
    TimePoint started_at;
    TimePoint played_at;
    TimePoint first_reported_at;
    std::optional<TimePoint> displaced_at;
  };

  /// Returns the keys of the member's displaced viewings.
  std::vector<std::string> apply_report(const Report& report);
  Task<> send_report(Report report);
  Task<> report_periodically();

  static constexpr RpcMethod<Report, std::vector<std::string>> report_method{"edge.report_streams"};

  Rpc& rpc_;
  EventLoop& loop_;
  Membership& membership_;
  std::int64_t max_stream_count_;
  /// The keys of the viewings that this host has served since its previous reports.
  std::map<AccountId, std::set<std::string>> unreported_;
  /// The viewings that have recently played at this host.
  std::map<std::string, Interval> local_streams_;
  std::map<std::string, Link> links_;
  /// The viewings that this host refuses, each until a time.
  std::map<std::string, TimePoint> refused_;
  /// The streams of the members whose first host this is.
  std::map<AccountId, std::map<std::string, Stream>> streams_;
};

}  // namespace playhead
