#pragma once

#include "film_owner/segment_waiters.hpp"

namespace playhead {

/// Logs and counts the waits for one film's segments that are slow or starved. Viewers who wait for the same segment
/// count once.
class WaitMonitor {
 public:
  WaitMonitor(const FilmContext& film, const RunTable& runs, const SegmentWaiters& waiters,
              const FilmDownload& download)
      : film_(film), runs_(runs), waiters_(waiters), download_(download) {}

  /// Call it about twice a second.
  void check_waits();

 private:
  struct Wait {
    /// When the run was last seen admitted or refused.
    TimePoint decided_at;
    bool is_reported_slow = false;
    bool is_reported_starved = false;
  };

  std::string describe_cause(const PlacedRun& placed, const SegmentKey& key) const;

  const FilmContext& film_;
  const RunTable& runs_;
  const SegmentWaiters& waiters_;
  const FilmDownload& download_;
  /// By run and start of the wait.
  std::map<std::pair<RunId, TimePoint>, Wait> waits_;
};

}  // namespace playhead
