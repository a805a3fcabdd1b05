#pragma once

#include "members/member_protocol.hpp"
#include "members/member_repair.hpp"

namespace playhead {

/// The fleet's records of members and devices, without etcd. Each shard is on the first three reachable hosts of its
/// storage order. A write needs no read, and every copy is joined into the others, so no stale host can undo one.
/// The constructor registers the RPC methods. See journal/member-state.md.
class MemberStore {
 public:
  /// Loses to every other write, earlier or later.
  static constexpr Timestamp earliest_timestamp = 1;

  MemberStore(Rpc& rpc, HostDirectory& hosts, StateFiles files);

  /// Returns the fields of `record` by name. Throws ErrorCode::no_quorum if the hosts that answer may lack some.
  Task<Fields> read_record(const std::string& record);
  /// Sets fields by name, and returns once two hosts have synced them, in two sites if there are two. Throws
  /// ErrorCode::no_quorum otherwise, after which the write may still take effect.
  ///
  /// `written_at` dates the event. Pass `client_disconnected` if a client waits for the write: while it is connected,
  /// the write supersedes all that were confirmed before, whatever their clocks. Any other write supersedes a later
  /// timestamp only if that is further in the future than the event is in the past.
  Task<> write_record(std::string record, std::map<std::string, Json> values, Timestamp written_at,
                      std::optional<std::stop_token> client_disconnected = {});
  Timestamp make_timestamp() { return clock_.make_timestamp(); }

  /// For backups. The first returns a result of encode_fields(), and the second joins any number of those.
  Task<std::string> export_shard(int shard);
  /// Throws ErrorCode::bad_request, and imports nothing, unless `is_valid` accepts every key with its value.
  Task<> import_fields(std::string text, std::function<bool(std::string_view key, const Json& value)> is_valid);

  /// For a draining host: returns the number of its shards that other hosts still need from it.
  Task<std::int64_t> count_shards_awaiting_copies() { return repair_.hand_over_shards(); }
  /// Returns when that is 0, or after `timeout`.
  Task<> drain(Duration timeout);

 private:
  using ReadReplies = std::map<HostId, WithPayload<bool>>;

  Task<Fields> read_fields(FieldQuery query);
  Task<ReadReplies> read_from_first_hosts(FieldQuery query);
  using Ranking = std::vector<HostId> (*)(const HostDirectory&, int shard, std::size_t count);
  /// Returns the result of `rank_hosts`. If that is `failed_targets`, it waits a moment for it to change.
  Task<std::vector<HostId>> rank_other_targets(Ranking rank_hosts, int shard, std::size_t count,
                                               const std::vector<HostId>& failed_targets);
  /// Returns whether so many hosts are absent that they may have had every copy of a shard.
  bool may_lack_shards() const;
  /// Returns the latest timestamp that the hosts have for the keys of `update`.
  Task<Timestamp> replicate_update(WithPayload<FieldUpdate> update);
  /// Returns whether the replies of `hosts` suffice. `write_targets` is empty for a read.
  bool is_quorum(int shard, const std::vector<HostId>& hosts, const std::vector<HostId>& write_targets) const;
  std::size_t count_sites(const std::vector<HostId>& hosts) const;

  Task<WithPayload<bool>> serve_read(FieldQuery query);
  Task<Timestamp> serve_join(WithPayload<FieldUpdate> update);
  Task<std::vector<int>> serve_comparison(std::map<int, std::uint64_t> digests);
  /// Throws ErrorCode::draining if this host may already have handed over its shards, unless the fleet has no two
  /// other hosts for the copies.
  void require_staying() const;

  EventLoop& loop_;
  HostDirectory& hosts_;
  TimePoint started_at_ = loop_.now();
  HybridClock clock_;
  MemberShards shards_;
  MemberRepair repair_{loop_, hosts_, shards_};
};

}  // namespace playhead
