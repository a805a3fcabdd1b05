#pragma once

#include "core/semaphore.hpp"
#include "library/library_keeper.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Fetches the metainfo of each owned film of whose torrent only the magnet link is left, and stores it in the
/// catalogue again. The library cannot name a film's files without it.
class MetainfoRecovery {
 public:
  MetainfoRecovery(const LibraryContext& context, LibraryKeeper& keeper, FilmSourceManager& sources);

 private:
  void handle_check(const std::shared_ptr<LibraryFilm>& film);
  Task<> recover_metainfo(FilmId film);

  const LibraryContext& context_;
  FilmSourceManager& sources_;
  std::set<FilmId> pending_films_;
  Semaphore permits_;
  Subscription keeper_subscription_;
};

}  // namespace playhead
