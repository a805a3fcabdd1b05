#include "store/evicting_quota.hpp"

#include <array>
#include <ranges>

#include "core/format_bytes.hpp"

namespace playhead {
namespace {

/// The reserve, for the catalogue, logs and other programs, is this fraction of the space, up to the maximum.
constexpr std::int64_t reserve_divisor = 20;
constexpr std::int64_t maximum_reserve_bytes = 1'000'000'000;
constexpr Duration free_space_interval = 1s;
/// That of a segment of audio.
constexpr std::int64_t small_file_size = 32'768;
/// A smaller fraction of the limit is ordinary fluctuation of the free space.
constexpr std::int64_t regained_space_divisor = 20;

struct EvictionRule {
  Content content;
  /// The rule applies while the content uses at least this fraction of the cache's limit.
  double minimum_share;
};

/// The cheapest to make again comes first. The shares leave each kind of content room for what has just been written:
/// without them, a full store would evict a new segment before its viewer has fetched it.
constexpr auto eviction_rules = std::to_array<EvictionRule>({
    {Content::cached_chunks, 0},
    // No segment plays without these, so they go only when a large catalogue would leave no room for segments.
    {Content::film_objects, 0.5},
    {Content::remuxed_segments, 0.1},
    {Content::source_pieces, 0.3},
    {Content::encoded_segments, 0.05},
    {Content::source_pieces, 0},
    {Content::remuxed_segments, 0.05},
    {Content::prepared_segments, 0},
    {Content::remuxed_segments, 0},
    {Content::encoded_segments, 0},
    {Content::pieces_ahead, 0},
});

}  // namespace

EvictingQuota::EvictingQuota(EventLoop& loop, std::int64_t quota_bytes, SpaceQuery query_space, SpaceQuery query_inodes)
    : loop_(loop),
      quota_bytes_(quota_bytes == 0 ? std::numeric_limits<std::int64_t>::max() : quota_bytes),
      query_space_(std::move(query_space)),
      query_inodes_(std::move(query_inodes)),
      eviction_mutex_(loop, 1) {}

Subscription EvictingQuota::add_consumer(std::vector<Content> contents, QuotaConsumer& consumer) {
  for (const Content content : contents) {
    consumers_[content] = &consumer;
  }
  return Subscription(
      [this, &consumer] { std::erase_if(consumers_, [&](const auto& entry) { return entry.second == &consumer; }); });
}

Task<Subscription> EvictingQuota::reserve(std::int64_t size) {
  if (size > get_free_bytes() || loop_.now() >= next_measurement_time_) {
    co_await make_room(size);
  }
  reserved_bytes_ += size;
  co_return Subscription([this, size] { reserved_bytes_ -= size; });
}

std::int64_t EvictingQuota::get_used_bytes(Content content) const {
  return consumers_.contains(content) ? consumers_.at(content)->get_used_bytes(content) : 0;
}

std::int64_t EvictingQuota::get_used_bytes() const {
  std::int64_t used_bytes = 0;
  for (const Content content : std::views::keys(consumers_)) {
    used_bytes += get_used_bytes(content);
  }
  return used_bytes;
}

Task<> EvictingQuota::refresh_limit() {
  if (loop_.now() >= next_measurement_time_) {
    co_await update_limit();
  }
}

Task<> EvictingQuota::update_limit() {
  if (query_space_) {
    const std::int64_t previously_used_bytes = get_used_bytes();
    const std::int64_t available_bytes = co_await run_blocking(loop_, query_space_);
    // A file that was written or deleted meanwhile must not count as both used and available.
    const std::int64_t space = available_bytes + std::min(previously_used_bytes, get_used_bytes());
    file_system_limit_bytes_ = space - std::min(space / reserve_divisor, maximum_reserve_bytes);
  }
  if (query_inodes_) {
    const std::int64_t spare_count = co_await run_blocking(loop_, query_inodes_);
    // Repeated measurements correct the assumed size of a file.
    inode_limit_bytes_ = spare_count < 0
                             ? std::max(get_cache_bytes() + spare_count * small_file_size, get_cache_bytes() * 3 / 4)
                             : std::numeric_limits<std::int64_t>::max();
  }
  next_measurement_time_ = loop_.now() + free_space_interval;
}

Task<> EvictingQuota::enforce_limit() {
  const Subscription lock = co_await eviction_mutex_.acquire();
  co_await refresh_limit();
  while (get_free_bytes() < 0 && co_await evict_content(-get_free_bytes())) {
  }
}

Task<> EvictingQuota::evict_only(Content content, std::int64_t size) {
  const Subscription lock = co_await eviction_mutex_.acquire();
  co_await consumers_.at(content)->evict(content, size);
}

bool EvictingQuota::take_regained_space() {
  const std::int64_t margin = get_limit_bytes() / regained_space_divisor;
  const bool has_regained = lowest_eviction_limit_bytes_ &&
                            get_limit_bytes() - *lowest_eviction_limit_bytes_ > margin && get_free_bytes() > margin;
  if (has_regained) {
    lowest_eviction_limit_bytes_.reset();
  }
  return has_regained;
}

Task<> EvictingQuota::make_room(std::int64_t size) {
  const Subscription lock = co_await eviction_mutex_.acquire();
  co_await update_limit();
  for (bool can_evict = size <= get_cache_limit_bytes(); can_evict && size > get_free_bytes();) {
    can_evict = co_await evict_content(size - get_free_bytes());
  }
  if (size > get_free_bytes()) {
    throw Error(ErrorCode::disk_full,
                fmt::format("{} has no room for {} more beside the library and the data that playheads need",
                            describe_limit(), format_bytes(size)));
  }
}

std::string EvictingQuota::describe_limit() const {
  if (inode_limit_bytes_ == get_cache_limit_bytes()) {
    return "the data directory's file system, which is short of inodes,";
  }
  return quota_bytes_ <= file_system_limit_bytes_
             ? fmt::format("store.quota_bytes ({})", format_bytes(quota_bytes_))
             : fmt::format("the quota of {} that the data directory's file system leaves",
                           format_bytes(file_system_limit_bytes_));
}

Task<bool> EvictingQuota::evict_content(std::int64_t size) {
  for (const auto& [content, minimum_share] : eviction_rules) {
    const double minimum_bytes = minimum_share * static_cast<double>(get_cache_limit_bytes());
    if (consumers_.contains(content) && static_cast<double>(get_used_bytes(content)) >= minimum_bytes &&
        co_await consumers_.at(content)->evict(content, size) > 0) {
      lowest_eviction_limit_bytes_ =
          std::min(lowest_eviction_limit_bytes_.value_or(get_limit_bytes()), get_limit_bytes());
      co_return true;
    }
  }
  co_return false;
}

}  // namespace playhead
