#include "film_owner/owner_service.hpp"

#include "core/linked_stop_source.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "film_owner/file_service.hpp"
#include "film_owner/film_description.hpp"

namespace playhead {
namespace {

constexpr Duration reconciliation_interval = 1s;
/// Returns whether the callee's failure detector suspects a registered host. Release 0.4.0 lacks the method.
constexpr RpcMethod<HostId, bool> is_suspected_method{"owner.is_host_suspected", Forwarding::allowed};
/// If the caller already suspects the owner, a short silence confirms it.
constexpr Duration owner_probe_timeout = 300ms;
/// The caller's own timeout ends a forwarded call earlier.
constexpr Duration forwarding_timeout = 10s;
/// The time that this host's view gets to confirm a takeover before the film is handed back.
constexpr Duration takeover_grace_period = 3s;
/// After a handover, encoders read the source from this host until the next owner has renewed their runs.
constexpr Duration source_linger_time = 2s;

}  // namespace

template <typename Body, typename Reply, typename Handler>
void OwnerService::register_film_method(OwnerMethod<Body, Reply> method, Handler handler) {
  host_.rpc.register_method(method,
                            std::bind_front(&OwnerService::route_request<Body, Reply, Handler>, this, method, handler));
}

template <typename Body, typename Reply, typename Handler>
Task<Reply> OwnerService::route_request(OwnerMethod<Body, Reply> method, Handler handler, OwnerRequest<Body> request,
                                        RpcContext context) {
  while (!films_.contains(request.film)) {
    const std::shared_ptr<const FilmRecord> record = co_await fetch_ready_film(host_.catalogue, request.film);
    if (std::exchange(request.is_forwarded, true)) {
      require_registration();
    } else if (const std::optional<HostId> other_owner = co_await find_other_live_owner(record, context.caller)) {
      const std::stop_source owner_lost;
      const Subscription on_suspicion = host_.membership.stop_when_unreachable(*other_owner, owner_lost);
      const LinkedStopSource stop(context.stop, owner_lost.get_token());
      co_return co_await host_.rpc.call(*other_owner, method, std::move(request),
                                        {forwarding_timeout, stop.get_token()});
    }
    const auto complete_record = co_await host_.indexes.load_timeline(record, no_deadline, context.stop);
    host_.catalogue.require_source_tag(record->id, record->get_source_tag());
    add_owner(complete_record);
  }
  const std::shared_ptr<FilmOwner> owner = films_.at(request.film).owner;
  if constexpr (std::is_same_v<std::invoke_result_t<Handler, FilmOwner&, Body>, Reply>) {
    co_return std::invoke(handler, *owner, std::move(request.body));
  } else {
    co_return co_await std::invoke(handler, *owner, std::move(request.body));
  }
}

OwnerService::OwnerService(OwnerDependencies dependencies)
    : host_(std::move(dependencies)),
      catalogue_subscription_(host_.catalogue.subscribe(std::bind_front(&OwnerService::handle_catalogue_change, this))),
      membership_subscription_(host_.membership.subscribe([this] { handle_membership_change(); })) {
  host_.record_viewing = [this](const FilmId& film, const RenditionId& rendition) {
    FilmDemandHistory history = get_demand_history(film);
    history.record_viewing(rendition, host_.loop.now());
    histories_.insert(film, std::move(history), 1);
  };
  register_film_method(update_playheads_method, &FilmOwner::update_playheads);
  register_film_method(wait_for_segment_method, &FilmOwner::wait_for_segment);
  register_film_method(find_encoder_method, &FilmOwner::find_encoder);
  register_film_method(recover_segment_method, &FilmOwner::recover_segment);
  register_film_method(find_seek_point_method, &FilmOwner::find_seek_point);
  register_film_method(admit_reader_method, &FilmOwner::admit_reader);
  register_film_method(prepare_film_method, &FilmOwner::prepare_film);
  register_film_method(report_segment_method, &FilmOwner::report_segment);
  register_film_method(adopt_runs_method, &FilmOwner::adopt_runs);
  register_film_method(explain_wait_method, &explain_wait);
  register_film_method(list_slow_renditions_method, &list_slow_renditions);
  host_.rpc.register_method(describe_film_method, std::bind_front(&OwnerService::report_activity, this));
  host_.rpc.register_method(is_suspected_method, [this](const HostId& host, const RpcContext&) {
    return host_.membership.get_hosts().contains(host) && !host_.membership.is_reachable(host);
  });
  is_read_yielding_ = std::bind_front(&OwnerService::is_read_yielding, this);
  register_file_service(host_.rpc, host_.catalogue, host_.source_manager, is_read_yielding_);
  update_gauges();
  host_.loop.supervise("owner.reconcile_ownership", [this] { return run_periodic_update(); });
}

std::vector<Json> OwnerService::describe_local_runs() const {
  std::vector<Json> runs;
  for (const auto& [film, owned] : films_) {
    for (const PlacedRun& placed : owned.owner->get_placement().get_runs()) {
      if (const std::optional<HostId> host = placed.status.find_host(); !host || host == host_.rpc.get_local_host()) {
        runs.push_back(describe_run(film, placed.run));
      }
    }
  }
  return runs;
}

bool OwnerService::has_viewers(const FilmId& film) const {
  const auto lease_end = handed_over_lease_ends_.find(film);
  return (films_.contains(film) && !films_.at(film).owner->get_playheads().empty()) ||
         (lease_end != handed_over_lease_ends_.end() && lease_end->second > host_.loop.now());
}

std::shared_ptr<FilmOwner> OwnerService::open_owner(const std::shared_ptr<const FilmRecord>& film) {
  if (!films_.contains(film->id) && find_film_owner(host_.membership, *film) == host_.rpc.get_local_host()) {
    add_owner(film);
  }
  if (!films_.contains(film->id)) {
    throw Error(ErrorCode::not_owner, fmt::format("film {} has another owner", film->id));
  }
  return films_.at(film->id).owner;
}

Json OwnerService::describe_films() const {
  Json films = Json::array();
  for (const auto& [film, owned] : films_) {
    films.push_back(summarize_film(*owned.owner));
  }
  return films;
}

/// Unlike the other methods, it never makes this host the film's owner.
Task<Json> OwnerService::report_activity(OwnerRequest<NoMessage> request, RpcContext /*context*/) const {
  const std::shared_ptr<const FilmRecord> record = co_await fetch_ready_film(host_.catalogue, request.film);
  co_return films_.contains(request.film) ? describe_film(*films_.at(request.film).owner)
                                          : describe_idle_film(*record, host_.rpc.get_local_host());
}

Task<std::optional<HostId>> OwnerService::find_other_live_owner(std::shared_ptr<const FilmRecord> film, HostId caller) {
  while (true) {
    const HostId owner = find_film_owner(host_.membership, *film);
    if (owner == host_.rpc.get_local_host()) {
      co_return std::nullopt;
    }
    // An owner that answers may be unable to call other hosts, which only a ping reveals.
    host_.membership.report_failure(owner);
    const Future<bool> caller_suspicion = start_task(host_.loop, host_.rpc.call(caller, is_suspected_method, owner));
    try {
      co_await host_.rpc.call(owner, get_load_method, {}, {owner_probe_timeout});
      co_return owner;
    } catch (const Error& error) {
      log_debug("owner_probe_failed", {{"film", film->id}, {"cause", error.to_json()}});
    }
    try {
      if (co_await caller_suspicion.get()) {
        co_return std::nullopt;
      }
    } catch (const Error& error) {
      log_debug("caller_suspicion_unknown", {{"film", film->id}, {"cause", error.to_json()}});
    }
    if (host_.membership.is_reachable(owner)) {
      co_return owner;
    }
  }
}

/// A host that the fleet no longer lists would hand a film straight back to one that still lists it.
void OwnerService::require_registration() const {
  const HostInfo& local = host_.membership.get_local_host();
  const auto is_local = [&](const HostInfo& host) { return host.id == local.id; };
  if (!local.is_draining && host_.membership.rank_eligible_hosts(local.id.value, 1, is_local).empty()) {
    throw Error(ErrorCode::not_owner, "most other hosts do not list this host, so it takes no film");
  }
}

void OwnerService::add_owner(const std::shared_ptr<const FilmRecord>& film) {
  // The film may have been removed or moved while its timeline was loaded.
  const std::shared_ptr<const FilmRecord> current = host_.catalogue.find_film(film->id);
  if (films_.contains(film->id) || !current || current->get_track_profile() != film->get_track_profile()) {
    return;
  }
  const auto owner = std::make_shared<FilmOwner>(host_, film);
  films_[film->id] = {owner, host_.loop.now() + takeover_grace_period};
  films_[film->id].has_preparation = film->preparation.has_value();
  owner->start_planning();
  log_info("ownership_started", {{"film", film->id}});
  film_added_.notify_all();
  update_gauges();
}

void OwnerService::remove_owner(const FilmId& film, const PlacementCause& cause) {
  const std::shared_ptr<FilmOwner> owner = films_.extract(film).mapped().owner;
  owner->cancel_runs(cause);
  owner->stop_planning();
  log_info("ownership_ended", {{"film", film}});
}

/// This host remains the owner unless `successor` confirms.
Task<> OwnerService::hand_over_film(std::shared_ptr<FilmOwner> owner, HostId successor) {
  const ScopeExit on_exit([this] { --handover_count_; });
  const FilmId& film = owner->get_context().record->id;
  const RunHandover handover = owner->get_placement().make_handover();
  try {
    co_await host_.rpc.call(successor, adopt_runs_method, {film, handover, true});
  } catch (const Error& error) {
    log_warning("handover_failed", {{"film", film}, {"cause", error.to_json()}});
    host_.membership.report_failure(successor);
    if (const auto owned = films_.find(film); owned != films_.end() && owned->second.owner == owner) {
      owned->second.is_handing_over = false;
    }
    co_return;
  }
  std::erase_if(handed_over_lease_ends_, [this](const auto& entry) { return entry.second <= host_.loop.now(); });
  if (!owner->get_playheads().empty()) {
    handed_over_lease_ends_[film] = host_.loop.now() + playhead_lease;
  }
  owner->stop_planning();
  std::erase_if(films_, [&](const auto& entry) { return entry.second.owner == owner; });
  log_info("ownership_ended", {{"film", film}, {"successor", successor}});
  if (!handover.locations.empty()) {
    co_await host_.loop.sleep_for(source_linger_time);
  }
}

void OwnerService::handle_catalogue_change(const FilmId& film) {
  const auto owned = films_.find(film);
  const std::shared_ptr<const FilmRecord> record = host_.catalogue.find_film(film);
  if (owned != films_.end() &&
      (!record || record->get_track_profile() != owned->second.owner->get_context().record->get_track_profile())) {
    remove_owner(film, {.name = "operator", .detail = "the film was removed or moved to another profile"});
  } else if (owned != films_.end() && std::exchange(owned->second.has_preparation, record->preparation.has_value()) &&
             !record->preparation) {
    owned->second.owner->cancel_preparation();
  }
}

void OwnerService::handle_membership_change() {
  for (auto& [film, owned] : films_) {
    if (!owned.check_rank_at || is_host_leaving(host_.membership, host_.rpc.get_local_host())) {
      owned.check_rank_at = host_.loop.now();
    }
  }
  reconcile_ownership();
}

Task<> OwnerService::run_periodic_update() {
  while (true) {
    reconcile_ownership();
    update_wait_gauge();
    if (films_.empty()) {
      co_await film_added_.wait();
    }
    co_await host_.loop.sleep_for(reconciliation_interval);
    // The replies to these pings tell this host if the fleet no longer lists it.
    for (const HostId& host : host_.membership.rank_hosts(host_.rpc.get_local_host().value, 2)) {
      std::ignore = host_.membership.monitor_host(host);
    }
  }
}

void OwnerService::reconcile_ownership() {
  const TimePoint now = host_.loop.now();
  for (const auto& [film, owned] : std::map(films_)) {
    if (owned.owner->is_idle()) {
      remove_owner(film, {.name = "expiry"});
    } else if (!owned.is_handing_over && owned.check_rank_at.value_or(no_deadline) <= now) {
      films_.at(film).check_rank_at.reset();
      const HostId first_host = find_film_owner(host_.membership, *owned.owner->get_context().record);
      if (first_host != host_.rpc.get_local_host()) {
        films_.at(film).check_rank_at = now + reconciliation_interval;
        films_.at(film).is_handing_over = true;
        ++handover_count_;
        host_.loop.spawn(hand_over_film(owned.owner, first_host));
      }
    }
  }
  update_gauges();
}

void OwnerService::update_wait_gauge() const {
  const TimePoint now = host_.loop.now();
  TimePoint earliest_start = now;
  for (const auto& [film, owned] : films_) {
    const auto& playheads = owned.owner->get_playheads();
    for (const auto& [viewer, playhead] : playheads.list_playheads(playheads.size())) {
      if (playhead.statement.state == PlaybackState::waiting) {
        earliest_start = std::min(earliest_start, playhead.stated_at);
      }
    }
  }
  get_gauge("playhead_longest_wait_seconds", "The age of the oldest unfinished wait for a film that this host plans.")
      .Set(to_seconds(now - earliest_start));
}

void OwnerService::update_gauges() const {
  std::size_t playhead_count = 0;
  std::size_t part_count = 0;
  double lowest_ratio = std::numeric_limits<double>::infinity();
  for (const auto& [film, owned] : films_) {
    playhead_count += owned.owner->get_playheads().size();
    for (const PlacedRun& placed : owned.owner->get_placement().get_runs()) {
      part_count += placed.parts.size();
    }
    lowest_ratio = std::min(lowest_ratio, owned.owner->get_download().get_throughput_ratio().value_or(lowest_ratio));
  }
  get_gauge("playhead_owned_films", "Films that this host plans.").Set(static_cast<double>(films_.size()));
  get_gauge("playhead_planned_playheads", "Playheads of the films that this host plans.")
      .Set(static_cast<double>(playhead_count));
  get_gauge("playhead_planned_run_parts", "Further encoders over which the runs of this host's films are split.")
      .Set(static_cast<double>(part_count));
  get_gauge("playhead_swarm_throughput_ratio_min",
            "The lowest swarm throughput over bitrate among the films that this host downloads; +Inf if there is none.")
      .Set(lowest_ratio);
}

}  // namespace playhead
