#pragma once

#include "core/expiring_cache.hpp"
#include "library/chunk_tree.hpp"
#include "library/library_context.hpp"
#include "library/library_protocol.hpp"
#include "store/source_store.hpp"

namespace playhead {

/// Reads source chunks from this disk, or else from a host that has them.
class ChunkReader {
 public:
  using Holder = ChunkTree::Holder;

  ChunkReader(const LibraryContext& context, SourceStore& store);

  /// Returns the part of `range` that lies in its first chunk, and reads ahead in the rest. The result is empty if no
  /// host of `copies` supplies that chunk. `copies` is not used after the first suspension.
  Task<Bytes> read_range(const FilmId& film, const SourceFile& file, const HostCopies& copies, ByteRange range,
                         std::stop_token stop);
  /// Reads one chunk without caching it, as background traffic.
  Task<OptionalSegment> read_chunk(SegmentKey key, Holder holder) {
    return tree_.read_from_holder(std::move(key), std::move(holder), TrafficClass::background, {});
  }
  /// Returns the reachable hosts that have `chunk`, this one first.
  std::vector<Holder> list_holders(const SourceFile& file, const HostCopies& copies, SegmentIndex chunk) const;
  /// Returns what this host has of the file of `film`, which needs no answer from the film's owner.
  FilmLocation locate_local_copy(const FilmId& film) const;

 private:
  Future<OptionalSegment> start_read(const SegmentKey& key, std::vector<Holder> holders);
  Task<OptionalSegment> read_into_cache(SegmentKey key, std::vector<Holder> holders);

  const LibraryContext& context_;
  SourceStore& store_;
  ChunkTree tree_;
  /// Concurrent reads of a chunk share one transfer.
  ExpiringCache<SegmentKey, Future<OptionalSegment>> cache_;
};

}  // namespace playhead
