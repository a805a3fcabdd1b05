#pragma once

#include "members/group_move.hpp"
#include "members/previous_release/previous_store.hpp"

namespace playhead {

/// Reads and writes shards at quorums of their replica sets, so a read fails or includes every write that was confirmed
/// before it began. It waits a few seconds for a move. Both methods throw ErrorCode::no_quorum.
class MemberQuorum {
 public:
  MemberQuorum(Rpc& rpc, const MemberContext& context, MemberShards& shards);

  /// Returns the replicas' lines whose keys begin with `prefix`.
  Task<std::vector<Bytes>> read_texts(int shard, std::string prefix);
  /// Like MemberShards::join_text().
  Task<Timestamp> write_text(int shard, Bytes text, bool is_whole_shard);

  PreviousStore& get_previous_store() { return previous_; }

 private:
  using Replies = std::map<HostId, WithPayload<ShardReply>>;

  /// Returns the replies of a quorum, or nullopt if the shard is where the previous release has put it.
  Task<std::optional<Replies>> call_quorum(WithPayload<ShardRequest> request, bool is_write);
  Task<Replies> call_replicas(WithPayload<ShardRequest> request, bool is_write);
  bool is_quorum(const ReplicaSet& set, const Replies& replies, bool is_write) const;
  /// Returns whether a write should wait for the group to get further replicas or sites.
  bool should_await_growth(int group, bool is_overdue) const;
  bool uses_previous_placement(int shard) const;
  Task<> refresh_set(int group);

  MemberContext context_;
  PreviousStore previous_;
  TimePoint last_join_time_ = context_.loop.now();
  Subscription host_changes_;
};

}  // namespace playhead
