#include "coordination/protocol.hpp"

namespace playhead {
namespace {

// Each of these lists the members that are sent as they are, for both directions.
auto tie_statement(auto& statement) {
  auto& [generation, sequence, position_s, state, rate, rendition, needed_from_s] = statement;
  return std::tie(generation, sequence, position_s, state, rate, rendition, needed_from_s);
}
auto tie_batch(auto& batch) { return std::tie(batch.edge, batch.released, batch.closed); }
auto tie_demand(auto& demand) {
  return std::tie(demand.range, demand.urgency, demand.rate, demand.is_established, demand.member);
}
auto tie_run(auto& run) { return std::tie(run.id, run.rendition, run.range, run.unsaved_fraction); }
auto tie_source_state(auto& plan) { return std::tie(plan.is_source_uncertain, plan.is_swarm_unavailable); }

auto tie_assignments(auto& assignments) {
  return std::tie(assignments.film, assignments.profile, assignments.version, assignments.plan.missing,
                  assignments.plan.unfetched, assignments.plan.remote_shares);
}

}  // namespace

// A premiere's owner decodes tens of thousands of playheads a second, so they are arrays instead of objects.
RpcMessage RpcCodec<PlayheadBatches>::encode(const PlayheadBatches& batches, TimePoint now) {
  Json body = Json::array();
  for (const PlayheadBatch& batch : batches) {
    Json playheads = Json::array();
    for (const auto& [viewer, playhead] : batch.playheads) {
      playheads.push_back({viewer, now - playhead.stated_at, tie_statement(playhead.statement), playhead.member,
                           playhead.was_established, playhead.sequence_increase});
    }
    body.push_back(Json::array({tie_batch(batch), std::move(playheads), batch.token, batch.is_takeover}));
  }
  return {.body = std::move(body)};
}

PlayheadBatches RpcCodec<PlayheadBatches>::decode(const RpcMessage& message, TimePoint now) {
  PlayheadBatches batches;
  for (const Json& fields : message.body) {
    PlayheadBatch& batch = batches.emplace_back();
    unpack_array(fields.at(0), tie_batch(batch));
    fields.at(2).get_to(batch.token);
    batch.is_takeover = fields.size() > 3 && fields.at(3).get<bool>();
    for (const Json& entry : fields.at(1)) {
      Playhead& playhead = batch.playheads[entry.at(0).get<ViewerKey>()];
      playhead.stated_at = now - entry.at(1).get<Duration>();
      unpack_array(entry.at(2), tie_statement(playhead.statement));
      entry.at(3).get_to(playhead.member);
      entry.at(4).get_to(playhead.was_established);
      entry.at(5).get_to(playhead.sequence_increase);
    }
  }
  return batches;
}

RpcMessage RpcCodec<RunAssignments>::encode(const RunAssignments& assignments, TimePoint now) {
  Json runs = Json::array();
  for (const Run& run : assignments.plan.runs) {
    Json demands = Json::array();
    for (const SegmentDemand& demand : run.demands) {
      demands.push_back(Json::array({tie_demand(demand), demand.first_deadline - now}));
    }
    runs.push_back(Json::array({tie_run(run), std::move(demands), run.share}));
  }
  return {.body = Json::array({tie_assignments(assignments), std::move(runs), tie_source_state(assignments.plan),
                               assignments.plan.trial_indexes, assignments.plan.unprepared})};
}

RunAssignments RpcCodec<RunAssignments>::decode(const RpcMessage& message, TimePoint now) {
  RunAssignments assignments;
  unpack_array(message.body.at(0), tie_assignments(assignments));
  unpack_array(message.body.at(2), tie_source_state(assignments.plan));
  message.body.at(3).get_to(assignments.plan.trial_indexes);
  // The previous release sends neither this nor a run's share.
  if (message.body.size() > 4) {
    message.body.at(4).get_to(assignments.plan.unprepared);
  }
  for (const Json& fields : message.body.at(1)) {
    Run& run = assignments.plan.runs.emplace_back();
    unpack_array(fields.at(0), tie_run(run));
    run.share = fields.size() > 2 ? fields.at(2).get<double>() : 1;
    for (const Json& entry : fields.at(1)) {
      SegmentDemand& demand = run.demands.emplace_back();
      unpack_array(entry.at(0), tie_demand(demand));
      demand.first_deadline = now + entry.at(1).get<Duration>();
    }
  }
  return assignments;
}

Task<PollReply> make_poll_reply(Task<std::vector<HostId>> waiting) {
  try {
    co_return co_await std::move(waiting);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::timeout) {
      throw;
    }
  }
  co_return std::nullopt;
}

Json describe_run(const FilmId& film, const Run& run) {
  return {{"run_id", run.id},
          {"film", film},
          {"rendition", run.rendition},
          {"first_index", run.range.begin},
          {"end_index", run.range.end}};
}

}  // namespace playhead
