#include "cluster/segment_protection.hpp"

namespace playhead {
namespace {

constexpr auto protect_method = "segments.protect_ranges";
constexpr Duration announcement_interval = 2s;
constexpr Duration renewal_interval = 20s;
constexpr Duration lease_duration = 50s;

}  // namespace

SegmentProtection::SegmentProtection(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, SegmentStore& store)
    : loop_(loop), hosts_(hosts), store_(store) {
  rpc.register_untyped_method(protect_method, [this](const RpcMessage& request, const RpcContext& context) {
    return accept_ranges(context.caller, request.body);
  });
}

Subscription SegmentProtection::protect_range(const TrackRange& range) {
  const auto entry = local_ranges_.emplace(range, store_.protect_range(range.track, range.range));
  if (!std::exchange(is_announcing_, true)) {
    loop_.spawn(announce_periodically());
  }
  return Subscription([this, entry] { local_ranges_.erase(entry); });
}

Task<> SegmentProtection::announce_periodically() {
  while (!local_ranges_.empty() || !announcements_.empty()) {
    for (const auto& [home, ranges] : group_by_home()) {
      Announcement& announcement = announcements_[home];
      if (ranges != announcement.ranges || loop_.now() >= announcement.renewal_time) {
        announcement = {ranges, loop_.now() + renewal_interval};
        loop_.spawn(announce_ranges(home, ranges));
      }
    }
    std::erase_if(announcements_, [](const auto& entry) { return entry.second.ranges.empty(); });
    co_await loop_.sleep_for(announcement_interval);
  }
  is_announcing_ = false;
}

std::map<HostId, std::set<TrackRange>> SegmentProtection::group_by_home() const {
  std::map<HostId, std::set<TrackRange>> ranges_by_home;
  for (const auto& [home, announcement] : announcements_) {
    ranges_by_home.try_emplace(home);
  }
  for (const auto& [track_range, protection] : local_ranges_) {
    const auto& [track, range] = track_range;
    for (const Span& span : list_spans(track, range)) {
      for (const HostId& home : hosts_.find_remote_homes(span)) {
        ranges_by_home[home].emplace(track, range.intersect(span.get_range()));
      }
    }
  }
  return ranges_by_home;
}

Task<> SegmentProtection::announce_ranges(HostId home, std::set<TrackRange> ranges) {
  const auto reply = co_await hosts_.try_call(home, protect_method, {ranges}, {announcement_interval});
  if (!reply && announcements_.contains(home)) {
    announcements_.at(home).renewal_time = loop_.now();
  }
}

Task<RpcMessage> SegmentProtection::accept_ranges(HostId caller, std::vector<TrackRange> ranges) {
  std::vector<Subscription> lease;
  lease.push_back(loop_.schedule(loop_.now() + lease_duration, [this, caller] { leases_.erase(caller); }));
  for (const auto& [track, range] : ranges) {
    lease.push_back(store_.protect_range(track, range));
  }
  leases_[caller] = std::move(lease);
  co_return RpcMessage();
}

}  // namespace playhead
