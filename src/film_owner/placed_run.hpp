#pragma once

#include <set>

#include "core/exponential_backoff.hpp"
#include "film_owner/film_context.hpp"
#include "planner/fair_share.hpp"

namespace playhead {

/// Why the placement changes.
struct PlacementCause {
  /// "open", "statement", "close", "expiry", "fault" or "operator".
  std::string name;
  std::optional<ViewerKey> viewer;
  std::string detail;
  /// For the loss of saved segments, the first of them.
  std::optional<SegmentIndex> lost_index;
};

struct PlacedRun {
  Run run;
  /// The cause of the run's creation, or of the loss of its last host.
  PlacementCause cause;
  /// Absent until the run is due, and for `source_rendition`, which the owner makes itself.
  std::optional<HostId> host;
  /// Why the run makes no progress, for the viewers who wait for it.
  std::optional<Error> refusal;
  bool has_lost_host = false;
  bool has_lost_segments = false;
  std::set<HostId> declining_hosts;
  TimePoint retry_at;
  /// Whether the run is of `source_rendition`, and the swarm has admitted it.
  bool is_remuxed = false;
  /// See HostChoice.
  std::optional<MemberShares> remote_shares;
  /// Whether `host` gives the run only spare capacity, and whether that happened to a run that this one replaces.
  bool is_throttled = false;
  bool replaces_throttled_run = false;
  /// The last change of the run's demands, for as long as it can be the cause of a replacement.
  std::optional<std::pair<PlacementCause, TimePoint>> demand_change;

  bool has_capacity() const { return is_remuxed || (host && !is_throttled); }
  /// The failure of the run's latest job.
  std::optional<Error> failure;
  ExponentialBackoff failure_backoff{500ms, 5s};
};

/// Logs and counts a change of `placed`. `action` is "created", "resized", "moved" or "cancelled".
void log_placement_change(const FilmContext& film, const std::string& action, const PlacedRun& placed,
                          const PlacementCause& cause);

}  // namespace playhead
