#pragma once

#include "cluster/hedging_policy.hpp"
#include "core/expiring_cache.hpp"
#include "core/expiring_set.hpp"
#include "library/library_context.hpp"
#include "replication/segment_messages.hpp"
#include "store/source_store.hpp"

namespace playhead {

/// Reads source chunks from other hosts so that a holder sends each only a few times, however many hosts read it.
///
/// A holder refuses a chunk that it has just sent to several hosts. For a while, the refused host then reads that film
/// through the relay of its group, which asks the relay of its site, which asks a holder. Each chunk has other relays,
/// so the whole fleet carries and caches a premiere, and viewers need not be at the same position.
class ChunkTree {
 public:
  struct Holder {
    HostId host;
    /// See HostCopy::source.
    std::optional<SourceId> source;
  };

  ChunkTree(const LibraryContext& context, SourceStore& store);

  /// `holders` have the chunk, the nearest first. Relays are used only if all are other hosts with the same source.
  Task<OptionalSegment> read_chunk(SegmentKey key, std::vector<Holder> holders);
  /// Reads the copy of `holder`, which does not refuse.
  Task<OptionalSegment> read_from_holder(SegmentKey key, Holder holder, TrafficClass traffic, std::stop_token stop);

 private:
  enum class Level : std::uint8_t { group, site, holder };
  struct Request {
    SegmentKey key;
    std::vector<HostId> holders;
    /// The callee's role.
    Level level = Level::holder;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Request, key, holders, level)
  };
  struct Demand {
    TimePoint since;
    std::size_t request_count = 0;
  };
  static constexpr RpcMethod<Request, SegmentReply> share_method{"library.share_chunk"};

  Task<SegmentReply> serve_request(Request request);
  bool admit_request(const SegmentKey& key);
  std::optional<HostId> find_relay(const SegmentKey& key, Level level) const;
  /// Asks the first relay from `request.level` on, and the holders if that fails or is late.
  Task<OptionalSegment> read_through_relay(const Request& request);
  Task<OptionalSegment> read_from_holders(const SegmentKey& key, const std::vector<Holder>& holders);
  Task<OptionalSegment> ask_host(HostId host, Request request, std::stop_token stop);

  const LibraryContext& context_;
  SourceStore& store_;
  HedgingPolicy holder_hedging_;
  HedgingPolicy relay_hedging_;
  ExpiringSet<FilmId> popular_films_;
  LruCache<SegmentKey, Demand> demands_;
  /// The level is in the key, because a group's relay may wait for a host that waits for it as the site's.
  ExpiringCache<std::pair<SegmentKey, Level>, Future<OptionalSegment>> relayed_chunks_;
};

}  // namespace playhead
