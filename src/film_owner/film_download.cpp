#include "film_owner/film_download.hpp"

#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "planner/byte_demands.hpp"

namespace playhead {
namespace {

/// How far beyond a run's cursor its source is demanded.
constexpr Duration download_lead = 40s;
/// Orders the likely targets after the speculative demands of runs, whose deadlines are real times.
constexpr TimePoint likely_target_order = TimePoint(Duration::max() / 2);

}  // namespace

FilmDownload::FilmDownload(FilmContext& film) : film_(film) {
  for (const Chapter& chapter : film.record->info.chapters) {
    chapters_.push_back(film.grid.find_index(chapter.start_s));
  }
}

void FilmDownload::open_source() {
  if ((!source_ || source_ranges_.empty()) && !std::exchange(is_opening_, true)) {
    film_.spawn_task(load_source());
  }
}

void FilmDownload::close_source() {
  if (source_) {
    source_->set_demands({}, 0);
  }
  source_.reset();
  current_demands_.clear();
  status_ = {};
}

void FilmDownload::set_run_demands(const std::vector<PlacedRun>& runs, const SavedSegments& saved) {
  if (!source_ || source_ranges_.empty()) {
    return;
  }
  std::vector<ByteDemand> demands = likely_demands_;
  for (const PlacedRun& placed : runs) {
    const SegmentSet& finished = saved.get_finished(placed.run.rendition);
    const SegmentIndex cursor = placed.run.find_cursor(finished);
    const std::int64_t known_count = saved.find_first_unknown(placed.run.rendition, cursor) - cursor;
    const std::int64_t count = placed.refusal ? 0 : std::min(known_count, film_.grid.count_segments(download_lead));
    std::ranges::copy(list_run_byte_demands(placed.run, finished, source_ranges_, count), std::back_inserter(demands));
  }
  if (demands != current_demands_) {
    current_demands_ = demands;
    source_->set_demands(std::move(demands), get_playback_bytes_per_second());
  }
}

void FilmDownload::refresh_targets(const SegmentSet& positions) {
  if (!source_ || source_ranges_.empty()) {
    return;
  }
  status_ = source_->get_status();
  likely_demands_ = list_likely_byte_demands(positions, chapters_, source_ranges_, likely_target_order);
  if (film_.options.prefetch_whole_film) {
    likely_demands_.push_back({{0, source_size_}, Urgency::speculative, likely_target_order + 24h});
  }
}

void FilmDownload::check_availability(SegmentIndex index) const {
  if (status_.is_unavailable && !is_fetched(index)) {
    throw Error(ErrorCode::swarm_unavailable,
                fmt::format("none of the {} connected peers supplies the film's source", status_.peer_count));
  }
}

std::optional<double> FilmDownload::get_throughput_ratio() const {
  if (status_.capacity_bytes_per_second <= 0) {
    return std::nullopt;
  }
  return status_.capacity_bytes_per_second / get_playback_bytes_per_second();
}

double FilmDownload::get_playback_bytes_per_second() const {
  return static_cast<double>(source_size_) / film_.record->info.timeline.get_duration_s();
}

Json FilmDownload::describe_swarm() const {
  if (!source_) {
    return {};
  }
  SegmentSet fetched;
  for (SegmentIndex index; index.value < std::ssize(source_ranges_); ++index) {
    if (is_fetched(index)) {
      fetched.insert(index);
    }
  }
  Json description = status_;
  description.erase("verified");
  description["fetched"] = fetched;
  description["throughput_ratio"] = get_throughput_ratio();
  return description;
}

bool FilmDownload::is_fetched(SegmentIndex index) const {
  const ByteRange range = index.value < std::ssize(source_ranges_) ? source_ranges_.at(index.value) : ByteRange();
  return !range.empty() && status_.verified.contains(range);
}

Task<> FilmDownload::load_source() {
  const FilmId& film = film_.record->id;
  const ScopeExit on_exit([this] { is_opening_ = false; });
  try {
    const auto loading_index = start_task(film_.loop, film_.indexes.load_media_index(film, film_.stop.get_token()));
    source_ = film_.swarm.open_source(film, co_await film_.catalogue.load_torrent(film));
    film_.request_update();
    const std::shared_ptr<const MediaIndex> index = co_await loading_index.get();
    source_size_ = index->source_size;
    source_ranges_.resize(index->segments.size());
    std::ranges::transform(index->segments, source_ranges_.begin(), &SegmentSource::range);
    open_backoff_.reset();
    film_.request_update();
    co_return;
  } catch (const Error& error) {
    log_warning("source_open_failed", {{"film", film}, {"cause", error.to_json()}});
  }
  co_await open_backoff_.wait(film_.loop);
}

}  // namespace playhead
