#include "sim/viewer/viewing_client.hpp"

#include "core/linked_stop_source.hpp"

namespace playhead::sim {
namespace {

constexpr Duration statement_timeout = 1s;
/// A viewing is replaced when all its hosts have failed and none has succeeded for this long.
constexpr Duration reopen_timeout = 2s;

}  // namespace

ViewingClient::ViewingClient(ViewerContext& context, const ViewerSpec& spec, std::mt19937_64& random,
                             std::function<Statement()> describe_playhead)
    : PlayerClient(context, spec), random_(random), describe_playhead_(std::move(describe_playhead)) {
  context.loop.spawn(maintain_viewing());
}

void ViewingClient::open(double tolerance_s) {
  open_tolerance_s_ = tolerance_s;
  is_active_ = true;
  changed_.notify_all();
}

Task<> ViewingClient::wait_for_viewing(std::stop_token stop) {
  while (!viewing_) {
    co_await changed_.wait(no_deadline, stop);
  }
}

Interval<double> ViewingClient::get_start_range(double position_s, double tolerance_s) const {
  return {std::max(0.0, position_s - tolerance_s), std::min(timeline_.get_duration_s(), position_s + tolerance_s)};
}

Task<double> ViewingClient::wait_for_opened_position(std::stop_token stop) {
  co_await wait_for_viewing(std::move(stop));
  co_return viewing_->opened_position_s;
}

Task<double> ViewingClient::query_seek_point(RenditionId rendition, double position_s, double tolerance_s,
                                             std::stop_token stop) {
  co_await wait_for_viewing(stop);
  const auto [min_s, max_s] = get_start_range(position_s, tolerance_s);
  const std::string url = fmt::format("{}/seek-point?rendition={}&position_s={:.6f}&min_s={:.6f}&max_s={:.6f}",
                                      viewing_->get_base_url(), rendition, position_s, min_s, max_s);
  const Reply reply = co_await send_request({.target = url}, {{"kind", "seek_point"}}, statement_timeout, stop);
  co_return reply.is_success ? reply.body.at("position_s").get<double>() : position_s;
}

void ViewingClient::stop(bool tells_host) {
  is_active_ = false;
  has_played_ = false;
  abandon_viewing(tells_host);
}

void ViewingClient::state_playhead(bool raises_generation) {
  if (raises_generation && viewing_) {
    ++viewing_->generation;
  }
  open_tolerance_s_ = raises_generation ? 0 : open_tolerance_s_;
  has_pending_seek_ = has_pending_seek_ || raises_generation;
  has_pending_statement_ = true;
  changed_.notify_all();
}

Task<> ViewingClient::maintain_viewing() {
  while (true) {
    if (!is_active_ || (viewing_ && !has_pending_statement_)) {
      co_await changed_.wait();
    } else if (!co_await (viewing_ ? send_statement() : open_viewing())) {
      co_await context_.loop.sleep_for(retry_delay);
    }
  }
}

/// Returns whether the next attempt may follow at once.
Task<bool> ViewingClient::open_viewing() {
  Statement statement = describe_playhead_();
  has_pending_seek_ = false;
  has_pending_statement_ = statement.state != PlaybackState::waiting;
  Json body = {{"film_id", film_}, {"position_s", statement.position_s}, {"rendition", statement.rendition}};
  if (has_played_) {
    body["has_played"] = true;
  }
  if (open_tolerance_s_ > 0) {
    const auto [min_s, max_s] = get_start_range(statement.position_s, open_tolerance_s_);
    body.update({{"min_s", min_s}, {"max_s", max_s}});
  }
  const HttpHeaders headers{{"Authorization", "Bearer " + context_.viewer_token}};
  context_.recorder.record_event("open",
                                 {{"viewer_id", spec_.id}, {"film", film_}, {"rendition", statement.rendition}});
  // The film is indexed, so nothing holds this request, and it counts as the viewing's first statement.
  const Reply reply = co_await send_request({"POST", select_entry_url(random_) + "/v1/viewings", headers, body.dump()},
                                            {{"kind", "open"}}, statement_timeout, host_changed_.get_token());
  if (!reply.is_success) {
    co_return reply.error == "timeout";
  }
  open_tolerance_s_ = 0;
  statement.position_s = reply.body.value("position_s", statement.position_s);
  viewing_ = {.key = reply.body.at("viewer_key"),
              .base_urls = reply.body.at("base_urls"),
              .opened_position_s = statement.position_s,
              .generation = reply.body.at("generation").get<Generation>()};
  record_opening(viewing_->base_urls);
  record_statement(Statement{
      .generation = viewing_->generation, .position_s = statement.position_s, .rendition = statement.rendition});
  if (has_pending_seek_) {
    ++viewing_->generation;
  }
  probe_rendition(statement.rendition, ProbeDepth::init, {});
  changed_.notify_all();
  co_return true;
}

/// Returns whether the next attempt may follow at once.
Task<bool> ViewingClient::send_statement() {
  has_pending_statement_ = false;
  Statement statement = describe_playhead_();
  has_played_ = has_played_ || statement.state != PlaybackState::waiting;
  statement.generation = viewing_->generation;
  statement.sequence = ++viewing_->sequence;
  Json body = statement;
  record_statement(body);
  if (!statement.needed_from_s) {
    body.erase("needed_from_s");
  }
  const std::string restate_token = viewing_->restate_token;
  if (!restate_token.empty()) {
    body["restate_token"] = restate_token;
  }
  viewing_->previous_statement = std::exchange(viewing_->latest_statement, body);

  const Reply reply = co_await send_request({"PUT", viewing_->get_base_url() + "/playhead", {}, body.dump()},
                                            {{"kind", "statement"}, {"generation", statement.generation}},
                                            statement_timeout, host_changed_.get_token());
  has_pending_statement_ = has_pending_statement_ || !reply.is_success;
  handle_reply(reply, true);
  co_return !viewing_ || reply.is_success ||
      (reply.error == "restate_required" ? restate_token.empty()
                                         : viewing_->failure_count < viewing_->base_urls.size());
}

void ViewingClient::handle_reply(const Reply& reply, bool is_statement) {
  if (reply.error == "cancelled") {
    return;
  }
  viewing_->restate_token = reply.body.value("restate_token", viewing_->restate_token);
  if (reply.body.value("should_reopen", false)) {
    abandon_viewing(true);
  } else if (reply.is_success) {
    viewing_->failure_count = 0;
  } else if (reply.error == "restate_required") {
    state_playhead(false);
  } else if (reply.error == "viewing_closed") {
    abandon_viewing(false);
  } else if (is_statement || reply.error == "host_unreachable" || reply.error == "timeout" ||
             reply.error == "no_quorum" || reply.error == "draining") {
    fail_over();
  }
}

void ViewingClient::fail_over() {
  const TimePoint now = context_.loop.now();
  if (viewing_->failure_count++ == 0) {
    viewing_->first_failure_time = now;
  }
  if (viewing_->failure_count >= viewing_->base_urls.size() && now >= viewing_->first_failure_time + reopen_timeout) {
    abandon_viewing(true);
    return;
  }
  viewing_->current_host = (viewing_->current_host + 1) % viewing_->base_urls.size();
  abort_requests();
  state_playhead(false);
}

void ViewingClient::abandon_viewing(bool tells_host) {
  if (viewing_ && tells_host) {
    context_.recorder.record_event("close", {{"viewer", viewing_->key}, {"film", film_}});
    start_task(context_.loop, send_request({"DELETE", viewing_->get_base_url()},
                                           {{"kind", "close"}, {"viewer", viewing_->key}}, observation_timeout));
  }
  viewing_.reset();
  abort_requests();
  changed_.notify_all();
}

void ViewingClient::abort_requests() { std::exchange(host_changed_, {}).request_stop(); }

Task<> ViewingClient::fetch_segment(RenditionId rendition, SegmentIndex index, OfferHandler on_offer,
                                    ProgressHandler on_progress, std::stop_token stop) {
  EventLoop& loop = context_.loop;
  while (true) {
    co_await wait_for_viewing(stop);
    const LinkedStopSource abort(stop, host_changed_.get_token());
    const auto request =
        start_task(loop, request_segment(viewing_->get_base_url(), rendition, index, viewing_->generation, "play",
                                         abort.get_token(), on_progress));
    Reply reply{.body = Json::object()};
    try {
      reply = co_await request.get(loop.now() + segment_timeout, abort.get_token());
    } catch (const Error& error) {
      reply.error = get_error_name(error.get_code());
    }
    handle_reply(reply, false);
    if (reply.is_success) {
      co_return;
    }
    if (reply.error == "over_capacity" && !stop.stop_requested()) {
      on_offer(reply.body.value("available_renditions", std::vector<RenditionId>()));
    }
    co_await loop.sleep_for(reply.error == "cancelled" ? 0s : retry_delay, stop);
  }
}

void ViewingClient::probe_rendition(const RenditionId& rendition, ProbeDepth depth, SegmentIndex index) {
  if (!viewing_) {
    return;
  }
  request_headers(viewing_->get_base_url(), rendition, depth);
  if (depth >= ProbeDepth::segment) {
    start_task(context_.loop,
               request_segment(viewing_->get_base_url(), rendition, index, viewing_->generation, "probe"));
  }
}

void ViewingClient::send_stray_request(const RenditionId& rendition, SegmentIndex index) {
  if (viewing_) {
    start_task(context_.loop,
               request_segment(viewing_->get_base_url(), rendition, index, viewing_->generation, "stray"));
  }
}

void ViewingClient::send_stale_requests(const RenditionId& rendition, SegmentIndex index) {
  if (viewing_) {
    for (const std::string& base_url : viewing_->base_urls) {
      start_task(context_.loop, request_segment(base_url, rendition, index, viewing_->generation - 1, "stale"));
    }
  }
}

void ViewingClient::replay_statement() {
  if (viewing_ && !viewing_->previous_statement.is_null()) {
    const Json& body = viewing_->previous_statement;
    start_task(context_.loop,
               send_request({"PUT", viewing_->get_base_url() + "/playhead", {}, body.dump()},
                            {{"kind", "statement"}, {"purpose", "replay"}, {"generation", body.at("generation")}},
                            observation_timeout));
  }
}

Task<ViewingClient::Reply> ViewingClient::request_segment(const std::string& base_url, const RenditionId& rendition,
                                                          SegmentIndex index, Generation generation,
                                                          std::string_view purpose, std::stop_token stop,
                                                          ProgressHandler on_progress) {
  std::string url = fmt::format("{}/{}/{}.m4s?generation={}{}", base_url, rendition, index, generation,
                                on_progress ? "&stream=true" : "");
  return send_request({.target = std::move(url)},
                      {{"kind", "segment"},
                       {"purpose", purpose},
                       {"viewer", viewing_->key},
                       {"rendition", rendition},
                       {"index", index},
                       {"generation", generation}},
                      observation_timeout, std::move(stop), std::move(on_progress));
}

}  // namespace playhead::sim
