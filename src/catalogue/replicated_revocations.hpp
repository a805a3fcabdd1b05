#pragma once

#include "catalogue/readiness_gate.hpp"
#include "catalogue/revocations.hpp"

namespace playhead {

/// The name of the map's files.
inline constexpr auto revocation_map_name = "revocations";

/// Revocations that the callee saves before it replies.
struct RevocationDelivery {
  std::vector<Revocation> revocations;
  /// etcd has them, so the callee need not pass them on.
  bool is_published = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationDelivery, revocations, is_published)

/// The revocations as a ReplicatedMap whose join is the later one. A revocation that etcd does not store in time is
/// flooded over the hosts, each of which saves it.
class ReplicatedRevocations : public Revocations, private ReplicatedMap::Mediator {
 public:
  /// `membership` is null for a host that runs alone.
  ReplicatedRevocations(const ReplicationContext& context, EtcdMembership* membership);

  ReplicatedMap& get_map() { return map_; }
  /// Only for a host in a fleet.
  ReadinessGate& get_gate() { return gate_.value(); }

  const Revocation* find_revocation(const std::string& key) const override;
  std::vector<Revocation> list_member_revocations() const override;
  std::vector<Revocation> list_revocations(const std::string& after, std::size_t count) const override;
  std::size_t count_revocations() const override;
  std::size_t count_token_uses() const override;
  bool is_current() const override { return !gate_ || gate_->is_current(); }
  Task<> wait_until_current() override;
  Task<bool> add_revocation(Revocation revocation) override;

 private:
  std::optional<std::string> join_values(const std::string& key, const std::optional<std::string>& current,
                                         std::string_view received) override;
  void handle_change(const std::string& key) override;
  bool should_publish(const std::string& key) const override;
  void handle_caller(const HostId& caller) override { gate_->handle_caller(caller); }

  /// Counts the expired revocations of a shard, and erases those beyond the limit.
  void trim_shard(std::size_t shard_index);
  void trim_shards();
  /// Returns whether a peer has stored `delivery`. Unless that is published, it waits for all peers that answer.
  Task<bool> deliver_to_peers(RevocationDelivery delivery);
  Task<NoMessage> store_delivery(RevocationDelivery delivery);

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  ReplicatedMap map_;
  std::optional<ReadinessGate> gate_;
  /// The revocations that find_revocation() has returned.
  mutable std::map<std::string, Revocation> parsed_revocations_;
  /// By this host's clock, which may be ahead. So those revocations are enforced, but neither counted nor published.
  std::array<std::size_t, ShardedMap::shard_count> expired_counts_{};
  Subscription expiry_timer_;
};

}  // namespace playhead
