#include "owner/film_owner.hpp"

#include <bit>

#include "owner/film_grid.hpp"

namespace playhead {
namespace {

constexpr Duration clock_interval = 500ms;
/// How long before a segment is due for encoding the owner asks whether it is saved, and joins the swarm if it is not.
constexpr Duration preparation_lead = 40s;
/// How long the owner and its swarm session outlive the last demand. After a takeover, every edge renews in that time.
constexpr Duration idle_timeout = playhead_renewal_interval + 1s;
/// An update takes time in proportion to the demands and runs. A pause in the same proportion bounds the share of
/// the loop that planning takes, however many statements arrive.
constexpr Duration pause_per_demand = 10us;
/// Likewise bounds the rate of calls with playhead batches, from edges or from relays.
constexpr Duration batch_delay_per_caller = 1ms;
constexpr std::size_t playheads_per_edge = 15;
constexpr std::size_t min_playheads_per_relay = 40 * playheads_per_edge;
constexpr std::size_t described_playhead_limit = 500;

}  // namespace

FilmOwner::FilmOwner(HostContext& host, const std::shared_ptr<const FilmRecord>& record)
    : film_{.host = host,
            .record = record,
            .grid = make_grid(record->info.timeline),
            .session = fmt::format("{:08x}", static_cast<std::uint32_t>(host.random())),
            .request_update = [this] { request_update(); }},
      last_demand_at_(host.loop.now()) {}

void FilmOwner::start_planning() {
  film_.owner = weak_from_this();
  membership_subscription_ = film_.host.membership.subscribe(film_.request_update);
  film_.spawn_task(follow_clock());
}

void FilmOwner::stop_planning() {
  film_.stop.request_stop();
  update_timer_ = {};
}

void FilmOwner::cancel_runs(const PlacementCause& cause) {
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    placement_.replan_rendition(rendition, {}, cause);
  }
  placement_.dispatch_runs();
  download_.close_source();
}

void FilmOwner::update_playheads(const PlayheadBatch& batch) {
  demand_.apply_batch(batch);
  if (demand_.has_causes()) {
    last_demand_at_ = film_.host.loop.now();
    request_update();
  }
}

PlayheadAcknowledgement FilmOwner::make_acknowledgement() const {
  // A power of two, because each change of the count moves edges to other relays.
  const std::size_t relay_count = std::bit_floor(get_playhead_count() / min_playheads_per_relay);
  const std::size_t caller_count =
      std::max(relay_count, std::min(get_playhead_count(), min_playheads_per_relay) / playheads_per_edge);
  return {film_.host.rpc.get_local_host(), film_.session, batch_delay_per_caller * caller_count, relay_count};
}

Task<std::vector<HostId>> FilmOwner::wait_for_segment(const SegmentKey& key) {
  check_profile(key);
  AwaitedSegment& awaited =
      awaited_segments_.try_emplace(key, Future<std::vector<HostId>>(film_.host.loop)).first->second;
  awaited.expires_at = film_.host.loop.now() + poll_duration;
  const auto [holders, deadline] = awaited;
  if (answer_waiters(key, holders)) {
    awaited_segments_.erase(key);
  }
  return holders.get(deadline, film_.stop.get_token());
}

Task<Bytes> FilmOwner::recover_segment(SegmentKey key) {
  check_profile(key);
  co_return (co_await saved_.recover_segment(key)).value_or(Bytes());
}

PlanVersion FilmOwner::report_segment(const SegmentReport& report) {
  check_profile(report.key);
  std::optional<Error> failure;
  if (report.failure.is_null()) {
    saved_.record_saved(report.key, report.host);
  } else if (const Error error = Error::from_json(report.failure); error.get_code() == ErrorCode::source_damaged) {
    saved_.record_damaged(report.key, error);
  } else {
    failure = error;
  }
  placement_.set_failure(report.key, failure);
  request_update();
  return placement_.get_version();
}

void FilmOwner::adopt_runs(const RunHandover& handover) {
  saved_.invalidate_listings();
  placement_.adopt_runs(handover);
  if (!handover.locations.empty()) {
    last_demand_at_ = film_.host.loop.now();
    download_.open_source();
  }
  request_update();
}

Json FilmOwner::prepare_film(std::vector<RenditionId> renditions) {
  const std::vector<RenditionId>& video_renditions = saved_.get_video_renditions();
  if (renditions.empty()) {
    renditions = video_renditions;
  }
  for (const RenditionId& rendition : renditions) {
    if (std::ranges::count(video_renditions, rendition) == 0) {
      throw Error(ErrorCode::bad_request, fmt::format("the film has no video rendition {}", rendition));
    }
  }
  std::int64_t saved_count = 0;
  for (const RenditionId& rendition : renditions) {
    demand_.renew_preparation(rendition);
    saved_.request_listing(rendition, {SegmentIndex(0), film_.grid.end});
    for (const SegmentRange finished : saved_.get_finished(rendition)) {
      saved_count += finished.size();
    }
  }
  request_update();
  return {{"saved_count", saved_count}, {"total_count", film_.grid.end.value * std::ssize(renditions)}};
}

bool FilmOwner::is_idle() const {
  return !demand_.has_leases() && awaited_segments_.empty() && film_.host.loop.now() >= last_demand_at_ + idle_timeout;
}

Json FilmOwner::explain_wait(const SegmentKey& key) const {
  return {{"reason", find_wait_reason(key)},
          {"peer_count", download_.get_peer_count()},
          {"throughput_ratio", download_.get_throughput_ratio()}};
}

Json FilmOwner::describe_film() const {
  const TimePoint now = film_.host.loop.now();
  Json playheads = Json::array();
  for (const auto& [viewer, playhead] : demand_.get_playheads().list_playheads(described_playhead_limit)) {
    playheads.push_back(playhead.statement);
    playheads.back().update(
        {{"viewer", viewer}, {"position_s", playhead.get_position_s(now)}, {"age_s", now - playhead.stated_at}});
    if (playhead.statement.state == PlaybackState::waiting) {
      const SegmentKey key{film_.make_track(playhead.statement.rendition),
                           film_.grid.find_index(playhead.get_awaited_position_s(now))};
      playheads.back()["wait"] = {{"index", key.index}, {"reason", find_wait_reason(key)}};
    }
  }
  Json runs = Json::array();
  for (const PlacedRun& placed : get_runs()) {
    runs.push_back(describe_run(film_.make_track(placed.rendition), placed.run));
    runs.back().update({{"next_index", placement_.find_cursor(placed)},
                        {"host", placed.host},
                        {"cause", placed.cause.name},
                        {"refusal", placed.refusal ? placed.refusal->to_json() : Json()}});
  }
  Json saved = Json::object();
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    saved[rendition.value] = saved_.get_finished(rendition);
  }
  return {{"film", film_.record->id},
          {"owner", film_.host.rpc.get_local_host()},
          {"epoch", placement_.get_version().epoch},
          {"segment_count", film_.grid.end},
          {"segment_duration_s", film_.grid.segment_duration_s},
          {"playhead_count", get_playhead_count()},
          {"playheads", std::move(playheads)},
          {"runs", std::move(runs)},
          {"saved", std::move(saved)},
          {"swarm", download_.describe_swarm()}};
}

void FilmOwner::check_profile(const SegmentKey& key) const {
  if (key.track.profile != film_.record->profile) {
    throw Error(ErrorCode::profile_mismatch,
                fmt::format("the film has the profile {}, not {}", film_.record->profile, key.track.profile));
  }
}

void FilmOwner::handle_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes) {
  demand_.record_loss(rendition);
  placement_.record_loss(rendition, indexes);
  request_update();
}

void FilmOwner::request_update() {
  if (!update_timer_ && !film_.stop.stop_requested()) {
    update_timer_ = film_.host.loop.schedule(earliest_update_at_, [this] {
      update_timer_ = {};
      update_plan();
    });
  }
}

/// Plans the renditions that have a cause, and carries out the plan. Without a cause, no run changes.
void FilmOwner::update_plan() {
  earliest_update_at_ = film_.host.loop.now() + pause_per_demand * std::ssize(get_runs());
  const std::map<RenditionId, PlacementCause> causes = demand_.take_causes();
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    if (const auto cause = causes.find(rendition); cause != causes.end()) {
      const std::vector<SegmentDemand> demands = demand_.list_demands(rendition, saved_.get_finished(rendition));
      placement_.replan_rendition(rendition, demands, cause->second);
      earliest_update_at_ += pause_per_demand * std::ssize(demands);
    }
  }
  for (const PlacedRun& placed : get_runs()) {
    prepare_run(placed);
  }
  if (download_.is_open()) {
    download_.set_run_demands(get_runs(), saved_);
    placement_.dispatch_runs();
  }
  std::erase_if(awaited_segments_, [this](const auto& entry) {
    return answer_waiters(entry.first, entry.second.holders) || entry.second.expires_at < film_.host.loop.now();
  });
}

void FilmOwner::prepare_run(const PlacedRun& placed) {
  const TimePoint horizon = film_.host.get_encoding_horizon() + preparation_lead;
  const SegmentIndex unknown = saved_.find_first_unknown(placed.rendition, placement_.find_cursor(placed));
  if (placed.run.range.contains(unknown) && find_priority(placed.run.demands, unknown, horizon)) {
    saved_.request_listing(placed.rendition, {unknown, unknown + 1});
  }
  if (placement_.find_cursor_priority(placed, horizon)) {
    download_.open_source();
  }
}

std::optional<std::vector<HostId>> FilmOwner::find_holders(const SegmentKey& key) const {
  if (auto holders = saved_.find_holders(key)) {
    return holders;
  }
  if (const std::optional<Error> refusal = placement_.find_refusal(key)) {
    throw Error(*refusal);
  }
  download_.check_availability(key.index);
  return std::nullopt;
}

bool FilmOwner::answer_waiters(const SegmentKey& key, const Future<std::vector<HostId>>& holders) const {
  try {
    if (auto found = find_holders(key)) {
      holders.set_value(*std::move(found));
    }
  } catch (const Error& error) {
    holders.set_error(error);
  }
  return holders.is_ready();
}

std::string_view FilmOwner::find_wait_reason(const SegmentKey& key) const {
  try {
    if (find_holders(key)) {
      return "ready";
    }
  } catch (const Error& error) {
    return get_error_name(error.get_code());
  }
  if (const PlacedRun* placed = placement_.find_approaching_run(key.track.rendition, key.index);
      placed == nullptr || !placed->host) {
    return "queued";
  }
  return download_.is_fetched(key.index) ? "encoding" : "downloading";
}

Task<> FilmOwner::follow_clock() {
  while (true) {
    co_await film_.host.loop.sleep_for(clock_interval, film_.stop.get_token());
    demand_.expire_leases();
    SegmentSet all_positions;
    for (const RenditionId& rendition : saved_.get_video_renditions()) {
      const SegmentSet positions = demand_.get_playheads().list_positions(rendition, film_.host.loop.now());
      saved_.protect_positions(rendition, positions);
      for (const SegmentRange position : positions) {
        all_positions.insert(position);
      }
    }
    download_.refresh_targets(all_positions);
    if (!demand_.empty() || demand_.has_causes()) {
      last_demand_at_ = film_.host.loop.now();
    } else if (film_.host.loop.now() >= last_demand_at_ + idle_timeout) {
      download_.close_source();
    }
    request_update();
  }
}

}  // namespace playhead
