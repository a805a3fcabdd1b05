#include "film_owner/idle_preparer.hpp"

#include "cluster/membership/rendezvous.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration activity_check_interval = 5s;
constexpr Duration renewal_interval = 500ms;
/// A film whose task has failed, lacks space or has viewers lets the others go first for this long.
constexpr Duration retry_delay = 30min;
constexpr Duration shard_timeout = 30min;
/// A film that is still being watched has its finished tasks checked for evicted segments this often.
constexpr Duration repetition_interval = 24h;
constexpr std::int64_t maximum_sheet_size = 1 << 20;

}  // namespace

IdlePreparer::IdlePreparer(OwnerDependencies host, OwnerService& owners, IdleResources resources,
                           std::function<TimePoint()> get_busy_time)
    : host_(std::move(host)),
      owners_(owners),
      resources_(std::move(resources)),
      get_busy_time_(std::move(get_busy_time)),
      last_busy_time_(host_.loop.now()) {
  host_.loop.supervise("owner.prepare_when_idle", [this] { return prepare_films(); });
}

Task<> IdlePreparer::prepare_films() {
  for (TimePoint next_pass_time;;) {
    co_await host_.loop.sleep_for(std::min(activity_check_interval, host_.options.idle_delay));
    if (!is_idle() || host_.loop.now() < next_pass_time) {
      continue;
    }
    for (const auto& [film, task] : list_due_tasks()) {
      if (films_.at(film).retry_at <= host_.loop.now() && is_idle()) {
        co_await run_task(film, task);
      }
    }
    next_pass_time = host_.loop.now() + host_.options.idle_delay;
  }
}

bool IdlePreparer::is_idle() {
  last_busy_time_ = std::max(last_busy_time_, get_busy_time_());
  if (host_.membership.get_local_host().is_draining || host_.membership.get_local_host().is_impaired()) {
    last_busy_time_ = host_.loop.now();
  }
  return host_.loop.now() >= last_busy_time_ + host_.options.idle_delay;
}

std::vector<std::pair<FilmId, IdleTask>> IdlePreparer::list_due_tasks() {
  const TimePoint now = host_.loop.now();
  std::multimap<std::pair<IdleTaskKind, double>, std::pair<FilmId, IdleTask>> due;
  std::map<FilmId, FilmProgress> previous = std::exchange(films_, {});
  for (const FilmId& id : resources_.list_kept_films()) {
    // The scan may yet change the film's index, and with it every segment's key.
    const auto summary = host_.catalogue.find_summary(id);
    if (!summary || !summary->is_scanned() || summary->profile != host_.membership.get_local_host().profile) {
      continue;
    }
    FilmProgress& progress = films_[id] = std::move(previous[id]);
    if (progress.profile != summary->get_track_profile()) {
      progress = describe_film(*host_.catalogue.find_film(id));
    }
    const FilmDemandHistory history = owners_.get_demand_history(id);
    IdleFilm film = progress.film;
    film.age = from_seconds(std::max(get_unix_time_s() - static_cast<double>(summary->addition_version) / 1000, 0.0));
    film.viewing_counts = history.get_viewing_counts(now);
    for (IdleTask& task : list_idle_tasks(film)) {
      if (const auto completed = progress.completion_times.find(task);
          completed == progress.completion_times.end() ||
          (completed->second < history.last_viewing_time && completed->second + repetition_interval <= now)) {
        due.insert({{task.kind, -estimate_likelihood(film)}, {id, task}});
      }
    }
  }
  const auto tasks = std::views::values(due);
  return {tasks.begin(), tasks.end()};
}

IdlePreparer::FilmProgress IdlePreparer::describe_film(const FilmRecord& film) const {
  FilmProgress progress{film.get_track_profile()};
  const double core_limit = std::min(host_.jobs.get_queue().get_core_count(), maximum_cores_per_run);
  for (const Rendition& rendition : film.info.renditions) {
    if (rendition.is_transcode()) {
      progress.film.transcodes.push_back(rendition.id);
      progress.film.is_costly |= host_.costs.estimate_cost(film, rendition.id) > core_limit;
    }
  }
  return progress;
}

Task<> IdlePreparer::run_task(FilmId film, IdleTask task) {
  const TimePoint start_time = host_.loop.now();
  Json fields = {{"film", film}, {"task", task.kind}, {"renditions", task.renditions}};
  try {
    const std::shared_ptr<const FilmRecord> record = co_await fetch_ready_film(host_.catalogue, film);
    co_await (task.kind == IdleTaskKind::thumbnails ? make_thumbnails(record) : make_segments(record, task));
    films_.at(film).completion_times[task] = host_.loop.now();
    fields["duration_s"] = host_.loop.now() - start_time;
    log_info("idle_task_finished", fields);
  } catch (const Error& error) {
    films_.at(film).retry_at = is_idle() ? host_.loop.now() + retry_delay : TimePoint::min();
    fields["reason"] = error.what();
    log_info("idle_task_postponed", fields);
  }
}

Task<> IdlePreparer::make_thumbnails(std::shared_ptr<const FilmRecord> film) {
  const std::int64_t sheet_count = resources_.makes_thumbnails ? ThumbnailLayout(film->info).get_sheet_count() : 0;
  for (std::int64_t sheet_index = 0; sheet_index < sheet_count; ++sheet_index) {
    require_idle(*film);
    const SegmentKey key = make_thumbnail_key(*film, sheet_index);
    if ((co_await host_.segments.list_saved(key.track, {key.index, key.index + 1})).empty()) {
      co_await require_space({key}, maximum_sheet_size);
      co_await host_.jobs.extract_segment(key, {Urgency::speculative, preparation_order}, {});
    }
  }
}

Task<> IdlePreparer::make_segments(std::shared_ptr<const FilmRecord> film, IdleTask task) {
  film = co_await host_.indexes.load_timeline(film, host_.loop.now() + shard_timeout, {});
  std::vector<double> chapter_starts_s;
  std::ranges::transform(film->info.chapters, std::back_inserter(chapter_starts_s), &Chapter::start_s);
  std::map<std::int64_t, std::vector<SegmentRange>> ranges_by_shard;
  for (SegmentRange range : list_idle_segments(task.kind, film->info.timeline, chapter_starts_s)) {
    while (!range.empty()) {
      const SegmentShard shard(SegmentKey{{}, range.begin});
      range.begin = ranges_by_shard[shard.number].emplace_back(range.intersect(shard.get_range())).end;
    }
  }
  for (const auto& [number, ranges] : ranges_by_shard) {
    co_await make_shard(film, {task.renditions, ranges});
  }
}

Task<> IdlePreparer::make_shard(std::shared_ptr<const FilmRecord> film, PreparationTask task) {
  require_idle(*film);
  const std::shared_ptr<FilmOwner> owner = owners_.open_owner(film);
  if (co_await owner->is_prepared(task)) {
    co_return;
  }
  double duration_s = 0;
  for (const auto [begin, end] : task.ranges) {
    duration_s += film->info.timeline.get_segment_start_s(end) - film->info.timeline.get_segment_start_s(begin);
  }
  std::vector<SegmentKey> keys;
  double size = 0;
  for (const Rendition& rendition : film->info.renditions) {
    if (rendition.kind != RenditionKind::video || std::ranges::count(task.renditions, rendition.id) > 0) {
      keys.push_back({film->make_track(rendition.id), task.ranges.front().begin});
      size += duration_s * static_cast<double>(rendition.bits_per_second) / 8;
    }
  }
  co_await require_space(std::move(keys), std::llround(size));
  const TimePoint deadline = host_.loop.now() + shard_timeout;
  const ScopeExit on_exit([&owner] { owner->set_idle_preparation({}); });
  do {
    require_idle(*film);
    if (host_.loop.now() >= deadline) {
      throw Error(ErrorCode::timeout, fmt::format("the shard of segment {} is incomplete", task.ranges.front().begin));
    }
    if (!owner->set_idle_preparation(task)) {
      throw Error(ErrorCode::cancelled, "the film has viewers of a transcode, or another owner");
    }
    co_await host_.loop.sleep_for(renewal_interval);
  } while (!co_await owner->is_prepared(task));
}

void IdlePreparer::require_idle(const FilmRecord& film) {
  const auto current = host_.catalogue.find_summary(film.id);
  if (!is_idle() || !current || !current->was_kept || current->get_track_profile() != film.get_track_profile()) {
    throw Error(ErrorCode::cancelled, "the host has other work, or the film has changed");
  }
}

Task<> IdlePreparer::require_space(std::vector<SegmentKey> keys, std::int64_t size) const {
  if (!co_await resources_.can_store(std::move(keys), size)) {
    throw Error(ErrorCode::disk_full, fmt::format("a cache has no {} bytes to spare", size));
  }
}

}  // namespace playhead
