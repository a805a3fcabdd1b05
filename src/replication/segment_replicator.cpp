#include "replication/segment_replicator.hpp"

#include "core/exponential_backoff.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr Duration offer_timeout = 10s;
/// From an offer to a deletion that rests on its answers.
constexpr Duration max_confirmation_age = 2s;
constexpr Duration min_retry_delay = 200ms;
constexpr Duration max_retry_delay = 8s;
/// The other replica has normally copied a new segment after this time, so the offer causes no second transfer.
constexpr Duration queued_offer_delay = 2s;
/// A pass ranks the whole fleet for each stored shard, so it runs less often in a large fleet.
constexpr Duration pass_interval_per_host = 1ms;
constexpr Duration stagger_per_departure = 400ms;
constexpr Duration max_stagger = 2min;
constexpr std::int64_t shards_per_iteration = 100;
/// A replica answers a call without yielding, and one with thousands of shards would get it suspected.
constexpr std::int64_t shards_per_call = 100;
constexpr std::size_t max_background_call_count = 8;

std::optional<HostId> find_remote_substitute(const HostDirectory& hosts, const SegmentShard& shard) {
  const std::optional<HostId> substitute = hosts.find_substitute_replica(shard);
  return substitute == hosts.get_local_host().id ? std::nullopt : substitute;
}

}  // namespace

std::size_t SegmentReplicator::Offer::count_copies(SegmentIndex index) const {
  return std::ranges::count_if(confirmations, [index](const auto& entry) { return entry.second.contains(index); });
}

SegmentReplicator::SegmentReplicator(EventLoop& loop, HostDirectory& hosts, LocalSegments& local)
    : loop_(loop),
      hosts_(hosts),
      local_(local),
      changed_(loop),
      background_calls_(loop, max_background_call_count),
      hosts_subscription_(hosts.subscribe([this] { changed_.notify_all(); })) {}

void SegmentReplicator::start() {
  loop_.supervise("segments.offer_shards", [this] { return offer_changed_shards(); });
  loop_.supervise("segments.send_queued_offers", [this] { return send_queued_offers(); });
}

void SegmentReplicator::replicate_segment(const SegmentKey& key) {
  Offer offer{{key.track}};
  offer.content.segments.insert(key.index);
  offer.substitute = find_remote_substitute(hosts_, SegmentShard(key));
  loop_.spawn(replicate_shards({{SegmentShard(key), offer}}, true));
}

void SegmentReplicator::queue_offer(const SegmentKey& key) {
  if (hosts_.get_hosts().size() > 1) {
    queued_keys_.insert(key);
    offer_queued_.notify_all();
  }
}

Task<> SegmentReplicator::send_queued_offers() {
  while (true) {
    while (queued_keys_.empty()) {
      co_await offer_queued_.wait();
    }
    const std::set<SegmentKey> keys = std::exchange(queued_keys_, {});
    co_await loop_.sleep_for(queued_offer_delay);
    Offers offers;
    for (const SegmentKey& key : keys) {
      if (store_.get_table().contains(key)) {
        offers.try_emplace(SegmentShard(key), Offer{{key.track}}).first->second.content.segments.insert(key.index);
      }
    }
    for (auto& [shard, offer] : offers) {
      offer.substitute = find_remote_substitute(hosts_, shard);
    }
    co_await replicate_shards(std::move(offers), false);
  }
}

Task<> SegmentReplicator::hand_over_segments() {
  Offers offers = co_await collect_offers([](const SegmentShard&) { return true; });
  erase_handed_over_segments(offers);
  offers = co_await send_offers(std::move(offers), false);
  for (auto& [shard, offer] : offers) {
    for (const SegmentKey& key : offer.content.list_keys()) {
      if (offer.confirmations.empty() || offer.count_copies(key.index) > 0) {
        offer.content.segments.erase(key.index);
      }
    }
  }
  std::erase_if(offers, [](const auto& entry) { return entry.second.content.segments.empty(); });
  co_await send_offers(std::move(offers), true);
}

Task<std::int64_t> SegmentReplicator::count_segments_awaiting_copies() {
  Offers offers = co_await collect_offers([](const SegmentShard&) { return true; });
  erase_handed_over_segments(offers);
  offers = co_await send_offers(std::move(offers), false);
  erase_handed_over_segments(offers);
  std::int64_t count = 0;
  for (const auto& [shard, offer] : offers) {
    count += std::ssize(offer.content.list_keys());
  }
  co_return count;
}

void SegmentReplicator::erase_handed_over_segments(Offers& offers) const {
  for (auto& [shard, offer] : offers) {
    const auto confirmations = handed_over_segments_.find(shard);
    const std::vector<HostId> replicas = hosts_.find_remote_replica_hosts(shard);
    if (confirmations == handed_over_segments_.end() || replicas.empty()) {
      continue;
    }
    for (const SegmentKey& key : offer.content.list_keys()) {
      const auto has_confirmed = [&](const HostId& replica) {
        const auto found = confirmations->second.find(replica);
        return found != confirmations->second.end() && hosts_.is_staying(replica) &&
               found->second.incarnation == hosts_.get_incarnation(replica) &&
               found->second.segments.contains(key.index);
      };
      if (std::ranges::all_of(replicas, has_confirmed)) {
        offer.content.segments.erase(key.index);
      }
    }
  }
  std::erase_if(offers, [](const auto& entry) { return entry.second.content.segments.empty(); });
}

Task<> SegmentReplicator::offer_changed_shards() {
  // A failure may have interrupted the previous task between recording an offer and sending it.
  offered_replicas_.clear();
  for (ExponentialBackoff backoff(min_retry_delay, max_retry_delay);;) {
    const std::int64_t hosts_version = hosts_.get_version();
    const std::int64_t host_count = std::ssize(hosts_.get_hosts());
    has_unfinished_offers_ = false;
    Offers offers = co_await collect_offers([this](const SegmentShard& shard) {
      const std::uint64_t digest = compute_replicas_digest(shard);
      return std::exchange(offered_replicas_[shard], digest) != digest;
    });
    erase_handed_over_segments(offers);
    co_await replicate_shards(std::move(offers), false);
    std::erase_if(offered_replicas_, [this](const auto& entry) {
      const auto key = store_.get_table().find_next({entry.first.track, entry.first.get_range().begin});
      return !key || SegmentShard(*key) != entry.first;
    });

    co_await loop_.sleep_for(pass_interval_per_host * std::ssize(hosts_.get_hosts()));
    if (!has_unfinished_offers_) {
      backoff.reset();
    }
    const TimePoint retry_time = loop_.now() + backoff.take_delay(loop_);
    while (hosts_version == hosts_.get_version() &&
           co_await changed_.wait(has_unfinished_offers_ ? retry_time : no_deadline)) {
    }
    if (hosts_version != hosts_.get_version()) {
      backoff.reset();
      co_await stagger_repair(host_count);
    }
  }
}

/// After a mass failure, the viewers' recovery needs the CPU and the network more urgently than repair does. Each host
/// that joins shortens the delay, because it cannot find its segments before the offers.
Task<> SegmentReplicator::stagger_repair(std::int64_t previous_host_count) {
  const TimePoint start_time = loop_.now();
  const auto percent = static_cast<std::int64_t>(compute_checksum(hosts_.get_local_host().id.value) % 100);
  const auto compute_end_time = [&] {
    const std::int64_t departure_count = previous_host_count - std::ssize(hosts_.get_hosts());
    return start_time + std::min(stagger_per_departure * departure_count, max_stagger) * percent / 100;
  };
  while (loop_.now() < compute_end_time()) {
    co_await changed_.wait(compute_end_time());
  }
}

Task<SegmentReplicator::Offers> SegmentReplicator::collect_offers(
    std::function<bool(const SegmentShard&)> is_selected) {
  co_await store_.wait_until_loaded();
  const SegmentTable& table = store_.get_table();
  Offers offers;
  std::int64_t shard_count = 0;
  for (auto key = table.find_next({}); key;) {
    const SegmentShard shard(*key);
    if (is_selected(shard)) {
      offers.emplace(shard, Offer{{shard.track, table.list_segments(shard.track, shard.get_range())}});
    }
    if (++shard_count % shards_per_iteration == 0) {
      co_await loop_.sleep_for(1ms);
    }
    key = table.find_next({shard.track, shard.get_range().end});
  }
  co_return offers;
}

std::uint64_t SegmentReplicator::compute_replicas_digest(const SegmentShard& shard) const {
  // A replica drops the offers of a host whose registration has lapsed.
  auto digest = static_cast<std::uint64_t>(hosts_.get_incarnation(hosts_.get_local_host().id));
  for (const HostId& replica : hosts_.find_replica_hosts(shard)) {
    digest += compute_checksum(replica.value, hosts_.get_incarnation(replica));
  }
  return digest;
}

Task<> SegmentReplicator::replicate_shards(Offers offers, bool is_urgent) {
  const std::int64_t hosts_version = hosts_.get_version();
  for (auto& [shard, offer] : co_await send_offers(std::move(offers), is_urgent)) {
    // The pass over the shards leaves the substitute out.
    if (offer.substitute && !offer.confirmations.contains(*offer.substitute)) {
      std::ranges::for_each(offer.content.list_keys(), std::bind_front(&SegmentReplicator::queue_offer, this));
    }
    if (!co_await remove_surplus_replicas(shard, std::move(offer), hosts_version)) {
      offered_replicas_.erase(shard);
      has_unfinished_offers_ = true;
      changed_.notify_all();
    }
  }
}

Task<SegmentReplicator::Offers> SegmentReplicator::send_offers(Offers offers, bool is_urgent) {
  std::map<HostId, std::vector<Offer*>> offers_by_replica;
  for (auto& [shard, offer] : offers) {
    offer.content.removal_version = local_.get_removal_version(shard.track.film);
    offer.send_time = loop_.now();
    std::vector<HostId> replicas = hosts_.find_remote_replica_hosts(shard);
    if (offer.substitute && std::ranges::count(replicas, *offer.substitute) == 0) {
      replicas.push_back(*offer.substitute);
    }
    for (const HostId& replica : replicas) {
      offers_by_replica[replica].push_back(&offer);
      ++offer.replica_count;
    }
  }
  std::map<HostId, Future<OfferReply>> replies;
  for (const auto& [replica, replica_offers] : offers_by_replica) {
    std::vector<ShardSegments> shards;
    std::ranges::transform(replica_offers, std::back_inserter(shards), &Offer::content);
    replies.emplace(replica, start_task(loop_, call_replica(replica, std::move(shards), is_urgent)));
  }
  for (const auto& [replica, replica_offers] : offers_by_replica) {
    const OfferReply answers = co_await replies.at(replica).get();
    for (std::size_t index = 0; index < std::min(answers.size(), replica_offers.size()); ++index) {
      if (answers[index]) {
        replica_offers.at(index)->confirmations[replica] = *answers[index];
      }
    }
  }
  if (hosts_.get_local_host().is_retiring) {
    record_handed_over_segments(offers);
  }
  co_return offers;
}

void SegmentReplicator::record_handed_over_segments(const Offers& offers) {
  for (const auto& [shard, offer] : offers) {
    for (const auto& [replica, segments] : offer.confirmations) {
      if (!hosts_.is_staying(replica)) {
        continue;
      }
      HandedOverSegments& confirmed = handed_over_segments_[shard][replica];
      if (std::exchange(confirmed.incarnation, hosts_.get_incarnation(replica)) != confirmed.incarnation) {
        confirmed.segments = {};
      }
      std::ranges::for_each(segments, [&confirmed](SegmentRange range) { confirmed.segments.insert(range); });
    }
  }
}

Task<OfferReply> SegmentReplicator::call_replica(HostId replica, std::vector<ShardSegments> shards, bool is_urgent) {
  const Subscription permit = is_urgent ? Subscription() : co_await background_calls_.acquire();
  OfferReply answers;
  for (auto next = shards.begin(); next != shards.end();) {
    const auto first = std::exchange(next, std::ranges::next(next, shards_per_call, shards.end()));
    const OfferRequest request{{first, next}, is_urgent};
    const auto reply =
        co_await hosts_.try_call(replica, offer_method, request, {offer_timeout, {}, TrafficClass::bulk});
    if (!reply) {
      break;
    }
    answers.insert(answers.end(), reply->begin(), reply->end());
  }
  co_return answers;
}

Task<bool> SegmentReplicator::remove_surplus_replicas(SegmentShard shard, Offer offer, std::int64_t hosts_version) {
  // A gateway keeps its site's copy, and any host keeps the one that a held replica host cannot take.
  if (hosts_.is_replica_host(shard) || hosts_.get_local_host().is_draining ||
      hosts_.find_site_gateway(shard) == hosts_.get_local_host().id ||
      (hosts_.count_held_copies(shard.get_rendezvous_key(), replica_count) == 1 && !offer.substitute)) {
    co_return offer.confirmations.size() == offer.replica_count;
  }
  // The replicas of a slow host may have evicted what they confirmed.
  const auto is_offer_current = [&] { return loop_.now() <= offer.send_time + max_confirmation_age; };
  const auto is_removable = [&] { return hosts_.get_version() == hosts_version && is_offer_current(); };
  if (!is_offer_current() && offer.confirmations.size() == replica_count) {
    offer = (co_await send_offers({{shard, Offer{offer.content, offer.substitute}}}, false)).at(shard);
  }
  bool is_finished = true;
  for (const SegmentKey& key : offer.content.list_keys()) {
    if (store_.is_library_index(key)) {
      continue;
    }
    if (offer.count_copies(key.index) == replica_count) {
      co_await store_.remove_surplus_copy(key, is_removable);
    }
    is_finished = is_finished && !store_.get_table().contains(key);
  }
  co_return is_finished;
}

}  // namespace playhead
