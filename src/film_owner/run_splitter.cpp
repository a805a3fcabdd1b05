#include "film_owner/run_splitter.hpp"

#include "planner/run_split.hpp"

namespace playhead {
namespace {

std::vector<HostId> list_working_hosts(const PlacedRun& placed) {
  std::vector<HostId> hosts;
  for (const RunPart& part : placed.parts) {
    if (!part.is_throttled) {
      hosts.push_back(part.host);
    }
  }
  return hosts;
}

}  // namespace

void RunSplitter::update_parts() {
  std::vector<PlacedRun> candidates;
  for (PlacedRun& placed : runs_.get_runs()) {
    if (auto* encoding = std::get_if<EncodingRun>(&placed.status.state);
        encoding != nullptr && !encoding->choice.part_hosts.empty()) {
      create_parts(placed, std::exchange(encoding->choice.part_hosts, {}), placed.cause);
    }
    cancel_lost_parts(placed);
    if (is_finding_hosts_ || !can_change_parts(placed)) {
      continue;
    }
    if (const std::int64_t count = count_required_hosts(placed); count == 1) {
      cancel_parts(placed, placed.split_cause->first);
    } else if (count > std::ssize(list_working_hosts(placed)) + 1 ||
               std::ranges::any_of(placed.parts, &RunPart::is_throttled)) {
      candidates.push_back(placed);
    }
    placed.split_cause.reset();
  }
  if (!candidates.empty()) {
    is_finding_hosts_ = true;
    film_.spawn_task(split_runs(std::move(candidates)));
  }
}

void RunSplitter::handle_reply(PlacedRun& placed, const HostId& host, std::int64_t revision,
                               const AssignmentReply& reply) {
  const auto part = std::ranges::find(placed.parts, host, &RunPart::host);
  if (part == placed.parts.end() || !part->first_revision || revision < *part->first_revision) {
    return;
  }
  if (std::ranges::count(reply.declined, part->id) > 0) {
    replace_part(placed, host,
                 part->is_confirmed
                     ? PlacementCause{.name = "fault", .detail = fmt::format("host {} has dropped the run", host)}
                     : part->cause);
  } else if (reply.costs) {
    part->is_confirmed = true;
    part->is_throttled =
        std::ranges::count(reply.throttled, part->id) + std::ranges::count(reply.partly_throttled, part->id) > 0;
  }
}

std::int64_t RunSplitter::count_required_hosts(const PlacedRun& placed) const {
  return count_split_hosts(admission_.estimate_cost(placed.run.rendition) * admission_.estimate_load(placed.run).rate,
                           admission_.get_encoder_core_limit(), !placed.parts.empty());
}

bool RunSplitter::can_change_parts(const PlacedRun& placed) const {
  if (!film_.options.pool_encoders || !placed.split_cause ||
      film_.loop.now() >= placed.split_cause->second + cause_lifetime || !placed.status.is<EncodingRun>() ||
      !placed.is_confirmed || placed.status.is_partly_throttled()) {
    return false;
  }
  const std::optional<Priority> priority = runs_.find_cursor_priority(placed, no_deadline);
  return priority && priority->urgency != Urgency::speculative &&
         (!placed.parts.empty() || priority->deadline <= film_.get_encoding_horizon());
}

void RunSplitter::cancel_lost_parts(PlacedRun& placed) {
  if (placed.parts.empty()) {
    return;
  }
  const std::optional<HostId> own_host = placed.status.find_host();
  PlacementCause cause = placed.cause;
  cause.lost_run = placed.run.id;
  // A run without a host may need the capacity of its parts.
  cancel_parts(placed, cause, own_host);
  const SegmentIndex cursor = runs_.find_cursor(placed);
  for (const RunPart& part : std::vector(placed.parts)) {
    if (const std::optional<PlacementCause> loss = find_host_loss(film_.membership, part.host)) {
      replace_part(placed, part.host, *loss);
    } else if (part.is_throttled && part.segments.contains(cursor) && find_wait_start(placed.run, cursor)) {
      // The wait may be older than the throttling, and then no statement follows.
      replace_part(placed, part.host, placed.wait_cause ? placed.wait_cause->first : placed.cause);
    }
  }
}

/// Without `host`, it cancels all.
void RunSplitter::cancel_parts(PlacedRun& placed, const PlacementCause& cause, const std::optional<HostId>& host) {
  std::erase_if(placed.parts, [&](const RunPart& part) {
    const bool is_cancelled = !host || part.host == host;
    if (is_cancelled) {
      log_part_change(film_, "cancelled", placed, part, cause);
    }
    return is_cancelled;
  });
}

void RunSplitter::replace_part(PlacedRun& placed, const HostId& host, PlacementCause cause) {
  if (const auto part = std::ranges::find(placed.parts, host, &RunPart::host); part != placed.parts.end()) {
    cause.lost_run = cause.lost_run.value_or(part->id);
    cancel_parts(placed, cause, host);
    placed.hosts_without_parts.insert(host);
    placed.split_cause = {cause, film_.loop.now()};
    film_.request_update();
  }
}

Task<> RunSplitter::split_runs(std::vector<PlacedRun> candidates) {
  const ScopeExit on_exit([this] { is_finding_hosts_ = false; });
  HostSelector selector(film_, *film_.record);
  for (const PlacedRun& candidate : candidates) {
    const std::vector<HostId> hosts = co_await select_hosts(selector, candidate);
    // The plan may have changed while other hosts were asked for their load.
    const std::span<PlacedRun> runs = runs_.get_runs();
    const auto placed = std::ranges::find(runs, candidate.run.id, [](const PlacedRun& other) { return other.run.id; });
    if (placed != runs.end() && placed->status.find_host() == candidate.status.find_host() &&
        placed->parts.size() == candidate.parts.size() &&
        (hosts.size() > list_working_hosts(*placed).size() || hosts.size() < placed->parts.size())) {
      create_parts(*placed, hosts, candidate.split_cause->first);
    }
    film_.request_update();
  }
}

Task<std::vector<HostId>> RunSplitter::select_hosts(HostSelector& selector, const PlacedRun& placed) const {
  std::vector<HostId> hosts = list_working_hosts(placed);
  std::set<HostId> excluded = placed.hosts_without_parts;
  excluded.insert(*placed.status.find_host());
  for (const RunPart& part : placed.parts) {
    excluded.insert(part.host);
  }
  // A host that is found first must admit the largest share, because it may remain the only one.
  while (std::ssize(hosts) + 1 < count_required_hosts(placed)) {
    Run part = placed.run;
    part.share = 1.0 / static_cast<double>(hosts.size() + 2);
    const std::optional<HostChoice> choice =
        co_await selector.select_host({film_.record->id, admission_.estimate_load(part)}, excluded, false);
    if (!choice) {
      break;
    }
    hosts.push_back(choice->host);
    excluded.insert(choice->host);
  }
  co_return hosts;
}

void RunSplitter::create_parts(PlacedRun& placed, const std::vector<HostId>& hosts, const PlacementCause& cause) {
  cancel_parts(placed, cause);
  if (hosts.empty()) {
    return;
  }
  std::vector<SegmentSet> segments = assign_stripes(film_.timeline, runs_.find_cursor(placed), std::ssize(hosts) + 1);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const RunPart& part = placed.parts.emplace_back(runs_.make_run_id(), hosts[index], std::move(segments[index + 1]),
                                                    1.0 / static_cast<double>(segments.size()), cause);
    log_part_change(film_, "created", placed, part, cause);
    log_dispatch(part.id, part.host, cause);
  }
}

}  // namespace playhead
