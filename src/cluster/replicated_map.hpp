#pragma once

#include "cluster/membership/change_follower.hpp"
#include "cluster/sharded_map.hpp"

namespace playhead {

/// What a ReplicatedMap uses of its host. `etcd` is null for a host that runs alone.
struct ReplicationContext {
  EventLoop& loop;
  Rpc& rpc;
  HostDirectory& hosts;
  Etcd* etcd;
  StateFiles files;
};

/// etcd's keys, each with its revision.
using KeyRevisions = std::map<std::string, std::int64_t>;

/// A map of which every host has a whole copy, and whose values are state-based CRDTs.
///
/// Whatever arrives from etcd, a peer or the disk is joined into the copy, so nothing is ever lost to an older state.
/// etcd is the carrier: changes reach the hosts through the topic's relays, and any host writes back the keys for which
/// etcd has less than it has. Hosts compare their copies directly only at a start and while etcd does not answer.
class ReplicatedMap {
 public:
  struct Change {
    std::string value;
    /// Both as in Etcd::Write.
    std::optional<Etcd::KeyRange> deleted_range;
    KeyRevisions expected_revisions;
  };
  /// Reads the map, and returns the next value of a key or nullopt to keep it. It may be called several times.
  using Planner = std::function<Task<std::optional<Change>>()>;

  /// What the map's owner defines.
  class Mediator {
   public:
    virtual ~Mediator() = default;

    /// Returns the join of `current`, if any, and `received`, in a form that is equal for equal states.
    /// Returns nullopt or throws Json::exception to ignore `received`.
    virtual std::optional<std::string> join_values(const std::string& key, const std::optional<std::string>& current,
                                                   std::string_view received) = 0;
    /// Called after the value of `key` has changed.
    virtual void handle_change(const std::string& key) = 0;
    /// Returns false for a key that etcd need not have.
    virtual bool should_publish(const std::string& /*key*/) const { return true; }
    /// Called when a peer compares its copy with this one.
    virtual void handle_caller(const HostId& /*caller*/) {}
    /// Called before a batch is applied. If it throws ErrorCode::catalogue_unavailable, the batch is delivered again.
    virtual void inspect_batch(const ChangeBatch& /*batch*/) {}
    /// Called before each attempt to write `key` to etcd. Returns the revisions that other keys must still have.
    virtual Task<KeyRevisions> prepare_write(std::string /*key*/) { co_return KeyRevisions(); }
    /// Called before the map writes a key that it has and etcd lacks.
    virtual Task<> prepare_write_back(std::string /*key*/) { co_return; }
  };

  /// `name` names the files and the calls between peers. See ShardedMap for `repair_advice`, which applies to a host
  /// that runs alone.
  ReplicatedMap(const ReplicationContext& context, const std::string& name, const Topic& topic, Mediator& mediator,
                std::string_view repair_advice);

  ShardedMap& get_copy() { return copy_; }
  const ShardedMap& get_copy() const { return copy_; }
  bool contains(std::string_view key) const { return copy_.find_item(key) != nullptr; }
  std::optional<std::string> find_value(std::string_view key) const;
  std::vector<std::string> list_keys() const;
  std::size_t count_unpublished_keys() const { return unpublished_keys_.size(); }
  /// The copy has every change that etcd had at this time.
  TimePoint get_confirmation_time() const { return confirmed_at_; }
  /// The time at which the latest comparison began that a peer has answered in full.
  TimePoint get_peer_confirmation_time() const { return peer_confirmed_at_; }

  /// Joins `value` into the copy, and returns whether that has changed it. It reaches the disk and etcd in the
  /// background.
  bool merge_value(const std::string& key, std::string_view value);
  /// Forgets `key` on this host only. Mediator::join_values() must ignore it from then on.
  void erase_key(const std::string& key);
  /// Makes the result of `plan` durable, in etcd or on the disk of a host that runs alone, and then visible. No other
  /// write comes between the state that `plan` reads and this one. Returns whether it has written.
  Task<bool> modify_value(std::string key, Planner plan);
  /// Returns the write that gives etcd this copy's value of `key`, unless etcd has been seen to have it.
  std::optional<Change> plan_publication(const std::string& key,
                                         std::optional<Etcd::KeyRange> deleted_range = {}) const;
  /// Returns once etcd has the current value of `key`. If that takes a write, it also deletes `deleted_range`.
  Task<> publish_value(std::string key, std::optional<Etcd::KeyRange> deleted_range = {});
  /// Joins etcd's value into the copy, and returns its revision. Returns 0 on a host that runs alone.
  Task<std::int64_t> refresh_value(std::string key);
  /// The same for the keys that begin with `prefix`.
  Task<> refresh_prefix(std::string prefix);

  /// Returns once the copy has all that etcd has. From then on it follows etcd and writes back.
  Task<> follow_etcd();
  /// Reads all of etcd's values again, also after a restart.
  void reset_cursor() {
    copy_.set_cursor({});
    follower_.restart();
  }
  /// Joins the shards of `peer` whose `digests` differ from this copy's. Throws the Error of a call.
  Task<> copy_shards(HostId peer, ShardedMap::Digests digests, std::stop_token stop = {});
  /// Joins the copies of `peer_count` random hosts of HostDirectory::sample_peers(). If `offers_copy`, each whose copy
  /// differs then joins this one.
  Task<> copy_from_peers(std::size_t peer_count, bool offers_copy = false);
  /// Exchanges copies with two peers in each Topic::probe_interval while `is_etcd_current` returns false or etcd
  /// refuses a write-back, so a change reaches n hosts in about log3(n) rounds. Otherwise it does that once a minute,
  /// as soon as no changes arrive.
  void start_gossip(std::function<bool()> is_etcd_current);

 private:
  std::optional<std::string> try_join(const std::string& key, const std::optional<std::string>& current,
                                      std::string_view received);
  void store_value(const std::string& key, const SharedText& value, bool is_published);
  void mark_unpublished(const std::string& key);
  void apply_entry(const EtcdEntry& entry);
  void apply_batch(const ChangeBatch& batch);
  Task<> publish_missing_values();
  Task<> copy_from_peer(HostId peer, bool offers_copy);
  Task<> gossip_periodically(std::function<bool()> is_etcd_current);

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  Etcd* etcd_;
  Topic topic_;
  Mediator& mediator_;
  ShardedMap copy_;
  std::string compare_method_name_;
  std::string read_method_name_;
  std::optional<ChangeRelay> relay_;
  ChangeFollower follower_;
  std::set<std::string> unpublished_keys_;
  /// The follower is between the pages of one read, so etcd may have keys that seem unpublished.
  bool is_catching_up_ = true;
  bool has_publication_failed_ = false;
  Condition publication_needed_{loop_};
  TimePoint confirmed_at_ = TimePoint::min();
  TimePoint changes_received_at_ = TimePoint::min();
  TimePoint peer_confirmed_at_ = TimePoint::min();
  /// Serializes the writes of a host that runs alone.
  Semaphore write_mutex_{loop_, 1};
  /// Shards are read from one peer at a time, so what several peers have is transferred once.
  Semaphore transfer_mutex_{loop_, 1};
  /// The calls of copy_shards() that hold `transfer_mutex_` or wait for it.
  std::size_t transfer_count_ = 0;
};

}  // namespace playhead
