#include "replication/fleet_segments.hpp"

#include "cluster/hedged_search.hpp"

namespace playhead {
namespace {

constexpr Duration list_timeout = 2s;
/// If this host's disk takes longer for a new segment, a replica host is asked to save it too.
constexpr Duration save_hedge_delay = 250ms;
constexpr Duration hedged_save_timeout = 5s;
constexpr RpcMethod<SegmentKey, bool> was_evicted_method{"segments.was_evicted"};

/// Returns true once `task` has ended, in whichever way, and nullopt on `stop`.
Task<std::optional<bool>> wait_for_end(Future<> task, std::stop_token stop) {
  try {
    co_await task.get(no_deadline, std::move(stop));
  } catch (const std::exception&) {
    co_return task.is_ready() ? std::optional(true) : std::nullopt;
  }
  co_return true;
}

}  // namespace

FleetSegments::FleetSegments(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                             RepairRate repair_rate)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      replica_(loop, rpc, hosts, local, repair_rate),
      replicator_(loop, hosts, local),
      fetcher_(loop, rpc, hosts, local, replica_),
      protection_(loop, rpc, hosts, local.get_store()) {
  rpc.register_method(list_method, [this](const ListRequest& query, const RpcContext&) {
    return query.is_stored_only ? local_.get_store().list_segments(query.track, query.range)
                                : replica_.list_known_segments(query.track, query.range);
  });
  rpc.register_method(was_evicted_method, [this](const SegmentKey& key, const RpcContext&) {
    return local_.get_store().get_table().was_evicted(key);
  });
}

Task<> FleetSegments::publish(SegmentKey key, Bytes bytes) {
  const ChecksummedBytes segment = co_await run_blocking(loop_, [&] { return attach_checksum(key, bytes); });
  const Future<> saved = start_task(loop_, save_new_segment(key, segment));
  std::vector<SearchAttempt<bool>> attempts{
      [saved](std::stop_token stop) { return wait_for_end(saved, std::move(stop)); }};
  for (const HostId& replica : hosts_.sort_by_proximity(hosts_.find_remote_replica_hosts(SegmentShard(key)))) {
    attempts.emplace_back(std::bind_front(&FleetSegments::save_on_replica, this, replica, key, segment));
  }
  co_await search_with_hedging(loop_, std::move(attempts), save_hedge_delay);
  if (saved.is_ready()) {
    saved.get_result();
  }
  // No viewer may want what indexing makes, and an import would fill the memory cache with it.
  if (key.index != init_segment_index) {
    local_.cache_segment(key, segment);
  }
}

Task<> FleetSegments::save_new_segment(SegmentKey key, ChecksummedBytes segment) {
  co_await local_.save_segment(key, std::move(segment), SegmentStore::Origin::encoded);
  replicator_.replicate_segment(key);
}

Task<std::optional<bool>> FleetSegments::save_on_replica(HostId replica, SegmentKey key, ChecksummedBytes segment,
                                                         std::stop_token stop) {
  const Subscription availability = replica_.add_unsaved_segment(key, std::move(segment));
  OfferRequest offer{{{key.track, {}, local_.get_removal_version(key.track.film)}}, true};
  offer.shards.front().segments.insert(key.index);
  const auto reply = co_await hosts_.try_call(replica, offer_method, offer,
                                              {hedged_save_timeout, std::move(stop), TrafficClass::bulk});
  co_return reply && reply->size() == 1 && reply->front() && reply->front()->contains(key.index) ? std::optional(true)
                                                                                                 : std::nullopt;
}

Task<std::optional<Bytes>> FleetSegments::fetch(SegmentKey key, FetchOptions options) {
  try {
    const OptionalSegment segment = co_await fetcher_.fetch_segment(std::move(key), std::move(options));
    co_return segment ? std::optional(segment->bytes) : std::nullopt;
  } catch (const std::system_error& error) {
    // The store throws it in a shortage of descriptors or memory, and callers retry only after an Error.
    throw Error::from_exception(error);
  }
}

Task<> FleetSegments::prefetch(SegmentKey key) {
  if (!local_.get_store().get_table().contains(key)) {
    co_await fetcher_.fetch_segment(std::move(key), {.is_background = true});
  }
}

Task<SegmentListing> FleetSegments::query_replicas(TrackKey track, SegmentRange range, Duration timeout) {
  // The local list comes first: a copy that moves from here to its replicas meanwhile is then in one of the lists.
  const auto listing = std::make_shared<Listing>(ListRequest{track, range}, Condition(loop_),
                                                 co_await replica_.list_known_segments(track, range));
  std::set<std::vector<HostId>> replica_sets;
  for (const SegmentShard& shard : list_shards(track, range)) {
    std::vector<HostId> hosts = *replica_sets.insert(hosts_.find_replica_hosts(shard)).first;
    // It has only the new segments, so its answer does not stand for that of a replica host.
    if (const std::optional<HostId> substitute = hosts_.find_substitute_replica(shard)) {
      hosts.push_back(*substitute);
    }
    for (const HostId& replica : hosts) {
      if (hosts_.is_local(replica)) {
        listing->answered_replicas.insert(replica);
      } else if (listing->pending_replicas.insert(replica).second) {
        loop_.spawn(query_replica(replica, listing));
      }
    }
  }
  const auto awaits_first_answer = [&listing](const std::vector<HostId>& replicas) {
    return std::ranges::any_of(replicas,
                               [&](const HostId& replica) { return listing->pending_replicas.contains(replica); }) &&
           std::ranges::none_of(replicas,
                                [&](const HostId& replica) { return listing->answered_replicas.contains(replica); });
  };
  const TimePoint deadline = loop_.now() + timeout;
  while (!listing->pending_replicas.empty() && co_await listing->progress.wait(deadline)) {
  }
  while (std::ranges::any_of(replica_sets, awaits_first_answer)) {
    co_await listing->progress.wait();
  }
  SegmentListing result{listing->segments};
  for (const std::vector<HostId>& replicas : replica_sets) {
    result.silent_replicas.insert(replicas.begin(), replicas.end());
  }
  std::erase_if(result.silent_replicas,
                [&](const HostId& replica) { return listing->answered_replicas.contains(replica); });
  co_return result;
}

Task<bool> FleetSegments::was_evicted(SegmentKey key, HostId provider) {
  std::vector<HostId> hosts = hosts_.find_replica_hosts(SegmentShard(key));
  hosts.push_back(std::move(provider));
  for (const HostId& host : hosts) {
    if ((co_await hosts_.try_call(host, was_evicted_method, key, {list_timeout})).value_or(false)) {
      co_return true;
    }
  }
  co_return false;
}

Task<> FleetSegments::query_replica(HostId replica, std::shared_ptr<Listing> listing) {
  if (const auto reply = co_await hosts_.try_call(replica, list_method, listing->query, {list_timeout})) {
    for (const SegmentRange& range : *reply) {
      listing->segments.insert(range);
    }
    listing->answered_replicas.insert(replica);
  }
  listing->pending_replicas.erase(replica);
  listing->progress.notify_all();
}

}  // namespace playhead
