#pragma once

#include "cluster/host_directory.hpp"
#include "cluster/local_segments.hpp"

namespace playhead {

/// The holder's side of replication. It offers each new segment to its homes at once, and a whole span whenever one of
/// its homes has changed or restarted.
///
/// It deletes a copy only after two hosts that count themselves as homes have confirmed theirs, and only if its own
/// view has not changed since it asked. So hosts with different views never delete all copies between them.
class SegmentReplicator {
 public:
  SegmentReplicator(EventLoop& loop, HostDirectory& hosts, SegmentStore& store);

  void start();
  void replicate_segment(const SegmentKey& key);
  /// Returns once each stored segment that no home has is copied, or its homes have declined it.
  Task<> hand_over_segments();

 private:
  struct Offer {
    SpanSegments content;
    std::size_t home_count = 0;
    /// The segments of each remote home that has accepted the offer.
    std::vector<SegmentSet> confirmations;

    std::size_t count_copies(SegmentIndex index) const;
  };
  using Offers = std::map<Span, Offer>;

  Task<> offer_changed_spans();
  Task<> stagger_repair(std::int64_t previous_host_count);
  /// Returns an offer of each stored span that `is_selected`.
  Task<Offers> collect_offers(std::function<bool(const Span&)> is_selected);
  std::uint64_t compute_homes_digest(const Span& span) const;

  /// Sends `offers`, deletes the copies that they prove surplus, and schedules another attempt for what is unfinished.
  Task<> settle_offers(Offers offers, bool is_urgent);
  Task<Offers> send_offers(Offers offers, bool is_urgent);
  /// Returns the home's answer for each of `spans`, up to the first call that fails.
  Task<std::vector<Json>> call_home(HostId home, std::vector<SpanSegments> spans, bool is_urgent);
  /// Returns whether the offer needs no further attempt.
  Task<bool> conclude_offer(Span span, Offer offer, std::int64_t hosts_version);

  EventLoop& loop_;
  HostDirectory& hosts_;
  SegmentStore& store_;
  /// The digest of the homes to which each span was last offered. An unfinished offer has no entry.
  std::map<Span, std::uint64_t> offered_homes_;
  bool has_unfinished_offers_ = false;
  Condition changed_;
  Semaphore background_calls_;
  Subscription hosts_subscription_;
};

}  // namespace playhead
