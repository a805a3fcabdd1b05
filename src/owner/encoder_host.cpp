#include "owner/encoder_host.hpp"

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "owner/ownership.hpp"

namespace playhead {
namespace {

constexpr Duration clock_interval = 100ms;
constexpr Duration renewal_timeout = run_renewal_interval + 1s;
constexpr Duration offer_interval = 1s;

RpcMessage make_set_runs_reply(const std::vector<RunId>& declined) { return {.body = {{"declined", declined}}}; }

std::vector<RunId> list_run_ids(const std::vector<AssignedRun>& runs) {
  std::vector<RunId> ids(runs.size());
  std::ranges::transform(runs, ids.begin(), [](const AssignedRun& assigned) { return assigned.run.id; });
  return ids;
}

/// Ignores the deadlines, which each renewal shifts by its transmission delay.
bool has_same_demands(const Run& first, const Run& second) {
  const auto omit_deadline = [](const SegmentDemand& demand) {
    return std::tuple(demand.range, demand.urgency, demand.interval);
  };
  return std::ranges::equal(first.demands, second.demands, {}, omit_deadline, omit_deadline);
}

void update_gauges(const HostLoad& load) {
  get_gauge("playhead_active_runs", "Runs that have work on this host's encoders.")
      .Set(static_cast<double>(load.run_count));
  get_gauge("playhead_committed_cores", "The cores that this host's active runs need to keep up with their viewers.")
      .Set(load.committed_core_count);
}

}  // namespace

EncoderHost::EncoderHost(HostContext& host) : host_(host) {
  host.rpc.register_untyped_method(get_load_method,
                                   [this](const RpcMessage&, const RpcContext&) { return handle_get_load(); });
  host.rpc.register_untyped_method(set_runs_method, std::bind_front(&EncoderHost::handle_set_runs, this));
  update_gauges({});
}

std::vector<Json> EncoderHost::describe_runs() const {
  std::vector<Json> runs;
  for (const auto& [film_id, film] : films_) {
    for (const auto& [id, run] : film->runs) {
      runs.push_back(describe_run(run.assigned.track, run.assigned.run));
    }
  }
  return runs;
}

Task<RpcMessage> EncoderHost::handle_get_load() const { co_return RpcMessage{get_load()}; }

Task<RpcMessage> EncoderHost::handle_set_runs(RpcMessage request, RpcContext context) {
  auto [film_id, version, runs] = decode_run_assignments(request.body, host_.loop.now());
  // A cancellation must succeed for a film that has left the catalogue.
  if (!runs.empty()) {
    // A lookup would keep the runs here for as long as etcd is down, although another host could take them.
    const std::shared_ptr<const FilmRecord> record = host_.catalogue.find_film(film_id);
    if (!record || record->state != FilmState::ready) {
      co_return make_set_runs_reply(list_run_ids(runs));
    }
    films_.try_emplace(film_id, std::make_shared<HostedFilm>()).first->second->record = record;
  } else if (!films_.contains(film_id)) {
    co_return make_set_runs_reply({});
  }
  HostedFilm& film = *films_.at(film_id);
  if (version.session == film.version.session && version.revision < film.version.revision) {
    co_return make_set_runs_reply({});
  }
  if (version.session != film.version.session && version.epoch <= film.version.epoch) {
    if (find_film_owner(host_.membership, *film.record) != context.caller) {
      co_return make_set_runs_reply(list_run_ids(runs));
    }
    throw Error(ErrorCode::not_owner, fmt::format("epoch {} of film {} has been superseded", version.epoch, film_id),
                {{"epoch", film.version.epoch}});
  }
  film.owner = context.caller;
  film.lease_expires_at = host_.loop.now() + run_lease;
  film.set_version(version);
  const std::vector<RunId> declined = replace_runs(film, std::move(runs));
  film.owner_monitor = film.runs.empty() ? Subscription() : host_.membership.monitor_host(film.owner);
  follow_clock();
  co_return make_set_runs_reply(declined);
}

std::vector<RunId> EncoderHost::replace_runs(HostedFilm& film, std::vector<AssignedRun> runs) {
  const std::vector<RunId> ids = list_run_ids(runs);
  if (std::erase_if(film.runs, [&](const auto& entry) { return std::ranges::count(ids, entry.first) == 0; }) > 0) {
    runner_.record_cause(host_.loop.now());
  }
  const ProfileId& profile = host_.membership.get_hosts().at(host_.rpc.get_local_host()).profile;
  std::vector<RunId> declined;
  for (AssignedRun& assigned : runs) {
    const RunId id = assigned.run.id;
    const auto is_admitted = [&] {
      return assigned.track.profile == profile && film.record->profile == profile &&
             get_load().can_admit(host_.estimate_load(*film.record, assigned.track.rendition, assigned.run));
    };
    if (film.runs.contains(id) || is_admitted()) {
      accept_run(film, std::move(assigned));
    } else {
      declined.push_back(id);
    }
  }
  return declined;
}

/// Demands change only for a cause. A new run is no evidence of one, as it may have become due or been refused before.
void EncoderHost::accept_run(HostedFilm& film, AssignedRun assigned) {
  const auto [entry, is_new] = film.runs.try_emplace(assigned.run.id);
  if (!is_new && !has_same_demands(entry->second.assigned.run, assigned.run)) {
    runner_.record_cause(host_.loop.now());
  }
  for (const SegmentDemand& demand : assigned.run.demands) {
    if (demand.urgency == Urgency::waiting) {
      runner_.record_cause(demand.first_deadline);
    }
  }
  entry->second.assigned = std::move(assigned);
}

void EncoderHost::follow_clock() {
  const TimePoint now = host_.loop.now();
  for (const auto& [film_id, film] : films_) {
    if (film->runs.empty()) {
      continue;
    }
    const bool is_renewal_overdue = film->lease_expires_at - run_lease + renewal_timeout <= now;
    if (film->lease_expires_at <= now) {
      log_warning("run_lease_expired", {{"film", film_id}, {"owner", film->owner}});
      film->runs.clear();
    } else if ((is_renewal_overdue || !host_.membership.is_reachable(film->owner)) && film->offer_at <= now) {
      film->offer_at = now + offer_interval;
      host_.loop.spawn(offer_runs(film));
    }
  }
  // Each unfinished job shares its film.
  std::erase_if(films_, [&](const auto& entry) {
    return entry.second->lease_expires_at <= now && entry.second.use_count() == 1;
  });
  runner_.request_scheduling();
  update_gauges(get_load());
  clock_timer_ =
      films_.empty() ? Subscription() : host_.loop.schedule(now + clock_interval, [this] { follow_clock(); });
}

Task<> EncoderHost::offer_runs(std::shared_ptr<const HostedFilm> film) {
  RunHandover handover{film->record->id, film->version.epoch};
  for (const auto& [id, run] : film->runs) {
    if (const SegmentSet& missing = run.assigned.missing; !missing.empty()) {
      handover.locations.push_back({host_.rpc.get_local_host(), run.assigned.track.rendition, missing.begin()->begin});
    }
  }
  try {
    if (const std::optional<HostId> successor = find_film_owner(host_.membership, *film->record)) {
      co_await host_.call_host(*successor, adopt_runs_method, handover);
    }
  } catch (const Error& error) {
    log_warning("handover_failed", {{"film", handover.film}, {"cause", error.to_json()}});
  }
}

}  // namespace playhead
