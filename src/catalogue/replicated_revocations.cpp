#include "catalogue/replicated_revocations.hpp"

#include <numeric>
#include <ranges>

#include "cluster/call_group.hpp"
#include "cluster/membership/peer_selection.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<RevocationDelivery, NoMessage> store_revocations_method{"cluster.store_revocations"};
/// A revocation outlasts its viewing by this much, because the hosts' clocks differ.
constexpr std::int64_t expiry_margin_s = 3600;
constexpr Duration expiry_check_interval = 10min;
/// More than a shard's part of the 250,000 links that can be revoked at once. The lowest keys are deleted first, so
/// none of those is deleted, however far ahead the clock is.
constexpr std::size_t max_expired_count_per_shard = 4500;
constexpr Duration delivery_timeout = 1800ms;
/// How long the reply to a revocation that etcd has stored waits for a copy on a peer.
constexpr Duration published_delivery_timeout = 500ms;
constexpr Duration publication_timeout = 2s;
/// How long the reply then waits for this host's disk. A save that takes longer still completes.
constexpr Duration save_timeout = 5s;

/// Returns the lowest key that has not expired.
std::string get_first_live_key() {
  return Revocation::make_viewing_key(std::lround(get_unix_time_s()) - expiry_margin_s, "");
}

Revocation parse_revocation(std::string_view value) { return Json::parse(value).get<Revocation>(); }

prometheus::Gauge& get_revocation_gauge() {
  static auto& gauge = get_gauge("playhead_revocations", "Revoked members and links that this host knows.");
  return gauge;
}

}  // namespace

ReplicatedRevocations::ReplicatedRevocations(const ReplicationContext& context, EtcdMembership* membership)
    : loop_(context.loop),
      rpc_(context.rpc),
      hosts_(context.hosts),
      map_(context, revocation_map_name, revocation_topic, *this, "revoke the members and links again") {
  if (membership != nullptr) {
    gate_.emplace(context, *membership, map_);
    rpc_.register_method(store_revocations_method, [this](RevocationDelivery delivery, const RpcContext&) {
      return store_delivery(std::move(delivery));
    });
  }
  trim_shards();
}

const Revocation* ReplicatedRevocations::find_revocation(const std::string& key) const {
  if (!map_.contains(key)) {
    return nullptr;
  }
  const auto [parsed, is_new] = parsed_revocations_.try_emplace(key);
  if (is_new) {
    parsed->second = parse_revocation(*map_.find_value(key));
  }
  return &parsed->second;
}

std::vector<Revocation> ReplicatedRevocations::list_member_revocations() const {
  std::vector<Revocation> members;
  for (const ShardedMap::Shard& shard : map_.get_copy().get_shards()) {
    for (auto item = shard.lower_bound(Revocation::make_member_key("")); item != shard.end(); ++item) {
      members.push_back(parse_revocation(item->second.value.get()));
    }
  }
  return members;
}

std::vector<Revocation> ReplicatedRevocations::list_revocations(const std::string& after, std::size_t count) const {
  std::map<std::string_view, SharedText> values;
  for (const ShardedMap::Shard& shard : map_.get_copy().get_shards()) {
    for (auto item = shard.upper_bound(after);
         item != shard.end() && (values.size() < count || item->first < values.rbegin()->first); ++item) {
      values.emplace(item->first, item->second.value);
      if (values.size() > count) {
        values.erase(std::prev(values.end()));
      }
    }
  }
  std::vector<Revocation> revocations;
  revocations.reserve(values.size());
  for (const auto& [key, value] : values) {
    revocations.push_back(parse_revocation(value.get()));
  }
  return revocations;
}

std::size_t ReplicatedRevocations::count_revocations() const {
  const auto& shards = map_.get_copy().get_shards();
  return std::transform_reduce(shards.begin(), shards.end(), 0UL, std::plus(), std::ranges::size) -
         std::reduce(expired_counts_.begin(), expired_counts_.end());
}

std::size_t ReplicatedRevocations::count_token_uses() const {
  const auto is_use = [](const auto& item) { return item.first.ends_with(Revocation::token_use_suffix); };
  std::size_t count = 0;
  for (const ShardedMap::Shard& shard : map_.get_copy().get_shards()) {
    count += std::count_if(shard.lower_bound(get_first_live_key()), shard.end(), is_use);
  }
  return count;
}

Task<> ReplicatedRevocations::wait_until_current() {
  if (gate_) {
    co_await gate_->wait_until_current();
  }
}

std::optional<std::string> ReplicatedRevocations::join_values(const std::string& key,
                                                              const std::optional<std::string>& current,
                                                              std::string_view received) {
  const Revocation revocation = parse_revocation(received);
  const std::size_t shard_index = ShardedMap::get_shard_index(key);
  const bool is_trimmed = expired_counts_[shard_index] >= max_expired_count_per_shard &&
                          key < map_.get_copy().get_shards()[shard_index].begin()->first;
  if (revocation.key != key || is_trimmed) {
    return std::nullopt;
  }
  const Revocation known = current ? parse_revocation(*current) : revocation;
  return dump_json(std::ranges::max(
      revocation, known, {}, [](const Revocation& ranked) { return std::tie(ranked.revoked_at_s, ranked.member); }));
}

void ReplicatedRevocations::handle_change(const std::string& key) {
  if (const auto parsed = parsed_revocations_.find(key); parsed != parsed_revocations_.end()) {
    parsed->second = parse_revocation(*map_.find_value(key));
  }
  map_.get_copy().save_item_soon(key);
  if (!should_publish(key)) {
    trim_shard(ShardedMap::get_shard_index(key));
  }
  get_revocation_gauge().Set(static_cast<double>(count_revocations()));
}

bool ReplicatedRevocations::should_publish(const std::string& key) const { return key >= get_first_live_key(); }

void ReplicatedRevocations::trim_shard(std::size_t shard_index) {
  const ShardedMap::Shard& shard = map_.get_copy().get_shards()[shard_index];
  std::size_t& expired_count = expired_counts_[shard_index];
  for (expired_count = std::distance(shard.begin(), shard.lower_bound(get_first_live_key()));
       expired_count > max_expired_count_per_shard; --expired_count) {
    const std::string key = shard.begin()->first;
    parsed_revocations_.erase(key);
    map_.erase_key(key);
  }
}

void ReplicatedRevocations::trim_shards() {
  for (std::size_t shard_index = 0; shard_index < ShardedMap::shard_count; ++shard_index) {
    trim_shard(shard_index);
  }
  get_revocation_gauge().Set(static_cast<double>(count_revocations()));
  expiry_timer_ = loop_.schedule(loop_.now() + expiry_check_interval, [this] { trim_shards(); });
}

Task<bool> ReplicatedRevocations::add_revocation(Revocation revocation) {
  map_.merge_value(revocation.key, dump_json(revocation));
  const Future<> saved = start_task(loop_, map_.get_copy().save_item(revocation.key));
  if (!gate_) {
    co_await saved.get();
    co_return true;
  }
  bool is_published = false;
  try {
    const Etcd::KeyRange expired_range{revocation_topic.get_key(""), revocation_topic.get_key(get_first_live_key())};
    co_await start_task(loop_, map_.publish_value(revocation.key, expired_range))
        .get(loop_.now() + publication_timeout);
    is_published = true;
  } catch (const Error& error) {
    log_warning("revocation_not_published", {{"reason", error.what()}});
  }
  // Also after a publication, because etcd and this host may both fail before a watch has delivered it.
  const bool is_delivered = co_await deliver_to_peers({{revocation}, is_published});
  try {
    co_await saved.get(loop_.now() + save_timeout);
  } catch (const std::exception&) {
    if (!is_published) {
      throw;
    }
  }
  if (!is_published && !is_delivered && !gate_->is_alone()) {
    throw Error(ErrorCode::no_quorum,
                "only this host has the revocation, because neither etcd nor another host has stored it; repeat the "
                "request at another host");
  }
  co_return is_published;
}

Task<bool> ReplicatedRevocations::deliver_to_peers(RevocationDelivery delivery) {
  const CallGroup<NoMessage> calls(loop_);
  for (const HostId& peer : select_peers_and_substitutes(hosts_)) {
    calls.add_call(peer, rpc_.call(peer, store_revocations_method, delivery, {delivery_timeout}));
  }
  co_await calls.wait_until([&] { return delivery.is_published && !calls.get_replies().empty(); },
                            loop_.now() + (delivery.is_published ? published_delivery_timeout : delivery_timeout));
  co_return !calls.get_replies().empty();
}

Task<NoMessage> ReplicatedRevocations::store_delivery(RevocationDelivery delivery) {
  RevocationDelivery news;
  std::map<std::size_t, std::string> keys_by_shard;
  for (const Revocation& revocation : delivery.revocations) {
    if (map_.merge_value(revocation.key, dump_json(revocation))) {
      news.revocations.push_back(revocation);
    }
    keys_by_shard[ShardedMap::get_shard_index(revocation.key)] = revocation.key;
  }
  if (!delivery.is_published && !news.revocations.empty()) {
    start_task(loop_, deliver_to_peers(std::move(news)));
  }
  for (const std::string& key : std::views::values(keys_by_shard)) {
    co_await map_.get_copy().save_item(key);
  }
  co_return NoMessage();
}

}  // namespace playhead
