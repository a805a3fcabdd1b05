#pragma once

#include <map>

#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

/// Keeps used and reserved bytes within the limit: the configured quota, or the space that the file system really has
/// for them less a reserve, whichever is lower. It makes room in the cache, and never in the library.
class EvictingQuota : public DiskQuota {
 public:
  /// Returns the free space of the file system. It is called on a thread that may block.
  using SpaceQuery = std::function<std::int64_t()>;

  /// A `quota_bytes` of 0 is unlimited, and so is the file system without `query_space`.
  /// `query_inodes` returns the number of free inodes beyond a reserve. While that is negative, the cache shrinks.
  EvictingQuota(EventLoop& loop, std::int64_t quota_bytes, SpaceQuery query_space = {}, SpaceQuery query_inodes = {});

  Subscription add_consumer(std::vector<Content> contents, QuotaConsumer& consumer) override;
  Task<Subscription> reserve(std::int64_t size) override;

  /// Measures the file system again, unless that has been done in the last second.
  Task<> refresh_limit();
  /// Evicts until the store is within its limit, as far as the cache allows.
  Task<> enforce_limit();
  /// Evicts about `size` bytes of `content`, the least recently used first, regardless of the order of eviction.
  Task<> evict_only(Content content, std::int64_t size);
  /// Returns true once after the limit has grown well beyond the lowest at which something was evicted.
  bool take_regained_space();
  std::int64_t get_configured_bytes() const { return quota_bytes_; }
  std::int64_t get_limit_bytes() const { return std::min(quota_bytes_, file_system_limit_bytes_); }
  /// Returns the part of the limit that the library's chunks leave.
  std::int64_t get_cache_limit_bytes() const {
    return std::min(get_limit_bytes() - get_used_bytes(Content::library_chunks), inode_limit_bytes_);
  }
  /// Returns what can be written without an eviction. It is negative after the limit has shrunk.
  std::int64_t get_free_bytes() const { return get_cache_limit_bytes() - reserved_bytes_ - get_cache_bytes(); }
  std::int64_t get_used_bytes() const;
  std::int64_t get_used_bytes(Content content) const;

 private:
  std::int64_t get_cache_bytes() const { return get_used_bytes() - get_used_bytes(Content::library_chunks); }
  Task<> update_limit();
  std::string describe_limit() const;
  Task<> make_room(std::int64_t size);
  /// Returns whether anything was freed.
  Task<bool> evict_content(std::int64_t size);

  EventLoop& loop_;
  std::int64_t quota_bytes_;
  SpaceQuery query_space_;
  SpaceQuery query_inodes_;
  /// Limits the cache while inodes are short.
  std::int64_t inode_limit_bytes_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t file_system_limit_bytes_ = std::numeric_limits<std::int64_t>::max();
  TimePoint next_measurement_time_ = TimePoint::min();
  std::optional<std::int64_t> lowest_eviction_limit_bytes_;
  std::int64_t reserved_bytes_ = 0;
  std::map<Content, QuotaConsumer*> consumers_;
  Semaphore eviction_mutex_;
};

}  // namespace playhead
