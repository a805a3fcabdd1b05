#pragma once

#include "cluster/call_group.hpp"
#include "cluster/membership/host_directory.hpp"
#include "members/replica_set.hpp"

// The calls between the hosts of members' state. Each payload is a result of encode_fields(). A callee first learns the
// `set` of the request, and replies with its own if that differs.
namespace playhead {

struct ShardRequest {
  int shard = 0;
  ReplicaSet set;
  /// For a read: the beginning of the keys.
  std::string prefix;
  /// For a write: the payload goes to the shard's file, and not to the journal.
  bool is_whole_shard = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardRequest, shard, set, prefix, is_whole_shard)

struct ShardReply {
  /// The callee is a replica of the request's set, and has not sealed it.
  bool is_served = false;
  std::optional<ReplicaSet> other_set;
  /// The callee has joined all other replicas' copies since it started, so its disk is no old one.
  bool is_caught_up = false;
  bool is_retiring = false;
  /// For a write: see MemberShards::join_text().
  Timestamp latest = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardReply, is_served, other_set, is_caught_up, is_retiring, latest)

using ShardMethod = RpcMethod<WithPayload<ShardRequest>, WithPayload<ShardReply>>;
inline constexpr ShardMethod read_replica_method{"members.read_replica"};
/// Replies when the fields are durable.
inline constexpr ShardMethod write_replica_method{"members.write_replica"};

/// Without `ballot` it only asks, with it it is Paxos's prepare, and with `successor` too its accept.
struct VoteRequest {
  int group = 0;
  ReplicaSet set;
  std::optional<Ballot> ballot;
  std::optional<ReplicaSet> successor;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoteRequest, group, set, ballot, successor)

struct Vote {
  DiskId disk_id = lost_disk_id;
  GroupState state;
  /// The callee has a shard of the group.
  bool has_data = false;
  bool is_draining = false;
  /// If the fleet has run the previous release, the number of hosts that may have its shards; otherwise 0.
  std::size_t previous_host_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Vote, disk_id, state, has_data, is_draining, previous_host_count)

/// Replies with one vote for each request, once they are durable.
inline constexpr RpcMethod<std::vector<VoteRequest>, std::vector<Vote>> vote_method{"members.vote"};

struct GroupCopyRequest {
  int group = 0;
  ReplicaSet set;
  DiskId target_disk_id = lost_disk_id;
  std::vector<Replica> sources;
  std::size_t required_source_count = 0;
  /// The callee keeps the shards for the successor of `set`. Otherwise it must be a replica that serves `set`.
  bool is_for_successor = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupCopyRequest, group, set, target_disk_id, sources, required_source_count,
                                   is_for_successor)

/// Has the callee join the sources' copies of the group into its own. Replies whether they are durable.
inline constexpr RpcMethod<GroupCopyRequest, bool> copy_group_method{"members.copy_group"};

/// By shard, the checksum of its text.
using ShardDigests = std::map<int, std::uint64_t>;

struct GroupDigests {
  DiskId disk_id = lost_disk_id;
  GroupState state;
  ShardDigests digests;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupDigests, disk_id, state, digests)

/// Takes a group and its set.
inline constexpr RpcMethod<std::pair<int, ReplicaSet>, GroupDigests> list_digests_method{"members.list_digests"};
/// Takes a shard. The reply's body is the disk that its text is from.
inline constexpr RpcMethod<int, WithPayload<DiskId>> fetch_shard_method{"members.fetch_shard"};

inline RpcCallOptions get_member_call_options(bool is_whole_shard) {
  return is_whole_shard ? RpcCallOptions{.timeout = 20s, .traffic = TrafficClass::bulk} : RpcCallOptions{3s};
}

/// Returns the replies of those `calls` that have succeeded.
template <typename Reply>
std::map<HostId, Reply> list_replies(const CallGroup<std::optional<Reply>>& calls) {
  std::map<HostId, Reply> replies;
  for (const auto& [host, reply] : calls.get_replies()) {
    if (reply) {
      replies.emplace(host, *reply);
    }
  }
  return replies;
}

/// Calls all `targets`, and returns the replies once they are sufficient or every call has ended. `is_sufficient` also
/// gets the hosts whose calls have not.
template <typename Request, typename Reply>
Task<std::map<HostId, Reply>> call_hosts(
    EventLoop& loop, HostDirectory& hosts, std::vector<HostId> targets, RpcMethod<Request, Reply> method,
    Request request, RpcCallOptions options,
    std::type_identity_t<std::function<bool(const std::map<HostId, Reply>&, const std::set<HostId>&)>> is_sufficient =
        {}) {
  const CallGroup<std::optional<Reply>> calls(loop);
  for (const HostId& host : targets) {
    calls.add_call(host, hosts.try_call(host, method, request, options));
  }
  co_await calls.wait_until(
      [&] { return is_sufficient && is_sufficient(list_replies(calls), calls.get_pending_hosts()); });
  co_return list_replies(calls);
}

}  // namespace playhead
