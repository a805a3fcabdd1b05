#include "sim/bench/film_library.hpp"

#include <ranges>

#include "sim/history/descriptions.hpp"
#include "sim/workload/reachable_ranges.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead::sim {
namespace {

/// A swarm that has sent nothing for longer has not been asked, because even a delayed peer answers after 5.5 s.
constexpr double max_swarm_silence_s = 6;

SwarmNetworkOptions make_swarm_options(const Split& split) {
  SwarmNetworkOptions options{.thread_count = std::clamp(static_cast<int>(list_allowed_cpus().size()) / 2, 2, 8)};
  if (split.is_enabled()) {
    options.bind_address = split.resolve_bind_address();
    options.advertise_address = split.resolve_local_address();
    options.clients_share_addresses = true;
    options.ports = {split.first_port + max_etcd_member_count, split.last_port + 1};
  }
  return options;
}

/// Returns the index of the most watched film among those with nothing presaved, or among all if there is none.
std::size_t find_busiest_film(const Workload& workload) {
  std::vector<std::pair<bool, int>> loads(workload.films.size());
  for (const ViewerSpec& viewer : workload.viewers) {
    loads[viewer.film_index] = {workload.films[viewer.film_index].presaved.empty(),
                                loads[viewer.film_index].second + 1};
  }
  return std::ranges::max_element(loads) - loads.begin();
}

FilmId get_film_id(const Torrent& torrent) { return identify_torrent({.metainfo = Bytes(torrent.make_metainfo(""))}); }

}  // namespace

FilmLibrary::FilmLibrary(const Workload& workload, const Split& split, ReferenceOptions reference_options,
                         Recorder& recorder)
    : workload_(workload),
      split_(split),
      reference_options_(std::move(reference_options)),
      recorder_(recorder),
      busiest_film_index_(find_busiest_film(workload)),
      films_(workload.films.size()),
      viewed_films_(workload.films.size()),
      swarms_(split.is_host_part() ? SwarmNetworkOptions{.thread_count = 0} : make_swarm_options(split)) {
  for (const ViewerSpec& viewer : workload.viewers) {
    if (split.runs_viewer(viewer.film_index, films_[viewer.film_index].viewers.size())) {
      local_viewers_.push_back(&viewer);
      films_[viewer.film_index].has_local_viewer = true;
    }
    films_[viewer.film_index].viewers.push_back(&viewer);
  }
}

void FilmLibrary::add_swarm(std::size_t film_index) {
  if (split_.runs_swarm(film_index)) {
    const FilmSpec& spec = workload_.films[film_index];
    Film& film = films_[film_index];
    const auto torrent = make_film_torrent(spec, film.reference.emplace(spec.content, reference_options_).get_source());
    viewed_films_[film_index].id = get_film_id(*torrent);
    film.swarm = swarms_.add_swarm(torrent, spec.content.duration_s, spec.swarm, spec.content.seed ^ workload_.seed);
  }
}

FilmLibrary::FilmIds FilmLibrary::list_film_ids() const {
  FilmIds ids;
  for (std::size_t index = 0; index < films_.size(); ++index) {
    if (films_[index].swarm) {
      ids[index] = viewed_films_[index].id;
    }
  }
  return ids;
}

void FilmLibrary::set_film_ids(const FilmIds& ids) {
  for (const auto& [index, id] : ids) {
    viewed_films_.at(index).id = id;
  }
}

bool FilmLibrary::needs_film(std::size_t film_index, const Presaver& presaver) const {
  const FilmSpec& spec = workload_.films[film_index];
  const FilmId& id = viewed_films_[film_index].id;
  const bool may_store_source = spec.is_kept && (id.value.empty() || !presaver.list_local_library_hosts(id).empty());
  return split_.runs_swarm(film_index) || films_[film_index].has_local_viewer || film_index == busiest_film_index_ ||
         (split_.is_host_part() && (may_store_source || !spec.presaved.empty()));
}

ByteSet FilmLibrary::list_stored_source(std::size_t film_index, const ReferenceFilm& reference) const {
  const ViewedFilm& film = viewed_films_[film_index];
  ByteSet bytes;
  if (workload_.has_presaved_source) {
    for (const SegmentRange range : film.presaved | std::views::values | std::views::join) {
      bytes.insert(reference.get_source_range(range));
    }
  }
  if (!workload_.films[film_index].is_kept) {
    return bytes;
  }
  for (const ByteRange range : reference.get_indexed_bytes()) {
    bytes.insert(range);
  }
  for (const ViewerSpec* viewer : films_[film_index].viewers) {
    for (const Interval<double> range_s : list_reachable_ranges(*viewer, workload_.duration_s)) {
      const SegmentRange segments{film.timeline.find_segment(range_s.begin),
                                  film.timeline.find_segment(range_s.end) + 1};
      bytes.insert(reference.get_source_range(segments));
      bytes.insert(reference.get_read_range(segments));
    }
  }
  return bytes;
}

void FilmLibrary::prepare_film(std::size_t film_index, const Presaver& presaver) {
  if (!needs_film(film_index, presaver)) {
    return;
  }
  const FilmSpec& spec = workload_.films[film_index];
  const std::optional<ReferenceFilm>& local_reference = films_[film_index].reference;
  const ReferenceFilm reference = local_reference ? *local_reference : ReferenceFilm(spec.content, reference_options_);
  ViewedFilm& film = viewed_films_[film_index];
  if (film.id.value.empty()) {
    film.id = get_film_id(*make_film_torrent(spec, reference.get_source()));
  }
  film.timeline = reference.get_timeline();
  film.has_source_rendition = spec.has_source_rendition;
  for (const PresavedRange& range : spec.presaved) {
    film.presaved[range.rendition].insert(
        {film.timeline.find_segment(range.from_s), film.timeline.find_segment(range.to_s - 0.001) + 1});
  }
  if (!split_.is_host_part()) {
    recorder_.record_event(
        "film", FilmDescription{film.id, spec.id, spec.content, spec.swarm.corrupt_fraction > 0, spec.is_kept,
                                spec.swarm.is_unconditional() ? spec.swarm.throughput_ratio : 0});
  }
  presaver.presave_film(film, reference);
  const ByteSet presaved_source = presaver.presave_source(film.id, *reference.get_source(),
                                                          list_stored_source(film_index, reference), spec.is_kept);
  if (const std::optional<SwarmIndex> swarm = films_[film_index].swarm) {
    for (const ByteRange range : presaved_source) {
      swarms_.mark_delivered(*swarm, range);
    }
  }
}

double FilmLibrary::compute_floor_s(const Film& film, const RenditionId& rendition, SegmentIndex index) const {
  const ByteRange range = film.reference->get_source_range({index, index + 1});
  const double download_s = std::min(swarms_.compute_download_floor_s(*film.swarm, range), workload_.duration_s);
  return std::max(download_s, film.reference->compute_encode_floor_s(rendition, index));
}

std::optional<double> FilmLibrary::find_best_floor_s(std::size_t film_index, const RenditionId& rendition,
                                                     Interval<double> range_s) const {
  const ViewedFilm& viewed = viewed_films_[film_index];
  const SegmentIndex last = viewed.timeline.find_segment(range_s.end);
  std::optional<double> best_s;
  for (SegmentIndex index = viewed.timeline.find_segment(range_s.begin); films_[film_index].swarm && index <= last;
       ++index) {
    if (viewed.timeline.is_seek_point(index) && viewed.timeline.get_segment_start_s(index) >= range_s.begin) {
      const double floor_s =
          viewed.is_presaved(rendition, index) ? 0 : compute_floor_s(films_[film_index], rendition, index);
      best_s = std::min(floor_s, best_s.value_or(floor_s));
    }
  }
  return best_s;
}

std::function<Json()> FilmLibrary::observe_swarm(std::size_t film_index, const RenditionId& rendition,
                                                 SegmentIndex index) const {
  const Film& film = films_[film_index];
  if (!film.swarm || viewed_films_[film_index].is_presaved(rendition, index)) {
    return [] { return Json::object(); };
  }
  const double floor_s = compute_floor_s(film, rendition, index);
  return [this, swarm = *film.swarm, floor_s, before = swarms_.get_counters(*film.swarm)] {
    const SwarmCounters after = swarms_.get_counters(swarm);
    return Json{{"floor_s", floor_s},
                {"swarm_sent", ByteRange{before.sent_bytes, after.sent_bytes}},
                {"swarm_wasted", ByteRange{before.wasted_bytes, after.wasted_bytes}}};
  };
}

std::function<bool()> FilmLibrary::make_download_probe(std::size_t film_index, SegmentRange segments) const {
  const Film& film = films_[film_index];
  if (!film.swarm) {
    return {};
  }
  const SwarmSpec& spec = workload_.films[film_index].swarm;
  // The peers cannot tell which of the bytes that they have sent the fleet has since lost or rejected.
  const bool can_lose_source =
      spec.corrupt_fraction > 0 || !workload_.faults.empty() || workload_.hosts.store_quota_bytes;
  return [this, &film, &spec, segments, can_lose_source, previous = std::optional<SwarmCounters>(),
          upload_time_s = get_unix_time_s()]() mutable {
    const SwarmCounters current = swarms_.get_counters(*film.swarm);
    const SwarmCounters before = std::exchange(previous, current).value_or(current);
    upload_time_s = current.sent_bytes > before.sent_bytes ? get_unix_time_s() : upload_time_s;
    const double floor_s = swarms_.compute_download_floor_s(*film.swarm, film.reference->get_read_range(segments));
    const bool is_unasked =
        get_unix_time_s() > upload_time_s + max_swarm_silence_s && std::isfinite(floor_s) && !spec.upload_slots;
    return (floor_s > 0 && !is_unasked) || (can_lose_source && current.wasted_bytes > before.wasted_bytes);
  };
}

}  // namespace playhead::sim
