#pragma once

#include "catalogue/catalogue.hpp"
#include "cluster/hedging_policy.hpp"
#include "cluster/membership.hpp"
#include "core/expiring_cache.hpp"
#include "core/expiring_set.hpp"
#include "jobs/remux_service.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// The segments that an edge can serve without a plan: the saved ones, and those that a host with a copy of the film
/// makes on request (see RemuxService).
///
/// A segment that none of those hosts has made counts as unsaved for a while. So do all of the film's segments if a
/// host lacked the capacity, or after two such failures in a row. Its owner then has them made and saved, and so the
/// same mechanism serves a film that is too popular for its holders, a lost copy, a move to another profile and the
/// diagnosis of damage.
class RemuxingSegments final : public SegmentService {
 public:
  RemuxingSegments(Rpc& rpc, Membership& membership, Catalogue& catalogue, FilmSourceManager& sources,
                   SegmentService& saved);

  Task<std::optional<Bytes>> fetch(SegmentKey key, FetchOptions options) override;
  std::optional<DeferredBytes> try_defer_fetch(const SegmentKey& key) override {
    return should_request(key) ? std::nullopt : saved_.try_defer_fetch(key);
  }
  Task<> prefetch(SegmentKey key) override;

  Task<> publish(SegmentKey key, Bytes bytes) override { return saved_.publish(std::move(key), std::move(bytes)); }
  Task<SegmentListing> query_replicas(TrackKey track, SegmentRange range, Duration timeout) override {
    return saved_.query_replicas(std::move(track), range, timeout);
  }
  Task<bool> was_evicted(SegmentKey key, HostId provider) override {
    return saved_.was_evicted(std::move(key), std::move(provider));
  }
  Task<std::int64_t> count_segments_awaiting_copies() override { return saved_.count_segments_awaiting_copies(); }
  Subscription protect_range(TrackKey track, SegmentRange range) override {
    return saved_.protect_range(std::move(track), range);
  }

 private:
  /// What the requests for one segment to the film's holders share.
  struct Round {
    SegmentKey key;
    FetchOptions options;
    std::vector<HostId> hosts;
    bool is_over_capacity = false;
    bool has_succeeded = false;
  };

  Task<std::optional<Bytes>> request_from_holders(SegmentKey key, FetchOptions options);
  bool should_request(const SegmentKey& key) const;
  /// Returns the hosts that can make `key`, the best first.
  std::vector<HostId> list_remux_hosts(const SegmentKey& key);
  Task<std::optional<Bytes>> request_segment(HostId host, std::shared_ptr<Round> round, std::stop_token stop);
  /// Requests the head and the rest of a segment at the same time, so that the caller can send the head meanwhile.
  Task<Bytes> request_in_parts(HostId host, SegmentKey key, const FetchOptions& options, std::stop_token stop);
  Task<UnsavedSegmentPart> request_part(HostId host, UnsavedSegmentRequest request, std::stop_token stop);

  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  FilmSourceManager& sources_;
  SegmentService& saved_;
  HedgingPolicy hedging_;
  ExpiringSet<FilmId> refused_films_;
  ExpiringSet<SegmentKey> refused_segments_;
  /// The films whose latest round has failed.
  ExpiringSet<FilmId> failing_films_;
  /// The hosts that were asked first for a film, and refused or were overtaken. They are asked last for a while.
  ExpiringSet<std::pair<FilmId, HostId>> demoted_hosts_;
  /// Those of other hosts, for viewers who watch together and for the responses that read a segment twice.
  ExpiringCache<SegmentKey, Bytes> received_segments_;
};

}  // namespace playhead
