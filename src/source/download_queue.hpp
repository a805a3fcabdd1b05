#pragma once

#include "library/library_keeper.hpp"
#include "swarm/swarm.hpp"

namespace playhead {

/// Chooses which of the films that this host owns, and that the library lacks a part of, are downloaded. A few run at
/// once. One that is slow yields to one that waits, and one whose torrent has stalled ends until its next check.
class DownloadQueue {
 public:
  struct Progress {
    std::int64_t verified_size = 0;
    /// Viewers of other films need the host's bandwidth.
    bool is_paused = false;
    SwarmStatus status;
    bool is_in_swarm = false;
  };

  struct Downloader {
    std::function<Task<>(FilmId)> start;
    std::function<Progress(const FilmId&)> measure;
    /// Called once is_downloading() is false.
    std::function<void(const FilmId&)> stop;
  };

  DownloadQueue(const LibraryContext& context, LibraryKeeper& keeper, Downloader downloader);

  bool is_downloading(const FilmId& film) const { return running_.contains(film); }

 private:
  bool needs_download(const LibraryFilm& film) const;
  void handle_check(const std::shared_ptr<LibraryFilm>& film);
  void start_waiting_films();
  Task<> run_download(std::shared_ptr<LibraryFilm> film, std::stop_token stop);
  /// Returns whether a slow `film`, whose turn began at `start_time`, should release its slot to a waiting film.
  bool should_yield(const FilmId& film, bool has_gained_bytes, TimePoint start_time) const;
  /// Returns whether the film should be queued again.
  Task<bool> watch_progress(LibraryFilm& film, std::stop_token stop);

  const LibraryContext& context_;
  LibraryKeeper& keeper_;
  Downloader downloader_;
  std::deque<std::shared_ptr<LibraryFilm>> waiting_;
  /// The films that have had a turn since they last began to lack bytes.
  std::set<FilmId> films_with_turn_;
  std::map<FilmId, std::stop_source> running_;
  /// Films that have received no bytes since they yielded. Gaining upload slots can take longer than `time_slice`, so
  /// until `stall_timeout` they yield only to films that have had no turn.
  std::set<FilmId> yielded_without_bytes_;
  Subscription keeper_subscription_;
};

}  // namespace playhead
