#include "film_owner/placed_run.hpp"

#include "coordination/protocol.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

void log_change(Json fields, const std::string& action, const HostId& host, const PlacementCause& cause) {
  fields.update({{"action", action}, {"host", host}, {"cause", cause.name}});
  if (cause.viewer) {
    fields["viewer"] = *cause.viewer;
  }
  if (!cause.detail.empty()) {
    fields["detail"] = cause.detail;
  }
  if (cause.lost_index) {
    fields["lost_index"] = *cause.lost_index;
  }
  if (cause.late_index) {
    fields["late_index"] = *cause.late_index;
    get_counter("playhead_hedged_segments_total", "Awaited segments that were late, and began on a second host.")
        .Increment();
  }
  if (cause.lost_run) {
    fields["lost_run_id"] = *cause.lost_run;
  }
  log_info("placement_changed", fields);
  get_counter("playhead_placement_changes_total", "Runs that were created, resized, moved or cancelled, by cause.",
              {{"action", action}, {"cause", cause.name}})
      .Increment();
}

}  // namespace

Run PlacedRun::get_effective_run(SegmentIndex fetched_end) const {
  Run effective = run;
  if (!yields_swarm) {
    return effective;
  }
  for (SegmentDemand& demand : effective.demands) {
    demand.urgency = Urgency::speculative;
  }
  for (SegmentDemand demand : run.demands) {
    if (demand.range.begin < fetched_end) {
      demand.range.end = std::min(demand.range.end, fetched_end);
      effective.demands.push_back(demand);
    }
  }
  return effective;
}

std::optional<HostId> PlacedRun::find_segment_host(SegmentIndex index) const {
  const auto part = std::ranges::find_if(parts, [&](const RunPart& other) { return other.segments.contains(index); });
  return part == parts.end() ? status.find_host() : part->host;
}

std::optional<PlacementCause> find_host_loss(const Membership& membership, const HostId& host) {
  if (!membership.is_reachable(host)) {
    return PlacementCause{.name = "fault", .detail = fmt::format("host {} is unreachable", host)};
  }
  if (!is_host_leaving(membership, host)) {
    return std::nullopt;
  }
  const HostInfo& info = membership.get_hosts().at(host);
  if (!info.is_severely_impaired()) {
    return PlacementCause{.name = "operator", .detail = fmt::format("host {} is draining", host)};
  }
  return PlacementCause{.name = "fault", .detail = fmt::format("host {} is {}", host, info.is_sick ? "sick" : "slow")};
}

void log_placement_change(const FilmContext& film, const std::string& action, const PlacedRun& placed,
                          const PlacementCause& cause) {
  log_change(describe_run(film.record->id, placed.run), action,
             placed.status.find_host().value_or(film.rpc.get_local_host()), cause);
  for (const RunPart& part : placed.parts) {
    if (action == "resized" || action == "cancelled") {
      log_part_change(film, action, placed, part, cause);
    }
  }
}

void log_part_change(const FilmContext& film, const std::string& action, const PlacedRun& placed, const RunPart& part,
                     const PlacementCause& cause) {
  Json fields = describe_run(film.record->id, placed.run);
  fields.update({{"run_id", part.id}, {"part_of", placed.run.id}});
  if (action == "created") {
    Json& stripes = fields["stripes"] = Json::array();
    for (const SegmentRange stripe : part.segments) {
      stripes.push_back({stripe.begin, stripe.end});
    }
  }
  log_change(std::move(fields), action, part.host, cause);
}

void log_dispatch(const RunId& run, const HostId& host, const PlacementCause& cause) {
  log_info("run_dispatched", {{"run_id", run}, {"host", host}, {"cause", cause.name}});
  get_counter("playhead_run_starts_total", "Runs that were given an encoder host, by the cause of the run.",
              {{"cause", cause.name}})
      .Increment();
}

}  // namespace playhead
