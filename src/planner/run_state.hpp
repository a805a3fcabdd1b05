#pragma once

#include <span>
#include <variant>

#include "core/error.hpp"
#include "planner/host_selection.hpp"

// The states of a run at its film's owner, and the transitions between them:
//
//     Pending --admit--> Encoding <--> Throttled         Pending --admit--> Remuxing
//      |   ^                |              |                |                  ^
//   refuse +---- release ---+--------------+             refuse                |
//      v                                                    v                  |
//     Refused --admit--> Encoding                        Refused -----admit----+
//
// A transition that does not apply to the state throws std::logic_error.
namespace playhead {

/// The run is not due, or is about to be admitted or refused.
struct PendingRun {};

/// The run is due, and no host or no swarm has the capacity for it.
struct RefusedRun {
  Error refusal;
  bool is_swarm_limited = false;
};

struct EncodingRun {
  HostChoice choice;
  /// Set while its jobs keep failing on a host that it cannot leave.
  std::optional<Error> refusal;
  /// Whether the host gives only spare capacity to some of the run's viewers.
  bool is_partly_throttled = false;
};

/// The run stays on its host, which gives it only spare capacity.
struct ThrottledRun {
  HostChoice choice;
  /// Absent until the owner has found which renditions it can offer instead.
  std::optional<Error> refusal;
};

/// The run needs no encoder, and each of its segments is a job for a remux pool.
struct RemuxingRun {};

using RunState = std::variant<PendingRun, RefusedRun, EncodingRun, ThrottledRun, RemuxingRun>;

/// A run's state, and what it remembers across states.
struct RunStatus {
  RunState state;
  /// The hosts that have declined the run or failed on it since its last refusal.
  std::set<HostId> excluded_hosts;
  /// A refusal before this time does not clear `excluded_hosts`.
  TimePoint excluded_until = TimePoint::min();
  /// The number of calls of record_film_decline() since a host last applied the run's assignment.
  int film_decline_count = 0;
  /// The run is not considered for admission before this time, except in the turn of a later arrival.
  TimePoint retry_at;
  bool was_refused = false;
  /// It was refused or throttled while a viewer was playing towards it. A segment encoded without throttling clears it.
  bool has_interrupted_playback = false;
  /// The failure of the run's latest job, and the number of jobs in a row that have failed.
  std::optional<Error> failure;
  int failure_count = 0;

  template <typename State>
  bool is() const {
    return std::holds_alternative<State>(state);
  }
  bool has_capacity() const { return is<EncodingRun>() || is<RemuxingRun>(); }
  bool is_partly_throttled() const { return is<EncodingRun>() && std::get<EncodingRun>(state).is_partly_throttled; }
  /// Returns null unless the run is on an encoder host.
  const HostChoice* find_host_choice() const;
  std::optional<HostId> find_host() const;
  /// Returns why the run makes no progress, for the viewers who wait for it.
  std::optional<Error> find_refusal() const;
};

/// Without a `choice`, the run needs no encoder.
RunStatus admit_run(RunStatus run, std::optional<HostChoice> choice);
/// A run that has failed is refused with that failure instead. Without a `refusal`, it only waits for its next attempt.
/// Only that applies to a run that is encoding.
RunStatus refuse_run(RunStatus run, std::optional<RefusedRun> refusal, TimePoint now);
/// Withdraws a refusal for a lack of capacity, which need not apply to a viewer who has begun to wait since.
RunStatus reconsider_run(RunStatus run);

/// Takes the run off its host. With `is_excluded`, it does not return there before its next refusal.
RunStatus release_run(RunStatus run, bool is_excluded);
/// Records that a host has declined all runs of the film, because it lacks the film or does not accept its owner.
RunStatus record_film_decline(RunStatus run, TimePoint now);
RunStatus set_run_throttled(RunStatus run, bool is_throttled, bool is_partly_throttled = false);
RunStatus record_job_success(RunStatus run);
/// With `can_move`, the run leaves its host. Its viewers are refused if the failure has repeated, or if it is a full
/// disk that the run cannot leave.
RunStatus record_job_failure(RunStatus run, const Error& failure, bool can_move, TimePoint now);

/// Returns the invariant that `run` violates in `status`, if any. `previous` precedes it in the order of the runs.
std::optional<std::string_view> find_run_violation(const Run& run, const RunStatus& status, const Run* previous);

/// Returns when the longest wait for segment `index` of `run` began, or nullopt if nobody waits for it.
std::optional<TimePoint> find_wait_start(const Run& run, SegmentIndex index);

/// Returns whether `rendition`, which is video, is made by an encoder.
inline bool needs_encoder(const RenditionId& rendition) { return rendition != source_rendition; }

}  // namespace playhead
