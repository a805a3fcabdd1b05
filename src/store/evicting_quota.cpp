#include "store/evicting_quota.hpp"

#include "core/metrics.hpp"

namespace playhead {

EvictingQuota::EvictingQuota(EventLoop& loop, std::int64_t quota_bytes)
    : quota_bytes_(quota_bytes == 0 ? std::numeric_limits<std::int64_t>::max() : quota_bytes),
      eviction_mutex_(loop, 1) {
  get_gauge("playhead_store_quota_bytes", "The disk quota for segments and source pieces; 0 if unlimited.")
      .Set(static_cast<double>(quota_bytes));
}

Subscription EvictingQuota::add_consumer(Content content, QuotaConsumer& consumer) {
  consumers_[content] = &consumer;
  return Subscription([this, content] { consumers_.erase(content); });
}

Task<Subscription> EvictingQuota::reserve(std::int64_t size) {
  if (size > get_free_bytes()) {
    co_await make_room(size);
  }
  reserved_bytes_ += size;
  co_return Subscription([this, size] { reserved_bytes_ -= size; });
}

std::int64_t EvictingQuota::get_used_bytes(Content content) const {
  return consumers_.contains(content) ? consumers_.at(content)->get_used_bytes() : 0;
}

std::int64_t EvictingQuota::get_free_bytes() const {
  return quota_bytes_ - reserved_bytes_ - get_used_bytes(Content::source_pieces) - get_used_bytes(Content::segments);
}

Task<> EvictingQuota::make_room(std::int64_t size) {
  const Subscription lock = co_await eviction_mutex_.acquire();
  for (bool can_evict = size <= quota_bytes_; can_evict && size > get_free_bytes();) {
    const auto [first, second] = get_used_bytes(Content::source_pieces) > quota_bytes_ / 5
                                     ? std::pair(Content::source_pieces, Content::segments)
                                     : std::pair(Content::segments, Content::source_pieces);
    const std::int64_t missing_bytes = size - get_free_bytes();
    can_evict = co_await evict_content(first, missing_bytes) || co_await evict_content(second, missing_bytes);
  }
  if (size > get_free_bytes()) {
    throw Error(ErrorCode::disk_full,
                fmt::format("store.quota_bytes = {} has no room for {} more bytes beside the data that playheads need",
                            quota_bytes_, size));
  }
}

Task<bool> EvictingQuota::evict_content(Content content, std::int64_t size) {
  co_return consumers_.contains(content) && co_await consumers_.at(content)->evict(size) > 0;
}

}  // namespace playhead
