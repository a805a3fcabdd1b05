#pragma once

#include "cluster/membership/host_directory.hpp"
#include "replication/local_segments.hpp"
#include "replication/site_imports.hpp"

namespace playhead {

struct RepairRate {
  std::int64_t bytes_per_second = 0;
  /// A smaller segment counts as this size.
  std::int64_t min_segment_bytes = 0;
};

/// The receiving side of replication. It accepts offers for the shards of which this host is a replica host, and copies
/// what it lacks from the providers, the hosts that offered it. Until it has a segment it knows the providers, so the
/// segment is found while replica hosts change.
class SegmentReplica {
 public:
  SegmentReplica(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local, RepairRate repair_rate);

  /// Returns the reachable hosts that have offered `key`, unless this host has copied it.
  std::vector<HostId> find_providers(const SegmentKey& key) const;
  /// Returns the segments of `range` that this host has, or that the providers of its backlog there have.
  Task<SegmentSet> list_known_segments(TrackKey track, SegmentRange range);
  std::size_t get_backlog_shard_count() const { return backlog_.size(); }
  SiteImports& get_imports() { return imports_; }
  /// Lets replica hosts copy a segment that this host's disk has yet to take, while the result lives. No fetch sees it.
  Subscription add_unsaved_segment(const SegmentKey& key, ChecksummedBytes segment);
  /// Calls `on_copy` after a segment has been copied from a provider that is not one of its replicas.
  Subscription subscribe_copies(std::function<void(const SegmentKey&)> on_copy) {
    return copy_callbacks_.subscribe(std::move(on_copy));
  }

 private:
  /// What this host has yet to copy of one shard from one provider.
  struct Offer {
    /// The provider's at the first of these offers. After a restart it may have lost what it offered.
    std::int64_t incarnation = 0;
    SegmentSet segments;
  };

  /// Limits the urgent copies from one provider to what its link delivers long before they time out.
  struct CopyWindow {
    Condition changed;
    std::size_t size = 0;
    std::size_t running_count = 0;
  };

  Task<OfferReply> answer_offer(OfferRequest request, RpcContext context);
  Task<std::optional<SegmentSet>> accept_shard(ShardSegments offer, bool is_urgent, RpcContext context);
  Task<bool> copy_urgently(SegmentKey key, RpcContext context);
  bool accepts_copies(const SegmentShard& shard) const;
  void add_to_backlog(const HostId& provider, const SegmentKey& key);
  void remove_from_backlog(const HostId& provider, const SegmentKey& key);

  Task<> repair_backlog();
  /// These three return false if the copy should be tried again.
  Task<bool> copy_segment(HostId provider, SegmentKey key, bool is_urgent);
  Task<bool> transfer_copy(HostId provider, SegmentKey key, bool is_urgent);
  Task<bool> save_copy(SegmentKey key, ChecksummedBytes segment, bool is_urgent);
  bool needs_copy(const SegmentKey& key) const;
  /// The provider paces repair, so that its rate holds however many replicas ask at once.
  Task<SegmentReply> serve_copy(SegmentKey key, bool is_urgent, RpcContext context);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  RepairRate repair_rate_;
  std::map<SegmentShard, std::map<HostId, Offer>> backlog_;
  std::multiset<SegmentKey> running_copies_;
  std::multimap<SegmentKey, ChecksummedBytes> unsaved_segments_;
  SiteImports imports_{loop_};
  Condition backlog_grown_;
  Semaphore sender_mutex_;
  std::map<HostId, CopyWindow> copy_windows_;
  CallbackList<const SegmentKey&> copy_callbacks_;
  Subscription damage_subscription_;
};

}  // namespace playhead
