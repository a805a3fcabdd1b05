#include "film_owner/film_owner.hpp"

namespace playhead {
namespace {

constexpr Duration update_interval = 500ms;
/// How long before a segment is due for encoding the owner asks whether it is saved, and joins the swarm if it is not.
constexpr Duration preparation_lead = 40s;
/// How long the owner and its swarm session outlive the last demand. After a takeover, every edge renews in that time.
constexpr Duration idle_timeout = playhead_renewal_interval + 1s;
/// An update takes time in proportion to the demands and runs. A pause in the same proportion bounds the share of
/// the loop that planning takes, however many statements arrive.
constexpr Duration pause_per_demand = 10us;
/// After this time a seek point is chosen from what is known by then.
constexpr Duration seek_query_timeout = 150ms;

constexpr int maximum_crash_count = 3;

std::string make_session_name(EventLoop& loop) {
  return fmt::format("{:08x}", static_cast<std::uint32_t>(loop.draw_uniform() * 0x1p32));
}

}  // namespace

FilmOwner::FilmOwner(const OwnerDependencies& dependencies, const std::shared_ptr<const FilmRecord>& record)
    : film_{dependencies, record, record->info.timeline, make_session_name(dependencies.loop),
            [this] { request_update(); }},
      last_demand_at_(film_.loop.now()) {}

void FilmOwner::start_planning() {
  film_.owner = weak_from_this();
  membership_subscription_ = film_.membership.subscribe(film_.request_update);
  film_.supervise_task("owner.update_film", [this] { return run_periodic_update(); });
}

void FilmOwner::stop_planning() {
  film_.stop.request_stop();
  update_timer_ = {};
}

void FilmOwner::cancel_runs(const PlacementCause& cause) {
  for (const RenditionId& rendition : saved_.get_planned_renditions()) {
    placement_.replan_rendition(rendition, {}, cause);
  }
  placement_.dispatch_runs({});
  download_.close_source();
}

PlayheadAcknowledgement FilmOwner::update_playheads(const PlayheadBatches& batches) {
  const OwnerToken token{film_.session,
                         std::chrono::floor<std::chrono::milliseconds>(film_.loop.now().time_since_epoch()).count()};
  for (const PlayheadBatch& batch : batches) {
    if (batch.token.is_fresh(token)) {
      demand_.apply_batch(batch);
    }
  }
  if (demand_.has_causes()) {
    last_demand_at_ = film_.loop.now();
    request_update();
  }
  return {film_.rpc.get_local_host(), film_.session, plan_statement_routing(get_playheads().size()), token};
}

Task<PollReply> FilmOwner::wait_for_segment(const SegmentKey& key) {
  check_profile(key);
  return make_poll_reply(waiters_.wait_for_segment(key));
}

Task<std::optional<HostId>> FilmOwner::find_encoder(SegmentKey key) {
  check_profile(key);
  return waiters_.wait_for_encoder(std::move(key));
}

Task<Bytes> FilmOwner::recover_segment(SegmentKey key) {
  check_profile(key);
  co_return (co_await saved_.recover_segment(key)).value_or(Bytes());
}

Task<std::optional<SegmentIndex>> FilmOwner::find_seek_point(SeekQuery query) {
  const Timeline& timeline = film_.timeline;
  const std::span<const SegmentIndex> points = timeline.find_seek_points(query.min_s, query.max_s);
  if (points.size() <= 1 || std::ranges::count(saved_.get_video_renditions(), query.rendition) == 0) {
    co_return find_nearest_seek_point(query, timeline);
  }
  const TimePoint deadline = film_.loop.now() + seek_query_timeout;
  last_demand_at_ = film_.loop.now();
  const SegmentRange range{points.front(), timeline.find_end_after(points.back(), seek_lookahead)};
  co_await saved_.wait_for_listing(query.rendition, range, deadline);
  const RenditionProgress progress{saved_.get_finished(query.rendition),
                                   placement_.get_table().list_imminent_segments(query.rendition),
                                   placement_.get_admission().estimate_cost(query.rendition)};
  // A film that is saved wherever its viewers go needs no swarm.
  if (const std::optional<SegmentIndex> point = find_saved_seek_point(query, timeline, progress.saved)) {
    co_return point;
  }
  co_await download_.load_source_map(deadline);
  const SourceMap& source = download_.get_source_map();
  co_return source.ranges.empty() ? find_nearest_seek_point(query, timeline)
                                  : select_seek_point(query, source, progress);
}

bool FilmOwner::admit_reader(const FileReader& reader) {
  // Indexing has fetched the first seconds of every film.
  constexpr Duration min_fetched_duration = 10s;
  // An earlier reader of the same offset has fetched only the rest of the segment at `position_s`.
  const SegmentIndex first = film_.timeline.find_segment(reader.position_s) + 1;
  bool is_fetched = true;
  for (SegmentIndex index = first; index < film_.timeline.find_end_after(first, min_fetched_duration); ++index) {
    is_fetched = is_fetched && download_.is_fetched(index);
  }
  const std::optional<double> throughput_ratio = download_.get_throughput_ratio();
  return !throughput_ratio || is_fetched ||
         reader_admission_.admit_reader(*throughput_ratio, placement_.list_swarm_loads(),
                                        {reader.position_s, {.member = reader.member}}, film_.loop.now());
}

PlanVersion FilmOwner::report_segment(const SegmentReport& report) {
  check_profile(report.key);
  if (report.failure.is_null()) {
    crashes_.erase(report.key);
    for (const RenditionId& rendition : report.other_transcodes) {
      saved_.record_saved({film_.make_track(rendition), report.key.index}, report.host, report.omitted);
    }
    dispatcher_.record_saved_segment(report.key, report.host, report.omitted);
    placement_.record_finished_job(report.key, report.host);
  } else if (const Error error = Error::from_json(report.failure); error.get_code() == ErrorCode::source_damaged) {
    saved_.record_damaged(report.key, error);
    placement_.record_finished_job(report.key, report.host);
  } else if (error.get_details().contains(crash_confirmation_field)) {
    handle_crash(report, error);
  } else {
    placement_.record_failed_job(report.key, report.host, error, RetryHost::any);
  }
  request_update();
  return placement_.get_version();
}

void FilmOwner::handle_crash(const SegmentReport& report, const Error& error) {
  CrashHistory& history = crashes_[report.key];
  ++history.count;
  history.hosts.insert(report.host);
  history.is_confirmed |= error.get_details().at(crash_confirmation_field) == true;
  const Error failure(error.get_code(), error.what());
  if (history.count < maximum_crash_count || !history.is_confirmed) {
    // Only a host that repeats the job can tell whether the segment is the cause.
    placement_.record_failed_job(report.key, report.host, failure,
                                 history.count == 1 ? RetryHost::any : RetryHost::same);
  } else if (history.hosts.size() == 1 && film_.find_other_encoder_host(report.host)) {
    placement_.record_failed_job(report.key, report.host, failure, RetryHost::other);
  } else {
    saved_.record_damaged(report.key,
                          {ErrorCode::source_damaged,
                           fmt::format("encoders failed {} times on the same source bytes, and passed their check: {}",
                                       history.count, error.what())});
    placement_.record_finished_job(report.key, report.host);
  }
}

NoMessage FilmOwner::adopt_runs(const RunHandover& handover) {
  saved_.invalidate_listings();
  placement_.adopt_runs(handover);
  if (!handover.locations.empty()) {
    last_demand_at_ = film_.loop.now();
    download_.open_source();
  }
  request_update();
  return {};
}

Task<bool> FilmOwner::is_prepared(PreparationTask task) {
  last_demand_at_ = film_.loop.now();
  for (const RenditionId& rendition : task.renditions) {
    co_await saved_.wait_for_listing(rendition, {task.ranges.front().begin, task.ranges.back().end},
                                     film_.loop.now() + poll_duration);
  }
  const bool is_finished = plan_preparation(task, std::bind_front(&SavedSegments::get_finished, &saved_)).empty();
  co_return is_finished;
}

bool FilmOwner::set_idle_preparation(PreparationTask task) {
  demand_.set_idle_preparation(std::move(task));
  request_update();
  return !film_.stop.stop_requested() && !demand_.has_transcode_demand();
}

bool FilmOwner::is_idle() const {
  return !demand_.has_leases() && waiters_.empty() && film_.loop.now() >= last_demand_at_ + idle_timeout;
}

void FilmOwner::check_profile(const SegmentKey& key) const {
  if (key.track.profile != film_.record->get_track_profile()) {
    throw Error(ErrorCode::profile_mismatch, fmt::format("the film has the profile {}, not {}",
                                                         film_.record->get_track_profile(), key.track.profile));
  }
}

void FilmOwner::handle_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes) {
  demand_.record_loss(rendition, indexes.front());
  placement_.record_loss(rendition, indexes);
  request_update();
}

void FilmOwner::request_update() {
  if (!update_timer_ && !film_.stop.stop_requested()) {
    update_timer_ = film_.loop.schedule(earliest_update_at_, [this] {
      update_timer_ = {};
      update_plan();
    });
  }
}

/// Plans the renditions that have a cause, and carries out the plan. Without a cause, no run changes.
void FilmOwner::update_plan() {
  earliest_update_at_ = film_.loop.now() + pause_per_demand * std::ssize(placement_.get_runs());
  // No other run inherits from these, or is resized for them.
  for (const RenditionId& rendition : demand_.withdraw_idle_preparation()) {
    placement_.replan_rendition(rendition, {}, {.name = "idle", .detail = "the film or its host has other work"});
  }
  const std::map<RenditionId, PlacementCause> causes = demand_.take_causes();
  for (const RenditionId& rendition : saved_.get_planned_renditions()) {
    if (const auto cause = causes.find(rendition); cause != causes.end()) {
      const std::vector<SegmentDemand> demands = demand_.list_demands(rendition);
      placement_.replan_rendition(rendition, demands, cause->second);
      // The first segment of a new position can be saved before the next periodic update.
      saved_.protect_positions(rendition, demand_.get_playheads().list_positions(rendition, film_.loop.now()));
      earliest_update_at_ += pause_per_demand * std::ssize(demands);
    }
  }
  for (const PlacedRun& placed : placement_.get_runs()) {
    prepare_run(placed);
  }
  if (!readers_.empty() || (!waiters_.empty() && film_.is_source_unplanned())) {
    download_.open_source();
  }
  if (download_.is_open()) {
    download_.set_run_demands(placement_.get_runs(), saved_, readers_.list_byte_demands());
    placement_.dispatch_runs(demand_.get_preparation().renditions);
    dispatcher_.update_run_jobs();
  }
  waiters_.answer_polls();
}

void FilmOwner::prepare_run(const PlacedRun& placed) {
  const TimePoint horizon = film_.get_encoding_horizon() + preparation_lead;
  const SegmentIndex unknown =
      saved_.find_first_unknown(placed.run.rendition, placement_.get_table().find_cursor(placed));
  if (placed.run.range.contains(unknown) && find_priority(placed.run.demands, unknown, horizon)) {
    saved_.request_listing(placed.run.rendition, {unknown, unknown + 1});
  }
  const SegmentIndex cursor = placement_.get_table().find_cursor(placed);
  if (placed.status.find_refusal()) {
    // The refusal names the renditions that are saved there.
    for (const RenditionId& rendition : saved_.get_video_renditions()) {
      saved_.request_listing(rendition, {cursor, cursor + 1});
    }
  }
  if (placement_.get_table().find_cursor_priority(placed, horizon)) {
    // The listing may be outdated.
    saved_.request_listing(placed.run.rendition, {cursor, cursor + 1});
    download_.open_source();
  }
}

Task<> FilmOwner::run_periodic_update() {
  while (true) {
    co_await film_.loop.sleep_for(update_interval, film_.stop.get_token());
    demand_.expire_leases();
    SegmentSet all_positions = demand_.get_playheads().list_positions(original_rendition, film_.loop.now());
    wait_monitor_.check_waits();
    for (const RenditionId& rendition : saved_.get_planned_renditions()) {
      const SegmentSet positions = demand_.get_playheads().list_positions(rendition, film_.loop.now());
      saved_.protect_positions(rendition, positions);
      for (const SegmentRange position : positions) {
        all_positions.insert(position);
      }
    }
    download_.refresh_targets(all_positions);
    if (!demand_.empty() || demand_.has_causes()) {
      last_demand_at_ = film_.loop.now();
    } else if (film_.loop.now() >= last_demand_at_ + idle_timeout) {
      download_.close_source();
    }
    request_update();
  }
}

}  // namespace playhead
