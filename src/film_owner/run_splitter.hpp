#pragma once

#include "film_owner/run_admission.hpp"
#include "film_owner/run_table.hpp"

namespace playhead {

/// Spreads each run that is too costly for one encoder over further hosts, as far as they admit its parts.
///
/// Parts change only with the run's dispatch, a statement or a fault. The segments of a part that ends go back to the
/// run's own host, so only the run itself is ever refused, moved or retried.
class RunSplitter {
 public:
  RunSplitter(FilmContext& film, RunTable& runs, const RunAdmission& admission)
      : film_(film), runs_(runs), admission_(admission) {}

  /// Ends the parts that have lost their host or their purpose, and starts to find hosts for new ones.
  void update_parts();
  /// Cancels the part of `placed` that is on `host`, if there is one, and lets another host replace it.
  void replace_part(PlacedRun& placed, const HostId& host, PlacementCause cause);
  /// Applies the reply of `host` to the assignments of `revision`.
  void handle_reply(PlacedRun& placed, const HostId& host, std::int64_t revision, const AssignmentReply& reply);

 private:
  std::int64_t count_required_hosts(const PlacedRun& placed) const;
  /// Returns whether the parts of `placed` may change now.
  bool can_change_parts(const PlacedRun& placed) const;
  void cancel_lost_parts(PlacedRun& placed);
  void cancel_parts(PlacedRun& placed, const PlacementCause& cause, const std::optional<HostId>& host = std::nullopt);
  Task<> split_runs(std::vector<PlacedRun> candidates);
  /// Returns the hosts of the parts of `placed` that are not throttled, and further ones that admit a part.
  Task<std::vector<HostId>> select_hosts(HostSelector& selector, const PlacedRun& placed) const;
  void create_parts(PlacedRun& placed, const std::vector<HostId>& hosts, const PlacementCause& cause);

  FilmContext& film_;
  RunTable& runs_;
  const RunAdmission& admission_;
  bool is_finding_hosts_ = false;
};

}  // namespace playhead
