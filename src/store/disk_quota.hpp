#pragma once

#include <cstdint>
#include <optional>

#include "core/event_loop.hpp"

namespace playhead {

/// A store whose files count against the host's disk quota: segments, source pieces or source chunks.
class QuotaConsumer {
 public:
  virtual ~QuotaConsumer() = default;

  virtual std::int64_t get_used_bytes() const = 0;
  /// Deletes about `size` bytes, least recently used first, and none that a playhead needs. Returns the bytes freed.
  virtual Task<std::int64_t> evict(std::int64_t size) = 0;
};

/// Keeps the sum of its consumers within the quota.
class DiskQuota {
 public:
  enum class Content { source_pieces, source_chunks, segments };

  virtual ~DiskQuota() = default;

  virtual Subscription add_consumer(Content content, QuotaConsumer& consumer) = 0;
  /// Evicts until `size` more bytes fit, and reserves them until the result is destroyed, by which time they count in
  /// get_used_bytes(). Throws ErrorCode::disk_full.
  virtual Task<Subscription> reserve(std::int64_t size) = 0;
  /// Returns whether source that no viewer has asked for may be stored, which then causes no eviction.
  virtual bool has_spare_space() const = 0;
};

}  // namespace playhead
