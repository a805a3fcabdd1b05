#pragma once

#include <deque>

#include "library/library_progress.hpp"
#include "library/library_protocol.hpp"
#include "library/removed_films.hpp"
#include "library/source_status.hpp"

namespace playhead {

/// Has this host's view of the films that it owns or reads, and decides when each is checked; see film_check.hpp.
///
/// It has no state that the next check does not rebuild, and checks every film periodically, so no fault needs to be
/// noticed when it happens. Reports of holders, and changes of the catalogue and the membership, only make that sooner.
class LibraryKeeper final : public Library {
 public:
  LibraryKeeper(const LibraryContext& context, MediaIndexLoader load_media_index, Duration trash_retention);
  LibraryKeeper(const LibraryKeeper&) = delete;
  LibraryKeeper& operator=(const LibraryKeeper&) = delete;
  ~LibraryKeeper() override;

  /// Call it once the catalogue and the membership are current.
  void start();

  Task<std::map<FilmId, SourceStatus>> fetch_statuses(std::vector<FilmId> films) override {
    return fetch_owners_statuses(context_, std::move(films));
  }
  std::vector<HostId> list_whole_holders(const FilmId& film) const override;
  std::vector<FilmId> list_whole_films() const override;
  Task<std::vector<RemovedFilm>> list_removed_films() override { return removed_films_.list_films(); }
  Task<std::vector<RemovedFilm>> count_removed_copies(std::vector<RemovedFilm> films) override {
    return removed_films_.count_copies(std::move(films));
  }
  Task<> undelete_film(FilmId film) override { return removed_films_.undelete_film(std::move(film)); }
  LibrarySummary summarize_owned_films() const override;

  /// Returns the size of the fleet that decides the number of copies. A retirement counts from its start, so that no
  /// space goes to copies that the smaller fleet does not need; but one copy suffices only once the other hosts have
  /// left.
  std::size_t count_hosts() const {
    return std::max(context_.hosts.get_remaining_fleet_size(),
                    std::min<std::size_t>(context_.hosts.get_fleet_size(), 2));
  }
  /// Returns whether the library may yet take the bytes of `film` from this host's source pieces.
  bool awaits_pieces(const FilmId& film) const;
  /// Returns the view of any film. It is kept current while the result is held.
  std::shared_ptr<LibraryFilm> open_film(const FilmId& film);
  /// Waits briefly for the checks that are due, and returns the statuses of those of `films` that this host owns.
  Task<std::map<FilmId, SourceStatus>> get_statuses(std::vector<FilmId> films);
  /// Calls `on_check` after each check of a film.
  Subscription subscribe(std::function<void(const std::shared_ptr<LibraryFilm>&)> on_check) {
    return check_callbacks_.subscribe(std::move(on_check));
  }

  /// Adds a chunk to the view. Call announce_change() once all hosts have theirs.
  void record_stored_chunk(LibraryFilm& film, const HostId& host, const SegmentKey& key);
  void announce_change(LibraryFilm& film);
  /// Stops reading a chunk that no host has supplied, until the next check.
  void record_unreadable_chunk(LibraryFilm& film, const SegmentKey& key);
  /// Sends no more chunks to `host`, until the next check.
  void record_failed_target(LibraryFilm& film, const HostId& host);
  /// Keeps the space of a film whose download has stalled, or reserves it again.
  void record_upload(LibraryFilm& film);
  void set_download_problem(LibraryFilm& film, std::string problem);
  /// Records in the catalogue that the swarm has not supplied the film's `late_files`, if it has any.
  void abandon_late_files(LibraryFilm& film);
  void set_download_state(LibraryFilm& film, DownloadState state) const;

 private:
  std::shared_ptr<LibraryFilm> get_film(const FilmId& film);
  void forget_film(const FilmId& film);
  void handle_film_change(const FilmId& film);
  void handle_membership_change();
  /// Returns whether the film's owner or its hosts have changed since its last check.
  bool is_check_outdated(const LibraryFilm& film) const;
  Task<FilmLocation> locate_film(FilmId film);

  void request_check(LibraryFilm& film, bool is_urgent);
  void schedule_retry(LibraryFilm& film);
  void request_sweep();
  Task<> run_requested_checks();
  Task<> sweep_catalogue();
  Task<> check_film(std::shared_ptr<LibraryFilm> film);
  Task<> store_progress(std::shared_ptr<LibraryFilm> film, LibraryProgress progress);

  void update_status(LibraryFilm& film) const;

  const LibraryContext& context_;
  EventLoop& loop_;
  MediaIndexLoader load_media_index_;
  RemovedFilms removed_films_;
  LibraryFilms films_;
  /// It may name a film twice; LibraryFilm::check_state decides.
  std::deque<FilmId> check_queue_;
  /// The films for which store_progress() is running.
  std::set<FilmId> storing_films_;
  Condition check_requested_{loop_};
  Condition check_ended_{loop_};
  bool is_sweep_due_ = false;
  /// An earlier sweep checks only the films for which is_check_outdated().
  TimePoint full_sweep_time_ = TimePoint::min();
  Condition sweep_requested_{loop_};
  CallbackList<const std::shared_ptr<LibraryFilm>&> check_callbacks_;
  Subscription membership_timer_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace playhead
