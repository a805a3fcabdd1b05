#include "members/member_replica.hpp"

namespace playhead {
namespace {

constexpr Duration digest_timeout = 10s;
constexpr Duration copy_timeout = 15s;
constexpr int max_copy_call_count = 20;

}  // namespace

MemberReplica::MemberReplica(Rpc& rpc, HostDirectory& hosts, GroupTable& table, MemberShards& shards)
    : loop_(rpc.get_loop()), hosts_(hosts), table_(table), shards_(shards) {
  rpc.register_method(read_replica_method, [this](WithPayload<ShardRequest> request, const RpcContext&) {
    return serve_read(std::move(request.body));
  });
  rpc.register_method(write_replica_method, [this](WithPayload<ShardRequest> request, const RpcContext&) {
    return serve_write(std::move(request));
  });
  rpc.register_method(vote_method, [this](std::vector<VoteRequest> requests, const RpcContext&) {
    return serve_votes(std::move(requests));
  });
  rpc.register_method(copy_group_method, [this](GroupCopyRequest request, const RpcContext& call) {
    return serve_copy(std::move(request), call.stop);
  });
  rpc.register_method(list_digests_method, [this](std::pair<int, ReplicaSet> request, const RpcContext&) {
    return serve_digests(request.first, std::move(request.second));
  });
  rpc.register_method(fetch_shard_method, [this](int shard, const RpcContext&) { return serve_fetch(shard); });
}

Task<std::optional<GroupDigests>> MemberReplica::pull_group(int group, Replica source, std::stop_token stop) {
  const std::pair request(group, table_.get_set(group));
  const std::optional<GroupDigests> listed =
      co_await hosts_.try_call(source.host, list_digests_method, request, {digest_timeout});
  if (!listed) {
    co_return std::nullopt;
  }
  table_.learn_set(group, listed->state.set);
  if (listed->disk_id != source.disk_id) {
    co_return listed;
  }
  for (const auto& [shard, digest] : listed->digests) {
    if (stop.stop_requested()) {
      co_return std::nullopt;
    }
    if (co_await shards_.compute_digest(shard) == digest) {
      continue;
    }
    const auto text = co_await hosts_.try_call(source.host, fetch_shard_method, shard, get_member_call_options(true));
    if (!text || text->body != source.disk_id) {
      co_return std::nullopt;
    }
    co_await shards_.join_into_file(shard, text->payload);
  }
  // A digest also covers the fields whose writes are in progress.
  co_await shards_.save_journal();
  co_return listed;
}

Task<bool> MemberReplica::request_copy(Replica target, GroupCopyRequest request) {
  request.target_disk_id = target.disk_id;
  // A copy that has timed out goes on where it was.
  for (int call_count = 1;; ++call_count) {
    const TimePoint deadline = loop_.now() + copy_timeout;
    const auto is_copied = co_await hosts_.try_call(target.host, copy_group_method, request, {copy_timeout});
    if (is_copied || loop_.now() < deadline || call_count == max_copy_call_count) {
      co_return is_copied.value_or(false);
    }
  }
}

Task<std::map<HostId, Vote>> MemberReplica::request_votes(std::vector<HostId> hosts, VoteRequest request) {
  const CallGroup<std::optional<Vote>> calls(loop_);
  for (const HostId& host : std::set(hosts.begin(), hosts.end())) {
    calls.add_call(host, vote_batcher_.request_vote(host, request));
  }
  co_await calls.wait_until([] { return false; });
  co_return list_replies(calls);
}

Task<ShardDigests> MemberReplica::compute_digests(int group) {
  ShardDigests digests;
  for (const int shard : co_await shards_.list_shards(table_.get_shard_range(group))) {
    const std::uint64_t digest = co_await shards_.compute_digest(shard);
    digests[shard] = digest;
  }
  co_return digests;
}

ShardReply MemberReplica::make_reply(const ShardRequest& request) const {
  const int group = table_.get_group(request.shard);
  const GroupState& state = table_.get_state(group);
  return {.is_served = table_.is_serving(group, request.set),
          .other_set = state.set == request.set ? std::nullopt : std::optional(state.set),
          .is_caught_up = caught_up_groups_.contains(group),
          .is_retiring = hosts_.get_local_host().is_retiring};
}

Task<WithPayload<ShardReply>> MemberReplica::serve_read(ShardRequest request) {
  table_.learn_set(table_.get_group(request.shard), request.set);
  const MemberShards::Content content = co_await shards_.read_fields(request.shard, request.prefix);
  ShardReply reply = make_reply(request);
  reply.is_served = table_.is_readable(table_.get_group(request.shard), request.set);
  co_return WithPayload<ShardReply>{reply, reply.is_served ? content.text : Bytes()};
}

Task<WithPayload<ShardReply>> MemberReplica::serve_write(WithPayload<ShardRequest> request) {
  const int shard = request.body.shard;
  table_.learn_set(table_.get_group(shard), request.body.set);
  if (const ShardReply refusal = make_reply(request.body); !refusal.is_served) {
    co_return WithPayload<ShardReply>{refusal};
  }
  const Timestamp latest = co_await shards_.join_text(shard, request.payload, request.body.is_whole_shard);
  table_.refresh_identity();
  ShardReply reply = make_reply(request.body);
  reply.latest = latest;
  co_return WithPayload<ShardReply>{reply};
}

Task<std::vector<Vote>> MemberReplica::serve_votes(std::vector<VoteRequest> requests) {
  bool has_voted = false;
  for (const VoteRequest& request : requests) {
    table_.learn_set(request.group, request.set);
    if (GroupState state = table_.get_state(request.group);
        request.ballot && state.set == request.set && *request.ballot >= state.promised) {
      state.promised = *request.ballot;
      if (request.successor) {
        state.accepted = {*request.ballot, *request.successor};
      }
      table_.update_state(request.group, state);
      has_voted = true;
    }
  }
  if (has_voted) {
    co_await table_.save();
  }
  // The previous release counts a host that has stopped as retired, but it may only be slow to start again.
  const std::size_t host_count =
      std::max(hosts_.get_fleet_size(), hosts_.get_largest_fleet_size_since(TimePoint::min()));
  std::vector<Vote> votes;
  for (const VoteRequest& request : requests) {
    const bool has_data = !(co_await shards_.list_shards(table_.get_shard_range(request.group))).empty();
    votes.push_back({table_.get_disk_id(), table_.get_state(request.group), has_data,
                     hosts_.get_local_host().is_draining, table_.has_previous_placement() ? host_count : 0});
  }
  co_return votes;
}

Task<bool> MemberReplica::serve_copy(GroupCopyRequest request, std::stop_token stop) {
  const int group = request.group;
  table_.learn_set(group, request.set);
  const auto is_valid = [&] {
    return table_.get_disk_id() == request.target_disk_id &&
           (request.is_for_successor ? table_.get_set(group) == request.set : table_.is_serving(group, request.set));
  };
  if (!is_valid()) {
    co_return false;
  }
  if (request.is_for_successor) {
    if (GroupState state = table_.get_state(group); !std::exchange(state.is_reserved, true)) {
      table_.update_state(group, state);
    }
    co_await table_.save();
  }
  std::size_t source_count = 0;
  for (const Replica& source : request.sources) {
    const std::optional<GroupDigests> listed = co_await pull_group(group, source, stop);
    source_count += listed && listed->disk_id == source.disk_id ? 1 : 0;
  }
  co_return source_count >= request.required_source_count&& is_valid();
}

Task<GroupDigests> MemberReplica::serve_digests(int group, ReplicaSet set) {
  table_.learn_set(group, set);
  ShardDigests digests = co_await compute_digests(group);
  co_return GroupDigests{table_.get_disk_id(), table_.get_state(group), std::move(digests)};
}

Task<WithPayload<DiskId>> MemberReplica::serve_fetch(int shard) {
  const MemberShards::Content content = co_await shards_.read_fields(shard, "");
  co_return WithPayload<DiskId>{table_.get_disk_id(), content.text};
}

}  // namespace playhead
