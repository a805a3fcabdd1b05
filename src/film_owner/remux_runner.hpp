#pragma once

#include "film_owner/run_placement.hpp"

namespace playhead {

/// Carries out the runs of `source_rendition` on the film's owner. They are planned like any others, but need neither
/// an encoder host nor a slot: each has one job at a time, which uses a process only once its bytes are there.
class RemuxRunner {
 public:
  RemuxRunner(FilmContext& film, SavedSegments& saved, const RunPlacement& placement)
      : film_(film), saved_(saved), placement_(placement) {}

  /// Starts a job for each run whose next segment is due, and interrupts those that are needed less or more urgently.
  void update_jobs();
  void cancel_jobs();
  /// Returns the failure of the last job, if it was this host's and `key` is of `source_rendition`.
  std::optional<Error> find_refusal(const SegmentKey& key) const;

 private:
  struct Job {
    Priority priority;
    std::stop_source interruption;
  };

  Task<> run_job(SegmentIndex index);

  FilmContext& film_;
  SavedSegments& saved_;
  const RunPlacement& placement_;
  std::map<SegmentIndex, Job> jobs_;
  std::optional<Error> failure_;
  ExponentialBackoff backoff_{200ms, 2s};
};

}  // namespace playhead
