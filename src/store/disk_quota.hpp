#pragma once

#include <cstdint>

#include "core/event_loop.hpp"

namespace playhead {

/// The allocation unit of common file systems.
constexpr std::int64_t disk_block_size = 4096;

constexpr std::int64_t round_up_to_blocks(std::int64_t size, std::int64_t block_size = disk_block_size) {
  return (size + block_size - 1) / block_size * block_size;
}

/// The kinds of stored data that eviction tells apart. All but `library_chunks` make up the cache.
enum class Content {
  /// The source of kept films and the trash, which are never evicted.
  library_chunks,
  /// The source of films that have never been whole, and that the library has given up.
  cached_chunks,
  /// The segments of the rendition `source`.
  remuxed_segments,
  encoded_segments,
  prepared_segments,
  /// The objects that are made once per film: its index, init segments, poster and fonts.
  film_objects,
  source_pieces,
  /// The pieces that lie ahead of a film's viewers, or that the library awaits. Their size counts in `source_pieces`.
  pieces_ahead,
};

/// A store whose files count against the host's disk quota.
class QuotaConsumer {
 public:
  virtual ~QuotaConsumer() = default;

  virtual std::int64_t get_used_bytes(Content content) const = 0;
  /// Deletes about `size` bytes, least recently used first, and none that a playhead needs. Returns the bytes freed.
  virtual Task<std::int64_t> evict(Content content, std::int64_t size) = 0;
};

/// Keeps the sum of its consumers within the quota.
class DiskQuota {
 public:
  virtual ~DiskQuota() = default;

  virtual Subscription add_consumer(std::vector<Content> contents, QuotaConsumer& consumer) = 0;
  /// Evicts until `size` more bytes fit, and reserves them until the result is destroyed, by which time they count in
  /// get_used_bytes(). Throws ErrorCode::disk_full.
  virtual Task<Subscription> reserve(std::int64_t size) = 0;
};

}  // namespace playhead
