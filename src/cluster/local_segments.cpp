#include "cluster/local_segments.hpp"

#include "store/memory_file.hpp"

namespace playhead {
namespace {

/// The approximate memory of a cache entry beside its bytes.
constexpr std::size_t cache_entry_overhead = 640;
/// The kernel caches files too, so a segment from disk enters the cache only when it is hot (journal/warm-path.md).
constexpr int min_cached_read_count = 4;
/// A smaller segment is not worth a descriptor.
constexpr std::size_t min_sendfile_size = 128 * 1024;

}  // namespace

LocalSegments::LocalSegments(EventLoop& loop, SegmentStore& store, CatalogueSnapshot& catalogue,
                             std::size_t cache_bytes)
    : loop_(loop),
      store_(store),
      catalogue_(catalogue),
      cache_(cache_bytes),
      read_counts_(cache_bytes),
      catalogue_subscription_(catalogue.subscribe(std::bind_front(&LocalSegments::purge_if_removed, this))) {}

Task<OptionalSegment> LocalSegments::read_segment(SegmentKey key) {
  if (auto segment = cache_.find(key)) {
    store_.mark_used(key);
    co_return segment;
  }
  if (!loads_.contains(key)) {
    loads_.emplace(key, start_task(loop_, load_segment(key)));
  }
  co_return co_await loads_.at(key).get();
}

Task<> LocalSegments::save_segment(SegmentKey key, ChecksummedBytes segment, SegmentStore::Origin origin) {
  if (!catalogue_.is_removed(key.track.film)) {
    co_await store_.save_segment(key, std::move(segment), origin);
    purge_if_removed(key.track.film);
  }
  if (catalogue_.is_removed(key.track.film)) {
    throw make_missing_film_error(key.track.film);
  }
}

void LocalSegments::cache_segment(const SegmentKey& key, const ChecksummedBytes& segment) {
  if (!catalogue_.is_removed(key.track.film)) {
    cache_.insert(key, segment, segment.bytes.size() + cache_entry_overhead);
  }
}

Task<> LocalSegments::purge_removed_films() {
  co_await store_.wait_until_loaded();
  for (const FilmId& film : catalogue_.list_removed_films()) {
    if (const auto key = store_.get_table().find_next({{film}}); key && key->track.film == film) {
      purge_if_removed(film);
    }
  }
}

Task<OptionalSegment> LocalSegments::load_segment(SegmentKey key) {
  const Subscription on_exit([&] { loads_.erase(key); });
  auto segment = co_await store_.read_segment(key);
  if (!segment) {
    co_return std::nullopt;
  }
  const int read_count = read_counts_.find(key).value_or(0) + 1;
  read_counts_.insert(key, read_count, segment->bytes.size() + cache_entry_overhead);
  if (read_count >= min_cached_read_count) {
    if (segment->bytes.size() >= min_sendfile_size) {
      segment->bytes = co_await run_blocking(loop_, [&] { return copy_to_memory_file(segment->bytes); });
    }
    cache_segment(key, *segment);
  }
  co_return segment;
}

void LocalSegments::purge_if_removed(const FilmId& film) {
  if (catalogue_.is_removed(film)) {
    cache_.erase_if([&film](const SegmentKey& key) { return key.track.film == film; });
    loop_.spawn(store_.remove_film(film));
  }
}

}  // namespace playhead
