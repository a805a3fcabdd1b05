#pragma once

#include "core/interval_set.hpp"
#include "net/rpc/rpc.hpp"
#include "store/segment_files.hpp"

namespace playhead {

using OptionalSegment = std::optional<ChecksummedBytes>;

/// Some segments of one shard.
struct ShardSegments {
  TrackKey track;
  SegmentSet segments;
  /// The provider's FilmRecord::removal_version.
  std::int64_t removal_version = 0;

  std::vector<SegmentKey> list_keys() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShardSegments, track, segments, removal_version)

struct TrackRange {
  TrackKey track;
  SegmentRange range;

  auto operator<=>(const TrackRange&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackRange, track, range)

struct OfferRequest {
  std::vector<ShardSegments> shards;
  /// The callee answers after it has copied the segments, at full speed.
  bool is_urgent = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OfferRequest, shards, is_urgent)

/// For each offered shard, the segments that the callee has, or nullopt if it declines to be a replica host.
using OfferReply = std::vector<std::optional<SegmentSet>>;

inline constexpr RpcMethod<OfferRequest, OfferReply> offer_method{"segments.offer_copies"};

/// `checksum` and `redirect` are absent if the callee has neither the segment nor a host to name.
struct SegmentHeader {
  /// Set if the payload is the segment.
  std::optional<std::uint64_t> checksum;
  /// The host that the caller should ask.
  std::optional<HostId> redirect;
  /// After a miss, whether the callee may have a file that it cannot read.
  bool may_be_unreadable = false;
  /// No host is known to have saved the payload, so the caller must save it before anybody else gets it.
  bool is_unsaved = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SegmentHeader, checksum, redirect, may_be_unreadable, is_unsaved)

using SegmentReply = WithPayload<SegmentHeader>;

struct CopyRequest {
  SegmentKey key;
  /// The callee answers at once, without the limit on the rate of repair.
  bool is_urgent = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyRequest, key, is_urgent)

/// Reads a segment from the callee's own disk.
inline constexpr RpcMethod<CopyRequest, SegmentReply> copy_method{"segments.read_copy"};
/// The same for a source chunk.
inline constexpr RpcMethod<SegmentKey, SegmentReply> read_chunk_method{"library.read_chunk", Forwarding::allowed};

struct ListRequest {
  TrackKey track;
  SegmentRange range;
  /// Leaves out the segments that the callee has yet to copy from other hosts.
  bool is_stored_only = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ListRequest, track, range, is_stored_only)

inline constexpr RpcMethod<ListRequest, SegmentSet> list_method{"segments.list_saved", Forwarding::allowed};

/// Returns a reply that carries `segment` to another host, and counts the transfer.
SegmentReply send_segment(const SegmentKey& key, const ChecksummedBytes& segment, const HostId& recipient = {});
/// Returns the segment in `reply`, or nullopt if it has none or its checksum fails.
Task<OptionalSegment> receive_segment(EventLoop& loop, SegmentKey key, SegmentReply reply);

}  // namespace playhead
