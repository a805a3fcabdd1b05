#pragma once

#include <map>

#include "core/segment_key.hpp"
#include "net/rpc/rpc.hpp"
#include "planner/playhead.hpp"
#include "planner/run_plan.hpp"

// The messages between edges, film owners and encoder hosts. Every request to an owner has the member "film".
namespace playhead {

/// {"batches": PlayheadBatch...} -> PlayheadAcknowledgement.
inline constexpr auto update_playheads_method = "owner.update_playheads";
/// The same, answered by a host that merges the calls of many edges into one.
inline constexpr auto relay_playheads_method = "edge.relay_playheads";
/// {"key"} -> {"holders"} once the segment is saved; they are null after `poll_duration`.
inline constexpr auto wait_for_segment_method = "owner.wait_for_segment";
/// The same, answered by a host that merges the polls of many edges into one.
inline constexpr auto relay_poll_method = "edge.relay_poll";
/// {"key"} of a segment that counts as saved and cannot be fetched -> its bytes, or none if it will be encoded again.
inline constexpr auto recover_segment_method = "owner.recover_segment";
/// {"key"} -> see OwnerClient::explain_wait().
inline constexpr auto explain_wait_method = "owner.explain_wait";
/// {} -> see OwnerClient::describe_film().
inline constexpr auto describe_film_method = "owner.describe_film";
/// {"renditions"} -> {"saved_count", "total_count"}.
inline constexpr auto prepare_film_method = "owner.prepare_film";
/// SegmentReport -> PlanVersion, the last one that the owner sent without knowing of the segment.
inline constexpr auto report_segment_method = "owner.report_segment";
/// RunHandover -> {}.
inline constexpr auto adopt_runs_method = "owner.adopt_runs";
/// {} -> HostLoad.
inline constexpr auto get_load_method = "encoder.get_load";
/// RunAssignments -> {"declined": run ids}. All runs of a superseded epoch are declined, unless the encoder host
/// regards the caller as the film's owner: then the call fails with `not_owner` and the "epoch" to exceed.
inline constexpr auto set_runs_method = "encoder.set_runs";

inline constexpr Duration poll_duration = 3s;
inline constexpr Duration playhead_renewal_interval = 4s;
inline constexpr Duration playhead_lease = 13s;
inline constexpr Duration run_renewal_interval = 2s;
inline constexpr Duration run_lease = 7s;

/// One edge's changes to the playheads of one film. It renews the playheads that it contains.
struct PlayheadBatch {
  HostId edge;
  std::map<ViewerKey, Playhead> playheads;
  std::vector<ViewerKey> released;
  std::vector<ViewerKey> closed;
};

struct PlayheadAcknowledgement {
  /// Differs from the host that was called if that one has handed the film over.
  HostId owner;
  /// Changes when the owner has lost its state, so that the edge must send every playhead again.
  std::string session;
  /// How long an edge or relay collects changes for its next call. It bounds the owner's request rate.
  Duration batch_delay{};
  /// The number of hosts through which edges send their batches and polls; 0 if they call the owner.
  std::uint64_t relay_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlayheadAcknowledgement, owner, session, batch_delay, relay_count)

/// Orders the RunAssignments of one film. `session` identifies an owner's state, and `revision` counts within it.
struct PlanVersion {
  std::int64_t epoch = 0;
  std::string session;
  std::int64_t revision = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlanVersion, epoch, session, revision)

struct AssignedRun {
  TrackKey track;
  Run run;
  /// The segments of the run that are known to be unsaved. The encoder host makes no others.
  SegmentSet missing;

  bool operator==(const AssignedRun&) const = default;
};

/// All runs of one film on one encoder host. It renews their lease and cancels the film's other runs there.
struct RunAssignments {
  FilmId film;
  PlanVersion version;
  std::vector<AssignedRun> runs;
};

struct SegmentReport {
  SegmentKey key;
  HostId host;
  /// Null if the segment is saved with its companions, or else Error::to_json().
  Json failure;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentReport, key, host, failure)

/// Where an encoder is working.
struct RunLocation {
  HostId host;
  RenditionId rendition;
  SegmentIndex cursor;

  auto operator<=>(const RunLocation&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunLocation, host, rendition, cursor)

/// The runs of a previous owner, which it or their encoder host sends to the next one.
struct RunHandover {
  FilmId film;
  std::int64_t epoch = 0;
  std::vector<RunLocation> locations;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunHandover, film, epoch, locations)

// These messages contain time points, which travel as durations from `now`.
Json encode_playhead_batch(const PlayheadBatch& batch, TimePoint now);
PlayheadBatch decode_playhead_batch(const Json& body, TimePoint now);
Json encode_run_assignments(const RunAssignments& assignments, TimePoint now);
RunAssignments decode_run_assignments(const Json& body, TimePoint now);

/// Returns the reply to a poll. `waiting` fails with ErrorCode::timeout after `poll_duration`.
Task<RpcMessage> make_poll_reply(Task<std::vector<HostId>> waiting);

/// Returns the members that name a run in logs and in /v1/placement.
Json describe_run(const TrackKey& track, const Run& run);

}  // namespace playhead
