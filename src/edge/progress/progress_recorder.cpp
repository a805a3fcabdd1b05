#include "edge/progress/progress_recorder.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr Duration scan_interval = 500ms;
/// With the scan and the write itself, a crash loses at most 10 s.
constexpr Duration steady_save_interval = 4s;
/// Half of the longest interval between heartbeats, so that a player which vanishes is off by no more than that.
constexpr Duration max_clocked_time = 5s;
/// How long an inactive playback is kept: long if it is unsaved, or a link that may only have paused.
constexpr Duration long_lifetime = 6h;
constexpr Duration short_lifetime = 2min;
/// A player that has the rest of the film may be playing or paused. It overrides the member's other actions for only
/// this long after its last read, in which they stop the device that they have left for it.
constexpr Timestamp max_presence_date_ms = 60'000;
constexpr Duration takeover_delay = 3s;
constexpr Duration save_poll_interval = 20ms;

/// The field with the latest estimate for a link of the member's device: its key, its position and what it has read.
std::string get_estimate_name(const ViewingId& id) { return "link/" + id.claims.device; }
using StoredEstimate = std::tuple<ViewerKey, double, double>;

}  // namespace

ProgressRecorder::ProgressRecorder(EventLoop& loop, const Catalogue& catalogue, const ViewingTable& viewings,
                                   MemberStore& members, StreamLimiter& limiter)
    : loop_(loop), catalogue_(catalogue), viewings_(viewings), members_(members), limiter_(limiter) {
  loop.supervise("edge.save_progress", [this] { return save_periodically(); });
}

void ProgressRecorder::record_statement(const ViewingId& id) {
  const auto viewing = viewings_.find_viewing(id.key);
  if (!viewing || id.claims.is_link() || !viewing->date.has_played) {
    return;
  }
  Playback& playback = get_playback(id);
  if (viewing->date.timestamp <= playback.event_at) {
    return;
  }
  const Statement& statement = viewing->playhead.statement;
  const Generation previous = std::exchange(playback.generation, statement.generation);
  playback.is_urgent =
      playback.is_urgent || statement.state != PlaybackState::playing || previous != playback.generation;
  playback.event_at = viewing->date.timestamp.value();
  playback.clocked = viewing->playhead;
  set_position(playback, statement.position_s);
}

void ProgressRecorder::record_link_request(const ViewingId& id, const FilmInfo& info, const RenditionId& track,
                                           SegmentIndex index, Timestamp event_at) {
  const Rendition& rendition = info.get_rendition(track);
  if (rendition.kind == RenditionKind::video) {
    record_link_read(id, info.timeline.get_segment_start_s(index), info.timeline.get_segment_start_s(index + 1),
                     event_at);
    return;
  }
  Playback& playback = get_playback(id);
  LinkTrackDetector& detector = playback.track_detectors[rendition.kind];
  detector.record_request(rendition, loop_.now());
  if (const std::optional<RenditionId> choice = detector.take_choice()) {
    FieldValues values = make_track_fields(id.claims.film, info, rendition.kind, choice->value);
    values.merge(playback.unsaved_tracks);
    playback.unsaved_tracks = std::move(values);
  }
}

void ProgressRecorder::record_link_read(const ViewingId& id, double start_s, double end_s, Timestamp event_at) {
  Playback& playback = get_playback(id);
  playback.read_at = std::max(playback.read_at, event_at > 0 ? event_at : date_event());
  playback.event_at = std::max(playback.event_at, playback.read_at);
  const bool has_jumped = playback.estimator.record_read(start_s, end_s, loop_.now());
  if (has_jumped && !id.claims.member_name.empty() && !std::exchange(playback.is_taking_over, true)) {
    loop_.spawn(take_over_link(playbacks_.at(id.key)));
  }
  update_link(playback);
}

void ProgressRecorder::record_link_presence(const ViewingId& id, bool has_disconnected) {
  Playback& playback = get_playback(id);
  const auto film = catalogue_.find_film(id.claims.film);
  if (has_disconnected || (film && playback.estimator.has_read(film->info.timeline.get_duration_s()))) {
    playback.estimator.record_presence(loop_.now());
    if (!has_disconnected) {
      playback.event_at = std::max(playback.event_at, std::min(date_event(), playback.read_at + max_presence_date_ms));
    }
    playback.is_urgent = playback.is_urgent || has_disconnected;
    update_link(playback);
  }
}

Task<> ProgressRecorder::save_all(Duration timeout) {
  const auto all = std::views::values(playbacks_);
  std::ranges::for_each(all, [this](const auto& playback) { advance_clock(*playback); });
  std::vector unsaved(all.begin(), all.end());
  for (const TimePoint deadline = loop_.now() + timeout; loop_.now() < deadline;) {
    std::erase_if(unsaved, [started_at = deadline - timeout](const auto& playback) {
      return !playback->is_saving && (playback->is_saved || playback->save_started_at >= started_at);
    });
    if (unsaved.empty()) {
      break;
    }
    std::ranges::for_each(unsaved, std::bind_front(&ProgressRecorder::start_save, this));
    co_await loop_.sleep_for(save_poll_interval);
  }
}

Task<MemberProgress> ProgressRecorder::read_progress(AccountId member) {
  // A write has to wait for disks, so the positions that this host knows are joined instead.
  Fields recent;
  for (const auto& playback : std::views::values(playbacks_)) {
    if (playback->id.claims.member != member) {
      continue;
    }
    advance_clock(*playback);
    if (const auto film = catalogue_.find_film(playback->id.claims.film);
        playback->position_s && film && film->state == FilmState::ready) {
      for (const auto& [name, value] : make_position_fields(*film, *playback->position_s)) {
        recent[name].join({playback->changed_at, dump_json(value)});
      }
    }
  }
  Fields fields = co_await members_.read_record(member.value);
  join_maps(fields, recent);
  co_return MemberProgress(std::move(fields));
}

ProgressRecorder::Playback& ProgressRecorder::get_playback(const ViewingId& id) {
  std::shared_ptr<Playback>& playback = playbacks_[id.key];
  if (!playback) {
    playback = std::make_shared<Playback>(id);
  }
  playback->active_at = loop_.now();
  return *playback;
}

void ProgressRecorder::set_position(Playback& playback, double position_s) {
  if (std::exchange(playback.position_s, position_s) != position_s || playback.event_at > playback.changed_at) {
    playback.changed_at = std::max(playback.event_at, playback.written_at + 1);
    // A token without a name is no member whose record anybody could read again.
    playback.is_saved = playback.id.claims.member_name.empty();
  }
}

/// To a host that has missed its reads, a player that reads on from the end of its buffer seems to seek.
Task<> ProgressRecorder::take_over_link(std::shared_ptr<Playback> playback) {
  // By then the video has been requested too, and the previous home is known to have failed.
  co_await loop_.sleep_for(takeover_delay);
  try {
    const Fields fields = co_await members_.read_record(playback->id.claims.member.value);
    const auto field = fields.find(get_estimate_name(playback->id));
    if (field != fields.end() && field->second.written_at > playback->written_at) {
      const auto [key, position_s, read_s] = Json::parse(field->second.value).get<StoredEstimate>();
      if (key == playback->id.key) {
        playback->estimator.continue_from(position_s, read_s);
      }
    }
  } catch (const Error& error) {
    log_debug("link_estimate_not_read", {{"viewer", playback->id.key}, {"reason", error.what()}});
  }
  playback->is_taking_over = false;
  update_link(*playback);
}

void ProgressRecorder::update_link(Playback& playback) {
  if (const std::optional<double> position_s = playback.estimator.get_position_s();
      position_s && position_s != playback.position_s && !playback.is_taking_over) {
    set_position(playback, *position_s);
    const double played_s = playback.estimator.get_played_s();
    const double earlier_s = std::exchange(playback.reported_played_s, played_s);
    limiter_.record_link_playback(playback.id, from_seconds(played_s - (earlier_s <= played_s ? earlier_s : 0)));
  }
}

void ProgressRecorder::advance_clock(Playback& playback) const {
  const auto viewing = viewings_.find_viewing(playback.id.key);
  if (viewing && viewing->date.timestamp > playback.event_at) {
    // The host that has accepted the later statement records it. A write of this position could be raised above that.
    playback.position_s.reset();
    playback.is_saved = true;
  }
  if (!playback.clocked) {
    return;
  }
  const Playhead playhead = *playback.clocked;
  if (!viewing || viewing->playhead.statement != playhead.statement) {
    playback.clocked.reset();
    return;
  }
  const TimePoint end_time = std::min(viewing->closed_at, playhead.stated_at + max_clocked_time);
  set_position(playback, playhead.get_position_s(std::min(loop_.now(), end_time)));
  playback.is_urgent = playback.is_urgent || viewing->is_closed;
  if (viewing->is_closed) {
    playback.clocked.reset();
  }
}

void ProgressRecorder::scan_viewings() {
  for (const auto& viewing : std::views::values(viewings_.get_viewings())) {
    if (std::exchange(viewing->has_unrecorded_statement, false)) {
      record_statement(viewing->id);
    }
    if (viewing->is_attached && viewing->playing_since && !viewing->id.claims.is_link()) {
      limiter_.record_playback(viewing->id, *viewing->playing_since, viewing->playhead.stated_at);
    }
  }
}

void ProgressRecorder::start_save(const std::shared_ptr<Playback>& playback) {
  if (playback->is_saved || playback->is_saving) {
    return;
  }
  playback->is_saved = true;
  playback->is_urgent = false;
  const auto film = catalogue_.find_film(playback->id.claims.film);
  if (film && film->state == FilmState::ready) {
    playback->save_started_at = loop_.now();
    FieldValues values = make_position_fields(*film, *playback->position_s);
    values.merge(FieldValues(playback->unsaved_tracks));
    if (playback->id.claims.is_link()) {
      values[get_estimate_name(playback->id)] =
          StoredEstimate(playback->id.key, *playback->position_s, playback->estimator.get_read_s());
    }
    playback->is_saving = true;
    playback->written_at = playback->changed_at;
    loop_.spawn(write_fields(playback, std::move(values), playback->changed_at));
  }
}

Task<> ProgressRecorder::write_fields(std::shared_ptr<Playback> playback, FieldValues values, Timestamp changed_at) {
  const ScopeExit on_exit([&playback] { playback->is_saving = false; });
  try {
    co_await members_.write_record(playback->id.claims.member.value, values, changed_at);
    std::erase_if(playback->unsaved_tracks,
                  [&values](const auto& track) { return values[track.first] == track.second; });
  } catch (const Error& error) {
    playback->is_saved = !playback->position_s;
    log_debug("progress_not_saved", {{"viewer", playback->id.key}, {"reason", error.what()}});
  }
}

Task<> ProgressRecorder::save_periodically() {
  while (true) {
    co_await loop_.sleep_for(scan_interval);
    scan_viewings();
    for (const auto& playback : std::views::values(playbacks_)) {
      advance_clock(*playback);
      if (playback->is_urgent || loop_.now() >= playback->save_started_at + steady_save_interval) {
        start_save(playback);
      }
    }
    std::erase_if(playbacks_, [this](const auto& entry) {
      const Playback& playback = *entry.second;
      const bool is_needed = !playback.is_saved || (playback.id.claims.is_link() && playback.position_s);
      return loop_.now() > playback.active_at + (is_needed ? long_lifetime : short_lifetime);
    });
  }
}

}  // namespace playhead
