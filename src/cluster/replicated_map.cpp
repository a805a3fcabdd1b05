#include "cluster/replicated_map.hpp"

#include <numeric>
#include <ranges>

#include "core/erase_unordered.hpp"
#include "core/exponential_backoff.hpp"

namespace playhead {
namespace {

/// From the digest of the caller's whole copy, and whether the callee should join that copy, to the digests of the
/// callee's shards. They are null if the copies are equal.
using CompareMethod = RpcMethod<std::pair<std::uint64_t, bool>, std::optional<ShardedMap::Digests>>;
/// From a shard's index and the digests of the caller's items in it, to the callee's other items.
using ReadShardMethod = RpcMethod<WithPayload<std::size_t>, Bytes>;
constexpr Duration compare_timeout = 1800ms;
constexpr Duration shard_timeout = 5s;
constexpr std::size_t gossip_peer_count = 2;
/// The count doubles up to this while no peer answers, so the few survivors of a fleet find each other.
constexpr std::size_t max_gossip_peer_count = 16;
/// A relay can miss a write that reuses a revision of a restored etcd, so copies are also compared while etcd works.
constexpr Duration verification_interval = 1min;
/// Changes that keep arriving postpone that comparison by at most this.
constexpr Duration max_verification_delay = 10min;
constexpr Duration max_delivery_gap = 2s;
/// While this many transfers run or wait, gossip starts no other. The next round repeats what they leave out.
constexpr std::size_t max_transfer_count = 4;
constexpr std::size_t prefix_page_size = 50;
/// Every host may find that etcd lacks the same keys. These limit the whole fleet to 1,000 writes a second.
constexpr Duration publication_delay_per_host = 20ms;
constexpr int publications_per_round = 10;

std::uint64_t combine_digests(const ShardedMap::Digests& digests) {
  return std::reduce(digests.begin(), digests.end(), 0UL, std::bit_xor());
}

std::int64_t draw_index(EventLoop& loop, std::size_t count) {
  return static_cast<std::int64_t>(loop.draw_uniform() * static_cast<double>(count));
}

}  // namespace

ReplicatedMap::ReplicatedMap(const ReplicationContext& context, const std::string& name, const Topic& topic,
                             Mediator& mediator, std::string_view repair_advice)
    : loop_(context.loop),
      rpc_(context.rpc),
      hosts_(context.hosts),
      etcd_(context.etcd),
      topic_(topic),
      mediator_(mediator),
      copy_(loop_, context.files, name, etcd_ != nullptr ? "" : repair_advice),
      compare_method_name_("replica.compare_" + name),
      read_method_name_("replica.read_" + name),
      follower_(loop_, context.rpc, hosts_, topic, std::bind_front(&ReplicatedMap::apply_batch, this)) {
  if (etcd_ == nullptr) {
    return;
  }
  for (const auto& [key, item] : std::views::join(copy_.get_shards())) {
    if (!item.is_published) {
      unpublished_keys_.insert(key);
    }
  }
  relay_.emplace(loop_, context.rpc, *etcd_, topic, std::bind_front(&ReplicatedMap::apply_entry, this));
  rpc_.register_method(CompareMethod{compare_method_name_.c_str()},
                       [this](std::pair<std::uint64_t, bool> request, const RpcContext& call) {
                         const auto [digest, offers_copy] = request;
                         const bool is_equal = digest == combine_digests(copy_.get_digests());
                         mediator_.handle_caller(call.caller);
                         if (offers_copy && !is_equal && transfer_count_ < max_transfer_count) {
                           loop_.spawn(copy_from_peer(call.caller, false));
                         }
                         return is_equal ? std::nullopt : std::optional(copy_.get_digests());
                       });
  rpc_.register_method(
      ReadShardMethod{read_method_name_.c_str()}, [this](const WithPayload<std::size_t>& request, const RpcContext&) {
        return ShardedMap::encode_shard(copy_.select_other_items(request.body, request.payload.view()));
      });
}

std::optional<std::string> ReplicatedMap::find_value(std::string_view key) const {
  const ShardedMap::Item* item = copy_.find_item(key);
  return item == nullptr ? std::nullopt : std::optional(item->value.get());
}

std::vector<std::string> ReplicatedMap::list_keys() const {
  std::vector<std::string> keys;
  std::ranges::copy(std::views::keys(std::views::join(copy_.get_shards())), std::back_inserter(keys));
  return keys;
}

std::optional<std::string> ReplicatedMap::try_join(const std::string& key, const std::optional<std::string>& current,
                                                   std::string_view received) {
  if (current == received) {
    return current;
  }
  try {
    // The shard files separate their fields by these characters.
    return key.find_first_of("\t\n") == std::string::npos ? mediator_.join_values(key, current, received)
                                                          : std::nullopt;
  } catch (const Json::exception& exception) {
    log_warning("etcd_value_ignored", {{"key", topic_.get_key(key)}, {"reason", exception.what()}});
    return std::nullopt;
  }
}

void ReplicatedMap::store_value(const std::string& key, const SharedText& value, bool is_published) {
  const bool is_changed = !contains(key) || copy_.find_item(key)->value != value;
  copy_.set_item(key, {value, is_published});
  if (is_published || !mediator_.should_publish(key)) {
    unpublished_keys_.erase(key);
  } else if (etcd_ != nullptr && unpublished_keys_.insert(key).second) {
    publication_needed_.notify_all();
  }
  if (is_changed) {
    mediator_.handle_change(key);
  }
}

void ReplicatedMap::mark_unpublished(const std::string& key) {
  if (const ShardedMap::Item* item = copy_.find_item(key)) {
    store_value(key, item->value, false);
  }
}

bool ReplicatedMap::merge_value(const std::string& key, std::string_view value) {
  const std::optional<std::string> current = find_value(key);
  const std::optional<std::string> joined = try_join(key, current, value);
  const bool is_changed = joined && joined != current;
  if (is_changed) {
    store_value(key, SharedText(*joined), false);
  }
  return is_changed;
}

void ReplicatedMap::erase_key(const std::string& key) {
  unpublished_keys_.erase(key);
  copy_.erase_item(key);
}

void ReplicatedMap::apply_entry(const EtcdEntry& entry) {
  const std::string key = entry.get_name();
  const std::optional<std::string> joined =
      entry.value.empty() ? std::nullopt : try_join(key, find_value(key), entry.value);
  if (!joined) {
    mark_unpublished(key);
    return;
  }
  // The value may have members of a later release, which a write-back would drop.
  const bool is_published = *joined == entry.value || joined == try_join(key, std::nullopt, entry.value);
  store_value(key, SharedText(*joined), is_published);
}

void ReplicatedMap::apply_batch(const ChangeBatch& batch) {
  mediator_.inspect_batch(batch);
  if (batch.is_reset) {
    std::ranges::for_each(list_keys(), std::bind_front(&ReplicatedMap::mark_unpublished, this));
  }
  std::ranges::for_each(batch.entries, std::bind_front(&ReplicatedMap::apply_entry, this));
  copy_.set_cursor(batch.cursor);
  is_catching_up_ = batch.has_more;
  if (!batch.entries.empty()) {
    changes_received_at_ = loop_.now();
  }
  if (!batch.has_more) {
    confirmed_at_ = std::max(confirmed_at_, batch.confirmed_at);
    publication_needed_.notify_all();
  }
}

Task<bool> ReplicatedMap::modify_value(std::string key, Planner plan) {
  if (etcd_ == nullptr) {
    const Subscription lock = co_await write_mutex_.acquire();
    const std::optional<Change> change = co_await plan();
    if (change) {
      co_await copy_.commit_item(key, {SharedText(change->value)}, [&] { merge_value(key, change->value); });
    }
    co_return change.has_value();
  }
  while (true) {
    KeyRevisions expected_revisions = co_await mediator_.prepare_write(key);
    const std::int64_t revision = co_await refresh_value(key);
    std::optional<Change> change = co_await plan();
    if (!change) {
      co_return false;
    }
    if (revision == 0 && contains(key)) {
      co_await mediator_.prepare_write_back(key);
    }
    expected_revisions.merge(change->expected_revisions);
    const Etcd::Write write{.key = topic_.get_key(key),
                            .value = std::move(change->value),
                            .expected_revision = revision,
                            .deleted_range = change->deleted_range,
                            .other_expected_revisions = std::move(expected_revisions)};
    if (co_await etcd_->write_key(write)) {
      apply_entry({write.key, write.value});
      co_return true;
    }
  }
}

std::optional<ReplicatedMap::Change> ReplicatedMap::plan_publication(
    const std::string& key, std::optional<Etcd::KeyRange> deleted_range) const {
  return unpublished_keys_.contains(key) ? std::optional(Change{*find_value(key), std::move(deleted_range)})
                                         : std::nullopt;
}

Task<> ReplicatedMap::publish_value(std::string key, std::optional<Etcd::KeyRange> deleted_range) {
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): modify_value() owns it while it runs.
  const auto plan = [&]() -> Task<std::optional<Change>> { co_return plan_publication(key, deleted_range); };
  if (co_await modify_value(key, plan)) {
    log_debug("value_published", {{"key", topic_.get_key(key)}});
  }
}

Task<std::int64_t> ReplicatedMap::refresh_value(std::string key) {
  if (etcd_ == nullptr) {
    co_return 0;
  }
  const EtcdEntry entry = co_await etcd_->read_key(topic_.get_key(key));
  // Mediator::join_values() must not get a part of a key that a client has chosen.
  if (entry.get_name() == key) {
    apply_entry(entry);
  }
  co_return entry.revision;
}

Task<> ReplicatedMap::refresh_prefix(std::string prefix) {
  for (Etcd::KeyRange range = Etcd::KeyRange::from_prefix(topic_.get_key(prefix)); etcd_ != nullptr;) {
    const Etcd::Page page = co_await etcd_->read_range(range, prefix_page_size);
    std::ranges::for_each(page.entries, std::bind_front(&ReplicatedMap::apply_entry, this));
    if (page.entries.size() < prefix_page_size) {
      break;
    }
    range.begin = page.entries.back().key + '\0';
  }
}

Task<> ReplicatedMap::follow_etcd() {
  co_await follower_.start(copy_.get_cursor());
  loop_.supervise(fmt::format("cluster.publish_{}", topic_.name), [this] { return publish_missing_values(); });
}

Task<> ReplicatedMap::publish_missing_values() {
  for (ExponentialBackoff backoff(500ms, 10s);;) {
    while (unpublished_keys_.empty() || is_catching_up_) {
      co_await publication_needed_.wait();
    }
    const double fleet_delay_s = to_seconds(publication_delay_per_host * std::ssize(hosts_.get_hosts()));
    co_await loop_.sleep_for(from_seconds(fleet_delay_s * loop_.draw_uniform()));
    std::vector<Future<>> writes;
    // Hosts that choose at random rarely choose the same keys, and no failing key blocks the others.
    const std::size_t round_count = (unpublished_keys_.size() + publications_per_round - 1) / publications_per_round;
    for (auto key = std::next(unpublished_keys_.begin(), draw_index(loop_, round_count) * publications_per_round);
         key != unpublished_keys_.end() && std::ssize(writes) < publications_per_round && !is_catching_up_; ++key) {
      writes.push_back(start_task(loop_, publish_value(*key)));
    }
    bool has_failed = false;
    for (const Future<>& write : writes) {
      try {
        co_await write.get();
      } catch (const Error& error) {
        log_debug("value_not_published", {{"topic", topic_.name}, {"reason", error.what()}});
        has_failed = true;
      }
    }
    has_publication_failed_ = has_failed;
    if (has_failed) {
      co_await backoff.wait(loop_);
    } else {
      backoff.reset();
    }
  }
}

Task<> ReplicatedMap::copy_shards(HostId peer, ShardedMap::Digests digests, std::stop_token stop) {
  ++transfer_count_;
  const ScopeExit on_exit([this] { --transfer_count_; });
  Subscription lock;
  for (std::size_t index = 0; index < ShardedMap::shard_count; ++index) {
    const auto is_needed = [&] { return digests[index] != 0 && digests[index] != copy_.get_digests()[index]; };
    if (is_needed() && !lock) {
      lock = co_await transfer_mutex_.acquire();
    }
    if (is_needed()) {
      const Bytes shard =
          co_await rpc_.call(peer, ReadShardMethod{read_method_name_.c_str()},
                             {index, copy_.encode_item_digests(index)}, {shard_timeout, stop, TrafficClass::bulk});
      for (const auto& [key, item] : ShardedMap::decode_shard(shard.view())) {
        merge_value(key, item.value.get());
      }
    }
  }
}

Task<> ReplicatedMap::copy_from_peer(HostId peer, bool offers_copy) {
  const TimePoint started_at = loop_.now();
  const auto reply = co_await hosts_.try_call(peer, CompareMethod{compare_method_name_.c_str()},
                                              {combine_digests(copy_.get_digests()), offers_copy}, {compare_timeout});
  if (!reply) {
    co_return;
  }
  try {
    if (const std::optional<ShardedMap::Digests>& digests = *reply) {
      const std::stop_source stop;
      const Subscription on_suspicion = hosts_.stop_when_unreachable(peer, stop);
      co_await copy_shards(peer, *digests, stop.get_token());
    }
    peer_confirmed_at_ = std::max(peer_confirmed_at_, started_at);
  } catch (const Error& error) {
    hosts_.report_call_error(peer, error);
    log_debug("peer_copy_failed", {{"host", peer}, {"topic", topic_.name}, {"reason", error.what()}});
  }
}

Task<> ReplicatedMap::copy_from_peers(std::size_t peer_count, bool offers_copy) {
  std::vector<HostId> candidates = hosts_.sample_peers(max_gossip_peer_count);
  std::vector<Future<>> copies;
  while (copies.size() < peer_count && !candidates.empty()) {
    const std::size_t index = draw_index(loop_, candidates.size());
    copies.push_back(start_task(loop_, copy_from_peer(candidates[index], offers_copy)));
    erase_unordered(candidates, index);
  }
  for (const Future<>& copy : copies) {
    co_await copy.get();
  }
}

void ReplicatedMap::start_gossip(std::function<bool()> is_etcd_current) {
  loop_.supervise(fmt::format("cluster.gossip_{}", topic_.name), [this, is_etcd_current = std::move(is_etcd_current)] {
    return gossip_periodically(is_etcd_current);
  });
}

Task<> ReplicatedMap::gossip_periodically(std::function<bool()> is_etcd_current) {
  std::size_t peer_count = gossip_peer_count;
  for (TimePoint last_round_at = loop_.now();;) {
    co_await loop_.sleep_for(topic_.probe_interval);
    // While the relay delivers changes, copies differ only by its delay, and comparing them would add to an overload.
    const bool is_receiving = loop_.now() < changes_received_at_ + max_delivery_gap;
    const bool is_due =
        loop_.now() >= last_round_at + verification_interval + (is_receiving ? max_verification_delay : Duration());
    if (transfer_count_ < max_transfer_count &&
        (is_due || (!is_receiving && !is_etcd_current()) || (has_publication_failed_ && !unpublished_keys_.empty()))) {
      peer_count = is_due || peer_confirmed_at_ >= last_round_at ? gossip_peer_count
                                                                 : std::min(2 * peer_count, max_gossip_peer_count);
      last_round_at = loop_.now();
      // A silent peer must not delay the next round.
      loop_.spawn(copy_from_peers(peer_count, true));
    }
  }
}

}  // namespace playhead
