#include "edge/viewing/segment_delivery.hpp"

#include "core/linked_stop_source.hpp"
#include "core/metrics.hpp"
#include "edge/viewing/forwarded_segment.hpp"
#include "edge/viewing/streamed_segment.hpp"

namespace playhead {
namespace {

constexpr double hold_window_s = 120;
/// A fetch of a saved segment that ends within this time is no hold, so the generation is not confirmed again.
constexpr Duration quick_fetch_duration = 50ms;

/// Returns the refusal of a request for an unsaved segment that the plan does not make.
std::optional<Error> find_plan_refusal(const SegmentRequest& request, const FilmInfo& info, const Playhead& playhead,
                                       TimePoint now) {
  const RenditionId& rendition = request.key.track.rendition;
  if (rendition != playhead.statement.rendition && info.find_rendition(rendition)->kind == RenditionKind::video) {
    return Error(ErrorCode::not_planned, fmt::format("the segment is not saved, and the stated rendition is {}, not {}",
                                                     playhead.statement.rendition, rendition));
  }
  const double position_s = playhead.get_position_s(now);
  const SegmentIndex first =
      info.timeline.find_segment(std::max(playhead.statement.position_s, position_s - heartbeat_tolerance_s)) - 1;
  if (request.key.index < info.timeline.find_decoding_start(playhead.statement.rendition, first) ||
      request.key.index > info.timeline.find_segment(position_s + hold_window_s)) {
    return Error(ErrorCode::not_planned,
                 fmt::format("segment {} is not saved, and is behind the playhead at {:.1f} s or over {} s ahead of it",
                             request.key.index, position_s, hold_window_s));
  }
  return std::nullopt;
}

std::string describe_unready_segment(const SegmentKey& key) {
  return fmt::format("segment {} of {} is not ready yet; the work continues", key.index, key.track.rendition);
}

void record_wait(const SegmentRequest& request, Viewing& viewing, TimePoint now, const std::string& cache_state) {
  if (viewing.unserved_since && request.key.track.rendition == viewing.playhead.statement.rendition) {
    get_histogram("playhead_wait_seconds", "Time from an open, seek or switch to its first video segment.",
                  {{"segment", cache_state}})
        .Observe(to_seconds(now - *std::exchange(viewing.unserved_since, std::nullopt)));
  }
}

/// Stops the fetch of a request that has ended. One that outlasts the hold continues, and serves the player's retry.
void withdraw_fetch(const SegmentRequest& request, TimePoint now, const std::stop_source& withdrawal) {
  if (now < request.deadline) {
    withdrawal.request_stop();
  }
}

}  // namespace

Error convert_hold_error(const Error& error, const std::string& timeout_message) {
  if (error.get_code() == ErrorCode::profile_mismatch) {
    // The owner's catalogue and this host's disagree about a move. The retry finds the viewing closed, or served.
    return {ErrorCode::hold_timeout, "the film is moving to another encoder profile"};
  }
  return error.get_code() == ErrorCode::timeout ? Error(ErrorCode::hold_timeout, timeout_message) : error;
}

Task<Bytes> SegmentDelivery::deliver_segment(const SegmentRequest& request) {
  refuse_if_superseded(request);
  do {
    try {
      Bytes bytes = co_await obtain_segment(request);
      record_refusal(request, false);
      if (options_.prefetch_segment_count > 0) {
        loop_.spawn(prefetch_segments(request.key, request.film->info.timeline.get_segment_count()));
      }
      co_return bytes;
    } catch (const Error& error) {
      if (viewings_.is_closed_by_minority(request.id.key)) {
        throw Error(ErrorCode::no_quorum, "the viewing's host cannot reach most of the fleet");
      }
      refuse_if_superseded(request);
      record_refusal(request, error.get_code() == ErrorCode::over_capacity);
      // Otherwise the generation that the request waited for has begun, or the viewing has expired.
      if (error.get_code() != ErrorCode::cancelled || request.disconnected.stop_requested()) {
        throw convert_hold_error(error, describe_unready_segment(request.key));
      }
    }
  } while (loop_.now() < request.deadline);
  throw Error(ErrorCode::hold_timeout, describe_unready_segment(request.key));
}

Task<SegmentBody> SegmentDelivery::deliver_body(SegmentRequest request, bool accepts_deferred_body,
                                                bool accepts_fragments) {
  if (auto deferred = accepts_deferred_body ? segments_.try_defer_fetch(request.key) : std::nullopt) {
    request.fetched.emplace(loop_).set_value(Bytes());
    co_await deliver_segment(request);
    co_return *std::move(deferred);
  }
  if (request.key.track.rendition == source_rendition && !is_run_ahead(request)) {
    co_return co_await forward_segment(std::move(request));
  }
  if (accepts_fragments) {
    co_return co_await stream_segment(std::move(request));
  }
  co_return co_await deliver_segment(request);
}

Task<SegmentBody> SegmentDelivery::forward_segment(SegmentRequest request) {
  refuse_if_superseded(request);
  const auto body = std::make_shared<ForwardedSegment>(loop_, request.admit_bytes);
  const std::stop_source withdrawal;
  loop_.spawn([](SegmentDelivery& self, SegmentRequest owned, std::shared_ptr<ForwardedSegment> output,
                 std::stop_token stop) -> Task<> {
    const FetchOptions options{.is_viewer_waiting = true,
                               .on_head = std::bind_front(&ForwardedSegment::set_head, output),
                               .stop = std::move(stop)};
    co_await output->await_segment(self.segments_.fetch(owned.key, options), self.deliver_segment(owned));
  }(*this, request, body, withdrawal.get_token()));
  request.fetched = body->get_first_part();
  Bytes first_part;
  try {
    first_part = co_await deliver_segment(request);
  } catch (const Error&) {
    withdraw_fetch(request, loop_.now(), withdrawal);
    throw;
  }
  if (!body->get_segment_size()) {
    co_return first_part;
  }
  get_counter("playhead_forwarded_responses_total", "Responses that began before their segment had arrived whole.")
      .Increment();
  co_return BodyStream{body->get_segment_size(), std::bind_front(&ForwardedSegment::write_parts, body)};
}

Task<SegmentBody> SegmentDelivery::stream_segment(SegmentRequest request) {
  const auto body =
      std::make_shared<StreamedSegment>(loop_, std::bind_front(&SegmentDelivery::authorize_part, this, request));
  request.on_hold = [this, body, film = request.film, key = request.key](const Viewing& viewing) {
    const RenditionId& video = viewing.playhead.statement.rendition;
    const Rendition& track = *film->info.find_rendition(key.track.rendition);
    const bool is_default_audio = track.kind == RenditionKind::audio && !track.is_optional();
    if (video != source_rendition && (key.track.rendition == video || is_default_audio)) {
      body->set_fragments(owners_.follow_encoder(key, video));
    }
  };
  loop_.spawn([](SegmentDelivery& self, SegmentRequest owned, std::shared_ptr<StreamedSegment> output) -> Task<> {
    co_await output->await_delivery(self.deliver_segment(owned));
  }(*this, std::move(request), body));
  if (std::optional<Bytes> segment = co_await body->wait_for_first_part()) {
    co_return *std::move(segment);
  }
  get_counter("playhead_streamed_responses_total", "Responses that began while their segment was being encoded.")
      .Increment();
  co_return BodyStream{std::nullopt, std::bind_front(&StreamedSegment::write_parts, body)};
}

Task<Bytes> SegmentDelivery::fetch_awaited_segment(const SegmentRequest& request) {
  try {
    co_return co_await owners_.wait_for_segment(request.key, request.deadline, request.disconnected);
  } catch (const Error& error) {
    throw convert_hold_error(error, fmt::format("segment {} has not arrived from its host", request.key.index));
  }
}

Task<std::optional<Bytes>> SegmentDelivery::fetch_saved_segment(const SegmentRequest& request, FetchOptions options,
                                                                std::stop_token stop) {
  const auto fetched = start_task(loop_, segments_.fetch(request.key, std::move(options)));
  try {
    co_return co_await fetched.get(request.deadline, std::move(stop));
  } catch (const Error& error) {
    throw convert_hold_error(error, fmt::format("the replica hosts of segment {} have not replied", request.key.index));
  }
}

bool SegmentDelivery::is_run_ahead(const SegmentRequest& request) const {
  const auto viewing = viewings_.find_viewing(request.id.key);
  return viewing && !viewing->unserved_since && viewing->playhead.statement.state != PlaybackState::waiting &&
         viewing->playhead.statement.generation == request.generation;
}

double SegmentDelivery::get_send_rate(const SegmentRequest& request) const {
  if (!is_run_ahead(request)) {
    return 0;
  }
  const std::int64_t top_bit_rate =
      std::ranges::max(request.film->info.renditions, {}, &Rendition::bits_per_second).bits_per_second;
  return run_ahead_speed * static_cast<double>(top_bit_rate) / 8;
}

Task<Json> SegmentDelivery::explain_wait(ViewingId id, Timeline timeline) {
  const auto [rendition, position_s] =
      co_await (id.claims.is_link() ? find_link_position_.call(id, {}, loop_.now()) : find_position(id));
  co_return co_await owners_.explain_wait(
      {{id.claims.film, id.claims.profile, rendition}, timeline.find_segment(position_s)});
}

Task<SegmentDelivery::AwaitedPosition> SegmentDelivery::find_position(ViewingId id) {
  const Playhead playhead = (co_await generations_.read(std::move(id)))->playhead;
  co_return AwaitedPosition(playhead.statement.rendition, playhead.get_awaited_position_s(loop_.now()));
}

/// Throws ErrorCode::cancelled if the viewing's generation ends during the hold.
Task<Bytes> SegmentDelivery::obtain_segment(const SegmentRequest& request) {
  const TimePoint started_at = loop_.now();
  const std::stop_source withdrawal;
  const ScopeExit on_exit([&] { withdraw_fetch(request, loop_.now(), withdrawal); });
  const Future<std::optional<Bytes>> fetched =
      request.fetched ? *request.fetched
                      : start_task(loop_, segments_.fetch(request.key, {.is_viewer_waiting = !is_run_ahead(request),
                                                                        .stop = withdrawal.get_token()}));
  const std::shared_ptr<Viewing> viewing = co_await confirm_generation(request);
  const bool is_stated = request.generation == viewing->playhead.statement.generation;
  if (is_stated && fetched.is_ready() && fetched.get_result()) {
    record_wait(request, *viewing, loop_.now(), "warm");
    co_return *fetched.get_result();
  }

  const LinkedStopSource stop(request.disconnected, viewing->generation_ended.get_token());
  if (!is_stated) {
    const Subscription hold = reserve_hold(viewing);
    const Subscription watch = generations_.watch_generation(viewing);
    co_await loop_.sleep_for(request.deadline - loop_.now(), stop.get_token());
    throw Error(ErrorCode::hold_timeout, fmt::format("no statement of generation {} has arrived", request.generation));
  }
  std::optional<Bytes> bytes = co_await fetched.get(request.deadline, stop.get_token());
  const bool is_cold = !bytes;
  if (is_cold) {
    const auto film = co_await indexes_.load_timeline(request.film, request.deadline, stop.get_token());
    if (const std::optional<Error> refusal = find_plan_refusal(request, film->info, viewing->playhead, loop_.now())) {
      // The first fetch does not wait for a slow replica once another has reported a miss.
      bytes = co_await fetch_saved_segment(request, {.is_exhaustive = true}, stop.get_token());
      if (!bytes) {
        throw Error(*refusal);
      }
    }
  }
  if (!bytes) {
    const Subscription hold = reserve_hold(viewing);
    // The host that received the statement may have failed since.
    viewings_.forward_statements(*viewing);
    const Subscription watch = generations_.watch_generation(viewing);
    if (request.on_hold) {
      request.on_hold(*viewing);
    }
    if (request.needs_bytes) {
      bytes = co_await owners_.wait_for_segment(request.key, request.deadline, stop.get_token());
    } else {
      co_await owners_.wait_until_saved(request.key, request.deadline, stop.get_token());
      bytes.emplace();
    }
  }
  if (is_cold || loop_.now() > started_at + quick_fetch_duration) {
    co_await confirm_generation(request);
  }
  record_wait(request, *viewing, loop_.now(), is_cold ? "cold" : "warm");
  co_return *std::move(bytes);
}

Task<std::shared_ptr<Viewing>> SegmentDelivery::confirm_generation(const SegmentRequest& request) {
  std::shared_ptr<Viewing> viewing = co_await generations_.read(request.id);
  refuse_if_superseded(request);
  co_return viewing;
}

Task<> SegmentDelivery::authorize_part(const SegmentRequest& request) {
  const std::shared_ptr<Viewing> viewing = co_await confirm_generation(request);
  record_wait(request, *viewing, loop_.now(), "cold");
}

void SegmentDelivery::refuse_if_superseded(const SegmentRequest& request) const {
  viewings_.require_open(request.id.key);
  const auto viewing = viewings_.find_viewing(request.id.key);
  if (viewing && request.generation < viewing->playhead.statement.generation) {
    throw Error(ErrorCode::stale_generation, fmt::format("generation {} has been superseded by {}", request.generation,
                                                         viewing->playhead.statement.generation));
  }
}

void SegmentDelivery::record_refusal(const SegmentRequest& request, bool is_refused) const {
  // A saved audio segment is served while the video is refused.
  if (const auto viewing = viewings_.find_viewing(request.id.key);
      viewing && request.key.track.rendition == viewing->playhead.statement.rendition) {
    viewing->refused_generation = is_refused ? std::optional(request.generation) : std::nullopt;
  }
}

Subscription SegmentDelivery::reserve_hold(const std::shared_ptr<Viewing>& viewing) const {
  if (viewing->held_request_count >= options_.max_held_requests) {
    throw Error(
        ErrorCode::limit_exceeded,
        fmt::format("the viewing already has {} held requests (edge.max_held_requests)", viewing->held_request_count));
  }
  ++viewing->held_request_count;
  return Subscription([viewing] { --viewing->held_request_count; });
}

Task<> SegmentDelivery::prefetch_segments(SegmentKey after, std::int64_t segment_count) const {
  const SegmentIndex last = std::min(after.index + options_.prefetch_segment_count, SegmentIndex(segment_count - 1));
  for (SegmentIndex index = after.index + 1; index <= last; ++index) {
    co_await segments_.prefetch({after.track, index});
  }
}

}  // namespace playhead
