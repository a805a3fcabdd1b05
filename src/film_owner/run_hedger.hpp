#pragma once

#include "film_owner/run_admitter.hpp"

namespace playhead {

/// Hedges a segment that a viewer waits for and that its encoder host is late with (journal/slow-hosts.md).
///
/// The run moves to a host with spare cores, at most once for each segment. Its former host goes on with the job, and
/// the first copy answers the wait. Without such a host nothing moves, so an overload gets no further work.
class RunHedger {
 public:
  RunHedger(FilmContext& film, RunTable& runs, const RunAdmission& admission, const RunAdmitter& admitter)
      : film_(film), runs_(runs), admission_(admission), admitter_(admitter) {}

  /// Starts to find hosts for the runs that are late, and requests an update for when the next one would be.
  void hedge_late_runs();

 private:
  /// Returns the job at the cursor of `placed`, if it has a host and its source, and may be hedged.
  std::optional<HostJob> find_current_job(const PlacedRun& placed) const;
  Duration compute_hedge_delay(const PlacedRun& placed) const;
  Task<> hedge_job(RenditionId rendition, HostJob job);
  void move_run(PlacedRun& placed, const HostJob& job, HostChoice choice) const;

  FilmContext& film_;
  RunTable& runs_;
  const RunAdmission& admission_;
  const RunAdmitter& admitter_;
  /// The current job of each run, once a viewer has waited for it, and when it is next tried to hedge it.
  std::map<RunId, std::pair<HostJob, TimePoint>> hedge_times_;
  Subscription timer_;
};

}  // namespace playhead
