#include "source/download_queue.hpp"

#include "core/failure_policy.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_running_count = 8;
constexpr Duration time_slice = 20s;
/// How long a slow film keeps out those that have had a turn. A new turn spends up to a minute on gaining upload slots.
constexpr Duration long_turn = 10min;
/// Longer than a peer takes to unchoke this host optimistically.
constexpr Duration stall_timeout = 2min;

std::string describe_stall(const SwarmStatus& status) {
  const std::string cause =
      status.peer_count == 0 ? "its swarm has no peers"
                             : fmt::format("none of the {} connected peers sends the missing bytes", status.peer_count);
  return status.detail.empty() ? cause : fmt::format("{} ({})", cause, status.detail);
}

}  // namespace

DownloadQueue::DownloadQueue(const LibraryContext& context, LibraryKeeper& keeper, Downloader downloader)
    : context_(context),
      keeper_(keeper),
      downloader_(std::move(downloader)),
      keeper_subscription_(keeper.subscribe(std::bind_front(&DownloadQueue::handle_check, this))) {}

bool DownloadQueue::needs_download(const LibraryFilm& film) const {
  const auto is_missing = [&](const SourceFile& file) {
    return !film.is_readable(file, context_.make_reachability_filter());
  };
  const auto record = context_.catalogue.find_summary(film.id);
  const bool has_swarm = !record || record->upload_digest.empty();
  return has_swarm && context_.options.fetch_without_viewers && context_.options.prefetch_whole_film &&
         !film.targets.empty() && std::ranges::any_of(film.list_download_files(), is_missing);
}

void DownloadQueue::handle_check(const std::shared_ptr<LibraryFilm>& film) {
  if (!needs_download(*film)) {
    keeper_.set_download_problem(*film, "");
    films_with_turn_.erase(film->id);
    film->late_files.clear();
    yielded_without_bytes_.erase(film->id);
    if (const auto running = running_.find(film->id); running != running_.end()) {
      running->second.request_stop();
    }
  } else if (!running_.contains(film->id) && film->download_state != DownloadState::queued) {
    // A film that has just been added, or has just lost bytes, goes before those that have had their turn.
    waiting_.insert(films_with_turn_.contains(film->id) ? waiting_.end() : waiting_.begin(), film);
    keeper_.set_download_state(*film, DownloadState::queued);
    start_waiting_films();
  }
}

void DownloadQueue::start_waiting_films() {
  while (!waiting_.empty() && running_.size() < maximum_running_count) {
    const std::shared_ptr<LibraryFilm> film = waiting_.front();
    waiting_.pop_front();
    keeper_.set_download_state(*film, DownloadState::idle);
    if (needs_download(*film) && !running_.contains(film->id)) {
      context_.loop.spawn(run_download(film, running_[film->id].get_token()));
    }
  }
}

Task<> DownloadQueue::run_download(std::shared_ptr<LibraryFilm> film, std::stop_token stop) {
  bool should_requeue = false;
  film->download_state = DownloadState::running;
  try {
    co_await downloader_.start(film->id);
    should_requeue = co_await watch_progress(*film, stop);
  } catch (const Error& error) {
    should_requeue = stop.stop_requested();
    if (!stop.stop_requested()) {
      keeper_.set_download_problem(*film, error.what());
    }
  } catch (const std::exception& exception) {
    report_failure("download_failed", exception, {{"film", film->id}});
    // Members can read the problem, and the exception's message may contain a path.
    keeper_.set_download_problem(*film, "its download failed with an internal error");
  }
  film->download_state = DownloadState::idle;
  if (!should_requeue) {
    film->late_files.clear();
  }
  if (needs_download(*film)) {
    films_with_turn_.insert(film->id);
  }
  running_.erase(film->id);
  downloader_.stop(film->id);
  if (should_requeue && needs_download(*film) && film->download_state != DownloadState::queued) {
    waiting_.push_back(film);
    keeper_.set_download_state(*film, DownloadState::queued);
  }
  start_waiting_films();
}

bool DownloadQueue::should_yield(const FilmId& film, bool has_gained_bytes, TimePoint start_time) const {
  if (waiting_.empty()) {
    return false;
  }
  const bool is_new_film_waiting = !films_with_turn_.contains(waiting_.front()->id);
  const bool is_turn_over =
      has_gained_bytes ? context_.loop.now() >= start_time + long_turn : !yielded_without_bytes_.contains(film);
  return is_new_film_waiting || is_turn_over;
}

Task<bool> DownloadQueue::watch_progress(LibraryFilm& film, std::stop_token stop) {
  // Half of an equal share of the host's rate.
  const double slow_size =
      static_cast<double>(context_.options.bytes_per_second) * to_seconds(time_slice) / 2 / maximum_running_count;
  // What is on the disks already is no progress, and is known only once the film is open.
  co_await context_.loop.sleep_for(1s, stop);
  std::int64_t verified_size = downloader_.measure(film.id).verified_size;
  std::int64_t partial_size = 0;
  const TimePoint start_time = context_.loop.now();
  for (TimePoint progress_time = start_time;;) {
    co_await context_.loop.sleep_for(time_slice, stop);
    const Progress progress = downloader_.measure(film.id);
    // One piece can take longer than `stall_timeout`.
    const std::int64_t gained_size =
        std::max(progress.verified_size - std::exchange(verified_size, progress.verified_size),
                 progress.status.partial_size - std::exchange(partial_size, progress.status.partial_size));
    // The files of a torrent share its peers, so one that waits for its turn has not stalled.
    const bool has_progressed =
        gained_size > 0 || progress.status.torrent_progress_time > context_.loop.now() - time_slice;
    if (has_progressed) {
      yielded_without_bytes_.erase(film.id);
    }
    if (has_progressed || progress.is_paused) {
      progress_time = context_.loop.now();
    }
    // The last peer may have left after sending bytes, or while the download was paused.
    const bool has_no_peers = progress.is_in_swarm && progress.status.peer_count == 0;
    if (has_progressed || !progress.is_paused || has_no_peers) {
      keeper_.set_download_problem(film, has_progressed && !has_no_peers ? "" : describe_stall(progress.status));
    }
    if (context_.loop.now() >= progress_time + stall_timeout) {
      keeper_.abandon_late_files(film);
      co_return false;
    }
    const bool is_slow = !progress.is_paused && static_cast<double>(gained_size) < slow_size;
    if (is_slow && should_yield(film.id, has_progressed, start_time)) {
      if (!has_progressed) {
        yielded_without_bytes_.insert(film.id);
      }
      co_return has_progressed;
    }
  }
}

}  // namespace playhead
