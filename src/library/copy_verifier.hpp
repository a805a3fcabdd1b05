#pragma once

#include "store/segment_store.hpp"

namespace playhead {

/// Reads whole copies on this host's disk, so that an owner deletes another copy only on proof.
class CopyVerifier {
 public:
  /// `on_end` is called after each successful verification.
  CopyVerifier(EventLoop& loop, SegmentStore& store, std::function<void(const FilmId&)> on_end)
      : loop_(loop), store_(store), on_end_(std::move(on_end)) {}

  /// Returns whether each listed chunk of `film` has passed its checksum within `maximum_age`. Otherwise it starts a
  /// verification, and waits for that only briefly.
  Task<bool> verify_copy(FilmId film, Duration maximum_age);

 private:
  Task<> read_chunks(FilmId film);

  EventLoop& loop_;
  SegmentStore& store_;
  std::function<void(const FilmId&)> on_end_;
  /// When the latest successful verification of each film began.
  std::map<FilmId, TimePoint> verification_times_;
  std::set<FilmId> pending_films_;
  Semaphore mutex_{loop_, 1};
  Condition verification_ended_{loop_};
};

}  // namespace playhead
