#include "members/previous_release/previous_repair.hpp"

#include <ranges>

#include "members/previous_release/member_hosts.hpp"
#include "members/previous_release/previous_protocol.hpp"

namespace playhead {
namespace {

constexpr Duration previous_check_interval = 2s;
constexpr Duration previous_comparison_interval = 1min;
constexpr Duration call_timeout = 20s;
constexpr std::size_t batch_size = 64;
constexpr std::size_t handed_over_copy_count = 2;

}  // namespace

PreviousRepair::PreviousRepair(EventLoop& loop, HostDirectory& hosts, MemberShards& shards,
                               std::function<bool(int shard)> is_in_use)
    : loop_(loop),
      hosts_(hosts),
      shards_(shards),
      is_in_use_(std::move(is_in_use)),
      fleet_changes_(hosts.subscribe([this] { needs_repair_ = true; })) {
  loop.supervise("members.repair_shards", [this] { return repair_periodically(); });
}

Task<std::int64_t> PreviousRepair::hand_over_shards() {
  std::map<int, Replicas> replicas;
  for (const int shard : co_await list_shards()) {
    replicas[shard] = find_replicas(shard, handed_over_copy_count);
  }
  // A fleet whose hosts all stop keeps its copies where they are.
  std::erase_if(replicas, [](const auto& entry) { return entry.second.empty(); });
  const std::map<int, std::uint64_t> sent = co_await send_shards(replicas, TrafficClass::bulk);
  co_return std::ssize(replicas) - std::ssize(sent);
}

PreviousRepair::Replicas PreviousRepair::find_replicas(int shard, std::size_t count) const {
  Replicas replicas;
  for (const HostId& host : rank_reachable_member_hosts(hosts_, shard, count)) {
    if (!hosts_.get_hosts().at(host).is_draining) {
      replicas[host] = hosts_.is_local(host) ? 0 : hosts_.get_incarnation(host);
    }
  }
  return replicas;
}

Task<std::set<int>> PreviousRepair::list_shards() {
  std::set<int> shards = co_await shards_.list_shards();
  std::erase_if(shards, std::not_fn(is_in_use_));
  co_return shards;
}

Task<> PreviousRepair::repair_periodically() {
  for (TimePoint comparison_time = loop_.now() + previous_comparison_interval;;) {
    co_await loop_.sleep_for(previous_check_interval);
    if (loop_.now() >= comparison_time) {
      comparison_time = loop_.now() + previous_comparison_interval;
      repaired_.clear();
      needs_repair_ = true;
    }
    if (!std::exchange(needs_repair_, false) || hosts_.get_local_host().is_draining) {
      continue;
    }
    std::map<int, Replicas> replicas;
    for (const int shard : co_await list_shards()) {
      if (Replicas current = find_replicas(shard, member_replica_count); current != repaired_[shard]) {
        replicas[shard] = std::move(current);
      }
    }
    for (const auto& [shard, digest] : co_await send_shards(replicas, TrafficClass::background)) {
      repaired_[shard] = replicas.at(shard);
    }
  }
}

Task<std::map<int, std::uint64_t>> PreviousRepair::send_shards(const std::map<int, Replicas>& replicas,
                                                               TrafficClass traffic) {
  std::map<int, std::uint64_t> digests;
  std::map<HostId, std::vector<std::map<int, std::uint64_t>>> batches;
  for (const auto& [shard, hosts] : replicas) {
    try {
      const std::uint64_t digest = co_await shards_.compute_digest(shard);
      digests[shard] = digest;
    } catch (const std::runtime_error& exception) {
      log_warning("member_shard_not_read", {{"shard", shard}, {"reason", exception.what()}});
      continue;
    }
    for (const HostId& host : std::views::keys(hosts)) {
      auto& host_batches = batches[host];
      if (host_batches.empty() || host_batches.back().size() == batch_size) {
        host_batches.emplace_back();
      }
      host_batches.back().emplace(shard, digests.at(shard));
    }
  }
  batches.erase(hosts_.get_local_host().id);
  for (const auto& [host, host_batches] : batches) {
    for (const auto& batch : host_batches) {
      for (const int shard : co_await send_batch(host, batch, traffic)) {
        digests.erase(shard);
      }
    }
  }
  co_return digests;
}

Task<std::vector<int>> PreviousRepair::send_batch(HostId host, std::map<int, std::uint64_t> digests,
                                                  TrafficClass traffic) {
  const auto differing = co_await hosts_.try_call(host, compare_shards_method, digests, {call_timeout});
  if (!differing) {
    const auto shards = std::views::keys(digests);
    co_return std::vector(shards.begin(), shards.end());
  }
  std::vector<int> unsent;
  for (const int shard : *differing) {
    const MemberShards::Content content = co_await shards_.read_fields(shard, "");
    const WithPayload<FieldUpdate> update{{shard, content.is_established}, content.text};
    if (!co_await hosts_.try_call(host, join_fields_method, update, {.timeout = call_timeout, .traffic = traffic})) {
      unsent.push_back(shard);
    }
  }
  co_return unsent;
}

}  // namespace playhead
