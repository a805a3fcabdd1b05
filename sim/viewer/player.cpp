#include "sim/viewer/player.hpp"

#include "core/hash.hpp"
#include "encoder/cost_model.hpp"
#include "encoder/simulated/output_size.hpp"
#include "sim/viewer/link_client.hpp"
#include "sim/viewer/viewing_client.hpp"

namespace playhead::sim {
namespace {

constexpr Duration heartbeat_interval = 10s;
constexpr Duration waiting_heartbeat_interval = 1s;
constexpr double max_heartbeat_error_s = 0.25;
constexpr double switch_lead_s = 4;
/// The shipped player avoids a refused rendition for this long.
constexpr Duration fallback_duration = 60s;
/// The shipped player asks for a streamed response if its buffer lasts less than this, and for a manual switch.
constexpr double streaming_buffer_s = 2;
/// A browser begins to play once it has this much media after the playhead.
constexpr double min_playable_s = 0.25;
/// A fragment ends at a whole byte, which in a scaled run is up to a few milliseconds.
constexpr double rounding_error_s = 0.01;
const Action exact_start;

/// 0 is the highest quality.
std::ptrdiff_t get_quality_rank(const RenditionId& rendition) {
  return std::ranges::find(rendition_names, rendition.value) - rendition_names.begin();
}

}  // namespace

Player::Player(ViewerContext& context, const ViewerSpec& spec, std::uint64_t seed)
    : context_(context), spec_(spec), random_(compute_checksum(spec.id, seed)) {}

std::unique_ptr<PlayerClient> Player::make_client() {
  const auto describe = [this] { return describe_playhead(); };
  if (spec_.is_stock) {
    return std::make_unique<LinkClient>(context_, spec_, random_, describe,
                                        std::bind_front(&Player::record_selection, this));
  }
  return std::make_unique<ViewingClient>(context_, spec_, random_, describe);
}

void Player::record_selection(const RenditionId& rendition) {
  const bool has_changed = rendition != get_fetched_rendition();
  selected_rendition_ = rendition;
  if (has_changed) {
    observe_awaited_segment();
  }
}

Task<> Player::perform_actions(TimePoint start_time) {
  for (const Action& action : spec_.actions) {
    co_await context_.loop.sleep_for(start_time + from_seconds(action.at_s) - context_.loop.now());
    if (is_open_ || action.type == ActionType::open) {
      context_.recorder.record_event("action",
                                     {{"viewer_id", spec_.id}, {"type", get_name(action.type)}, {"at_s", action.at_s}});
      update_position();
      perform_action(action);
      schedule_segment_end();
    }
  }
}

void Player::perform_action(const Action& action) {
  switch (action.type) {
    case ActionType::open:
      stop(true);
      is_open_ = true;
      rendition_ = requested_rendition_ = action.rendition;
      client_->open(action.tolerance_s);
      seek(action.position_s, action);
      break;
    case ActionType::seek:
      seek(action.position_s, action);
      break;
    case ActionType::skip:
      seek(position_s_ + action.offset_s, action);
      break;
    case ActionType::switch_rendition:
      switch_rendition(action);
      break;
    case ActionType::rate:
      rate_ = action.rate;
      state_playhead(false);
      break;
    case ActionType::pause:
    case ActionType::resume:
      is_paused_ = action.type == ActionType::pause;
      finish_stall();
      begin_stall();
      state_playhead(false);
      break;
    case ActionType::close:
    case ActionType::vanish:
      stop(action.type == ActionType::close);
      break;
    case ActionType::probe:
      for (const RenditionId& rendition : action.renditions) {
        client_->probe_rendition(rendition, action.depth, current_index_);
      }
      break;
    case ActionType::stale_request:
      client_->send_stale_requests(rendition_, current_index_);
      break;
    case ActionType::replay_statement:
      client_->replay_statement();
      break;
    case ActionType::stray_request:
      client_->send_stray_request(get_fetched_rendition(), film_.timeline.find_segment(action.position_s));
      break;
  }
}

void Player::stop(bool tells_host) {
  if (!std::exchange(is_open_, false)) {
    return;
  }
  update_position();
  finish_wait(false);
  finish_stall();
  context_.recorder.record_event("playback", {{"viewer_id", spec_.id},
                                              {"played_s", std::exchange(played_s_, 0)},
                                              {"unsaved_played_s", std::exchange(unsaved_played_s_, 0)},
                                              {"fallback_played_s", std::exchange(fallback_played_s_, 0)}});
  fetching_.request_stop();
  buffer_.clear();
  is_playing_stream_ = false;
  is_paused_ = false;
  segment_end_timer_ = {};
  heartbeat_timer_ = {};
  fallback_end_timer_ = {};
  client_->stop(tells_host);
}

void Player::seek(double position_s, const Action& action) {
  finish_stall();
  has_underrun_ = false;
  buffer_.clear();
  is_playing_stream_ = false;
  needed_from_s_.reset();
  set_position(position_s);
  begin_wait(action);
  restart_fetching(action);
}

void Player::set_position(double position_s) {
  position_s_ = std::clamp(position_s, 0.0, film_.timeline.get_duration_s());
  current_index_ = film_.timeline.find_segment(position_s_);
}

void Player::switch_rendition(const Action& action) {
  rendition_ = requested_rendition_ = action.rendition;
  fallback_end_timer_ = {};
  // A stock player keeps its buffer.
  SegmentIndex takeover = spec_.is_stock ? get_buffer_end() : current_index_;
  while (takeover < get_buffer_end() && (film_.timeline.get_segment_start_s(takeover) < position_s_ + switch_lead_s ||
                                         find_first_needed_segment(takeover) != takeover)) {
    ++takeover;
  }
  buffer_.resize(takeover.value - current_index_.value);
  needed_from_s_ = film_.timeline.get_segment_start_s(takeover);
  begin_wait(action);
  restart_fetching(action);
  client_->probe_rendition(rendition_, ProbeDepth::init, {});
}

SegmentIndex Player::find_first_needed_segment(SegmentIndex index) const {
  return seek_rendition_.value_or(rendition_).value == source_rendition_name ? film_.timeline.find_seek_point(index)
                                                                             : index;
}

void Player::begin_wait(const Action& action) {
  finish_wait(false);
  peak_buffer_s_ = 0;
  const bool is_seek = action.type == ActionType::seek || action.type == ActionType::skip;
  seek_rendition_ = is_seek ? selected_rendition_ : std::nullopt;
  selected_rendition_.reset();
  if (get_buffer_end().value < film_.timeline.get_segment_count()) {
    wait_.emplace(context_.loop, Json{{"kind", get_name(action.type)},
                                      {"start_time", get_unix_time_s()},
                                      {"has_tolerance", action.tolerance_s > 0 && !spec_.is_stock}});
    observe_awaited_segment();
    if (action.tolerance_s > 0) {
      wait_->fields["best_floor_s"] = context_.find_best_floor_s(
          spec_.film_index, rendition_, {position_s_ - action.tolerance_s, position_s_ + action.tolerance_s});
    }
  }
}

void Player::fall_back(const std::vector<RenditionId>& offered) {
  const auto* best = std::ranges::find_if(rendition_names, [&](std::string_view name) {
    return std::ranges::count(offered, name, &RenditionId::value) > 0 && name != rendition_.value &&
           (name != source_rendition_name || film_.has_source_rendition);
  });
  if ((spec_.accepts_lower_rendition || spec_.is_stock) && best != rendition_names.end()) {
    append_rendition(RenditionId(std::string(*best)));
    fallback_end_timer_ = context_.loop.schedule(context_.loop.now() + fallback_duration, [this] {
      if (rendition_ != requested_rendition_) {
        append_rendition(requested_rendition_);
      }
    });
  }
}

void Player::append_rendition(const RenditionId& rendition) {
  rendition_ = rendition;
  client_->probe_rendition(rendition_, ProbeDepth::init, {});
  if (is_choosing_start_) {
    return;
  }
  update_position();
  needed_from_s_ = film_.timeline.get_segment_start_s(get_buffer_end());
  observe_awaited_segment();
  restart_fetching(exact_start);
}

void Player::restart_fetching(const Action& action) {
  complete_wait(false);
  streamed_end_s_ = 0;
  if (std::exchange(is_playing_stream_, false)) {
    has_underrun_ = true;
    begin_stall();
    schedule_segment_end();
  }
  heartbeat_timer_ = {};
  is_choosing_start_ = action.tolerance_s > 0;
  if (!is_choosing_start_) {
    state_playhead(true);
  }
  std::exchange(fetching_, {}).request_stop();
  context_.loop.spawn(fetch_segments(action, fetching_.get_token()));
}

void Player::observe_awaited_segment() {
  if (wait_) {
    observe_download(*wait_);
    wait_->describe_swarm = context_.observe_swarm(spec_.film_index, get_fetched_rendition(), get_buffer_end());
  }
  if (stall_) {
    observe_download(*stall_);
  }
}

void Player::observe_download(Interruption& interruption) {
  const SegmentIndex index = get_buffer_end();
  const SegmentIndex first_index = find_first_needed_segment(index);
  Json& fields = interruption.fields;
  if (fields.contains("rendition") && fields.at("rendition") != get_fetched_rendition().value) {
    const Json earlier = {{"rendition", fields.at("rendition")},
                          {"first_index", fields.at("first_index")},
                          {"index", fields.at("index")},
                          {"until_s", get_unix_time_s() - fields.at("start_time").get<double>()}};
    fields["earlier_segments"].push_back(earlier);
  }
  fields.update({{"rendition", get_fetched_rendition()}, {"first_index", first_index}, {"index", index}});
  interruption.download.start_sampling(context_.make_download_probe(spec_.film_index, {first_index, index + 1}));
}

void Player::record_interruption(std::string_view event, std::optional<Interruption>& interruption) {
  Json& fields = interruption->fields;
  fields.update({{"viewer_id", spec_.id},
                 {"film", film_.id},
                 {"end_time", get_unix_time_s()},
                 {"download_ms", interruption->download.describe_periods()}});
  fields.update(interruption->describe_swarm());
  context_.recorder.record_event(event, std::move(fields));
  interruption.reset();
}

Task<> Player::choose_start(const Action& action, std::stop_token stop) {
  const bool is_open = action.type == ActionType::open;
  const double position_s =
      co_await (is_open ? client_->wait_for_opened_position(stop)
                        : client_->query_seek_point(rendition_, position_s_, action.tolerance_s, stop));
  if (stop.stop_requested()) {
    co_return;
  }
  is_choosing_start_ = false;
  context_.recorder.record_event("start_chosen", {{"viewer_id", spec_.id},
                                                  {"target_s", position_s_},
                                                  {"tolerance_s", action.tolerance_s},
                                                  {"position_s", position_s}});
  set_position(position_s);
  observe_awaited_segment();
  if (is_open) {
    schedule_heartbeat();
  } else {
    state_playhead(true);
  }
}

Task<> Player::fetch_segments(const Action& action, std::stop_token stop) {
  const auto on_offer = std::bind_front(&Player::fall_back, this);
  if (action.tolerance_s > 0) {
    co_await choose_start(action, stop);
  }
  for (SegmentIndex index = find_first_needed_segment(get_buffer_end());
       !stop.stop_requested() && index < get_buffer_end(); ++index) {
    co_await client_->fetch_segment(rendition_, index, on_offer, nullptr, stop);
  }
  while (!stop.stop_requested() && get_buffer_end().value < film_.timeline.get_segment_count()) {
    if (!wait_ && !buffer_.empty() &&
        film_.timeline.get_segment_start_s(get_buffer_end()) - position_s_ >= spec_.buffer_s) {
      co_await buffer_drained_.wait(no_deadline, stop);
      continue;
    }
    co_await client_->fetch_segment(rendition_, get_buffer_end(), on_offer, make_progress_handler(), stop);
    update_position();
    complete_wait(true);
    finish_wait(true);
    const bool had_media = has_media();
    buffer_.push_back(describe_fetched_segment());
    streamed_end_s_ = 0;
    is_playing_stream_ = false;
    had_media ? schedule_segment_end() : resume_playback();
    peak_buffer_s_ = std::max(peak_buffer_s_, film_.timeline.get_segment_start_s(get_buffer_end()) - position_s_);
  }
}

Player::BufferedSegment Player::describe_fetched_segment() const {
  const RenditionId& fetched = get_fetched_rendition();
  return {fetched, get_quality_rank(fetched) > get_quality_rank(requested_rendition_)};
}

PlayerClient::ProgressHandler Player::make_progress_handler() {
  const double start_s = film_.timeline.get_segment_start_s(get_buffer_end());
  if (rendition_.value == source_rendition_name || (!wait_ && start_s - position_s_ >= streaming_buffer_s * rate_)) {
    return nullptr;
  }
  const double duration_s = film_.timeline.get_segment_start_s(get_buffer_end() + 1) - start_s;
  const std::int64_t size =
      get_simulated_size(get_rendition_cost(rendition_).output_bits_per_second, duration_s, context_.byte_divisor);
  return [this, start_s, duration_s, size](std::size_t byte_count) {
    // Only the end of the response completes the segment.
    const double share = std::min(static_cast<double>(byte_count) / static_cast<double>(size), 1 - 1e-6);
    record_streamed_media(start_s + share * duration_s);
  };
}

void Player::record_streamed_media(double end_s) {
  update_position();
  streamed_end_s_ = std::max(streamed_end_s_, end_s);
  const double needed_s = std::max(position_s_, film_.timeline.get_segment_start_s(get_buffer_end()));
  const bool is_playable = streamed_end_s_ + rounding_error_s >= needed_s + min_playable_s;
  if (wait_ && is_playable) {
    wait_->fields["is_streamed"] = true;
    finish_wait(true);
    has_incomplete_wait_ = true;
  }
  if (!has_media() && is_playable) {
    is_playing_stream_ = true;
    resume_playback();
  } else {
    schedule_segment_end();
  }
}

void Player::resume_playback() {
  finish_stall();
  if (!has_underrun_) {
    position_s_ = film_.timeline.get_segment_start_s(current_index_);
  }
  state_playhead(false);
  schedule_segment_end();
}

void Player::finish_wait(bool is_served) {
  complete_wait(false);
  if (wait_) {
    wait_->fields["is_served"] = is_served;
    record_interruption("wait", wait_);
  }
}

void Player::complete_wait(bool is_served) {
  if (std::exchange(has_incomplete_wait_, false)) {
    context_.recorder.record_event("wait_completed", {{"viewer_id", spec_.id}, {"is_served", is_served}});
  }
}

void Player::finish_stall() {
  if (stall_) {
    record_interruption("stall", stall_);
  }
}

void Player::update_position() {
  const TimePoint now = context_.loop.now();
  const double elapsed_s = to_seconds(now - std::exchange(position_time_, now));
  if (is_playing()) {
    position_s_ = std::min(position_s_ + elapsed_s * rate_, get_playable_end_s());
    const BufferedSegment segment = buffer_.empty() ? describe_fetched_segment() : buffer_.front();
    played_s_ += elapsed_s;
    unsaved_played_s_ += film_.is_presaved(segment.rendition, current_index_) ? 0 : elapsed_s;
    fallback_played_s_ += segment.is_fallback ? elapsed_s : 0;
  }
}

void Player::schedule_segment_end() {
  const double remaining_s = (get_playable_end_s() - position_s_) / rate_;
  segment_end_timer_ =
      is_playing() ? context_.loop.schedule(position_time_ + from_seconds(remaining_s), [this] { on_segment_end(); })
                   : Subscription();
}

void Player::on_segment_end() {
  update_position();
  position_s_ = get_playable_end_s();
  if (!buffer_.empty()) {
    buffer_.pop_front();
    ++current_index_;
  }
  is_playing_stream_ = buffer_.empty() && streamed_end_s_ > position_s_;
  if (current_index_.value == film_.timeline.get_segment_count()) {
    stop(true);
    return;
  }
  buffer_drained_.notify_all();
  schedule_segment_end();
  if (!has_media()) {
    has_underrun_ = true;
    begin_stall();
    state_playhead(false);
  }
}

void Player::begin_stall() {
  if (has_underrun_ && !has_media() && !is_paused_) {
    stall_.emplace(context_.loop, Json{{"start_time", get_unix_time_s()},
                                       {"is_switching", wait_.has_value()},
                                       {"peak_buffer_s", std::exchange(peak_buffer_s_, 0)},
                                       {"is_presaved", film_.is_presaved(rendition_, current_index_)}});
    observe_download(*stall_);
  }
}

void Player::state_playhead(bool raises_generation, double position_error_s) {
  position_error_s_ = position_error_s;
  client_->state_playhead(raises_generation);
  schedule_heartbeat();
}

void Player::schedule_heartbeat() {
  const bool is_waiting = !has_media();
  const TimePoint time = context_.loop.now() + (is_waiting ? waiting_heartbeat_interval : heartbeat_interval);
  heartbeat_timer_ = context_.loop.schedule(time, [this, is_waiting] {
    std::uniform_real_distribution draw_error_s(-max_heartbeat_error_s, max_heartbeat_error_s);
    state_playhead(false, is_waiting ? 0 : draw_error_s(random_));
  });
}

Statement Player::describe_playhead() {
  update_position();
  const double stated_position_s = position_s_ + std::exchange(position_error_s_, 0);
  Statement statement{.position_s = std::clamp(stated_position_s, 0.0, film_.timeline.get_duration_s()),
                      .rate = rate_,
                      .rendition = rendition_,
                      .needed_from_s = needed_from_s_ > position_s_ ? needed_from_s_ : std::nullopt};
  if (has_media()) {
    statement.state = is_paused_ ? PlaybackState::paused : PlaybackState::playing;
  }
  return statement;
}

}  // namespace playhead::sim
