#include "members/member_repair.hpp"

namespace playhead {
namespace {

constexpr Duration check_interval = 1s;
constexpr Duration retry_interval = 5s;
constexpr Duration comparison_interval = 1min;

}  // namespace

MemberRepair::MemberRepair(const MemberContext& context, MemberShards& shards, GroupMover& mover)
    : context_(context), shards_(shards), mover_(mover) {
  context.loop.supervise("members.repair_groups", [this] { return repair_periodically(); });
}

MemberRepair::Situation MemberRepair::get_situation(int group) const {
  std::map<HostId, std::int64_t> incarnations;
  for (const Replica& peer : list_reachable_peers(group)) {
    incarnations[peer.host] = context_.hosts.get_incarnation(peer.host);
  }
  return {context_.table.get_set(group).nonce, context_.table.get_disk_id(), incarnations};
}

std::vector<Replica> MemberRepair::list_reachable_peers(int group) const {
  std::vector<Replica> peers = context_.table.get_set(group).replicas;
  std::erase_if(peers, [this](const Replica& replica) {
    return context_.hosts.is_local(replica.host) || !context_.hosts.is_reachable(replica.host);
  });
  return peers;
}

Task<bool> MemberRepair::push_to_replica(int group, ReplicaSet set, Replica target) {
  const Replica source{context_.hosts.get_local_host().id, context_.table.get_disk_id()};
  return context_.replica.request_copy(
      std::move(target), {.group = group, .set = std::move(set), .sources = {source}, .required_source_count = 1});
}

Task<std::size_t> MemberRepair::push_group(int group) {
  const ReplicaSet set = context_.table.get_set(group);
  std::size_t copy_count = 0;
  for (const Replica& peer : list_reachable_peers(group)) {
    copy_count += co_await push_to_replica(group, set, peer) ? 1 : 0;
  }
  co_return copy_count;
}

Task<> MemberRepair::repair_periodically() {
  EventLoop& loop = context_.loop;
  while (true) {
    co_await loop.sleep_for(check_interval);
    for (int group = 0; group < context_.table.get_group_count(); ++group) {
      Repair& repair = repairs_[group];
      const Situation situation = get_situation(group);
      if (context_.table.get_set(group).epoch == 0 ||
          (situation == repair.situation && loop.now() < repair.next_time)) {
        continue;
      }
      const bool has_changed = std::exchange(repair.situation, situation) != situation;
      repair.next_time = loop.now() + retry_interval;
      try {
        const bool has_data = !(co_await shards_.list_shards(context_.table.get_shard_range(group))).empty();
        bool is_done = true;
        if (!context_.table.is_replica(group)) {
          is_done = !has_data || co_await hand_over_group(group);
        } else if (has_data || has_changed || repair.has_failed) {
          is_done = co_await synchronize_group(group);
        }
        repair.has_failed = !is_done;
        repair.next_time = loop.now() + (is_done ? comparison_interval : retry_interval);
      } catch (const std::runtime_error& exception) {
        repair.has_failed = true;
        log_warning("member_group_not_repaired", {{"group", group}, {"reason", exception.what()}});
      }
    }
  }
}

Task<bool> MemberRepair::synchronize_group(int group) {
  handed_over_groups_.erase(group);
  const ReplicaSet set = context_.table.get_set(group);
  const std::vector<Replica> peers = list_reachable_peers(group);
  std::size_t pulled_count = 0;
  bool has_pushed = true;
  for (const Replica& peer : peers) {
    const std::optional<GroupDigests> listed = co_await context_.replica.pull_group(group, peer);
    if (!listed || context_.table.get_set(group) != set) {
      continue;
    }
    if (listed->disk_id != peer.disk_id || listed->state.accepted) {
      mover_.request_move(group);
      continue;
    }
    ++pulled_count;
    if (co_await context_.replica.compute_digests(group) != listed->digests) {
      has_pushed = co_await push_to_replica(group, set, peer) && has_pushed;
    }
  }
  if (pulled_count + 1 == set.replicas.size()) {
    context_.replica.mark_caught_up(group);
  }
  co_return pulled_count == peers.size() && has_pushed;
}

Task<bool> MemberRepair::hand_over_group(int group) {
  const ReplicaSet set = context_.table.get_set(group);
  const ShardDigests digests = co_await context_.replica.compute_digests(group);
  const std::size_t copy_count = co_await push_group(group);
  const auto is_unchanged = [&] { return context_.table.get_set(group) == set && !context_.table.is_replica(group); };
  if (is_unchanged() && copy_count >= set.get_write_quorum()) {
    handed_over_groups_.insert(group);
  }
  if (copy_count == set.replicas.size()) {
    const std::function<bool()> is_unneeded = [&] {
      return is_unchanged() && !context_.table.get_state(group).is_reserved;
    };
    for (const auto& [shard, digest] : digests) {
      co_await shards_.remove_shard(shard, digest, is_unneeded);
    }
  }
  co_return copy_count == list_reachable_peers(group).size();
}

}  // namespace playhead
