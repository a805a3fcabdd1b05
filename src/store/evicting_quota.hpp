#pragma once

#include <map>

#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

/// Keeps used and reserved bytes within the quota. Source pieces cost no encoder time, so they are evicted first while
/// they exceed a fifth of it; below that, segments go first, so that a full store leaves room for prefetch.
class EvictingQuota : public DiskQuota {
 public:
  /// A `quota_bytes` of 0 is unlimited.
  EvictingQuota(EventLoop& loop, std::int64_t quota_bytes);

  Subscription add_consumer(Content content, QuotaConsumer& consumer) override;
  Task<Subscription> reserve(std::int64_t size) override;

 private:
  std::int64_t get_used_bytes(Content content) const;
  std::int64_t get_free_bytes() const;
  Task<> make_room(std::int64_t size);
  /// Returns whether anything was freed.
  Task<bool> evict_content(Content content, std::int64_t size);

  std::int64_t quota_bytes_;
  std::int64_t reserved_bytes_ = 0;
  std::map<Content, QuotaConsumer*> consumers_;
  Semaphore eviction_mutex_;
};

}  // namespace playhead
