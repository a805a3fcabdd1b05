#include "film_owner/film_download.hpp"

#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "planner/byte_demands.hpp"

namespace playhead {

FilmDownload::FilmDownload(FilmContext& film) : film_(film), map_{film.timeline}, source_changed_(film.loop) {}

void FilmDownload::open_source() {
  if ((!source_ || map_.ranges.empty()) && !std::exchange(is_opening_, true)) {
    film_.spawn_task(load_source());
  }
}

void FilmDownload::close_source() {
  if (source_) {
    source_->set_demands({}, 0);
  }
  status_subscription_ = {};
  source_.reset();
  current_demands_.clear();
  status_ = {};
}

void FilmDownload::set_run_demands(const std::vector<PlacedRun>& runs, const SavedSegments& saved,
                                   std::vector<ByteDemand> demands) {
  if (!source_ || map_.ranges.empty()) {
    return;
  }
  for (const PlacedRun& placed : runs) {
    const SegmentSet& finished = saved.get_finished(placed.run.rendition);
    if (!placed.status.find_refusal()) {
      const SegmentIndex known_end = saved.find_first_unknown(placed.run.rendition, placed.run.find_cursor(finished));
      std::ranges::copy(list_run_byte_demands(placed.get_effective_run(), finished, known_end, map_),
                        std::back_inserter(demands));
    }
  }
  if (demands != current_demands_) {
    current_demands_ = demands;
    source_->set_demands(std::move(demands), map_.get_playback_bytes_per_second());
  }
}

void FilmDownload::refresh_targets(const SegmentSet& positions) {
  if (source_) {
    film_.source_manager.set_viewer_positions(film_.record->id, positions);
    refresh_status();
  }
}

Task<> FilmDownload::load_source_map(TimePoint deadline) {
  open_source();
  // The media index and the torrent's layout are read in the background.
  for (refresh_status(); map_.unit_size == 0 && co_await source_changed_.wait(deadline); refresh_status()) {
  }
}

void FilmDownload::handle_status_change() {
  const ByteSet previous = map_.verified;
  refresh_status();
  source_changed_.notify_all();
  if (map_.verified != previous) {
    film_.request_update();
  }
}

void FilmDownload::refresh_status() {
  if (source_ && !map_.ranges.empty()) {
    status_ = source_->get_status();
    map_.unit_size = status_.unit_size;
    map_.unit_offset = status_.unit_offset;
    map_.get_supply_fraction = status_.get_supply_fraction;
    map_.verified = status_.verified;
    for (const ByteRange blocks : status_.verified_blocks) {
      map_.verified.insert(blocks);
    }
    map_.capacity_bytes_per_second = status_.capacity_bytes_per_second;
  }
}

void FilmDownload::check_availability(SegmentIndex index) const {
  const ByteRange range = lacks_source(index) ? map_.ranges[index.value] : ByteRange();
  const auto has_unannounced_bytes = [this](ByteRange gap) {
    return status_.unannounced.find_gaps(gap) != std::vector{gap};
  };
  // A range that is unknown may be any of those that an incomplete swarm lacks.
  if (std::ranges::any_of(map_.verified.find_gaps(range), has_unannounced_bytes) ||
      (status_.is_unavailable && !is_fetched(index) && (!status_.is_incomplete || range.empty()))) {
    throw Error(ErrorCode::swarm_unavailable,
                fmt::format("none of the {} connected peers supplies the film's source", status_.peer_count));
  }
}

std::optional<double> FilmDownload::get_throughput_ratio() const {
  if (status_.capacity_bytes_per_second <= 0) {
    return std::nullopt;
  }
  return status_.capacity_bytes_per_second / map_.get_playback_bytes_per_second();
}

Json FilmDownload::describe_swarm() const {
  if (!source_) {
    return {};
  }
  SegmentSet fetched;
  for (SegmentIndex index; index.value < std::ssize(map_.ranges); ++index) {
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
  return index.value < std::ssize(map_.ranges) && map_.is_fetched(index);
}

bool FilmDownload::is_in_library(SegmentIndex index) const {
  return is_fetched(index) && status_.stored.contains(map_.ranges[index.value]);
}

bool FilmDownload::lacks_source(SegmentIndex index) const {
  return index.value < std::ssize(map_.ranges) && !map_.ranges[index.value].empty() && !is_fetched(index);
}

bool FilmDownload::lacks_supplier(SegmentIndex index) const {
  if (!map_.get_supply_fraction || !lacks_source(index)) {
    return false;
  }
  constexpr double rounding_tolerance = 1e-6;
  return std::ranges::any_of(map_.verified.find_gaps(map_.ranges[index.value]), [this](ByteRange gap) {
    return std::min(map_.get_supply_fraction({gap.begin, gap.begin + 1}),
                    map_.get_supply_fraction({gap.end - 1, gap.end})) < rounding_tolerance;
  });
}

bool FilmDownload::is_source_uncertain() const {
  return !map_.ranges.empty() && map_.ranges.front().empty() && !map_.verified.contains(ByteRange{0, map_.file_size});
}

Task<> FilmDownload::load_source() {
  const FilmId& film = film_.record->id;
  const ScopeExit on_exit([this] { is_opening_ = false; });
  try {
    const auto loading_index = start_task(
        film_.loop, film_.indexes.load_media_index(film, film_.record->get_track_profile(), film_.stop.get_token()));
    source_ = film_.source_manager.open_source(film, co_await film_.catalogue.load_torrent(film));
    status_subscription_ = source_->subscribe_status([this] { handle_status_change(); });
    film_.request_update();
    const std::shared_ptr<const MediaIndex> index = co_await loading_index.get();
    map_.file_size = index->source_size;
    map_.ranges.resize(index->segments.size());
    std::ranges::transform(index->segments, map_.ranges.begin(), &SegmentSource::range);
    open_backoff_.reset();
    handle_status_change();
    film_.request_update();
    co_return;
  } catch (const Error& error) {
    log_warning("source_open_failed", {{"film", film}, {"cause", error.to_json()}});
  }
  co_await open_backoff_.wait(film_.loop);
}

}  // namespace playhead
