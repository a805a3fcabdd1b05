#include "edge/links/link_steering.hpp"

#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"
#include "edge/links/inferred_statement.hpp"
#include "edge/viewing/playback_metrics.hpp"
#include "media/link_variants.hpp"

namespace playhead {
namespace {

/// How long after its picture a subtitle segment is waited for at least: enough to extract it from bytes that are
/// there.
constexpr Duration subtitle_grace_period = 400ms;
/// The same for a kept film, from the request on.
constexpr Duration kept_subtitle_grace_period = 1500ms;
constexpr Duration timeline_timeout = 500ms;
/// A player whose connection does not carry `source` leaves it sooner.
constexpr std::int64_t sustained_entry_count = 3;
constexpr const char* playing_rendition_detail = "playing_rendition";

bool offers_source(const Error& error) {
  return error.get_code() == ErrorCode::over_capacity &&
         std::ranges::count(error.get_details().value("available_renditions", std::vector<RenditionId>()),
                            source_rendition) > 0;
}

void count_playback(const PlaybackReport& report) {
  const PlaybackMetrics& metrics = get_playback_metrics();
  metrics.played_seconds.Increment(report.played_s);
  metrics.stalled_seconds.Increment(report.stalled_s);
  metrics.stalls.Increment(static_cast<double>(report.stall_count));
}

}  // namespace

bool is_probe_refusal(const Error& error) { return error.get_details().contains(playing_rendition_detail); }

LinkSteering::LinkSteering(EventLoop& loop, Catalogue& catalogue, FilmIndexes& indexes, ViewingTable& viewings,
                           SegmentDelivery& delivery, LinkHomes& homes, ProgressRecorder& progress,
                           SourceAnnouncements& announcements)
    : loop_(loop),
      catalogue_(catalogue),
      indexes_(indexes),
      viewings_(viewings),
      delivery_(delivery),
      homes_(homes),
      progress_(progress),
      announcements_(announcements),
      report_request_(homes, "link.report_request", std::bind_front(&LinkSteering::steer_reported_request, this)) {}

Task<LinkSteering::Outcome> LinkSteering::steer_request(SegmentRequest request, LinkRequestFacts facts) {
  if (const auto film = catalogue_.find_film(request.film->id);
      !facts.is_saved && film && film->get_track_profile() != request.key.track.profile) {
    throw make_profile_change_error();
  }
  facts.is_abandoned = request.disconnected.stop_requested();
  facts.received_at = progress_.date_event();
  if (homes_.is_local_home(request.id)) {
    co_return co_await steer_locally(std::move(request), facts);
  }
  const ReportedRequest reported{request.key.track.rendition, request.key.index, facts};
  if (facts.is_saved) {
    report_request_.notify(request.id, reported);
    co_return Outcome{true};
  }
  co_return co_await report_request_.call(request.id, reported, request.deadline, request.disconnected);
}

Task<LinkSteering::Outcome> LinkSteering::steer_reported_request(HomeCall call, ReportedRequest reported) {
  std::shared_ptr<const FilmRecord> film = catalogue_.find_film(call.id.claims.film);
  if (!film || film->state != FilmState::ready || film->get_track_profile() != call.id.claims.profile) {
    throw Error(ErrorCode::catalogue_unavailable, "the link's home has another version of the film's record");
  }
  film = co_await indexes_.load_timeline(film, std::max(call.deadline, loop_.now() + timeline_timeout), call.stop);
  const SegmentKey key{film->make_track(reported.rendition), reported.index};
  co_return co_await steer_locally(
      {std::move(call.id), film, key, first_generation, call.deadline, call.stop, homes_.is_local(call.caller)},
      reported.facts);
}

Task<LinkSteering::Outcome> LinkSteering::steer_locally(SegmentRequest request, LinkRequestFacts facts) {
  const FilmInfo& info = request.film->info;
  const RenditionId& rendition = request.key.track.rendition;
  const std::shared_ptr<Link> link = get_link(request);
  link->idle_timer = {};
  const bool is_subtitles = info.get_rendition(rendition).kind == RenditionKind::subtitles;
  // The subtitles of a kept film are extracted without a run, so they do not steer.
  LinkRequest description = describe_link_request(info, rendition, request.key.index,
                                                  facts.is_saved || (is_subtitles && request.film->was_kept));
  description.is_preview = facts.is_preview;
  const LinkPolicy::Ticket ticket = link->policy.begin_request(std::move(description), loop_.now());
  const ScopeExit end_of_request([&] {
    link->policy.end_request(ticket, loop_.now());
    link->changed.notify_all();
    restart_idle_timer(request.id, *link);
  });

  const LinkDecision decision = co_await wait_for_decision(request, *link, ticket);
  if (decision.action == LinkDecision::Action::refuse) {
    throw Error(ErrorCode::not_planned,
                fmt::format("segment {} of {} is not saved, and the player has continued in another rendition",
                            request.key.index, rendition),
                {{playing_rendition_detail, link->policy.get_video()}});
  }
  count_playback(link->policy.take_report());
  if (!facts.is_preview && !facts.is_abandoned) {
    progress_.record_link_request(request.id, info, rendition, request.key.index, facts.received_at);
  }
  if (decision.statement) {
    infer_statement(viewings_, loop_, request.id, *decision.statement);
  }
  if (facts.is_saved) {
    record_source_entry(request, facts, *link);
    co_return Outcome{true};
  }
  link->changed.notify_all();
  if (is_subtitles) {
    co_return co_await wait_for_subtitles(request, *link);
  }
  try {
    Bytes made = co_await delivery_.deliver_segment(request);
    record_source_entry(request, facts, *link);
    co_return Outcome{true, std::move(made)};
  } catch (const Error& error) {
    if (!facts.can_return_to_source || !offers_source(error) || !announcements_.is_announced(request.id.key) ||
        std::exchange(link->is_returning_to_source, true)) {
      throw;
    }
    Json details = error.get_details();
    details[playing_rendition_detail] = source_rendition;
    throw Error(error.get_code(), error.what(), details);
  }
}

void LinkSteering::record_source_entry(const SegmentRequest& request, const LinkRequestFacts& facts, Link& link) {
  if (request.key.track.rendition != source_rendition || request.id.claims.plain_rendition != auto_rendition ||
      facts.is_preview) {
    return;
  }
  link.is_returning_to_source = false;
  const SegmentIndex entry = request.film->info.timeline.find_decoding_start(source_rendition, request.key.index);
  if (std::exchange(link.last_source_entry, entry) != entry && ++link.source_entry_count == sustained_entry_count) {
    announcements_.announce_link(request.id);
  }
}

std::shared_ptr<LinkSteering::Link> LinkSteering::get_link(const SegmentRequest& request) {
  if (const std::optional<std::shared_ptr<Link>> link = links_.find(request.id.key)) {
    return *link;
  }
  const RenditionId& claimed = *request.id.claims.plain_rendition;
  const FilmInfo& info = request.film->info;
  const bool is_adaptive = claimed == auto_rendition;
  const bool has_choice = is_adaptive || std::ranges::any_of(info.renditions, &Rendition::can_be_burnt_in);
  RenditionId default_video = claimed;
  if (is_adaptive) {
    // VLC requests its other tracks first, and they must not start the encoder of a variant that it does not choose.
    default_video =
        info.find_rendition(source_rendition) != nullptr ? source_rendition : list_link_videos(info).front();
  }
  auto link = std::make_shared<Link>(LinkPolicy(default_video, has_choice), Condition(loop_));
  links_.insert(request.id.key, link, 1);
  return link;
}

Task<LinkDecision> LinkSteering::wait_for_decision(const SegmentRequest& request, Link& link,
                                                   LinkPolicy::Ticket ticket) {
  for (;;) {
    const RenditionId previous_video = link.policy.get_video();
    const LinkDecision decision = link.policy.decide_request(ticket, loop_.now());
    if (link.policy.get_video() != previous_video) {
      std::exchange(link.video_changed, {}).request_stop();
    }
    if (decision.action != LinkDecision::Action::wait) {
      co_return decision;
    }
    if (loop_.now() >= request.deadline) {
      throw Error(ErrorCode::hold_timeout, "the link is in use at another position or in another rendition");
    }
    const std::shared_ptr<Viewing> viewing = viewings_.find_viewing(request.id.key);
    const Subscription hold = viewing ? delivery_.reserve_hold(viewing) : Subscription();
    co_await link.changed.wait(std::min(decision.retry_at, request.deadline), request.disconnected);
  }
}

void LinkSteering::restart_idle_timer(const ViewingId& id, Link& link) {
  if (const std::optional<TimePoint> idle_time = link.policy.find_idle_time()) {
    link.idle_timer = loop_.schedule(*idle_time, [this, id, &link] {
      const auto viewing = viewings_.find_viewing(id.key);
      if (!viewing || viewings_.is_closed(id.key)) {
        return;
      }
      const Statement statement = link.policy.advance_idle_playhead(loop_.now());
      if (homes_.is_local_home(id)) {
        infer_statement(viewings_, loop_, id, statement);
        restart_idle_timer(id, link);
      } else {
        // The player is not idle; its requests go to another home.
        viewing->is_attached = false;
        viewings_.stop_forwarding(*viewing);
      }
    });
  }
}

Task<> LinkSteering::wait_for_picture(SegmentRequest request, const Link& link) {
  const std::stop_token disconnected = request.disconnected;
  const double start_s = request.film->info.timeline.get_segment_start_s(request.key.index);
  request.needs_bytes = false;
  // After a switch, the new rendition's earlier segments are never made.
  while (!link.policy.has_received_video(start_s, loop_.now())) {
    const std::stop_token video_changed = link.video_changed.get_token();
    const LinkedStopSource stop(disconnected, video_changed);
    request.key.track.rendition = link.policy.get_video();
    request.disconnected = stop.get_token();
    try {
      co_await delivery_.deliver_segment(request);
      co_return;
    } catch (const Error&) {
      if (!video_changed.stop_requested()) {
        throw;
      }
    }
  }
}

Task<LinkSteering::Outcome> LinkSteering::wait_for_subtitles(SegmentRequest request, const Link& link) {
  // GStreamer starts only once it has the subtitles after the current cue, which may be far ahead of the encoder.
  const bool is_kept = request.film->was_kept;
  if (!is_kept) {
    co_await wait_for_picture(request, link);
  }
  const Duration grace_period = is_kept ? kept_subtitle_grace_period : subtitle_grace_period;
  const TimePoint hold_deadline = request.deadline;
  const double lead_s =
      request.film->info.timeline.get_segment_start_s(request.key.index) - link.policy.get_position_s(loop_.now());
  request.deadline = std::min(request.deadline, loop_.now() + std::max(from_seconds(lead_s / 2), grace_period));
  try {
    co_return Outcome{
        true, co_await (is_kept ? delivery_.fetch_awaited_segment(request) : delivery_.deliver_segment(request))};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::hold_timeout || request.deadline == hold_deadline) {
      throw;
    }
  }
  co_return Outcome{false};
}

}  // namespace playhead
