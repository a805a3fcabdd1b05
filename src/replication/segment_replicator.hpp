#pragma once

#include "cluster/membership/host_directory.hpp"
#include "replication/local_segments.hpp"

namespace playhead {

/// The sending side of replication. It offers each new segment to its replicas at once, and a whole shard whenever one
/// of its replicas has changed or restarted.
///
/// It deletes a copy only after two hosts that count themselves as replicas have confirmed theirs, and only if it
/// has just asked and its own view has not changed since. So hosts with different views never delete all copies between
/// them.
class SegmentReplicator {
 public:
  SegmentReplicator(EventLoop& loop, HostDirectory& hosts, LocalSegments& local);

  void start();
  void replicate_segment(const SegmentKey& key);
  /// Offers a stored segment to its other replicas within seconds, because they may have no other provider by then.
  void queue_offer(const SegmentKey& key);
  /// Returns once each stored segment that no replica has is copied, or its replicas have declined it.
  Task<> hand_over_segments();
  /// See SegmentService.
  Task<std::int64_t> count_segments_awaiting_copies();

 private:
  struct Offer {
    ShardSegments content;
    /// A host that gets the offer beside the replica hosts.
    std::optional<HostId> substitute;
    TimePoint send_time;
    std::size_t replica_count = 0;
    /// The segments of each remote replica that has accepted the offer.
    std::map<HostId, SegmentSet> confirmations;

    std::size_t count_copies(SegmentIndex index) const;
  };
  using Offers = std::map<SegmentShard, Offer>;

  /// What a replica host has confirmed since this host began to retire.
  struct HandedOverSegments {
    std::int64_t incarnation = 0;
    SegmentSet segments;
  };

  /// Leaves in `offers` only the segments that one of their replica hosts has yet to confirm. A replica may have
  /// evicted the others since, as any cache does; offering them again would only evict more.
  void erase_handed_over_segments(Offers& offers) const;
  void record_handed_over_segments(const Offers& offers);
  Task<> offer_changed_shards();
  Task<> send_queued_offers();
  Task<> stagger_repair(std::int64_t previous_host_count);
  /// Returns an offer of each stored shard that `is_selected`.
  Task<Offers> collect_offers(std::function<bool(const SegmentShard&)> is_selected);
  std::uint64_t compute_replicas_digest(const SegmentShard& shard) const;

  /// Sends `offers`, deletes the copies that they prove surplus, and schedules another attempt for what is unfinished.
  Task<> replicate_shards(Offers offers, bool is_urgent);
  Task<Offers> send_offers(Offers offers, bool is_urgent);
  /// Returns the replica's answer for each of `shards`, up to the first call that fails.
  Task<OfferReply> call_replica(HostId replica, std::vector<ShardSegments> shards, bool is_urgent);
  /// Returns whether the offer needs no further attempt.
  Task<bool> remove_surplus_replicas(SegmentShard shard, Offer offer, std::int64_t hosts_version);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  SegmentStore& store_ = local_.get_store();
  /// The digest of the replicas to which each shard was last offered. An unfinished offer has no entry.
  std::map<SegmentShard, std::uint64_t> offered_replicas_;
  std::map<SegmentShard, std::map<HostId, HandedOverSegments>> handed_over_segments_;
  bool has_unfinished_offers_ = false;
  Condition changed_;
  std::set<SegmentKey> queued_keys_;
  Condition offer_queued_{loop_};
  Semaphore background_calls_;
  Subscription hosts_subscription_;
};

}  // namespace playhead
