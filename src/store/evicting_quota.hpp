#pragma once

#include <map>

#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

/// Keeps used and reserved bytes within the limit: the configured quota, or the space that the file system really has
/// for them less a reserve, whichever is lower. Source costs no encoder time, so pieces and then chunks are evicted
/// first while they exceed a fifth of the limit each. Below that, segments go first, so that a full store keeps room
/// for source.
class EvictingQuota : public DiskQuota {
 public:
  /// Returns the free space of the file system. It is called on a thread that may block.
  using SpaceQuery = std::function<std::int64_t()>;

  /// A `quota_bytes` of 0 is unlimited, and so is the file system without `query_space`.
  EvictingQuota(EventLoop& loop, std::int64_t quota_bytes, SpaceQuery query_space = {});

  Subscription add_consumer(Content content, QuotaConsumer& consumer) override;
  Task<Subscription> reserve(std::int64_t size) override;
  /// True while a tenth of the limit is free and source chunks use less than half of it.
  bool has_spare_space() const override;
  /// Returns how many bytes can be written until has_spare_space() is false.
  std::int64_t get_spare_bytes() const;

  /// Measures the file system again.
  Task<> update_limit();
  std::int64_t get_limit_bytes() const { return std::min(quota_bytes_, file_system_limit_bytes_); }
  /// Returns what can be written without an eviction. It is negative after the limit has shrunk.
  std::int64_t get_free_bytes() const { return get_limit_bytes() - reserved_bytes_ - get_used_bytes(); }

 private:
  std::int64_t get_used_bytes() const;
  std::int64_t get_used_bytes(Content content) const;
  std::string describe_limit() const;
  Task<> make_room(std::int64_t size);
  /// Returns whether anything was freed.
  Task<bool> evict_content(std::int64_t size);

  EventLoop& loop_;
  std::int64_t quota_bytes_;
  SpaceQuery query_space_;
  std::int64_t file_system_limit_bytes_ = std::numeric_limits<std::int64_t>::max();
  TimePoint next_measurement_time_ = TimePoint::min();
  std::int64_t reserved_bytes_ = 0;
  std::map<Content, QuotaConsumer*> consumers_;
  Semaphore eviction_mutex_;
};

}  // namespace playhead
