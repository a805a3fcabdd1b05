#pragma once

#include "cluster/hedging_policy.hpp"
#include "core/expiring_set.hpp"
#include "replication/segment_replica.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Fetches segments from other hosts and serves their fetches.
///
/// A host sends a segment to a few hosts and redirects further requests to those, in turn. The hosts that want a hot
/// segment so form a balanced tree in the order of their requests, and a segment that few want takes one hop.
///
/// In a large fleet the redirects alone would overload the root. So a host that has been redirected fetches the film's
/// next segments through the relay of its group, and the root and the replicas hear only from the relays.
///
/// Trees and relays stay within a site. A segment enters a site through its gateway there, which saves it.
class SegmentFetcher {
 public:
  SegmentFetcher(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local, SegmentReplica& replica);

  Task<OptionalSegment> fetch_segment(SegmentKey key, FetchOptions options);

 private:
  struct Request {
    SegmentKey key;
    /// The hosts to which this fetch was redirected without success.
    std::set<HostId> failed_hosts;
    /// Another host has sent the segment to the callee, where it may not have arrived yet.
    bool is_redirected = false;
    /// Present if the callee is the caller's relay: the providers from which it is to fetch the segment.
    std::optional<std::vector<HostId>> providers;
    /// With `providers`, the callee is the site's gateway, so it asks no other.
    bool is_for_gateway = false;
    /// With `providers`, no viewer is waiting for the segment yet.
    bool is_background = false;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Request, key, failed_hosts, is_redirected, providers, is_for_gateway,
                                                is_background)
  };

  static constexpr RpcMethod<Request, SegmentReply> fetch_method{"segments.fetch_segment", Forwarding::allowed};

  struct Transfer {
    Future<OptionalSegment> result;
    /// Unlike `result`, this is set only when the transfer has ended.
    Future<OptionalSegment> outcome;
    /// Reports a miss when one replica lacks the segment and the other stays silent. The transfer goes on to fill the
    /// cache.
    Subscription miss_timer;
    /// Whether a source has failed to send the segment without showing that it lacks it.
    std::shared_ptr<bool> has_failed_source = std::make_shared<bool>(false);
  };
  struct TransferKey {
    SegmentKey key;
    std::vector<HostId> providers;
    /// A relay's transfers for its group have none, so relays never wait for each other.
    std::optional<HostId> relay;
    /// Asked instead of other sites. A gateway's transfers for its site have none.
    std::optional<HostId> gateway;
    TrafficClass traffic = TrafficClass::bulk;

    auto operator<=>(const TransferKey&) const = default;
  };

  /// This host's children in the tree of one segment.
  struct Recipients {
    /// One entry for each copy sent, so a host that asked twice has two.
    std::vector<HostId> hosts;
    std::size_t redirect_count = 0;
    Subscription expiry_timer;
  };

  std::optional<HostId> find_relay(const TrackKey& track) const;
  std::optional<HostId> find_gateway(const SegmentKey& key, const std::vector<HostId>& providers) const;
  /// A background transfer joins one that a viewer is waiting for, but not the reverse.
  const Transfer& join_transfer(TransferKey transfer_key, bool is_background);
  Task<> run_transfer(TransferKey transfer_key);
  /// Returns nullopt at once if a relay or the gateway has reported a miss, because it has asked the replicas.
  Task<OptionalSegment> search_sources(TransferKey transfer_key);
  Task<OptionalSegment> fetch_from_source(HostId source, TransferKey transfer_key, std::stop_token stop);
  Task<> keep_import(SegmentKey key, ChecksummedBytes segment);
  /// Asks `source`, follows its redirects, and returns to the previous host after each dead end.
  Task<OptionalSegment> fetch_through(HostId source, TransferKey transfer_key, std::stop_token stop);
  void start_miss_timer(const TransferKey& transfer_key);

  Task<SegmentReply> serve_request(Request request, RpcContext context);
  Task<OptionalSegment> fetch_for_group(Request request);
  Task<OptionalSegment> find_for_request(Request request, std::stop_token stop);
  /// Returns nullopt if `caller` is to get the bytes, and otherwise the recipient that it should ask.
  std::optional<HostId> assign_recipient(const Request& request, const HostId& caller);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  SegmentReplica& replica_;
  std::map<TransferKey, Transfer> transfers_;
  /// For searches that begin in this site, in another, and at the gateway.
  HedgingPolicy site_hedging_;
  HedgingPolicy import_hedging_;
  HedgingPolicy gateway_hedging_;
  std::map<SegmentKey, Recipients> recipients_;
  ExpiringSet<FilmId> hot_films_;
  ExpiringSet<SegmentKey> recent_misses_;
};

}  // namespace playhead
