#pragma once

#include "core/semaphore.hpp"
#include "library/library_keeper.hpp"

namespace playhead {

/// Copies the choice of files of each owned film that an earlier release has indexed from its torrent to
/// FilmRecord::source, so that the choice survives the loss of the torrent.
class SourceChoiceRecorder {
 public:
  SourceChoiceRecorder(const LibraryContext& context, LibraryKeeper& keeper);

 private:
  void handle_check(const std::shared_ptr<LibraryFilm>& film);
  Task<> record_choice(FilmId film);

  const LibraryContext& context_;
  std::set<FilmId> pending_films_;
  Semaphore mutex_;
  Subscription keeper_subscription_;
};

}  // namespace playhead
