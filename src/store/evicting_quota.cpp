#include "store/evicting_quota.hpp"

#include "store/source_chunks.hpp"

namespace playhead {
namespace {

/// The reserve, for the catalogue, logs and other programs, is this fraction of the space, up to the maximum.
constexpr std::int64_t reserve_divisor = 20;
constexpr std::int64_t maximum_reserve_bytes = 1'000'000'000;
constexpr Duration measurement_interval = 1s;

}  // namespace

EvictingQuota::EvictingQuota(EventLoop& loop, std::int64_t quota_bytes, SpaceQuery query_space)
    : loop_(loop),
      quota_bytes_(quota_bytes == 0 ? std::numeric_limits<std::int64_t>::max() : quota_bytes),
      query_space_(std::move(query_space)),
      eviction_mutex_(loop, 1) {}

Subscription EvictingQuota::add_consumer(Content content, QuotaConsumer& consumer) {
  consumers_[content] = &consumer;
  return Subscription([this, content] { consumers_.erase(content); });
}

Task<Subscription> EvictingQuota::reserve(std::int64_t size) {
  if (size > get_free_bytes() || loop_.now() >= next_measurement_time_) {
    co_await make_room(size);
  }
  reserved_bytes_ += size;
  co_return Subscription([this, size] { reserved_bytes_ -= size; });
}

std::int64_t EvictingQuota::get_used_bytes(Content content) const {
  return consumers_.contains(content) ? consumers_.at(content)->get_used_bytes() : 0;
}

std::int64_t EvictingQuota::get_used_bytes() const {
  return get_used_bytes(Content::source_pieces) + get_used_bytes(Content::source_chunks) +
         get_used_bytes(Content::segments);
}

Task<> EvictingQuota::update_limit() {
  if (query_space_) {
    const std::int64_t previously_used_bytes = get_used_bytes();
    const std::int64_t available_bytes = co_await run_blocking(loop_, query_space_);
    // A file that was written or deleted meanwhile must not count as both used and available.
    const std::int64_t space = available_bytes + std::min(previously_used_bytes, get_used_bytes());
    file_system_limit_bytes_ = space - std::min(space / reserve_divisor, maximum_reserve_bytes);
  }
  next_measurement_time_ = loop_.now() + measurement_interval;
}

Task<> EvictingQuota::make_room(std::int64_t size) {
  const Subscription lock = co_await eviction_mutex_.acquire();
  co_await update_limit();
  for (bool can_evict = size <= get_limit_bytes(); can_evict && size > get_free_bytes();) {
    can_evict = co_await evict_content(size - get_free_bytes());
  }
  if (size > get_free_bytes()) {
    throw Error(
        ErrorCode::disk_full,
        fmt::format("{} has no room for {} more bytes beside the data that playheads need", describe_limit(), size));
  }
}

std::string EvictingQuota::describe_limit() const {
  return quota_bytes_ <= file_system_limit_bytes_
             ? fmt::format("store.quota_bytes = {}", quota_bytes_)
             : fmt::format("the quota of {} bytes that the data directory's file system leaves",
                           file_system_limit_bytes_);
}

Task<bool> EvictingQuota::evict_content(std::int64_t size) {
  using enum Content;
  for (const bool is_last_resort : {false, true}) {
    for (const Content content : {source_pieces, source_chunks, segments}) {
      const bool is_in_share = content != segments && get_used_bytes(content) <= get_limit_bytes() / 5;
      if (is_in_share == is_last_resort && consumers_.contains(content) &&
          co_await consumers_.at(content)->evict(size) > 0) {
        co_return true;
      }
    }
  }
  co_return false;
}

bool EvictingQuota::has_spare_space() const { return get_spare_bytes() > 0; }

std::int64_t EvictingQuota::get_spare_bytes() const {
  if (get_used_bytes(Content::source_chunks) >= get_limit_bytes() / 2) {
    return 0;
  }
  return std::max<std::int64_t>(0, get_free_bytes() - get_limit_bytes() / 10 - source_chunk_size);
}

}  // namespace playhead
