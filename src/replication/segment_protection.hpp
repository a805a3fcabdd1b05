#pragma once

#include "cluster/membership/host_directory.hpp"
#include "replication/segment_messages.hpp"
#include "store/segment_store.hpp"

namespace playhead {

/// Spares ranges from eviction here and at their replicas. Each replica gets one batched message per change or renewal,
/// and forgets the ranges of a host that stops renewing them.
class SegmentProtection {
 public:
  SegmentProtection(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, SegmentStore& store);

  Subscription protect_range(const TrackRange& range);

 private:
  /// What one replica has been told.
  struct Announcement {
    std::set<TrackRange> ranges;
    TimePoint renewal_time;
  };

  Task<> announce_periodically();
  std::map<HostId, std::set<TrackRange>> group_by_replica() const;
  Task<> announce_ranges(HostId replica, std::set<TrackRange> ranges);
  NoMessage accept_ranges(const std::set<TrackRange>& ranges, const RpcContext& context);

  EventLoop& loop_;
  HostDirectory& hosts_;
  SegmentStore& store_;
  std::multimap<TrackRange, Subscription> local_ranges_;
  std::map<HostId, Announcement> announcements_;
  bool is_announcing_ = false;
  /// For each other host, the protection of its ranges and the timer that ends it.
  std::map<HostId, std::vector<Subscription>> leases_;
};

}  // namespace playhead
