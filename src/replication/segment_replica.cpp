#include "replication/segment_replica.hpp"

#include "core/exponential_backoff.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace {

constexpr Duration copy_timeout = 30s;
/// Leaves time to answer the caller of a listing, which waits 150 ms for a second replica.
constexpr Duration provider_list_timeout = 100ms;
/// From one provider, so that a slow one delays no other. Each holds its segment in memory until the disk has taken it.
constexpr std::size_t maximum_urgent_copy_count = 16;
constexpr std::size_t initial_urgent_copy_count = 4;
/// A copy that takes longer halves the provider's window, and any other adds one to it.
constexpr Duration slow_copy_duration = 2s;
constexpr Duration initial_retry_delay = 100ms;
constexpr Duration maximum_retry_delay = 1s;

}  // namespace

SegmentReplica::SegmentReplica(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local,
                               RepairRate repair_rate)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      repair_rate_(repair_rate),
      backlog_grown_(loop),
      sender_mutex_(loop, 1) {
  rpc.register_method(offer_method, std::bind_front(&SegmentReplica::answer_offer, this));
  rpc.register_method(copy_method, [this](const CopyRequest& request, const RpcContext& context) {
    return serve_copy(request.key, request.is_urgent, context);
  });
  damage_subscription_ = local.get_store().subscribe([this](const SegmentKey& key) {
    if (!accepts_copies(SegmentShard(key))) {
      return;
    }
    for (const HostId& replica : hosts_.find_remote_replica_hosts(SegmentShard(key))) {
      add_to_backlog(replica, key);
    }
  });
  loop.supervise("segments.repair_backlog", [this] { return repair_backlog(); });
}

std::vector<HostId> SegmentReplica::find_providers(const SegmentKey& key) const {
  std::vector<HostId> providers;
  if (const auto offers = backlog_.find(SegmentShard(key)); offers != backlog_.end()) {
    for (const auto& [provider, offer] : offers->second) {
      if (offer.segments.contains(key.index) && hosts_.is_reachable(provider)) {
        providers.push_back(provider);
      }
    }
  }
  return providers;
}

Task<SegmentSet> SegmentReplica::list_known_segments(TrackKey track, SegmentRange range) {
  std::map<HostId, SegmentSet> offers;
  const auto last = backlog_.upper_bound(SegmentShard({track, std::max(range.begin, range.end)}));
  for (auto entry = backlog_.lower_bound(SegmentShard({track, range.begin})); entry != last; ++entry) {
    const SegmentRange overlap = entry->first.get_range().intersect(range);
    for (SegmentIndex index = overlap.begin; index < overlap.end; ++index) {
      for (const HostId& provider : find_providers({track, index})) {
        SegmentSet& offered = offers[provider];
        if (entry->second.at(provider).incarnation == hosts_.get_incarnation(provider)) {
          offered.insert(index);
        }
      }
    }
  }
  // A provider may have evicted or lost what it offered, so its offer counts only if it is too slow to say.
  std::map<HostId, Future<std::optional<SegmentSet>>> replies;
  for (const auto& [provider, offered] : offers) {
    replies.emplace(provider, start_task(loop_, hosts_.try_call(provider, list_method, {track, range, true},
                                                                {provider_list_timeout})));
  }
  SegmentSet segments;
  const auto insert_range = [&segments](SegmentRange listed) { segments.insert(listed); };
  for (const auto& [provider, reply] : replies) {
    const std::optional<SegmentSet> stored = co_await reply.get();
    std::ranges::for_each(stored.value_or(hosts_.is_reachable(provider) ? offers.at(provider) : SegmentSet()),
                          insert_range);
  }
  // The store comes last, because a provider deletes its copy once the replicas have theirs.
  std::ranges::for_each(co_await local_.get_store().list_segments(track, range), insert_range);
  co_return segments;
}

Subscription SegmentReplica::add_unsaved_segment(const SegmentKey& key, ChecksummedBytes segment) {
  return Subscription(
      [this, entry = unsaved_segments_.emplace(key, std::move(segment))] { unsaved_segments_.erase(entry); });
}

Task<OfferReply> SegmentReplica::answer_offer(OfferRequest request, RpcContext context) {
  OfferReply answers;
  answers.reserve(request.shards.size());
  for (ShardSegments& offer : request.shards) {
    answers.push_back(co_await accept_shard(std::move(offer), request.is_urgent, context));
  }
  co_return answers;
}

Task<std::optional<SegmentSet>> SegmentReplica::accept_shard(ShardSegments offer, bool is_urgent, RpcContext context) {
  const std::vector<SegmentKey> keys = offer.list_keys();
  const SegmentShard shard(keys.at(0));
  SegmentStore& store = local_.get_store();
  const SegmentSet stored = co_await store.list_segments(shard.track, shard.get_range());
  // A removal that this host has yet to see would delete the copies.
  bool is_accepted = accepts_copies(shard) && offer.removal_version <= local_.get_removal_version(shard.track.film);
  for (const SegmentKey& key : keys) {
    // A provider that this host does not know yet offers again. A known one may be removed during copy_segment().
    is_accepted = is_accepted && hosts_.get_hosts().contains(context.caller);
    if (is_accepted && !stored.contains(key.index)) {
      add_to_backlog(context.caller, key);
      is_accepted = !is_urgent || co_await copy_urgently(key, context);
    } else if (is_accepted && is_urgent) {
      store.mark_used(key);
    }
  }
  // The provider may delete what this host confirms, which is safe only while this host counts itself as a replica.
  co_return is_accepted&& accepts_copies(shard)
      ? std::optional(store.get_table().list_segments(shard.track, shard.get_range()))
      : std::nullopt;
}

Task<bool> SegmentReplica::copy_urgently(SegmentKey key, RpcContext context) {
  CopyWindow& window =
      copy_windows_.try_emplace(context.caller, Condition(loop_), initial_urgent_copy_count).first->second;
  while (window.running_count >= window.size && !context.stop.stop_requested()) {
    co_await window.changed.wait();
  }
  // If the provider has stopped waiting, the segment stays in the backlog. So it does if a slow repair is copying it.
  if (context.stop.stop_requested() || (window.size == 1 && running_copies_.contains(key))) {
    co_return false;
  }
  ++window.running_count;
  const ScopeExit on_exit([this, &window, start_time = loop_.now()] {
    --window.running_count;
    window.size =
        std::clamp<std::size_t>(loop_.now() - start_time > slow_copy_duration ? window.size / 2 : window.size + 1, 1,
                                maximum_urgent_copy_count);
    window.changed.notify_all();
  });
  co_return co_await copy_segment(context.caller, key, true) && !context.stop.stop_requested();
}

bool SegmentReplica::accepts_copies(const SegmentShard& shard) const {
  // A film that counts as removed here may have been added again, so its provider must repeat the offer.
  return !local_.is_removed(shard.track.film) && !hosts_.get_local_host().is_draining &&
         (hosts_.is_replica_host(shard) || hosts_.find_substitute_replica(shard) == hosts_.get_local_host().id);
}

void SegmentReplica::add_to_backlog(const HostId& provider, const SegmentKey& key) {
  backlog_[SegmentShard(key)]
      .try_emplace(provider, hosts_.get_incarnation(provider))
      .first->second.segments.insert(key.index);
  backlog_grown_.notify_all();
}

void SegmentReplica::remove_from_backlog(const HostId& provider, const SegmentKey& key) {
  auto& offers = backlog_[SegmentShard(key)];
  offers[provider].segments.erase(key.index);
  std::erase_if(offers, [](const auto& offer) { return offer.second.segments.empty(); });
  if (offers.empty()) {
    backlog_.erase(SegmentShard(key));
  }
}

Task<> SegmentReplica::repair_backlog() {
  auto& gauge = get_gauge("playhead_repair_backlog_spans", "Shards with segments that this host has yet to copy.");
  ExponentialBackoff backoff(initial_retry_delay, maximum_retry_delay);
  // Each failure moves on to another shard and, after a round of all shards, to another provider.
  for (std::int64_t failure_count = 0;;) {
    gauge.Set(static_cast<double>(get_backlog_shard_count()));
    if (backlog_.empty()) {
      co_await backlog_grown_.wait();
      continue;
    }
    const auto [round, position] = std::div(failure_count, std::ssize(backlog_));
    const auto& [shard, offers] = *std::next(backlog_.begin(), position);
    const auto& [provider, offer] = *std::next(offers.begin(), round % std::ssize(offers));
    if (co_await copy_segment(provider, {shard.track, offer.segments.begin()->begin}, false)) {
      backoff.reset();
    } else {
      ++failure_count;
      co_await backoff.wait(loop_);
    }
    co_await loop_.sleep_for({});
  }
}

Task<bool> SegmentReplica::copy_segment(HostId provider, SegmentKey key, bool is_urgent) {
  if (!is_urgent && running_copies_.contains(key)) {
    co_return false;
  }
  const ScopeExit on_exit([this, entry = running_copies_.insert(key)] { running_copies_.erase(entry); });
  if (needs_copy(key) && hosts_.get_hosts().contains(provider)) {
    if (!co_await transfer_copy(provider, key, is_urgent)) {
      co_return false;
    }
    if (std::ranges::count(hosts_.find_replica_hosts(SegmentShard(key)), provider) == 0) {
      copy_callbacks_.notify(key);
    }
  }
  remove_from_backlog(provider, key);
  co_return true;
}

bool SegmentReplica::needs_copy(const SegmentKey& key) const {
  return accepts_copies(SegmentShard(key)) && !local_.get_store().get_table().contains(key);
}

Task<bool> SegmentReplica::transfer_copy(HostId provider, SegmentKey key, bool is_urgent) {
  const bool is_import = hosts_.is_in_other_site(provider);
  OptionalSegment segment = is_import ? co_await local_.read_segment(key) : std::nullopt;
  if (is_import && !segment) {
    segment = co_await imports_.join_import(key);
  }
  // A viewer's fetch must not wait for a copy that is paced.
  const std::optional<SiteImports::Import> import =
      is_import && is_urgent ? std::optional(imports_.begin_import(key)) : std::nullopt;
  bool is_unsaved = false;
  if (!segment) {
    const auto reply =
        co_await hosts_.try_call(provider, copy_method, {key, is_urgent}, {copy_timeout, {}, TrafficClass::background});
    // A reply without a checksum says that the provider has lost the segment.
    if (!reply || !reply->body.checksum || !needs_copy(key)) {
      co_return reply.has_value();
    }
    is_unsaved = reply->body.is_unsaved;
    segment = co_await receive_segment(loop_, key, *reply);
  }
  if (import) {
    import->segment.set_value(is_unsaved ? std::nullopt : segment);
  }
  co_return segment&& co_await save_copy(key, *segment, is_urgent);
}

Task<bool> SegmentReplica::save_copy(SegmentKey key, ChecksummedBytes segment, bool is_urgent) {
  try {
    co_await local_.save_segment(key, std::move(segment), SegmentStore::Origin::copy);
  } catch (const UnknownVersionError&) {
    co_return true;
  } catch (const std::exception& exception) {
    report_routine_failure("segment_copy_failed", exception, describe_segment(key));
    co_return Error::from_exception(exception).get_code() == ErrorCode::not_found;
  }
  get_counter("playhead_segment_copies_total", "Segments that this host has copied as their replica.",
              {{"cause", is_urgent ? "handover" : "repair"}})
      .Increment();
  co_return true;
}

Task<SegmentReply> SegmentReplica::serve_copy(SegmentKey key, bool is_urgent, RpcContext context) {
  const std::stop_token& stop = context.stop;
  if (is_source_track(key.track)) {
    // The previous release reads chunks with this method.
    const auto reply =
        co_await hosts_.try_call(hosts_.get_local_host().id, read_chunk_method, key, {copy_timeout, stop});
    co_return reply.value_or(SegmentReply());
  }
  if (const auto unsaved = unsaved_segments_.find(key); unsaved != unsaved_segments_.end()) {
    SegmentReply reply = send_segment(key, unsaved->second, context.caller);
    reply.body.is_unsaved = true;
    co_return reply;
  }
  const Subscription lock = is_urgent ? Subscription() : co_await sender_mutex_.acquire();
  // Reading the store keeps repair out of the cache.
  const OptionalSegment segment = stop.stop_requested() ? std::nullopt : co_await local_.get_store().read_segment(key);
  if (segment && !is_urgent) {
    const auto size = static_cast<double>(std::max(std::ssize(segment->bytes), repair_rate_.min_segment_bytes));
    co_await loop_.sleep_for(from_seconds(size / static_cast<double>(repair_rate_.bytes_per_second)), stop);
  }
  co_return segment ? send_segment(key, *segment, context.caller) : SegmentReply();
}

}  // namespace playhead
