#include "replication/segment_protection.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<std::set<TrackRange>, NoMessage> protect_method{"segments.protect_ranges"};
constexpr Duration announcement_interval = 2s;
constexpr Duration renewal_interval = 20s;
constexpr Duration lease_duration = 50s;

}  // namespace

SegmentProtection::SegmentProtection(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, SegmentStore& store)
    : loop_(loop), hosts_(hosts), store_(store) {
  rpc.register_method(protect_method, std::bind_front(&SegmentProtection::accept_ranges, this));
}

Subscription SegmentProtection::protect_range(const TrackRange& range) {
  const auto entry = local_ranges_.emplace(range, store_.protect_range(range.track, range.range));
  if (!std::exchange(is_announcing_, true)) {
    loop_.supervise("segments.announce_protection", [this] { return announce_periodically(); });
  }
  return Subscription([this, entry] { local_ranges_.erase(entry); });
}

Task<> SegmentProtection::announce_periodically() {
  while (!local_ranges_.empty() || !announcements_.empty()) {
    for (const auto& [replica, ranges] : group_by_replica()) {
      Announcement& announcement = announcements_[replica];
      if (ranges != announcement.ranges || loop_.now() >= announcement.renewal_time) {
        announcement = {ranges, loop_.now() + renewal_interval};
        loop_.spawn(announce_ranges(replica, ranges));
      }
    }
    std::erase_if(announcements_, [](const auto& entry) { return entry.second.ranges.empty(); });
    co_await loop_.sleep_for(announcement_interval);
  }
  is_announcing_ = false;
}

std::map<HostId, std::set<TrackRange>> SegmentProtection::group_by_replica() const {
  std::map<HostId, std::set<TrackRange>> ranges_by_replica;
  for (const auto& [replica, announcement] : announcements_) {
    ranges_by_replica.try_emplace(replica);
  }
  for (const auto& [track_range, protection] : local_ranges_) {
    const auto& [track, range] = track_range;
    for (const SegmentShard& shard : list_shards(track, range)) {
      for (const HostId& replica : hosts_.find_remote_replica_hosts(shard)) {
        ranges_by_replica[replica].emplace(track, range.intersect(shard.get_range()));
      }
    }
  }
  return ranges_by_replica;
}

Task<> SegmentProtection::announce_ranges(HostId replica, std::set<TrackRange> ranges) {
  const auto reply = co_await hosts_.try_call(replica, protect_method, std::move(ranges), {announcement_interval});
  if (!reply && announcements_.contains(replica)) {
    announcements_.at(replica).renewal_time = loop_.now();
  }
}

NoMessage SegmentProtection::accept_ranges(const std::set<TrackRange>& ranges, const RpcContext& context) {
  const HostId& caller = context.caller;
  std::vector<Subscription> lease;
  lease.push_back(loop_.schedule(loop_.now() + lease_duration, [this, caller] { leases_.erase(caller); }));
  for (const auto& [track, range] : ranges) {
    lease.push_back(store_.protect_range(track, range));
  }
  leases_[caller] = std::move(lease);
  return {};
}

}  // namespace playhead
