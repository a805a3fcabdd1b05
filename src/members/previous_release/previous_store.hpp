#pragma once

#include "members/previous_release/previous_protocol.hpp"
#include "members/previous_release/previous_repair.hpp"

namespace playhead {

/// Members' state as release 0.4.0 keeps it, for the groups that a rolling upgrade has yet to give a replica set. Each
/// shard is on the first three reachable hosts of its storage order, so reads and writes need not meet.
class PreviousStore {
 public:
  struct Mediator {
    /// Once it is false for a shard, calls for that shard are served by the other two functions.
    std::function<bool(int shard)> is_in_use;
    std::function<Task<std::vector<Bytes>>(int shard, std::string prefix)> read_texts;
    std::function<Task<Timestamp>(int shard, Bytes text, bool is_whole_shard)> write_text;
  };

  PreviousStore(Rpc& rpc, HostDirectory& hosts, MemberShards& shards, Mediator mediator);

  /// Like those of MemberQuorum. They return nullopt instead of failing if the shard is no longer in use here.
  Task<std::optional<std::vector<Bytes>>> read_texts(int shard, std::string prefix);
  Task<std::optional<Timestamp>> write_text(int shard, Bytes text, bool is_whole_shard);
  Task<std::int64_t> hand_over_shards() { return repair_.hand_over_shards(); }

 private:
  using ReadReplies = std::map<HostId, WithPayload<bool>>;

  Task<std::optional<ReadReplies>> read_from_first_hosts(FieldQuery query);
  using Ranking = std::vector<HostId> (*)(const HostDirectory&, int shard, std::size_t count);
  /// Returns the result of `rank_hosts`. If that is `failed_targets`, it waits a moment for it to change.
  Task<std::vector<HostId>> rank_other_targets(Ranking rank_hosts, int shard, std::size_t count,
                                               const std::vector<HostId>& failed_targets);
  /// Returns whether so many hosts are absent that they may have had every copy of a shard.
  bool may_lack_shards() const;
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
  MemberShards& shards_;
  Mediator mediator_;
  TimePoint started_at_ = loop_.now();
  PreviousRepair repair_{loop_, hosts_, shards_, mediator_.is_in_use};
};

}  // namespace playhead
