#pragma once

#include "catalogue/stored_revocations.hpp"
#include "cluster/membership/etcd_membership.hpp"

namespace playhead {

/// Asks for the shards from `first_shard` on whose digests differ from `digests`.
struct RevocationQuery {
  std::vector<std::uint64_t> digests;
  std::size_t first_shard = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationQuery, digests, first_shard)

struct RevocationPage {
  std::vector<Revocation> revocations;
  std::size_t next_shard = 0;
  /// The callee has caught up since it started or resumed.
  bool is_current = false;
  /// False if the callee started on an empty disk and has not reached etcd, so that its answer proves nothing.
  bool knows_fleet = true;
  /// The shards whose revocations are on the page, empty ones included. Hosts of release 0.3.0 omit it.
  std::vector<std::size_t> differing_shards;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RevocationPage, revocations, next_shard, is_current, knows_fleet,
                                                differing_shards)

/// Revocations that the callee saves before it replies.
struct RevocationDelivery {
  std::vector<Revocation> revocations;
  /// etcd has them, so the callee need not pass them on.
  bool is_published = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationDelivery, revocations, is_published)

/// The revocations of a fleet. They are durable in etcd and reach every host through the relays, as films do. A host
/// exchanges them with its peers, in both directions, while it has one that etcd lacks or has no recent confirmation
/// from etcd. Any host publishes those that etcd lacks.
///
/// A host that has started or resumed is current once it has the revocations of a current peer, of all hosts, or
/// of etcd and the peers that answer. The second lets a fleet start while etcd is down, unless most disks are empty.
class EtcdRevocations : public StoredRevocations {
 public:
  EtcdRevocations(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, EtcdMembership& membership,
                  StateFiles files);

  /// Returns once this host has etcd's revocations, and follows them from then on.
  Task<> follow_etcd();
  /// Call it when the host begins to serve; until then it is not current. A host that knows no other host, and for
  /// which `has_stored_films` is false, has an empty disk, so it may have peers which it does not know.
  ///
  /// While it is not current, it copies the list of hosts from any host that it meets and does not know. It then runs
  /// `copy_catalogue`, and becomes current only afterwards. It also runs that after a pause.
  void start_peer_checks(bool has_stored_films, std::function<Task<>()> copy_catalogue);

  /// Returns whether etcd has confirmed the revocations of this host within the last few seconds.
  bool has_recent_confirmation() const;
  bool is_current() const override;
  Task<> wait_until_current() override;
  Task<bool> add_revocation(Revocation revocation) override;

 private:
  enum class PeerAnswer { none, has_empty_disk, knows_fleet };

  bool knows_fleet() const;
  /// An answer proves nothing if it was asked for before a pause.
  void mark_caught_up(TimePoint asked_at);
  void apply_batch(const ChangeBatch& batch);
  void handle_deletion(const EtcdEntry& entry);
  void merge_unpublished(const Revocation& revocation);
  Task<> publish_revocation(std::string key);
  Task<> publish_missing_revocations();

  /// Returns whether a peer has stored `delivery`. Unless that is published, it waits for all peers that answer.
  Task<bool> deliver_to_peers(RevocationDelivery delivery);
  /// Returns whether `peer` has stored `delivery`.
  Task<bool> deliver_to_peer(HostId peer, RevocationDelivery delivery);
  Task<NoMessage> store_delivery(RevocationDelivery delivery);

  void handle_caller(const HostId& caller);
  Task<> learn_fleet(HostId peer);
  Task<> wait_for_resumption_copy() const;
  Task<> check_peers();
  Task<> catch_up();
  /// Returns the exchange with `peer` that is in progress, or a new one.
  Future<PeerAnswer> start_exchange(const HostId& peer);
  Task<PeerAnswer> exchange_with_peer(HostId peer);
  /// Returns this host's revocations that the sender of `page` lacks.
  std::vector<Revocation> list_missing_revocations(const RevocationPage& page) const;
  RevocationPage list_differences(const RevocationQuery& query) const;

  Rpc& rpc_;
  Etcd& etcd_;
  HostDirectory& hosts_;
  EtcdMembership& membership_;
  /// The peers according to the disk. etcd no longer lists those that are cut off from it.
  std::vector<HostId> stored_peers_;
  ChangeRelay relay_;
  ChangeFollower follower_;
  /// The keys whose revocation this host has not seen in etcd.
  std::set<std::string> unpublished_keys_;
  Condition batch_applied_{loop_};

  bool has_caught_up_ = false;
  Condition caught_up_{loop_};
  bool has_stored_films_ = false;
  std::function<Task<>()> copy_catalogue_;
  /// The hosts for which learn_fleet() is running, and the number of its calls that are copying the catalogue.
  std::multiset<HostId> learning_hosts_;
  int catalogue_copy_count_ = 0;
  /// The copy of the catalogue that began at `resumed_at_`.
  std::optional<Future<>> resumption_copy_;
  /// This host has every revocation that etcd had at this time.
  TimePoint confirmed_at_ = TimePoint::min();
  std::map<HostId, Future<PeerAnswer>> exchanges_;
  /// When this process last proved to be running, and when it last found that it had been paused.
  TimePoint last_tick_at_ = loop_.now();
  TimePoint resumed_at_ = TimePoint::min();
};

}  // namespace playhead
