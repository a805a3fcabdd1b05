#include "owner/owner_service.hpp"

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "owner/ownership.hpp"

namespace playhead {
namespace {

constexpr Duration review_interval = 1s;
/// The caller already suspects the owner, so a short silence confirms it.
constexpr Duration owner_probe_timeout = 300ms;
/// The caller's own timeout ends a forwarded call earlier.
constexpr Duration forwarding_timeout = 10s;
/// The time that this host's view gets to confirm a takeover before the film is handed back.
constexpr Duration takeover_grace_period = 3s;
/// After a handover, encoders read the source from this host until the next owner has renewed their runs.
constexpr Duration source_linger_time = 2s;

Task<RpcMessage> handle_update_playheads(FilmOwner& owner, Json request, TimePoint now) {
  for (const Json& batch : request.at("batches")) {
    owner.update_playheads(decode_playhead_batch(batch, now));
  }
  co_return RpcMessage{owner.make_acknowledgement()};
}

Task<RpcMessage> handle_wait_for_segment(FilmOwner& owner, Json request, TimePoint /*now*/) {
  return make_poll_reply(owner.wait_for_segment(request.at("key").get<SegmentKey>()));
}

Task<RpcMessage> handle_recover_segment(FilmOwner& owner, Json request, TimePoint /*now*/) {
  co_return RpcMessage{.payload = co_await owner.recover_segment(request.at("key").get<SegmentKey>())};
}

Task<RpcMessage> handle_explain_wait(FilmOwner& owner, Json request, TimePoint /*now*/) {
  co_return RpcMessage{owner.explain_wait(request.at("key").get<SegmentKey>())};
}

Task<RpcMessage> handle_describe_film(FilmOwner& owner, Json /*request*/, TimePoint /*now*/) {
  co_return RpcMessage{owner.describe_film()};
}

Task<RpcMessage> handle_prepare_film(FilmOwner& owner, Json request, TimePoint /*now*/) {
  co_return RpcMessage{owner.prepare_film(request.at("renditions").get<std::vector<RenditionId>>())};
}

Task<RpcMessage> handle_report_segment(FilmOwner& owner, Json request, TimePoint /*now*/) {
  co_return RpcMessage{owner.report_segment(request.get<SegmentReport>())};
}

Task<RpcMessage> handle_adopt_runs(FilmOwner& owner, Json request, TimePoint /*now*/) {
  owner.adopt_runs(request.get<RunHandover>());
  co_return RpcMessage{};
}

}  // namespace

OwnerService::OwnerService(HostContext& host)
    : host_(host),
      catalogue_subscription_(host.catalogue.subscribe(std::bind_front(&OwnerService::handle_catalogue_change, this))),
      membership_subscription_(host.membership.subscribe([this] { handle_membership_change(); })) {
  const std::map<std::string, FilmHandler> handlers{{update_playheads_method, handle_update_playheads},
                                                    {wait_for_segment_method, handle_wait_for_segment},
                                                    {recover_segment_method, handle_recover_segment},
                                                    {describe_film_method, handle_describe_film},
                                                    {prepare_film_method, handle_prepare_film},
                                                    {report_segment_method, handle_report_segment},
                                                    {adopt_runs_method, handle_adopt_runs},
                                                    {explain_wait_method, handle_explain_wait}};
  for (const auto& [method, handler] : handlers) {
    host.rpc.register_untyped_method(method, std::bind_front(&OwnerService::route_request, this, method, handler));
  }
  update_gauges();
}

std::vector<Json> OwnerService::describe_local_runs() const {
  std::vector<Json> runs;
  for (const auto& [film, owned] : films_) {
    for (const PlacedRun& placed : owned.owner->get_runs()) {
      if (!placed.host || placed.host == host_.rpc.get_local_host()) {
        runs.push_back(describe_run({.film = film, .rendition = placed.rendition}, placed.run));
      }
    }
  }
  return runs;
}

Json OwnerService::describe_films() const {
  Json films = Json::array();
  for (const auto& [film, owned] : films_) {
    films.push_back({{"film", film},
                     {"playhead_count", owned.owner->get_playhead_count()},
                     {"run_count", owned.owner->get_runs().size()}});
  }
  return films;
}

Task<RpcMessage> OwnerService::route_request(std::string method, FilmHandler handler, RpcMessage request,
                                             RpcContext context) {
  const TimePoint received_at = host_.loop.now();
  const auto film = request.body.at("film").get<FilmId>();
  if (!films_.contains(film)) {
    const std::shared_ptr<const FilmRecord> record = co_await host_.fetch_ready_film(film);
    if (!request.body.contains("is_forwarded")) {
      if (const std::optional<HostId> other_owner = co_await find_other_live_owner(record)) {
        request.body["is_forwarded"] = true;
        co_return co_await host_.call_host(*other_owner, method, std::move(request.body),
                                           {forwarding_timeout, context.stop});
      }
    }
    add_owner(record);
  }
  const std::shared_ptr<FilmOwner> owner = films_.at(film).owner;
  co_return co_await handler(*owner, std::move(request.body), received_at);
}

Task<std::optional<HostId>> OwnerService::find_other_live_owner(std::shared_ptr<const FilmRecord> film) {
  const std::optional<HostId> owner = find_film_owner(host_.membership, *film);
  if (!owner || owner == host_.rpc.get_local_host()) {
    co_return std::nullopt;
  }
  try {
    co_await host_.call_host(*owner, get_load_method, Json::object(), {owner_probe_timeout});
    co_return owner;
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

void OwnerService::add_owner(const std::shared_ptr<const FilmRecord>& film) {
  if (films_.contains(film->id)) {
    return;
  }
  const auto owner = std::make_shared<FilmOwner>(host_, film);
  films_[film->id] = {owner, host_.loop.now() + takeover_grace_period};
  owner->start_planning();
  log_info("ownership_started", {{"film", film->id}});
  review_films();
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
  const RunHandover handover = owner->make_handover();
  try {
    Json request = handover;
    request["is_forwarded"] = true;
    co_await host_.call_host(successor, adopt_runs_method, std::move(request));
  } catch (const Error& error) {
    log_warning("handover_failed", {{"film", handover.film}, {"cause", error.to_json()}});
    co_return;
  }
  owner->stop_planning();
  std::erase_if(films_, [&](const auto& entry) { return entry.second.owner == owner; });
  log_info("ownership_ended", {{"film", handover.film}, {"successor", successor}});
  if (!handover.locations.empty()) {
    co_await host_.loop.sleep_for(source_linger_time);
  }
}

void OwnerService::handle_catalogue_change(const FilmId& film) {
  const auto owned = films_.find(film);
  const std::shared_ptr<const FilmRecord> record = host_.catalogue.find_film(film);
  if (owned != films_.end() && (!record || record->profile != owned->second.owner->get_record().profile)) {
    remove_owner(film, {.name = "operator", .detail = "the film was removed or moved to another profile"});
  }
}

void OwnerService::handle_membership_change() {
  for (auto& [film, owned] : films_) {
    if (!owned.check_rank_at || host_.is_leaving(host_.rpc.get_local_host())) {
      owned.check_rank_at = host_.loop.now();
    }
  }
  review_films();
}

void OwnerService::review_films() {
  const TimePoint now = host_.loop.now();
  for (const auto& [film, owned] : std::map(films_)) {
    if (owned.owner->is_idle()) {
      remove_owner(film, {.name = "expiry"});
    } else if (owned.check_rank_at.value_or(no_deadline) <= now) {
      films_.at(film).check_rank_at.reset();
      const std::optional<HostId> first_host = find_film_owner(host_.membership, owned.owner->get_record());
      if (first_host && first_host != host_.rpc.get_local_host()) {
        films_.at(film).check_rank_at = now + review_interval;
        ++handover_count_;
        host_.loop.spawn(hand_over_film(owned.owner, *first_host));
      }
    }
  }
  update_gauges();
  review_timer_ =
      films_.empty() ? Subscription() : host_.loop.schedule(now + review_interval, [this] { review_films(); });
}

void OwnerService::update_gauges() const {
  std::size_t playhead_count = 0;
  double lowest_ratio = std::numeric_limits<double>::infinity();
  for (const auto& [film, owned] : films_) {
    playhead_count += owned.owner->get_playhead_count();
    lowest_ratio = std::min(lowest_ratio, owned.owner->get_download().get_throughput_ratio().value_or(lowest_ratio));
  }
  get_gauge("playhead_owned_films", "Films that this host plans.").Set(static_cast<double>(films_.size()));
  get_gauge("playhead_planned_playheads", "Playheads of the films that this host plans.")
      .Set(static_cast<double>(playhead_count));
  get_gauge("playhead_swarm_throughput_ratio_min",
            "The lowest swarm throughput over bitrate among the films that this host downloads; +Inf if there is none.")
      .Set(lowest_ratio);
}

}  // namespace playhead
