#pragma once

#include "core/semaphore.hpp"
#include "library/library.hpp"
#include "library/library_context.hpp"

namespace playhead {

/// What an operator sees of the trash. See Library for these functions.
///
/// The trash stays where it is while the fleet grows, and expires by its holders' running time. So neither a film's
/// first hosts nor the clock tell whether it is still there, and all hosts are asked.
class RemovedFilms {
 public:
  RemovedFilms(const LibraryContext& context, Duration trash_retention)
      : context_(context), trash_retention_(trash_retention) {}

  Task<std::vector<RemovedFilm>> list_films();
  Task<std::vector<RemovedFilm>> count_copies(std::vector<RemovedFilm> films);
  Task<> undelete_film(FilmId film);

 private:
  struct Survey {
    /// By film and holder, when the copy expires as a Unix time, if it does.
    std::map<FilmId, std::map<HostId, std::optional<double>>> expiry_times_s;
    /// Every host of the fleet has answered.
    bool is_complete = true;
    TimePoint start_time = TimePoint::min();
  };

  /// Replaces `survey_`, unless that has begun within `maximum_age`.
  Task<> update_survey(Duration maximum_age);
  Task<> ask_host(HostId host, Survey& survey);
  /// Returns the holders in `survey_`, and then the film's first hosts, which the survey may predate.
  std::vector<HostId> list_possible_holders(const FilmId& film) const;
  /// Returns the torrent that a copy of the film's restorable addition has.
  Task<std::optional<TorrentDescription>> fetch_copy_torrent(FilmId film);

  const LibraryContext& context_;
  Duration trash_retention_;
  Survey survey_;
  Semaphore survey_mutex_{context_.loop, 1};
  Semaphore call_permits_{context_.loop, 64};
};

}  // namespace playhead
