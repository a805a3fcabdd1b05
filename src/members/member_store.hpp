#pragma once

#include "cluster/membership/host_directory.hpp"
#include "cluster/state_files.hpp"
#include "members/fields.hpp"

namespace playhead {

class Cluster;

/// The fleet's records of members and devices. Each group of shards has a fixed set of up to three replicas, which only
/// a GroupMove changes, so a read fails or includes every write that was confirmed before it began. A write needs no
/// read. The constructor registers the RPC methods. See journal/member-replica-sets.md.
class MemberStore {
 public:
  /// Loses to every other write, earlier or later.
  static constexpr Timestamp earliest_timestamp = 1;

  struct Options {
    /// Otherwise the host runs alone, and its own shards are the state.
    bool uses_etcd = true;
    /// The disk has run in this fleet before.
    bool has_fleet_history = true;
    /// Returns whether a host has completed its retirement or been forgotten.
    std::function<bool(const HostId&)> is_retired;
    /// A divisor of `member_shard_count`, and part of the stored format.
    int group_count = 64;
    /// Returns the Unix time in milliseconds. If empty, the system's clock does.
    std::function<Timestamp()> read_clock;
  };

  /// Call it before `cluster` starts.
  static Options make_options(Cluster& cluster, const StateFiles& files);

  MemberStore(Rpc& rpc, HostDirectory& hosts, const StateFiles& files, const Options& options);
  MemberStore(Rpc& rpc, Cluster& cluster, const StateFiles& files);
  ~MemberStore();

  /// Returns the fields of `record` by name. Throws ErrorCode::no_quorum if the hosts that answer may lack some.
  Task<Fields> read_record(const std::string& record);
  /// Sets fields by name, and returns once a majority of the replicas have synced them, in two sites if two answer.
  /// Throws ErrorCode::no_quorum otherwise, after which the write may still take effect.
  ///
  /// `written_at` dates the event. Pass `client_disconnected` if a client waits for the write: while it is connected,
  /// the write supersedes all that were confirmed before, whatever their clocks. Any other write supersedes a later
  /// timestamp only if that is further in the future than the event is in the past.
  Task<> write_record(std::string record, std::map<std::string, Json> values, Timestamp written_at,
                      std::optional<std::stop_token> client_disconnected = {});
  Timestamp make_timestamp() { return read_clock_ ? read_clock_() : clock_.make_timestamp(); }

  /// For backups. The first returns a result of encode_fields(), and the second joins any number of those.
  Task<std::string> export_shard(int shard);
  /// Throws ErrorCode::bad_request, and imports nothing, unless `is_valid` accepts every key with its value.
  Task<> import_fields(std::string text, std::function<bool(std::string_view key, const Json& value)> is_valid);

  /// For a retiring host: returns the number of shards that are not yet safe without it. A group that still has it as
  /// a replica counts as at least one.
  Task<std::int64_t> count_shards_awaiting_copies();
  /// For a draining host: moves its groups where other hosts can take them, and sends the remaining ones to their other
  /// replicas. Returns after `timeout` at the latest.
  Task<> drain(Duration timeout);
  /// Returns whether every group has a set, and no move is due as far as this host knows.
  bool is_settled() const;

 private:
  Task<Fields> read_fields(int shard, std::string prefix);
  Task<Timestamp> write_text(int shard, Bytes text, bool is_whole_shard);
  Task<> hand_over_groups();

  EventLoop& loop_;
  HybridClock clock_;
  std::function<Timestamp()> read_clock_;
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace playhead
