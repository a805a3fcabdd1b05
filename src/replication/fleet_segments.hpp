#pragma once

#include "replication/segment_fetcher.hpp"
#include "replication/segment_protection.hpp"
#include "replication/segment_replicator.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

class FleetSegments : public SegmentService {
 public:
  FleetSegments(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local, RepairRate repair_rate);

  Task<> publish(SegmentKey key, Bytes bytes) override;
  Task<std::optional<Bytes>> fetch(SegmentKey key, FetchOptions options) override;
  std::optional<DeferredBytes> try_defer_fetch(const SegmentKey& key) override { return local_.try_defer_read(key); }
  Task<> prefetch(SegmentKey key) override;
  Task<SegmentListing> query_replicas(TrackKey track, SegmentRange range, Duration timeout) override;
  Task<bool> was_evicted(SegmentKey key, HostId provider) override;
  Task<std::int64_t> count_segments_awaiting_copies() override { return replicator_.count_segments_awaiting_copies(); }
  Subscription protect_range(TrackKey track, SegmentRange range) override {
    return protection_.protect_range({std::move(track), range});
  }

  const SegmentReplica& get_replica() const { return replica_; }
  SegmentReplicator& get_replicator() { return replicator_; }

 private:
  /// One call of query_replicas().
  struct Listing {
    ListRequest query;
    Condition progress;
    SegmentSet segments;
    std::set<HostId> pending_replicas;
    std::set<HostId> answered_replicas;
  };

  Task<> save_new_segment(SegmentKey key, ChecksummedBytes segment);
  /// Returns true once `replica` has saved the segment, and nullopt if it does not.
  Task<std::optional<bool>> save_on_replica(HostId replica, SegmentKey key, ChecksummedBytes segment,
                                            std::stop_token stop);
  Task<> query_replica(HostId replica, std::shared_ptr<Listing> listing);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  SegmentReplica replica_;
  SegmentReplicator replicator_;
  SegmentFetcher fetcher_;
  SegmentProtection protection_;
  Subscription copy_subscription_ =
      replica_.subscribe_copies(std::bind_front(&SegmentReplicator::queue_offer, &replicator_));
  Subscription retention_subscription_ =
      local_.subscribe_retained_segments(std::bind_front(&SegmentReplicator::queue_offer, &replicator_));
  Subscription recovery_subscription_ =
      local_.get_store().subscribe_recoveries(std::bind_front(&SegmentReplicator::queue_offer, &replicator_));
};

}  // namespace playhead
