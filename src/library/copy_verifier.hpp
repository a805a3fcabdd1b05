#pragma once

#include "store/source_store.hpp"

namespace playhead {

/// Reads whole copies on this host's disk, so that an owner deletes another copy only on proof.
class CopyVerifier {
 public:
  /// `on_end` is called after each successful verification.
  CopyVerifier(EventLoop& loop, SourceStore& store, std::function<void(const FilmId&)> on_end)
      : loop_(loop), store_(store), on_end_(std::move(on_end)) {}

  /// Returns whether each listed chunk of `copy` has passed its checksum within `maximum_age`. Otherwise it starts a
  /// verification, and waits for that only briefly.
  Task<bool> verify_copy(CopyKey copy, Duration maximum_age);

 private:
  Task<> read_chunks(CopyKey copy);

  EventLoop& loop_;
  SourceStore& store_;
  std::function<void(const FilmId&)> on_end_;
  /// When the latest successful verification of each copy began.
  std::map<CopyKey, TimePoint> verification_times_;
  std::set<CopyKey> pending_copies_;
  Semaphore mutex_{loop_, 1};
  Condition verification_ended_{loop_};
};

}  // namespace playhead
