#pragma once

#include "cluster/host_directory.hpp"
#include "cluster/local_segments.hpp"

namespace playhead {

/// The home's side of replication. It accepts offers for the spans of which this host is a home, and copies what it
/// lacks from their holders. Until it has a segment it knows who does, so the segment is found while homes change.
class SegmentHome {
 public:
  /// Takes {"spans": [SpanSegments], "is_urgent"}. Returns, for each span, the segments that the home has, or null if
  /// it declines to be a home. An urgent offer is answered after the segments have been copied, at full speed.
  static constexpr auto offer_method = "segments.offer_copies";

  SegmentHome(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
              std::int64_t repair_bytes_per_second);

  /// Returns the reachable hosts that have offered `key`, unless this host has copied it.
  std::vector<HostId> find_holders(const SegmentKey& key) const;
  /// Returns the segments of `range` that this host has, or that a reachable host has offered.
  Task<SegmentSet> list_known_segments(TrackKey track, SegmentRange range);
  std::size_t get_backlog_span_count() const { return backlog_.size(); }

 private:
  Task<RpcMessage> answer_offer(std::vector<SpanSegments> offers, bool is_urgent, RpcContext context);
  Task<std::optional<SegmentSet>> accept_span(SpanSegments offer, bool is_urgent, RpcContext context);
  bool accepts_copies(const Span& span) const;
  void add_to_backlog(const HostId& holder, const SegmentKey& key);
  void remove_from_backlog(const HostId& holder, const SegmentKey& key);

  Task<> repair_backlog();
  /// Both return false if the copy should be tried again.
  Task<bool> copy_segment(HostId holder, SegmentKey key, bool is_urgent);
  Task<bool> save_copy(SegmentKey key, RpcMessage reply, bool is_urgent);
  /// The holder paces repair, so that its rate holds however many homes ask at once.
  Task<RpcMessage> serve_copy(SegmentKey key, bool is_urgent, std::stop_token stop);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  double repair_bytes_per_second_;
  std::map<Span, std::map<HostId, SegmentSet>> backlog_;
  std::multiset<SegmentKey> running_copies_;
  Condition backlog_grown_;
  Semaphore sender_mutex_;
  Subscription damage_subscription_;
};

}  // namespace playhead
