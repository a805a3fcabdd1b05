#pragma once

#include "cluster/segment_home.hpp"

namespace playhead {

/// Fetches segments from other hosts and serves their fetches.
///
/// A host sends a segment to a few hosts and redirects further requests to those, in turn. The hosts that want a hot
/// segment so form a balanced tree in the order of their requests, and a segment that few want takes one hop.
class SegmentFetcher {
 public:
  SegmentFetcher(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, LocalSegments& local, SegmentHome& home);

  Task<OptionalSegment> fetch_segment(SegmentKey key, std::vector<HostId> holders);

 private:
  struct Request {
    SegmentKey key;
    /// The hosts to which this fetch was redirected in vain.
    std::set<HostId> failed_hosts;
    /// Another host has sent the segment to the callee, where it may not have arrived yet.
    bool is_redirected = false;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Request, key, failed_hosts, is_redirected)
  };

  struct Transfer {
    Future<OptionalSegment> result;
    /// Unlike `result`, this is set only when the transfer has ended.
    Future<OptionalSegment> outcome;
    /// Reports a miss when one home lacks the segment and the other stays silent. The transfer goes on to fill the
    /// cache.
    Subscription miss_timer;
  };
  using TransferKey = std::pair<SegmentKey, std::vector<HostId>>;

  /// This host's children in the tree of one segment.
  struct Recipients {
    std::vector<HostId> hosts;
    std::size_t redirect_count = 0;
    Subscription expiry_timer;
  };

  Task<> run_transfer(TransferKey transfer_key);
  /// Asks `source`, follows its redirects, and returns to the previous host after each dead end.
  Task<OptionalSegment> fetch_through(HostId source, TransferKey transfer_key, std::stop_token stop);
  void start_miss_timer(const TransferKey& transfer_key);

  Task<RpcMessage> serve_request(Request request, RpcContext context);
  Task<OptionalSegment> find_for_request(Request request, std::stop_token stop);
  /// Returns nullopt if `caller` is to get the bytes, and otherwise the recipient that it should ask.
  std::optional<HostId> assign_recipient(const Request& request, const HostId& caller);

  EventLoop& loop_;
  HostDirectory& hosts_;
  LocalSegments& local_;
  SegmentHome& home_;
  std::map<TransferKey, Transfer> transfers_;
  /// An exponential moving average.
  Duration mean_transfer_time_{};
  std::map<SegmentKey, Recipients> recipients_;
};

}  // namespace playhead
