#include "library/library_keeper.hpp"

#include "core/failure_policy.hpp"
#include "library/copy_survey.hpp"
#include "library/film_check.hpp"

namespace playhead {
namespace {

constexpr int check_worker_count = 4;
/// Bounds the rate of checks, and so the cost of a large catalogue on few hosts.
constexpr Duration delay_per_check = 20ms;

/// Makes the next retry of `film` as early as a first one.
void cancel_retry(LibraryFilm& film) {
  film.retry_backoff.reset();
  film.retry_timer = {};
}

/// Returns whether `film` is open and has been kept, and the latest survey has not found all of its own file.
bool is_awaited_by_reader(const LibraryContext& context, const LibraryFilm& film) {
  const auto record = context.catalogue.find_summary(film.id);
  return film.open_count > 0 && record && record->was_kept && !film.files.empty() &&
         !film.is_readable(film.files.front(), context.make_reachability_filter());
}

}  // namespace

LibraryKeeper::LibraryKeeper(const LibraryContext& context, MediaIndexLoader load_media_index, Duration trash_retention)
    : context_(context),
      loop_(context.loop),
      load_media_index_(std::move(load_media_index)),
      removed_films_(context, trash_retention) {
  context.rpc.register_method(report_copies_method, [this](const CopyReport& report, const RpcContext& call) {
    for (const auto& [id, has_changed] : report) {
      const std::shared_ptr<LibraryFilm> film = get_film(id);
      if (has_changed || !film->copies.contains(call.caller)) {
        film->reporting_hosts.insert(call.caller);
        request_check(*film, false);
      }
    }
    return NoMessage();
  });
  context.rpc.register_method(get_statuses_method, [this](std::vector<FilmId> films, const RpcContext&) {
    return get_statuses(std::move(films));
  });
  context.rpc.register_method(locate_film_method,
                              [this](FilmId film, const RpcContext&) { return locate_film(std::move(film)); });
  publish_empty_gauges();
}

LibraryKeeper::~LibraryKeeper() {
  for (const auto& [id, film] : films_) {
    set_status(*film, std::nullopt);
  }
}

void LibraryKeeper::start() {
  subscriptions_.push_back(context_.catalogue.subscribe(std::bind_front(&LibraryKeeper::handle_film_change, this)));
  subscriptions_.push_back(context_.hosts.subscribe([this] { handle_membership_change(); }));
  for (int worker = 0; worker < check_worker_count; ++worker) {
    loop_.supervise("library.check_films", [this] { return run_requested_checks(); });
  }
  loop_.supervise("library.sweep_catalogue", [this] { return sweep_catalogue(); });
}

Task<std::map<FilmId, SourceStatus>> LibraryKeeper::get_statuses(std::vector<FilmId> films) {
  std::vector<std::shared_ptr<LibraryFilm>> views;
  for (const FilmId& film : films) {
    const std::shared_ptr<LibraryFilm> view = get_film(film);
    // The answer should reflect a keep, release or add that has just returned.
    if (views.emplace_back(view->status ? view : open_film(film))->is_check_due()) {
      request_check(*views.back(), true);
    }
  }
  const TimePoint deadline = loop_.now() + library_call_timeout;
  std::map<FilmId, SourceStatus> statuses;
  for (const std::shared_ptr<LibraryFilm>& film : views) {
    while ((film->is_checking() || film->is_check_due()) && co_await check_ended_.wait(deadline)) {
    }
    update_status(*film);
    if (film->status) {
      statuses[film->id] = *film->status;
    }
  }
  co_return statuses;
}

std::vector<HostId> LibraryKeeper::list_whole_holders(const FilmId& film) const {
  std::vector<HostId> holders;
  if (const auto view = films_.find(film); view != films_.end() && view->second->status && view->second->was_whole()) {
    for (const auto& [host, copy] : view->second->copies) {
      if (copy.is_whole(view->second->files) && context_.hosts.is_reachable(host)) {
        holders.push_back(host);
      }
    }
  }
  return holders;
}

std::vector<FilmId> LibraryKeeper::list_whole_films() const {
  std::vector<FilmId> films;
  for (const auto& [film, view] : films_) {
    if (!list_whole_holders(film).empty()) {
      films.push_back(film);
    }
  }
  return films;
}

LibrarySummary LibraryKeeper::summarize_owned_films() const {
  LibraryFilms owned_films;
  for (const auto& [id, film] : films_) {
    if (const auto record = context_.catalogue.find_summary(id); film->status && record && context_.is_owned(*record)) {
      owned_films.emplace_hint(owned_films.end(), id, film);
      if (membership_timer_) {
        update_status(*film);
      }
    }
  }
  return summarize_films(owned_films);
}

Task<FilmLocation> LibraryKeeper::locate_film(FilmId film) {
  const std::shared_ptr<LibraryFilm> view = open_film(film);
  const TimePoint deadline = loop_.now() + library_call_timeout;
  while (!view->is_surveyed() && co_await check_ended_.wait(deadline)) {
  }
  if (view->files.empty()) {
    co_return FilmLocation();
  }
  co_return FilmLocation{view->files.front(), view->copies, {view->files.begin() + 1, view->files.end()}};
}

std::shared_ptr<LibraryFilm> LibraryKeeper::open_film(const FilmId& film) {
  const std::shared_ptr<LibraryFilm> view = get_film(film);
  // A check lists the files of a film that is being indexed only while the film is open.
  if ((!view->status || view->files.empty()) && view->open_count == 0) {
    view->mark_check_due();
    loop_.spawn(check_film(view));
  }
  ++view->open_count;
  return {view.get(), [view](LibraryFilm*) { --view->open_count; }};
}

std::shared_ptr<LibraryFilm> LibraryKeeper::get_film(const FilmId& film) {
  std::shared_ptr<LibraryFilm>& view = films_[film];
  if (!view) {
    view = std::make_shared<LibraryFilm>(film);
  }
  return view;
}

void LibraryKeeper::forget_film(const FilmId& film) {
  if (const auto entry = films_.extract(film)) {
    LibraryFilm& view = *entry.mapped();
    set_status(view, std::nullopt);
    view.targets.clear();
    view.retry_timer = {};
    check_callbacks_.notify(entry.mapped());
  }
}

void LibraryKeeper::record_stored_chunk(LibraryFilm& film, const HostId& host, const SegmentKey& key) {
  film.copies[host].chunks[key.track.rendition].insert(key.index);
  if (film.is_checking()) {
    film.recent_chunks[host].chunks[key.track.rendition].insert(key.index);
  }
  film.retry_backoff.reset();
  if (film.copies[host].is_whole(film.files)) {
    request_check(film, true);
  }
}

void LibraryKeeper::announce_change(LibraryFilm& film) {
  update_status(film);
  film.change_callbacks.notify();
}

void LibraryKeeper::record_unreadable_chunk(LibraryFilm& film, const SegmentKey& key) {
  if (film.unreadable_chunks.empty()) {
    // Only the next check makes the chunk readable again, and a film whose copies are moving has backed off for
    // minutes.
    cancel_retry(film);
  }
  film.unreadable_chunks[key.track.rendition].insert(key.index);
  schedule_retry(film);
  announce_change(film);
}

void LibraryKeeper::record_failed_target(LibraryFilm& film, const HostId& host) {
  std::erase(film.targets, host);
  schedule_retry(film);
}

void LibraryKeeper::record_upload(LibraryFilm& film) {
  if (film.has_stalled_for_long(loop_.now())) {
    request_check(film, true);
  }
  film.upload_time = loop_.now();
}

void LibraryKeeper::set_download_state(LibraryFilm& film, DownloadState state) const {
  if (std::exchange(film.download_state, state) != state) {
    update_status(film);
  }
}

void LibraryKeeper::abandon_late_files(LibraryFilm& film) {
  if (!film.late_files.empty() && film.was_whole()) {
    film.completion = Completion::whole_without_late_files;
    request_check(film, true);
  }
}

void LibraryKeeper::set_download_problem(LibraryFilm& film, std::string problem) {
  if (std::exchange(film.download_problem, std::move(problem)) != film.download_problem) {
    const bool is_stalled = !film.download_problem.empty();
    // A film that has stalled for long needs its space again, and one that begins to stall may be whole enough.
    if (is_stalled ? std::ranges::any_of(film.files, &SourceFile::is_optional)
                   : film.has_stalled_for_long(loop_.now())) {
      request_check(film, false);
    }
    film.stall_time = is_stalled ? std::min(film.stall_time, loop_.now()) : no_deadline;
    update_status(film);
  }
}

void LibraryKeeper::handle_film_change(const FilmId& film) {
  const auto record = context_.catalogue.find_summary(film);
  if (!record || record->keep == false) {
    // Another film may fit into the space.
    full_sweep_time_ = loop_.now();
    request_sweep();
  }
  const std::optional<SourceId> previous_source = films_.contains(film) ? films_.at(film)->source : std::nullopt;
  if (!record || (previous_source && record->source && previous_source != find_source_id(*record))) {
    forget_film(film);
  }
  if (record && (films_.contains(film) || context_.is_owned(*record))) {
    get_film(film)->change_time = loop_.now();
    request_check(*get_film(film), true);
  }
}

void LibraryKeeper::handle_membership_change() {
  request_sweep();
  if (!membership_timer_) {
    membership_timer_ = loop_.schedule(loop_.now() + context_.get_batch_delay(), [this] {
      membership_timer_ = {};
      for (const auto& [id, film] : films_) {
        if (!film->copies.empty()) {
          update_status(*film);
          if (is_check_outdated(*film)) {
            request_check(*film, false);
          }
        }
      }
    });
  }
}

bool LibraryKeeper::is_check_outdated(const LibraryFilm& film) const {
  const auto record = context_.catalogue.find_summary(film.id);
  return !record || film.status.has_value() != context_.is_owned(*record) ||
         film.hosts_digest != compute_hosts_digest(context_, film);
}

bool LibraryKeeper::awaits_pieces(const FilmId& film) const {
  const auto record = context_.catalogue.find_summary(film);
  if (!record || record->state == FilmState::failed || !should_keep(context_, *record)) {
    return false;
  }
  const auto view = films_.find(film);
  if (const auto status = view == films_.end() ? std::nullopt : view->second->status) {
    return status->state == SourceState::fetching ||
           (status->state == SourceState::incomplete && !view->second->targets.empty());
  }
  // This host has not checked the film yet, or will own it again after an upgrade or a failure.
  return !record->was_kept &&
         (context_.is_owned(*record) ||
          context_.hosts.is_local(
              context_.hosts.rank_storage_hosts(context_.hosts.get_summary().get_owner_key(film), 1).front()));
}

void LibraryKeeper::request_check(LibraryFilm& film, bool is_urgent) {
  if (is_urgent) {
    check_queue_.push_front(film.id);
  } else if (!film.is_check_due()) {
    check_queue_.push_back(film.id);
  }
  film.mark_check_due();
  check_requested_.notify_all();
}

void LibraryKeeper::schedule_retry(LibraryFilm& film) {
  if (!film.retry_timer) {
    film.retry_timer = loop_.schedule(loop_.now() + film.retry_backoff.take_delay(loop_), [this, &film] {
      film.retry_timer = {};
      request_check(film, false);
    });
  }
}

void LibraryKeeper::request_sweep() {
  is_sweep_due_ = true;
  sweep_requested_.notify_all();
}

Task<> LibraryKeeper::run_requested_checks() {
  while (true) {
    while (check_queue_.empty()) {
      co_await check_requested_.wait();
    }
    const auto found = films_.find(check_queue_.front());
    check_queue_.pop_front();
    if (found != films_.end() && found->second->is_check_due()) {
      co_await check_film(found->second);
      co_await loop_.sleep_for(delay_per_check);
    }
  }
}

Task<> LibraryKeeper::sweep_catalogue() {
  const auto needs_check = [this](const FilmSummary& film) {
    return films_.contains(film.id) || context_.is_owned(film);
  };
  while (true) {
    is_sweep_due_ = false;
    const bool is_full = loop_.now() >= full_sweep_time_;
    if (is_full) {
      full_sweep_time_ = loop_.now() + context_.options.check_interval;
    }
    // The views of other owners' films that nobody has open, and that no check is about to adopt.
    std::erase_if(films_, [](const auto& entry) {
      return !entry.second->status && !entry.second->is_check_due() && entry.second.use_count() == 1;
    });
    for (const FilmId& film : co_await context_.select_films(needs_check)) {
      if (const auto record = context_.catalogue.find_summary(film);
          record && needs_check(*record) && (is_full || is_check_outdated(*get_film(film)))) {
        co_await check_film(get_film(film));
        co_await loop_.sleep_for(delay_per_check);
      }
    }
    if (is_full && !is_sweep_due_) {
      full_sweep_time_ = loop_.now() + context_.options.check_interval;
    }
    if (!is_sweep_due_) {
      co_await sweep_requested_.wait(full_sweep_time_);
    }
    co_await loop_.sleep_for(1s + (is_sweep_due_ ? context_.get_batch_delay() : 200ms));
  }
}

Task<> LibraryKeeper::check_film(std::shared_ptr<LibraryFilm> film) {
  if (film->is_checking()) {
    co_return;
  }
  film->check_state = CheckState::running;
  film->hosts_digest = compute_hosts_digest(context_, *film);
  const bool was_deferred = std::exchange(film->placement_state, PlacementState::attempted) == PlacementState::deferred;
  const auto record = context_.catalogue.find_summary(film->id);
  const bool needs_survey = film->open_count > 0 || (record && context_.is_owned(*record));
  bool is_settled = false;
  try {
    is_settled = co_await survey_and_place(context_, load_media_index_, *film, needs_survey, count_hosts());
    if (const auto current = context_.catalogue.find_summary(film->id);
        current && film->status && !storing_films_.contains(film->id)) {
      const LibraryProgress progress = measure_progress(context_, *film);
      if (FilmSummary updated = *current; progress.add_to_record(updated)) {
        storing_films_.insert(film->id);
        loop_.spawn(store_progress(film, progress));
      }
    }
  } catch (const std::exception& exception) {
    report_routine_failure("library_check_failed", exception, {{"film", film->id}});
  }
  const bool is_due_again = std::exchange(film->check_state, CheckState::idle) == CheckState::running_and_due;
  film->unreadable_chunks.clear();
  film->survey_state = needs_survey ? SurveyState::answered : SurveyState::pending;
  film->recent_chunks.clear();
  std::erase_if(film->copies,
                [](const auto& entry) { return entry.second.chunks.empty() && !entry.second.is_reserved; });
  if (const auto current = films_.find(film->id); current == films_.end() || current->second != film) {
    // The film has been removed meanwhile.
    set_status(*film, std::nullopt);
    film->targets.clear();
  } else if (is_due_again) {
    request_check(*film, true);
  } else if (film->is_deferred() && (!was_deferred || !film->claimed_hosts.empty())) {
    // A repair defers for seconds, but a new film for as long as the claims of other films last.
    cancel_retry(*film);
    schedule_retry(*film);
  } else if (!is_settled || film->is_deferred()) {
    if (is_awaited_by_reader(context_, *film)) {
      cancel_retry(*film);
    }
    schedule_retry(*film);
  } else if (film->status && film->status->state == SourceState::kept) {
    film->retry_backoff.reset();
  }
  announce_change(*film);
  check_callbacks_.notify(film);
  check_ended_.notify_all();
}

Task<> LibraryKeeper::store_progress(std::shared_ptr<LibraryFilm> film, LibraryProgress progress) {
  try {
    co_await context_.catalogue.modify_film(film->id, std::bind_front(&LibraryProgress::add_to_record, progress),
                                            std::nullopt);
  } catch (const std::exception& exception) {
    report_routine_failure("library_check_failed", exception, {{"film", film->id}});
    schedule_retry(*film);
  }
  storing_films_.erase(film->id);
}

void LibraryKeeper::update_status(LibraryFilm& film) const {
  if (const auto record = context_.catalogue.find_summary(film.id); record && film.status) {
    set_status(film, derive_status(context_, film, *record, count_hosts()));
  }
}

}  // namespace playhead
