#include "edge/links/link_policy.hpp"

#include <algorithm>
#include <ranges>

namespace playhead {
namespace {

using enum LinkDecision::Action;

/// Requests that a player makes together arrive within this time.
constexpr Duration concurrency_window = 250ms;
/// A player with a full buffer requests one or two entries at a time, up to this much later than they are due.
constexpr Duration cadence_jitter = 500ms;
/// It is below the 2 s for which a viewer may wait beside an idle encoder.
constexpr Duration max_switch_delay = 1500ms;
/// For a request that may be a probe. It is below the hold of Apple's player.
constexpr Duration max_duplicate_delay = 4500ms;
/// The buffer that a switch keeps for the encoder's first segment and its transfer.
constexpr double switch_reserve_s = 6;
/// The time for which an encoder stays with a rendition while the player hops.
constexpr Duration min_dwell_time = 10s;
constexpr Duration idle_margin = 2s;
/// A jump was a stray request if the player continues its previous stream within this time.
constexpr Duration max_stray_duration = 5s;
/// Two stray requests within this time make further jumps suspect.
constexpr Duration stray_memory_duration = 10s;
/// A player that has probed another rendition is expected to do so again for this long.
constexpr Duration probe_memory_duration = 60s;
/// By how much the estimated position may be ahead of the player's.
constexpr double position_error_s = 4;

bool is_within_buffer(double position_s, double segment_start_s) {
  return position_s <= segment_start_s && segment_start_s <= position_s + max_link_buffer_s;
}

}  // namespace

LinkRequest describe_link_request(const FilmInfo& info, const RenditionId& rendition, SegmentIndex index,
                                  bool is_saved) {
  const Timeline& timeline = info.timeline;
  const Rendition& track = info.get_rendition(rendition);
  SegmentIndex entry_end = index + 1;
  while (rendition == source_rendition && entry_end < timeline.get_end() && !timeline.is_seek_point(entry_end)) {
    ++entry_end;
  }
  return {.rendition = rendition,
          .index = index,
          .is_saved = is_saved,
          .is_video = track.kind == RenditionKind::video,
          .bits_per_second = track.bits_per_second,
          .start_s = timeline.get_segment_start_s(index),
          .entry_start_s = timeline.get_segment_start_s(timeline.find_decoding_start(rendition, index)),
          .entry_end_s = timeline.get_segment_start_s(entry_end)};
}

LinkPolicy::LinkPolicy(RenditionId default_video, bool has_choice)
    : playhead_{.rendition = std::move(default_video)}, is_video_known_(!has_choice) {}

LinkPolicy::Ticket LinkPolicy::begin_request(LinkRequest request, TimePoint now) {
  detect_probe(request, now);
  requests_.emplace(++last_ticket_, OpenRequest{std::move(request), now});
  return last_ticket_;
}

LinkDecision LinkPolicy::decide_request(Ticket ticket, TimePoint now) {
  OpenRequest& request = requests_.at(ticket);
  if (!is_video_known_ && !request.is_video && !request.is_saved && now < request.received_at + concurrency_window) {
    return {wait, request.received_at + concurrency_window};
  }
  Relation relation = request.is_video ? classify_request(request, now) : Relation::seek;
  if (request.is_suspect || (request.is_video && relation == Relation::seek && is_suspect_jump(request))) {
    request.is_suspect = has_suspect_request_ = true;
    relation = Relation::duplicate;
    if (latest_->last_index_ticket > ticket) {
      return {refuse};
    }
  } else if (is_progress(request, relation) && std::exchange(has_suspect_request_, false)) {
    suspicious_until_ = now + max_stray_duration;
  }
  const bool is_other_video = request.is_video && request.rendition != playhead_.rendition;
  if (is_other_video && !request.is_saved && relation == Relation::continuation && is_likely_probe(request)) {
    relation = Relation::duplicate;
  }
  if (request.is_saved && relation == Relation::duplicate) {
    return {};
  }
  if (!request.is_saved && (is_other_video || relation == Relation::duplicate)) {
    if (const std::optional<LinkDecision> decision = delay_switch(ticket, relation, now)) {
      return *decision;
    }
  }
  if (!request.is_saved && has_held_request() && !is_within_buffer(get_position_s(now), request.start_s)) {
    return {wait};
  }
  // What looked like a probe has replaced an entry in transit, so the player keeps its buffer.
  if (relation == Relation::duplicate && !request.is_preview && !request.is_suspect &&
      request.entry_end_s > received_end_s_) {
    relation = Relation::continuation;
  }
  LinkDecision decision{.statement = accept_request(ticket, relation, now)};
  request.is_held = !request.is_saved;
  return decision;
}

std::optional<Statement> LinkPolicy::accept_request(Ticket ticket, Relation relation, TimePoint now) {
  const OpenRequest& request = requests_.at(ticket);
  const bool is_other_video = request.is_video && request.rendition != playhead_.rendition;
  const auto [last_index, is_first] = last_indexes_.try_emplace(request.rendition);
  const std::int64_t step = request.index - std::exchange(last_index->second, request.index);
  const bool is_sequential = (!is_first && !is_other_video && (step == 0 || step == 1)) ||
                             relation == Relation::continuation || (is_other_video && relation == Relation::repetition);
  const bool reverts_switch = is_other_video && relation == Relation::continuation && is_reversal(request);
  if (request.is_video) {
    record_entry(ticket, relation, now);
  } else if (request.is_saved) {
    return std::nullopt;
  }
  const bool follows = is_other_video && (!request.is_saved || !is_video_known_ || reverts_switch || has_settled(now));
  if (is_other_video && !follows) {
    // A statement in the playhead's rendition could start a run at a position that the player reads in another.
    is_detached_ = is_detached_ || !is_sequential;
    return std::nullopt;
  }
  if (std::exchange(is_detached_, false) && is_other_video && !has_held_request()) {
    playhead_.position_s = playback_.get_position_s(now);
    stated_at_ = now;
  }
  if (follows) {
    switch_rendition(request, now);
  }
  return move_playhead(request, is_sequential, now);
}

void LinkPolicy::end_request(Ticket ticket, TimePoint now) {
  const OpenRequest request = std::move(requests_.extract(ticket).mapped());
  if (request.is_held && request.is_video) {
    video_hold_ended_at_ = now;
    playback_.record_hold(now - request.received_at);
  }
}

std::optional<TimePoint> LinkPolicy::find_idle_time() const {
  if (!requests_.empty() || !latest_ || is_detached_) {
    return std::nullopt;
  }
  if (latest_->rendition != playhead_.rendition) {
    // A single entry may be a probe, after which the player continues in the playhead's rendition.
    const TimePoint settled_at = latest_->requested_at + (latest_->streak == 1 ? min_dwell_time : Duration());
    return pinned_until_ ? std::max(settled_at, *pinned_until_ + idle_margin) : settled_at;
  }
  if (playhead_.state != PlaybackState::playing) {
    return std::nullopt;
  }
  // The clock may have passed an entry while its request was held, and the player has yet to receive and play that.
  return std::max(stated_at_ + from_seconds(std::max(latest_->end_s - playhead_.position_s, 0.0)),
                  video_hold_ended_at_ + from_seconds(latest_->end_s - latest_->start_s)) +
         idle_margin;
}

Statement LinkPolicy::advance_idle_playhead(TimePoint now) {
  if (latest_->rendition != playhead_.rendition) {
    const LinkRequest request{.rendition = latest_->rendition,
                              .is_saved = true,
                              .is_video = true,
                              .bits_per_second = latest_->bits_per_second,
                              .start_s = latest_->start_s};
    switch_rendition(request, now);
    return move_playhead(request, true, now);
  }
  playhead_.position_s = std::max(playhead_.position_s, latest_->start_s);
  playhead_.state = PlaybackState::paused;
  playhead_.needed_from_s.reset();
  stated_at_ = now;
  return playhead_;
}

bool LinkPolicy::has_received_video(double position_s, TimePoint now) const {
  return latest_ && position_s < latest_->start_s && position_s >= playback_.get_position_s(now) - position_error_s;
}

void LinkPolicy::detect_probe(const LinkRequest& request, TimePoint now) {
  if (!request.is_video || request.is_preview) {
    return;
  }
  EntrySequence& sequence = sequences_[request.rendition];
  if (sequence.end_s == request.entry_end_s) {
    return;
  }
  sequence = {request.entry_end_s, sequence.end_s == request.entry_start_s ? sequence.length + 1 : 1};
  // A player that gives up a switch closes that request before it continues. A probe of film time that it has
  // received never looks like a switch.
  const auto is_probe = [&](const OpenRequest& other) {
    return other.is_video && !other.is_preview && !other.is_saved && other.entry_end_s > received_end_s_ &&
           sequences_.at(other.rendition).length < sequence.length;
  };
  if (std::ranges::any_of(requests_ | std::views::values, is_probe)) {
    continued_rendition_ = request.rendition;
    probing_until_ = now + probe_memory_duration;
  }
}

bool LinkPolicy::is_likely_probe(const OpenRequest& request) const {
  return request.received_at < probing_until_ && request.rendition != continued_rendition_;
}

LinkPolicy::Relation LinkPolicy::classify_request(const OpenRequest& request, TimePoint now) const {
  if (request.is_preview && (latest_ || request.is_saved)) {
    return Relation::duplicate;
  }
  if (!latest_) {
    return Relation::seek;
  }
  if (request.rendition == latest_->rendition) {
    if (request.entry_start_s == latest_->start_s) {
      return Relation::repetition;
    }
    return request.entry_start_s == latest_->end_s ? Relation::continuation : Relation::seek;
  }
  if (request.entry_end_s <= received_end_s_) {
    return request.entry_end_s > playback_.get_position_s(now) - position_error_s ? Relation::duplicate
                                                                                  : Relation::seek;
  }
  if (request.entry_start_s > latest_->end_s) {
    return Relation::seek;
  }
  // A player abandons an entry only after it has measured the transfer.
  const bool is_concurrent = request.rendition != playhead_.rendition && request.entry_start_s < latest_->end_s &&
                             request.entry_end_s <= latest_->end_s && !request.is_saved &&
                             request.received_at < latest_->requested_at + concurrency_window;
  return is_concurrent ? Relation::duplicate : Relation::continuation;
}

std::optional<LinkDecision> LinkPolicy::delay_switch(Ticket ticket, Relation relation, TimePoint now) const {
  const OpenRequest& request = requests_.at(ticket);
  // A player may switch while the response for an interval of `source` is still requesting its segments.
  if (latest_ && (relation == Relation::duplicate ? latest_->last_index_ticket : latest_->ticket) > ticket &&
      (request.is_preview || latest_->rendition != request.rendition)) {
    return LinkDecision{refuse};
  }
  for (const auto& [other_ticket, other] : requests_) {
    const bool has_precedence = other.rendition == request.rendition ? other_ticket < ticket && !other.is_held
                                                                     : other.is_held && other.is_video;
    if (has_precedence && !other.is_saved) {
      return LinkDecision{wait};
    }
  }
  const TimePoint switch_time = find_switch_time(request, relation);
  return now < switch_time ? std::optional(LinkDecision{wait, switch_time}) : std::nullopt;
}

TimePoint LinkPolicy::find_switch_time(const OpenRequest& request, Relation relation) const {
  if (relation == Relation::seek) {
    return request.received_at;
  }
  TimePoint time = request.received_at + concurrency_window;
  if (relation == Relation::duplicate) {
    // A player that only probes requests its next entry by then.
    time = std::max(time, latest_->requested_at + 2 * from_seconds(latest_->end_s - latest_->start_s) + cadence_jitter);
  }
  // A lower rendition is never delayed for this, because the connection may have slowed down.
  if (const auto departure = departure_times_.find(request.rendition);
      departure != departure_times_.end() && request.bits_per_second > video_bits_per_second_) {
    time = std::max(time, departure->second + min_dwell_time);
  }
  const double buffer_s = estimate_buffer_s(request, relation);
  const Duration max_delay = std::min(relation == Relation::duplicate ? max_duplicate_delay : max_switch_delay,
                                      from_seconds(std::max(buffer_s - switch_reserve_s, 0.0) / 2));
  time = std::min(time, request.received_at + max_delay);
  if (relation == Relation::duplicate && is_likely_probe(request)) {
    // A real switch arrives when the next entry is due, so this delays it little.
    const TimePoint due_time = latest_->requested_at + from_seconds(latest_->end_s - latest_->start_s);
    time = std::max(time, std::min(due_time + cadence_jitter, request.received_at + max_duplicate_delay));
  }
  // If a held request of the player's own rendition has just been answered, its successor may be on its way.
  return relation == Relation::duplicate && video_hold_ended_at_ > request.received_at + concurrency_window
             ? std::max(time, video_hold_ended_at_ + concurrency_window)
             : time;
}

double LinkPolicy::estimate_buffer_s(const OpenRequest& request, Relation relation) const {
  if (request.is_suspect && departure_) {
    return departure_->received_end_s - departure_->playback.get_position_s(request.received_at);
  }
  // A stall can look like a pause, so a player that may lack the requested film time is assumed to have stalled.
  const bool may_be_needed =
      relation != Relation::duplicate || (!request.is_preview && request.entry_end_s > received_end_s_);
  return received_end_s_ - (may_be_needed ? playback_.get_max_position_s(request.received_at)
                                          : playback_.get_position_s(request.received_at));
}

bool LinkPolicy::is_reversal(const OpenRequest& request) const {
  // A player that abandons a slow request chooses a lower bit rate, and soon tries again.
  return request.rendition == source_rendition && request.bits_per_second > video_bits_per_second_ &&
         latest_->rendition == playhead_.rendition && latest_->streak == 1 && request.start_s <= latest_->start_s &&
         !has_held_request();
}

bool LinkPolicy::has_settled(TimePoint now) const {
  return latest_->streak >= 2 && !has_held_request() && (is_detached_ || now >= pinned_until_.value_or(now));
}

void LinkPolicy::record_entry(Ticket ticket, Relation relation, TimePoint now) {
  const OpenRequest& request = requests_.at(ticket);
  if (relation == Relation::repetition) {
    if (is_progress(request, relation)) {
      latest_->last_index = request.index;
      latest_->last_index_ticket = ticket;
    }
    return;
  }
  Entry entry{request.rendition,
              request.entry_start_s,
              request.entry_end_s,
              request.received_at,
              ticket,
              request.index,
              ticket,
              request.bits_per_second};
  if (relation == Relation::continuation) {
    entry.streak += latest_->rendition == entry.rendition ? latest_->streak : 0;
    received_end_s_ = std::max(received_end_s_, std::min(latest_->start_s, entry.start_s));
    // An interval of `source` can begin before the end of the previous entry, which is not abandoned then.
    const bool extends =
        entry.start_s < latest_->end_s && latest_->start_s > entry.start_s && entry.end_s > latest_->end_s;
    report_ += playback_.record_request(extends ? latest_->end_s : entry.start_s, now);
  } else if (!resume_departed_stream(entry, now)) {
    received_end_s_ = entry.start_s;
    playback_.record_seek(entry.start_s, now);
  }
  if (entry.rendition == playhead_.rendition) {
    video_bits_per_second_ = request.bits_per_second;
  }
  latest_ = std::move(entry);
}

bool LinkPolicy::is_progress(const OpenRequest& request, Relation relation) const {
  return relation == Relation::continuation ||
         (relation == Relation::repetition && request.index > latest_->last_index);
}

bool LinkPolicy::is_suspect_jump(const OpenRequest& request) const {
  // A player that seeks back into its buffer requests nothing there.
  const bool is_in_departed_buffer =
      departure_ && request.received_at <= departure_->time + max_stray_duration &&
      request.rendition != departure_->entry.rendition && request.entry_end_s <= departure_->received_end_s &&
      request.entry_end_s > departure_->playback.get_position_s(request.received_at) - position_error_s;
  return request.received_at < suspicious_until_ ||
         (is_in_departed_buffer && resumed_at_ && request.received_at < *resumed_at_ + stray_memory_duration);
}

bool LinkPolicy::resume_departed_stream(Entry& entry, TimePoint now) {
  if (!departure_ || now > departure_->time + max_stray_duration) {
    departure_ = latest_ ? std::optional(Departure{*latest_, received_end_s_, playback_, now}) : std::nullopt;
    return false;
  }
  const Entry& departed = departure_->entry;
  const bool continues =
      entry.start_s == departed.end_s || (entry.start_s == departed.start_s && entry.last_index > departed.last_index);
  if (entry.rendition != departed.rendition || !continues) {
    return false;
  }
  entry.streak += departure_->entry.streak;
  received_end_s_ = departure_->received_end_s;
  playback_ = departure_->playback;
  departure_.reset();
  if (const std::optional<TimePoint> previous = std::exchange(resumed_at_, now);
      previous && now < *previous + stray_memory_duration) {
    suspicious_until_ = now + max_stray_duration;
  }
  return true;
}

void LinkPolicy::switch_rendition(const LinkRequest& request, TimePoint now) {
  if (is_video_known_) {
    departure_times_[playhead_.rendition] = now;
    pinned_until_ = now + min_dwell_time;
  }
  playhead_.rendition = request.rendition;
  video_bits_per_second_ = request.bits_per_second;
  playhead_.needed_from_s = request.start_s;
}

Statement LinkPolicy::move_playhead(const LinkRequest& request, bool is_sequential, TimePoint now) {
  double position_s = get_position_s(now);
  if (!has_held_request()) {
    const double limit_s = request.is_video ? std::max(request.start_s, received_end_s_) : request.start_s;
    position_s = is_sequential ? std::clamp(position_s, request.start_s - max_link_buffer_s, limit_s) : request.start_s;
    playhead_.state = request.is_saved || position_s < limit_s ? PlaybackState::playing : PlaybackState::waiting;
  }
  if (playhead_.needed_from_s) {
    // The new rendition's run makes the other tracks too.
    for (const OpenRequest& open : requests_ | std::views::values) {
      if (open.is_held || (!open.is_saved && open.rendition == request.rendition && open.index == request.index)) {
        playhead_.needed_from_s = std::min(*playhead_.needed_from_s, open.start_s);
      }
    }
    if (*playhead_.needed_from_s <= position_s || *playhead_.needed_from_s > position_s + max_link_buffer_s) {
      playhead_.needed_from_s.reset();
    }
  }
  playhead_.position_s = position_s;
  stated_at_ = now;
  is_video_known_ = true;
  return playhead_;
}

bool LinkPolicy::has_held_request() const {
  return std::ranges::any_of(requests_ | std::views::values, &OpenRequest::is_held);
}

}  // namespace playhead
