#include "cluster/fleet_segments.hpp"

namespace playhead {
namespace {

constexpr auto list_method = "segments.list_saved";
constexpr Duration list_timeout = 2s;
/// After this time, one home's answer is enough for a span.
constexpr Duration second_home_timeout = 150ms;

}  // namespace

FleetSegments::FleetSegments(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                             std::int64_t repair_bytes_per_second)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      home_(loop, rpc, hosts, local, repair_bytes_per_second),
      replicator_(loop, hosts, local.get_store()),
      fetcher_(loop, rpc, hosts, local, home_),
      protection_(loop, rpc, hosts, local.get_store()) {
  rpc.register_untyped_method(
      list_method, [this](const RpcMessage& request, const RpcContext&) { return serve_listing(request.body); });
}

Task<> FleetSegments::publish(SegmentKey key, Bytes bytes) {
  const ChecksummedBytes segment = co_await run_blocking(loop_, [&] { return attach_checksum(key, bytes); });
  co_await local_.save_segment(key, segment, SegmentStore::Origin::encoded);
  local_.cache_segment(key, segment);
  replicator_.replicate_segment(key);
}

Task<std::optional<Bytes>> FleetSegments::fetch(SegmentKey key, std::vector<HostId> holders) {
  const OptionalSegment segment = co_await fetcher_.fetch_segment(std::move(key), std::move(holders));
  co_return segment ? std::optional(segment->bytes) : std::nullopt;
}

Task<> FleetSegments::prefetch(SegmentKey key) {
  if (!local_.get_store().get_table().contains(key)) {
    co_await fetch(std::move(key), {});
  }
}

Task<SegmentSet> FleetSegments::list_saved(TrackKey track, SegmentRange range) {
  // The local list comes first: a copy that moves from here to its homes meanwhile is then in one of the lists.
  const auto listing = std::make_shared<Listing>(TrackRange{track, range}, Condition(loop_),
                                                 co_await home_.list_known_segments(track, range));
  std::set<std::vector<HostId>> home_sets;
  for (const Span& span : list_spans(track, range)) {
    for (const HostId& home : *home_sets.insert(hosts_.find_homes(span)).first) {
      if (hosts_.is_local(home)) {
        listing->answered_homes.insert(home);
      } else if (listing->pending_homes.insert(home).second) {
        loop_.spawn(query_home(home, listing));
      }
    }
  }
  const auto awaits_first_answer = [&listing](const std::vector<HostId>& homes) {
    return std::ranges::any_of(homes, [&](const HostId& home) { return listing->pending_homes.contains(home); }) &&
           std::ranges::none_of(homes, [&](const HostId& home) { return listing->answered_homes.contains(home); });
  };
  const TimePoint deadline = loop_.now() + second_home_timeout;
  while (!listing->pending_homes.empty() && co_await listing->progress.wait(deadline)) {
  }
  while (std::ranges::any_of(home_sets, awaits_first_answer)) {
    co_await listing->progress.wait();
  }
  co_return listing->segments;
}

Task<> FleetSegments::query_home(HostId home, std::shared_ptr<Listing> listing) {
  if (const auto reply = co_await hosts_.try_call(home, list_method, {listing->query}, {list_timeout})) {
    for (const SegmentRange& range : reply->body.get<SegmentSet>()) {
      listing->segments.insert(range);
    }
    listing->answered_homes.insert(home);
  }
  listing->pending_homes.erase(home);
  listing->progress.notify_all();
}

Task<RpcMessage> FleetSegments::serve_listing(TrackRange query) {
  co_return RpcMessage{co_await home_.list_known_segments(query.track, query.range)};
}

}  // namespace playhead
