#pragma once

#include <map>

#include "core/exponential_backoff.hpp"
#include "core/segment_key.hpp"
#include "net/rpc/rpc.hpp"
#include "planner/fair_share.hpp"
#include "planner/playhead.hpp"
#include "planner/run_plan.hpp"
#include "planner/seek_points.hpp"
#include "planner/statement_routing.hpp"

namespace playhead {

// The calls between edges, film owners and encoder hosts.

inline constexpr Duration poll_duration = 3s;
inline constexpr Duration playhead_renewal_interval = 4s;
inline constexpr Duration playhead_lease = 13s;
inline constexpr Duration run_renewal_interval = 2s;
inline constexpr Duration run_lease = 7s;

/// Returns the backoff for a call that a viewer may be waiting for. Its maximum adds to the time of a takeover.
inline ExponentialBackoff make_coordination_backoff() { return {50ms, 200ms}; }

template <typename Body>
struct OwnerRequest {
  FilmId film;
  Body body;
  /// The callee serves the request even if it does not rank first for `film` in its own view.
  bool is_forwarded = false;
};

template <typename Body>
struct RpcCodec<OwnerRequest<Body>> {
  static RpcMessage encode(const OwnerRequest<Body>& request, TimePoint now) {
    return {.body = Json::array({request.film, RpcCodec<Body>::encode(request.body, now).body, request.is_forwarded})};
  }
  static OwnerRequest<Body> decode(const RpcMessage& message, TimePoint now) {
    const Json& fields = message.body;
    return {fields.at(0).get<FilmId>(), RpcCodec<Body>::decode({.body = fields.at(1)}, now), fields.at(2).get<bool>()};
  }
};

template <typename Body, typename Reply>
using OwnerMethod = RpcMethod<OwnerRequest<Body>, Reply>;

/// An owner's session, and the time on its clock at which it has acknowledged a batch.
struct OwnerToken {
  std::string session;
  std::int64_t time_ms = 0;

  /// Returns whether the owner that issues `current` applies a batch that echoes this token. That batch was sent to its
  /// session, and so recently that the owner still knows of any later statement or close.
  bool is_fresh(const OwnerToken& current) const {
    return session == current.session && std::chrono::milliseconds(current.time_ms - time_ms) < playhead_lease;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnerToken, session, time_ms)

/// One edge's changes to the playheads of one film. It renews the playheads that it contains.
struct PlayheadBatch {
  HostId edge;
  std::map<ViewerKey, Playhead> playheads;
  std::vector<ViewerKey> released;
  std::vector<ViewerKey> closed;
  /// That of the last acknowledgement, or an empty one.
  OwnerToken token;
  /// Whether another session than that of `token` applied the edge's last batch, and so has planned for `playheads`.
  bool is_takeover = false;
};
using PlayheadBatches = std::vector<PlayheadBatch>;

template <>
struct RpcCodec<PlayheadBatches> {
  static RpcMessage encode(const PlayheadBatches& batches, TimePoint now);
  static PlayheadBatches decode(const RpcMessage& message, TimePoint now);
};

struct PlayheadAcknowledgement {
  /// Differs from the host that was called if that one has handed the film over.
  HostId owner;
  /// Changes when the owner has lost its state, so that the edge must send every playhead again.
  std::string session;
  StatementRouting routing;
  /// The batch was ignored unless its own token is fresh.
  OwnerToken token;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PlayheadAcknowledgement, owner, session, routing, token)

/// The hosts that have a saved segment besides its replica hosts, or nullopt if it was not saved in `poll_duration`.
using PollReply = std::optional<std::vector<HostId>>;

/// Orders the RunAssignments of one film. `session` identifies an owner's state, and `revision` counts within it.
struct PlanVersion {
  std::int64_t epoch = 0;
  std::string session;
  std::int64_t revision = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlanVersion, epoch, session, revision)

/// What one encoder host is to encode of one film.
struct HostPlan {
  std::vector<Run> runs;
  /// The segments of `runs` that are known to be unsaved. The encoder host makes no others.
  std::map<RenditionId, SegmentSet> missing;
  /// Those of the next few segments of `runs` whose source is known to be incomplete.
  SegmentSet unfetched;
  /// For each run to which others may have to yield; see HostChoice.
  std::map<RunId, MemberShares> remote_shares;
  /// Whether any segment may lack source, because the film has no index and is not wholly fetched.
  bool is_source_uncertain = false;
  /// Whether no peer supplies bytes.
  bool is_swarm_unavailable = false;
  /// The segments that keep crashing one other host's encoders. This host tries each even if it has no room for the
  /// run.
  std::map<RunId, SegmentIndex> trial_indexes;
  /// The unsaved segments of the transcodes that are being prepared. A preparation's job makes all of them that have
  /// its index.
  std::map<RenditionId, SegmentSet> unprepared;

  bool operator==(const HostPlan&) const = default;
};

/// Renews the lease of the runs in `plan`, and cancels the film's other runs on the encoder host. The timeline
/// of the runs' demands is not sent.
struct RunAssignments {
  FilmId film;
  ProfileId profile;
  PlanVersion version;
  HostPlan plan;
};

template <>
struct RpcCodec<RunAssignments> {
  static RpcMessage encode(const RunAssignments& assignments, TimePoint now);
  static RunAssignments decode(const RpcMessage& message, TimePoint now);
};

/// An encoder host's estimates for one film.
struct EncodingCosts {
  /// Core-seconds per film second.
  std::map<RenditionId, double> by_rendition;
  double core_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EncodingCosts, by_rendition, core_count)

/// All runs of a superseded epoch are declined, unless the encoder host regards the caller as the film's owner.
struct AssignmentReply {
  std::vector<RunId> declined;
  /// Set for such a caller, which is to send the runs again with a higher epoch.
  std::optional<std::int64_t> epoch_to_exceed;
  /// The accepted runs that get only spare capacity for all of their viewers.
  std::vector<RunId> throttled;
  std::optional<EncodingCosts> costs;
  /// Those that get only spare capacity for some of their viewers.
  std::vector<RunId> partly_throttled;
  /// Those of `throttled` that had been idle, and that the host did not admit when they became due again.
  std::vector<RunId> not_readmitted;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AssignmentReply, declined, epoch_to_exceed, throttled, costs,
                                                partly_throttled, not_readmitted)

/// A detail of the failure of a job whose worker crashed or hung on verified bytes. It is true if that host had failed
/// on the segment before, made only the video this time, and has passed its check of workers since.
inline constexpr auto crash_confirmation_field = "is_crash_confirmed";

struct SegmentReport {
  SegmentKey key;
  HostId host;
  /// Null if the segment is saved, or else Error::to_json().
  Json failure;
  /// The audio and subtitle tracks whose segments are not saved with it.
  std::vector<RenditionId> omitted;
  /// The further transcodes whose segments are saved with it.
  std::vector<RenditionId> other_transcodes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SegmentReport, key, host, failure, omitted, other_transcodes)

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
  std::int64_t epoch = 0;
  std::vector<RunLocation> locations;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunHandover, epoch, locations)

inline constexpr OwnerMethod<PlayheadBatches, PlayheadAcknowledgement> update_playheads_method{"owner.update_playheads",
                                                                                               Forwarding::allowed};
/// The same, answered by a host that merges the calls of many edges into one.
inline constexpr decltype(update_playheads_method) relay_playheads_method{"edge.relay_playheads"};
inline constexpr OwnerMethod<SegmentKey, PollReply> wait_for_segment_method{"owner.wait_for_segment"};
/// The same, answered by a host that merges the polls of many edges into one.
inline constexpr decltype(wait_for_segment_method) relay_poll_method{"edge.relay_poll"};
/// The reply is the host that has accepted the run which is about to make a transcoded segment. It is nullopt if the
/// segment is saved, or after `poll_duration`.
inline constexpr OwnerMethod<SegmentKey, std::optional<HostId>> find_encoder_method{"owner.find_encoder"};
/// For a segment that counts as saved and cannot be fetched. The reply is empty if it will be encoded again.
inline constexpr OwnerMethod<SegmentKey, Bytes> recover_segment_method{"owner.recover_segment"};
/// The reply is nullopt if the range has no seek point.
inline constexpr OwnerMethod<SeekQuery, std::optional<SegmentIndex>> find_seek_point_method{"owner.find_seek_point",
                                                                                            Forwarding::allowed};
inline constexpr OwnerMethod<NoMessage, std::vector<RenditionId>> list_slow_renditions_method{
    "owner.list_slow_renditions", Forwarding::allowed};
/// The replies to these three are bodies of the HTTP API; see OwnerClient.
inline constexpr OwnerMethod<SegmentKey, Json> explain_wait_method{"owner.explain_wait"};
inline constexpr OwnerMethod<NoMessage, Json> describe_film_method{"owner.describe_film"};
inline constexpr OwnerMethod<std::vector<RenditionId>, Json> prepare_film_method{"owner.prepare_film"};
/// The reply is the last version that the owner sent without knowing of the segment.
inline constexpr OwnerMethod<SegmentReport, PlanVersion> report_segment_method{"owner.report_segment"};
inline constexpr OwnerMethod<RunHandover, NoMessage> adopt_runs_method{"owner.adopt_runs"};
inline constexpr RpcMethod<NoMessage, HostLoad> get_load_method{"encoder.get_load", Forwarding::allowed};
/// Replaces a film's runs in HostLoad::queue.
inline constexpr RpcMethod<std::pair<FilmId, std::vector<QueuedRun>>, NoMessage> queue_runs_method{
    "encoder.queue_runs"};
inline constexpr RpcMethod<RunAssignments, AssignmentReply> set_runs_method{"encoder.set_runs"};

/// `waiting` fails with ErrorCode::timeout after `poll_duration`.
Task<PollReply> make_poll_reply(Task<std::vector<HostId>> waiting);

/// Returns the members that name a run in logs and in /v1/placement.
Json describe_run(const FilmId& film, const Run& run);

}  // namespace playhead
