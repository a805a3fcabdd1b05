#pragma once

#include "members/group_table.hpp"
#include "members/member_shards.hpp"
#include "members/vote_batcher.hpp"

namespace playhead {

/// Serves the calls of member_protocol.hpp from this host's table and shards. Each handler checks the table after its
/// work on the shards, so no write is confirmed that a seal's copy lacks, and no read comes from a damaged disk.
class MemberReplica {
 public:
  MemberReplica(Rpc& rpc, HostDirectory& hosts, GroupTable& table, MemberShards& shards);

  /// Joins the copy that `source` has of the group into this host's, and returns the source's state from before. If
  /// that names another disk, it has joined nothing. Returns nullopt if a call fails.
  Task<std::optional<GroupDigests>> pull_group(int group, Replica source, std::stop_token stop = {});
  /// Returns whether `target` has done what `request` asks. It fills in `target_disk_id`.
  Task<bool> request_copy(Replica target, GroupCopyRequest request);
  /// Returns the votes of those `hosts` that answer.
  Task<std::map<HostId, Vote>> request_votes(std::vector<HostId> hosts, VoteRequest request);
  Task<ShardDigests> compute_digests(int group);
  /// See ShardReply::is_caught_up.
  void mark_caught_up(int group) { caught_up_groups_.insert(group); }

 private:
  ShardReply make_reply(const ShardRequest& request) const;
  Task<WithPayload<ShardReply>> serve_read(ShardRequest request);
  Task<WithPayload<ShardReply>> serve_write(WithPayload<ShardRequest> request);
  Task<std::vector<Vote>> serve_votes(std::vector<VoteRequest> requests);
  Task<bool> serve_copy(GroupCopyRequest request, std::stop_token stop);
  Task<GroupDigests> serve_digests(int group, ReplicaSet set);
  Task<WithPayload<DiskId>> serve_fetch(int shard);

  EventLoop& loop_;
  HostDirectory& hosts_;
  GroupTable& table_;
  MemberShards& shards_;
  VoteBatcher vote_batcher_{loop_, hosts_};
  std::set<int> caught_up_groups_;
};

}  // namespace playhead
