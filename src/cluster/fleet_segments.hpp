#pragma once

#include "cluster/segment_fetcher.hpp"
#include "cluster/segment_protection.hpp"
#include "cluster/segment_replicator.hpp"
#include "cluster/segment_service.hpp"

namespace playhead {

class FleetSegments : public SegmentService {
 public:
  FleetSegments(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                std::int64_t repair_bytes_per_second);

  Task<> publish(SegmentKey key, Bytes bytes) override;
  Task<std::optional<Bytes>> fetch(SegmentKey key, std::vector<HostId> holders) override;
  Task<> prefetch(SegmentKey key) override;
  Task<SegmentSet> list_saved(TrackKey track, SegmentRange range) override;
  Subscription protect_range(TrackKey track, SegmentRange range) override {
    return protection_.protect_range({std::move(track), range});
  }

  const SegmentHome& get_home() const { return home_; }
  SegmentReplicator& get_replicator() { return replicator_; }

 private:
  /// One call of list_saved().
  struct Listing {
    TrackRange query;
    Condition progress;
    SegmentSet segments;
    std::set<HostId> pending_homes;
    std::set<HostId> answered_homes;
  };

  Task<> query_home(HostId home, std::shared_ptr<Listing> listing);
  Task<RpcMessage> serve_listing(TrackRange query);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  SegmentHome home_;
  SegmentReplicator replicator_;
  SegmentFetcher fetcher_;
  SegmentProtection protection_;
};

}  // namespace playhead
