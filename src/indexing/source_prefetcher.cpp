#include "indexing/source_prefetcher.hpp"

#include "coordination/ownership.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "planner/background_download.hpp"
#include "store/source_chunks.hpp"

namespace playhead {
namespace {

/// A film is often opened right after it has been added, and its first viewer gets the swarm alone.
constexpr Duration start_delay = 5s;
constexpr Duration update_interval = 250ms;
/// After this time a film yields to one that was added or watched since, and a download without progress ends.
constexpr Duration time_slice = 1min;
/// A sweep finds the films that this host has come to own, and those that are due again.
constexpr Duration sweep_interval = 2min;
constexpr Duration stalled_check_interval = 30min;
constexpr Duration complete_check_interval = 24h;
/// Bounds the rate at which media indexes are loaded and replica hosts are asked.
constexpr Duration delay_per_film = 100ms;

}  // namespace

SourcePrefetcher::SourcePrefetcher(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                                   SegmentService& segments, FilmIndexes& indexes, ReplicatingSwarm& swarm,
                                   const SourceOptions& options)
    : loop_(loop),
      local_host_(std::move(local_host)),
      membership_(membership),
      catalogue_(catalogue),
      segments_(segments),
      indexes_(indexes),
      swarm_(swarm),
      options_(options) {
  const auto enqueue_now = [this](const FilmId& film) { enqueue_film(film, loop_.now()); };
  catalogue_subscription_ = catalogue.subscribe(enqueue_now);
  swarm_subscription_ = swarm.subscribe(enqueue_now);
  loop.supervise("source.prefetch_films", [this] { return prefetch_films(); });
}

void SourcePrefetcher::enqueue_film(const FilmId& film, TimePoint time) {
  const auto [entry, is_new] = request_times_.try_emplace(film, time);
  queue_.erase({entry->second, film});
  entry->second = std::max(entry->second, time);
  queue_.insert({entry->second, film});
  film_enqueued_.notify_all();
}

void SourcePrefetcher::enqueue_all_films() {
  std::erase_if(next_check_times_, [this](const auto& entry) { return entry.second <= loop_.now(); });
  for (const auto& [film, record] : catalogue_.get_films()) {
    if (!next_check_times_.contains(film)) {
      enqueue_film(film, TimePoint::min());
    }
  }
}

bool SourcePrefetcher::is_owned(const FilmId& film) const {
  const std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film);
  return record && record->state == FilmState::ready && find_film_owner(membership_, *record) == local_host_;
}

Task<> SourcePrefetcher::prefetch_films() {
  for (TimePoint next_sweep_time = loop_.now() + start_delay;; co_await loop_.sleep_for(1ms)) {
    if (queue_.empty() && !co_await film_enqueued_.wait(next_sweep_time)) {
      enqueue_all_films();
      next_sweep_time = loop_.now() + sweep_interval;
    }
    if (queue_.empty()) {
      continue;
    }
    const bool has_space = swarm_.has_spare_space();
    if (std::exchange(had_space_, has_space) && !has_space) {
      log_info("source_prefetch_paused", {{"reason", "the store has no spare space"}});
    }
    if (!has_space || !swarm_.has_spare_bandwidth()) {
      co_await loop_.sleep_for(1s);
      continue;
    }
    const auto [request_time, film] = queue_.extract(std::prev(queue_.end())).value();
    request_times_.erase(film);
    if (is_owned(film)) {
      co_await loop_.sleep_for(std::max(request_time + start_delay, loop_.now() + delay_per_film) - loop_.now());
    }
    if (!is_owned(film)) {
      continue;
    }
    Outcome outcome = Outcome::stalled;
    try {
      outcome = co_await prefetch_film(catalogue_.find_film(film));
    } catch (const Error& error) {
      log_warning("source_prefetch_failed", {{"film", film}, {"cause", error.to_json()}});
    }
    if (outcome == Outcome::preempted) {
      enqueue_film(film, request_time);
    } else {
      next_check_times_[film] =
          loop_.now() + (outcome == Outcome::complete ? complete_check_interval : stalled_check_interval);
    }
  }
}

Task<SourcePrefetcher::Outcome> SourcePrefetcher::prefetch_film(std::shared_ptr<const FilmRecord> film) {
  const std::shared_ptr<const MediaIndex> index = co_await indexes_.load_media_index(film->id, film->profile, {});
  const TorrentDescription torrent = co_await catalogue_.load_torrent(film->id);
  const SegmentRange chunks = find_source_chunks({0, index->source_size});
  if ((co_await segments_.list_saved(make_source_track(film->id, torrent.file_index, index->source_size), chunks))
          .contains(chunks)) {
    co_return Outcome::complete;
  }
  const Outcome outcome = co_await download_source(film, index, torrent);
  if (outcome == Outcome::complete) {
    log_info("source_replicated", {{"film", film->id}, {"size_bytes", index->source_size}});
    swarm_.remove_idle_pieces(film->id);
  }
  co_return outcome;
}

Task<SourcePrefetcher::Outcome> SourcePrefetcher::download_source(std::shared_ptr<const FilmRecord> film,
                                                                  std::shared_ptr<const MediaIndex> index,
                                                                  TorrentDescription torrent) {
  const std::shared_ptr<ReplicatedSource> source = swarm_.open_in_background(film->id, torrent);
  const ScopeExit on_exit([&source] { source->set_background_demands({}); });
  SourceMap map{index->info.timeline, {}, index->source_size};
  std::ranges::transform(index->segments, std::back_inserter(map.ranges), &SegmentSource::range);
  std::vector<double> chapters_s;
  std::ranges::transform(film->info.chapters, std::back_inserter(chapters_s), &Chapter::start_s);
  BackgroundDownload download(std::move(chapters_s), static_cast<double>(options_.bytes_per_second), source_chunk_size);

  const TimePoint start_time = loop_.now();
  ByteSet replicated;
  for (TimePoint progress_time = start_time; !replicated.contains({0, index->source_size});
       co_await loop_.sleep_for(update_interval)) {
    const SwarmStatus status = source->get_status();
    const bool has_new_chunk = std::exchange(replicated, source->get_replicated()) != source->get_replicated();
    if (std::exchange(map.verified, status.verified) != status.verified || has_new_chunk) {
      progress_time = loop_.now();
    }
    const bool is_spare = swarm_.has_spare_bandwidth();
    const bool is_stalled = loop_.now() > progress_time + time_slice;
    const bool has_newer_request =
        !queue_.empty() && queue_.rbegin()->time > start_time && queue_.rbegin()->film != film->id;
    if (!is_owned(film->id) || !swarm_.has_spare_space() || (is_stalled && !is_spare) ||
        (has_newer_request && loop_.now() > start_time + time_slice)) {
      co_return Outcome::preempted;
    }
    if (is_stalled) {
      co_return Outcome::stalled;
    }
    map.unit_size = status.unit_size;
    map.unit_offset = status.unit_offset;
    std::vector<ByteDemand> demands = download.list_demands(map, loop_.now());
    source->set_background_demands(is_spare ? std::move(demands) : std::vector<ByteDemand>());
  }
  co_return Outcome::complete;
}

}  // namespace playhead
