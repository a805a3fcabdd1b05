#include "owner/coordination_protocol.hpp"

#include "core/error.hpp"

namespace playhead {
namespace {

auto tie_statement(auto& statement) {
  auto& [generation, sequence, position_s, state, rate, rendition, needed_from_s] = statement;
  return std::tie(generation, sequence, position_s, state, rate, rendition, needed_from_s);
}

Json encode_demand(const SegmentDemand& demand, TimePoint now) {
  return {{"range", demand.range},
          {"urgency", demand.urgency},
          {"due_in_s", demand.first_deadline - now},
          {"interval_s", demand.interval},
          {"is_established", demand.is_established}};
}

SegmentDemand decode_demand(const Json& body, TimePoint now) {
  return {body.at("range").get<SegmentRange>(), body.at("urgency").get<Urgency>(),
          now + body.at("due_in_s").get<Duration>(), body.at("interval_s").get<Duration>(),
          body.at("is_established").get<bool>()};
}

Json encode_run(const AssignedRun& assigned, TimePoint now) {
  Json demands = Json::array();
  for (const SegmentDemand& demand : assigned.run.demands) {
    demands.push_back(encode_demand(demand, now));
  }
  return {{"track", assigned.track},
          {"id", assigned.run.id},
          {"range", assigned.run.range},
          {"demands", std::move(demands)},
          {"missing", assigned.missing}};
}

AssignedRun decode_run(const Json& body, TimePoint now) {
  Run run{body.at("id").get<RunId>(), body.at("range").get<SegmentRange>()};
  for (const Json& demand : body.at("demands")) {
    run.demands.push_back(decode_demand(demand, now));
  }
  return {body.at("track").get<TrackKey>(), std::move(run), body.at("missing").get<SegmentSet>()};
}

}  // namespace

// A premiere's owner decodes tens of thousands of playheads a second, so they are arrays instead of objects.
Json encode_playhead_batch(const PlayheadBatch& batch, TimePoint now) {
  Json playheads = Json::array();
  for (const auto& [viewer, playhead] : batch.playheads) {
    playheads.push_back({viewer, now - playhead.stated_at, tie_statement(playhead.statement)});
  }
  return {batch.edge, std::move(playheads), batch.released, batch.closed};
}

PlayheadBatch decode_playhead_batch(const Json& body, TimePoint now) {
  PlayheadBatch batch{body.at(0).get<HostId>(), {}, body.at(2), body.at(3)};
  for (const Json& entry : body.at(1)) {
    Playhead& playhead = batch.playheads[entry.at(0).get<ViewerKey>()];
    playhead.stated_at = now - entry.at(1).get<Duration>();
    unpack_array(entry.at(2), tie_statement(playhead.statement));
  }
  return batch;
}

Json encode_run_assignments(const RunAssignments& assignments, TimePoint now) {
  Json runs = Json::array();
  for (const AssignedRun& assigned : assignments.runs) {
    runs.push_back(encode_run(assigned, now));
  }
  return {{"film", assignments.film}, {"version", assignments.version}, {"runs", std::move(runs)}};
}

RunAssignments decode_run_assignments(const Json& body, TimePoint now) {
  RunAssignments assignments{body.at("film").get<FilmId>(), body.at("version").get<PlanVersion>()};
  for (const Json& run : body.at("runs")) {
    assignments.runs.push_back(decode_run(run, now));
  }
  return assignments;
}

Task<RpcMessage> make_poll_reply(Task<std::vector<HostId>> waiting) {
  Json holders;
  try {
    holders = co_await std::move(waiting);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::timeout) {
      throw;
    }
  }
  co_return RpcMessage{.body = {{"holders", holders}}};
}

Json describe_run(const TrackKey& track, const Run& run) {
  return {{"run_id", run.id},
          {"film", track.film},
          {"rendition", track.rendition},
          {"first_index", run.range.begin},
          {"end_index", run.range.end}};
}

}  // namespace playhead
