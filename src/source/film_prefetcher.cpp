#include "source/film_prefetcher.hpp"

#include <numeric>

#include "core/failure_policy.hpp"

namespace playhead {
namespace {

constexpr Duration index_retry_delay = 5s;
/// A plan takes milliseconds and its inputs change all the time. So it stands for this long, unless this fraction of
/// its size limit has arrived or the limit has changed by as much.
constexpr Duration plan_lifetime = 2s;
constexpr double plan_change_fraction = 0.25;
/// The films that are open may together hold this part of the cache in pieces that nobody has asked for.
constexpr double cache_share = 0.25;
constexpr double backlog_s = 2;
constexpr std::int64_t minimum_backlog_size = 8 << 20;
constexpr std::int64_t maximum_gap_count = 32;

}  // namespace

FilmPrefetcher::FilmPrefetcher(const SourceContext& context, std::shared_ptr<LibrarySource> source,
                               std::function<void()> request_update)
    : context_(context),
      source_(std::move(source)),
      request_update_(std::make_shared<std::function<void()>>(std::move(request_update))) {}

FilmPrefetcher::~FilmPrefetcher() { source_->set_prefetch_demands({}); }

bool FilmPrefetcher::update_demands(const SegmentSet& positions, std::int64_t size_limit, std::int64_t film_count) {
  if (size_limit > 0 && source_->is_in_swarm() && map_.ranges.empty()) {
    load_source_map();
  }
  if (size_limit <= 0 || !source_->is_in_swarm() || map_.ranges.empty()) {
    plan_expiry_ = {};
    source_->set_prefetch_demands({});
    return false;
  }
  SwarmStatus status = source_->get_status();
  const bool has_new_layout = map_.unit_size != status.unit_size;
  map_.verified = std::move(status.verified);
  map_.unit_size = status.unit_size;
  map_.unit_offset = status.unit_offset;
  map_.capacity_bytes_per_second = status.capacity_bytes_per_second;
  map_.get_supply_fraction = std::move(status.get_supply_fraction);

  const bool is_kept = !source_->get_film()->targets.empty();
  const std::int64_t cache_room = compute_cache_room(positions, film_count);
  size_limit =
      std::min({size_limit, PrefetchQuery().size_limit, cache_room, is_kept ? compute_backlog_room() : size_limit});
  const std::int64_t verified_size =
      std::transform_reduce(map_.verified.begin(), map_.verified.end(), 0L, std::plus(), std::mem_fn(&ByteRange::size));
  const std::int64_t change_size =
      std::max(std::abs(verified_size - planned_verified_size_), std::abs(size_limit - query_.size_limit));
  if (context_.loop.now() < plan_expiry_ && !has_new_layout && positions.empty() == query_.positions.empty() &&
      static_cast<double>(change_size) <= plan_change_fraction * static_cast<double>(std::max(query_.size_limit, 0L))) {
    return false;
  }
  planned_verified_size_ = verified_size;
  query_.size_limit = size_limit;
  query_.positions = positions;
  plan_expiry_ = context_.loop.now() + plan_lifetime;
  std::vector<ByteDemand> demands = size_limit > 0 ? plan_prefetch(map_, query_) : std::vector<ByteDemand>();
  // Pieces enter the library only as whole chunks. While the film is watched, its seek targets come first.
  if (is_kept && (positions.empty() || cache_room < minimum_backlog_size)) {
    const std::vector<ByteDemand> chunks =
        list_partial_chunks(demands.empty() ? no_deadline : demands.front().deadline);
    demands.insert(demands.begin(), chunks.begin(), chunks.end());
  }
  if (positions.empty()) {
    for (TimePoint order = unwatched_prefetch_order; ByteDemand& demand : demands) {
      demand.deadline = order += 1s;
    }
  }
  source_->set_prefetch_demands(demands);
  return true;
}

void FilmPrefetcher::load_source_map() {
  const auto record = context_.catalogue.find_film(source_->get_film()->id);
  if (!index_ && record && record->state == FilmState::ready && context_.loop.now() >= next_load_time_) {
    const auto load_index =
        [](Task<std::shared_ptr<const MediaIndex>> loading,
           std::weak_ptr<std::function<void()>> request_update) -> Task<std::shared_ptr<const MediaIndex>> {
      std::shared_ptr<const MediaIndex> index = co_await std::move(loading);
      if (const auto callback = request_update.lock()) {
        (*callback)();
      }
      co_return index;
    };
    index_ = start_task(
        context_.loop, load_index(context_.load_media_index(record->id, record->get_track_profile()), request_update_));
  }
  if (!index_ || !index_->is_ready()) {
    return;
  }
  try {
    const std::shared_ptr<const MediaIndex> index = std::exchange(index_, std::nullopt)->get_result();
    map_ = {index->info.timeline, {}, index->source_size};
    std::ranges::transform(index->segments, std::back_inserter(map_.ranges), &SegmentSource::range);
    std::ranges::transform(index->info.chapters, std::back_inserter(query_.chapters_s), &Chapter::start_s);
    query_.includes_whole_film = context_.options.prefetch_whole_film;
  } catch (const std::exception& exception) {
    report_routine_failure("source_prefetch_failed", exception, {{"film", source_->get_film()->id}});
    next_load_time_ = context_.loop.now() + index_retry_delay;
  }
}

std::vector<ByteRange> FilmPrefetcher::list_unstored_ranges(ByteRange range) const {
  std::vector<ByteRange> ranges;
  for (const ByteRange verified : map_.verified) {
    std::ranges::copy(source_->get_stored_bytes().find_gaps(verified.intersect(range)), std::back_inserter(ranges));
  }
  return ranges;
}

std::int64_t FilmPrefetcher::compute_cache_room(const SegmentSet& positions, std::int64_t film_count) const {
  // What lies behind every viewer is evicted early, so it does not count.
  const auto first_index =
      positions.empty() ? 0 : std::clamp(positions.begin()->begin.value, {}, std::ssize(map_.ranges) - 1);
  auto room =
      static_cast<std::int64_t>(cache_share * static_cast<double>(context_.quota.get_cache_limit_bytes())) / film_count;
  if (!source_->get_film()->targets.empty()) {
    // Pieces that the disk has no room for pass through memory.
    room = std::max(room, minimum_backlog_size / 2);
  }
  for (const ByteRange range :
       list_unstored_ranges({positions.empty() ? 0 : map_.ranges[first_index].begin, map_.file_size})) {
    room -= range.size();
  }
  // Eviction always leaves a little space free, which is no room to spare.
  const std::int64_t spare_bytes = context_.quota.get_free_bytes() - context_.quota.get_cache_limit_bytes() / 10;
  return std::max(room, spare_bytes / film_count);
}

std::int64_t FilmPrefetcher::compute_backlog_room() const {
  std::int64_t room =
      std::max(minimum_backlog_size,
               static_cast<std::int64_t>(backlog_s * static_cast<double>(context_.options.bytes_per_second)));
  for (const ByteRange range : list_unstored_ranges({0, map_.file_size})) {
    const std::int64_t first_chunk = (range.begin + source_chunk_size - 1) / source_chunk_size;
    room -= std::max<std::int64_t>(range.end / source_chunk_size - first_chunk, 0) * source_chunk_size;
  }
  return room;
}

std::vector<ByteDemand> FilmPrefetcher::list_partial_chunks(TimePoint order) const {
  ByteSet chunks;
  for (const ByteRange range : list_unstored_ranges({0, map_.file_size})) {
    chunks.insert(get_source_chunk_range(find_source_chunks(range), map_.file_size));
  }
  std::vector<ByteDemand> demands;
  for (const ByteRange range : chunks) {
    for (const ByteRange gap : map_.verified.find_gaps(range)) {
      if (std::ssize(demands) < maximum_gap_count) {
        demands.push_back({gap, Urgency::speculative, order});
      }
    }
  }
  return demands;
}

}  // namespace playhead
