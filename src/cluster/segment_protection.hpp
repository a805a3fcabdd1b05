#pragma once

#include "cluster/host_directory.hpp"
#include "cluster/segment_messages.hpp"
#include "store/segment_store.hpp"

namespace playhead {

/// Spares ranges from eviction here and at their homes. Each home gets one batched message per change or renewal, and
/// forgets the ranges of a host that stops renewing them.
class SegmentProtection {
 public:
  SegmentProtection(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, SegmentStore& store);

  Subscription protect_range(const TrackRange& range);

 private:
  /// What one home has been told.
  struct Announcement {
    std::set<TrackRange> ranges;
    TimePoint renewal_time;
  };

  Task<> announce_periodically();
  std::map<HostId, std::set<TrackRange>> group_by_home() const;
  Task<> announce_ranges(HostId home, std::set<TrackRange> ranges);
  Task<RpcMessage> accept_ranges(HostId caller, std::vector<TrackRange> ranges);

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
