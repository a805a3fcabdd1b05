#include "members/member_quorum.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"

namespace playhead {
namespace {

constexpr Duration move_timeout = 5s;
constexpr std::size_t sampled_peer_count = 2;

Error make_refusal(const HostDirectory& hosts) {
  std::string message = "too few of the hosts that store the member's state answer";
  if (!hosts.get_lost_hosts().empty()) {
    message +=
        "; an operator must start each lost host or, even if it is replaced, run `playhead status --forget HOST`";
  }
  return {ErrorCode::no_quorum, message};
}

}  // namespace

MemberQuorum::MemberQuorum(Rpc& rpc, const MemberContext& context, MemberShards& shards)
    : context_(context),
      previous_(rpc, context.hosts, shards,
                {std::bind_front(&MemberQuorum::uses_previous_placement, this),
                 std::bind_front(&MemberQuorum::read_texts, this), std::bind_front(&MemberQuorum::write_text, this)}),
      host_changes_(context.hosts.subscribe_hosts(
          [this](const std::set<HostId>& /*hosts*/) { last_join_time_ = context_.loop.now(); })) {}

Task<std::vector<Bytes>> MemberQuorum::read_texts(int shard, std::string prefix) {
  const WithPayload<ShardRequest> request{{.shard = shard, .prefix = prefix, .is_whole_shard = prefix.empty()}};
  std::optional<Replies> replies;
  while (!(replies = co_await call_quorum(request, false))) {
    if (std::optional<std::vector<Bytes>> texts = co_await previous_.read_texts(shard, prefix)) {
      co_return std::move(*texts);
    }
  }
  std::vector<Bytes> texts;
  for (const WithPayload<ShardReply>& reply : std::views::values(*replies)) {
    texts.push_back(reply.payload);
  }
  co_return texts;
}

Task<Timestamp> MemberQuorum::write_text(int shard, Bytes text, bool is_whole_shard) {
  const WithPayload<ShardRequest> request{{.shard = shard, .is_whole_shard = is_whole_shard}, text};
  std::optional<Replies> replies;
  while (!(replies = co_await call_quorum(request, true))) {
    if (const std::optional<Timestamp> latest = co_await previous_.write_text(shard, text, is_whole_shard)) {
      co_return *latest;
    }
  }
  Timestamp latest = 0;
  for (const WithPayload<ShardReply>& reply : std::views::values(*replies)) {
    latest = std::max(latest, reply.body.latest);
  }
  co_return latest;
}

Task<std::optional<MemberQuorum::Replies>> MemberQuorum::call_quorum(WithPayload<ShardRequest> request, bool is_write) {
  EventLoop& loop = context_.loop;
  GroupTable& table = context_.table;
  const int group = table.get_group(request.body.shard);
  const TimePoint deadline = loop.now() + move_timeout;
  if (!table.has_copied_from_peer()) {
    co_await refresh_set(group);
  }
  for (ExponentialBackoff backoff(20ms, 300ms);;) {
    if (uses_previous_placement(request.body.shard)) {
      co_return std::nullopt;
    }
    const ReplicaSet set = request.body.set = table.get_set(group);
    const bool is_overdue = loop.now() >= deadline;
    bool may_succeed_soon = set.epoch == 0 || (is_write && should_await_growth(group, is_overdue));
    if (!may_succeed_soon) {
      const Replies replies = co_await call_replicas(request, is_write);
      if (is_quorum(set, replies, is_write)) {
        co_return replies;
      }
      // A host that refuses has sealed the set, or has a new disk. One whose call has failed may soon be suspected.
      may_succeed_soon = std::ranges::any_of(set.replicas, [&](const Replica& replica) {
        const auto reply = replies.find(replica.host);
        return reply == replies.end() ? context_.hosts.is_reachable(replica.host) : !reply->second.body.is_served;
      });
    }
    if (table.get_set(group) == set) {
      co_await refresh_set(group);
    }
    if (table.get_set(group) == set) {
      if (!may_succeed_soon || is_overdue) {
        throw make_refusal(context_.hosts);
      }
      co_await backoff.wait(loop);
    }
  }
}

Task<MemberQuorum::Replies> MemberQuorum::call_replicas(WithPayload<ShardRequest> request, bool is_write) {
  HostDirectory& hosts = context_.hosts;
  const ReplicaSet& set = request.body.set;
  const auto is_registered = [&hosts](const Replica& replica) { return hosts.get_hosts().contains(replica.host); };
  // A host without a lease may only be cut off from etcd.
  const bool needs_unregistered = std::cmp_less(std::ranges::count_if(set.replicas, is_registered),
                                                is_write ? set.get_write_quorum() : set.get_read_quorum());
  std::vector<HostId> targets;
  for (const Replica& replica : set.replicas) {
    if (needs_unregistered || is_registered(replica)) {
      targets.push_back(replica.host);
    }
  }
  const auto is_sufficient = [&](Replies replies, const std::set<HostId>& pending_hosts) {
    // A replica with an old disk lacks writes that it has confirmed, which the remaining replica may have.
    if (std::ranges::any_of(pending_hosts, std::bind_front(&HostDirectory::is_reachable, &hosts))) {
      std::erase_if(replies, [](const auto& entry) { return !entry.second.body.is_caught_up; });
    }
    return is_quorum(set, replies, is_write);
  };
  const Replies replies =
      co_await call_hosts(context_.loop, hosts, targets, is_write ? write_replica_method : read_replica_method, request,
                          get_member_call_options(request.body.is_whole_shard), is_sufficient);
  for (const WithPayload<ShardReply>& reply : std::views::values(replies)) {
    if (reply.body.other_set) {
      context_.table.learn_set(context_.table.get_group(request.body.shard), *reply.body.other_set);
    }
  }
  co_return replies;
}

bool MemberQuorum::is_quorum(const ReplicaSet& set, const Replies& replies, bool is_write) const {
  std::vector<Replica> served;
  std::vector<Replica> available;
  bool has_staying_reply = false;
  bool has_staying_replica = false;
  for (const Replica& replica : set.replicas) {
    const auto reply = replies.find(replica.host);
    const bool is_served = reply != replies.end() && reply->second.body.is_served;
    if (reply != replies.end() && reply->second.body.other_set) {
      return false;
    }
    if (is_served) {
      served.push_back(replica);
    }
    if (is_served || context_.hosts.is_reachable(replica.host)) {
      available.push_back(replica);
    }
    const bool is_staying = reply == replies.end() || !reply->second.body.is_retiring;
    has_staying_reply = has_staying_reply || (is_served && is_staying);
    has_staying_replica = has_staying_replica || is_staying;
  }
  // A move that was in progress can give a replica to a host that has just completed its retirement. That host counts
  // as lost once its lease has ended, so the others may have moved the group without it.
  if (has_staying_replica && !has_staying_reply) {
    return false;
  }
  return is_write
             ? served.size() >= set.get_write_quorum() && count_sites(served) >= std::min(count_sites(available), 2UL)
             : served.size() >= set.get_read_quorum();
}

bool MemberQuorum::should_await_growth(int group, bool is_overdue) const {
  const std::vector<Replica>& replicas = context_.table.get_set(group).replicas;
  const std::size_t site_count = count_sites(replicas);
  if (site_count == member_replica_count ||
      (replicas.size() == member_replica_count && !context_.hosts.are_labels_applied())) {
    return false;
  }
  const std::vector<Replica> planned = context_.planner.estimate_replicas(group);
  const bool is_recent = !is_overdue && context_.loop.now() < last_join_time_ + move_timeout;
  // A second host and a second site are promised. A third is only worth the wait while its move is likely to succeed.
  const std::size_t awaited_count = is_recent ? member_replica_count : 2;
  return replicas.size() < std::min(planned.size(), awaited_count) ||
         site_count < std::min(count_sites(planned), awaited_count);
}

bool MemberQuorum::uses_previous_placement(int shard) const {
  return context_.table.uses_previous_placement(context_.table.get_group(shard));
}

Task<> MemberQuorum::refresh_set(int group) {
  std::vector<HostId> peers = context_.table.rank_hosts(group, member_replica_count);
  std::ranges::move(context_.hosts.sample_peers(sampled_peer_count), std::back_inserter(peers));
  return context_.table.copy_from_peers(std::move(peers));
}

}  // namespace playhead
