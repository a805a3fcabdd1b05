#include "sim/check/cause_tracker.hpp"

#include <ranges>

namespace playhead::sim {
namespace {

constexpr double expiry_s = 60;
constexpr double max_heartbeat_error_s = 1;
/// It bounds the number of a viewing's clock offsets.
constexpr double clock_resolution_s = 0.05;
/// From a changed statement until idle preparation of its film must have ended.
constexpr double statement_delay_s = 3;
/// A stock player that has requested nothing for this long has paused, left or stalled. A host may conclude that until
/// the buffer that it assumes would have run out.
constexpr Interval<double> inferred_stop_age_s{3, 22};
/// A host follows a stock player's switch at the first request after 10 s, and a full buffer spaces those by 4.5 s.
constexpr double max_switch_delay_s = 14.5;

bool is_expiry_age(double age_s) { return age_s >= expiry_s - 1 && age_s <= expiry_s + max_recovery_s; }

bool is_heartbeat(const Json& previous, const Json& next) {
  for (const char* member : {"generation", "state", "rate", "rendition"}) {
    if (!previous.contains(member) || previous.at(member) != next.at(member)) {
      return false;
    }
  }
  const auto get_change = [&](const char* member) {
    return next.at(member).get<double>() - previous.at(member).get<double>();
  };
  const double speed = next.at("state") == "playing" ? next.at("rate").get<double>() : 0;
  return std::abs(get_change("position_s") - speed * get_change("time")) <= max_heartbeat_error_s;
}

}  // namespace

void CauseTracker::Film::record_change(const Viewing& viewing, double time) {
  if (viewing.changed_statement.contains("rendition")) {
    change_times[viewing.changed_statement.at("rendition").get<RenditionId>()] = time;
  }
}

void CauseTracker::observe(const Event& event) {
  if (event.name == "open") {
    films_[event.get_film()].change_times[event.get_track().rendition] = event.time;
    films_[event.get_film()].opened_renditions[event.get("viewer_id")] = event.get_track().rendition;
  } else if (event.is_request("open") && !event.is_success()) {
    Film& film = films_[event.get_film()];
    const bool is_closed = event.get<int>("status") != 0;
    film.unanswered_opens.push_back({event.get_host(), event.get<double>("sent_time"), is_closed});
    if (is_closed) {
      film.change_times[film.opened_renditions[event.get("viewer_id")]] = event.time;
    }
  } else if (event.is_request("close") && event.is_refusal("no_quorum")) {
    Film& film = films_[event.get_film()];
    film.record_change(film.viewings[event.get("viewer")], event.time);
    film.viewings[event.get("viewer")].closing_host = event.get_host();
  } else if (event.name == "fault" && event.get("type") == "kill_host") {
    forget_closes(event.get_host());
  } else if (event.name == "close") {
    Film& film = films_[event.get_film()];
    film.record_change(film.viewings[event.get("viewer")], event.time);
    film.viewings[event.get("viewer")].is_closed = true;
  } else if (event.is_request("close") && event.is_success()) {
    // The close may have been in transit until now.
    Film& film = films_[event.get_film()];
    film.record_change(film.viewings[event.get("viewer")], event.time);
    film.viewings.erase(event.get("viewer"));
  } else if (event.is_request("statement") && !event.is_success()) {
    auto& viewings = films_[event.get_film()].viewings;
    if (const auto viewing = viewings.find(event.get("viewer")); viewing != viewings.end()) {
      viewing->second.has_failed_statement = true;
    }
  } else if (event.name == "statement") {
    Film& film = films_[event.get_film()];
    Viewing& viewing = film.viewings[event.get("viewer")];
    film.known_keys.insert(event.get("viewer"));
    if (!std::exchange(viewing.has_failed_statement, false)) {
      viewing.acknowledged_time = viewing.last_statement_time;
    }
    viewing.last_statement_time = event.time;
    viewing.inferred_pause_time.reset();
    viewing.record_stock_switch(event);
    viewing.record_stock_request(event);
    if (!is_heartbeat(viewing.changed_statement, event.fields)) {
      film.record_change(viewing, event.time);
      viewing.changed_statement = event.fields;
      film.record_change(viewing, event.time);
    }
  }
}

void CauseTracker::forget_closes(int host_index) {
  for (Film& film : films_ | std::views::values) {
    for (Viewing& viewing : film.viewings | std::views::values) {
      viewing.closing_host = viewing.closing_host == host_index ? std::nullopt : viewing.closing_host;
    }
    for (UnansweredOpen& open : film.unanswered_opens) {
      open.is_closed = open.is_closed && open.host_index != host_index;
    }
  }
}

bool CauseTracker::has_waiting_viewer(const TrackKey& track) const {
  return films_.contains(track.film) &&
         std::ranges::any_of(films_.at(track.film).viewings | std::views::values, [&](const Viewing& viewing) {
           const Json& statement = viewing.changed_statement;
           return !viewing.is_closed && statement.contains("rendition") &&
                  statement.at("rendition") == track.rendition.value &&
                  (statement.at("state") == "waiting" || statement.value("needed_from_s", Json()).is_number());
         });
}

bool CauseTracker::may_have_inferred_wait(const TrackKey& track, double time) const {
  return films_.contains(track.film) &&
         std::ranges::any_of(films_.at(track.film).viewings | std::views::values, [&](const Viewing& viewing) {
           return viewing.changed_statement.contains("is_inferred") &&
                  viewing.changed_statement.at("rendition") == track.rendition.value &&
                  time - viewing.last_statement_time <= inferred_stop_age_s.end;
         });
}

bool CauseTracker::has_transcode_viewer(const FilmId& film, double time, const FaultTracker& faults) const {
  return films_.contains(film) && std::ranges::any_of(films_.at(film).viewings, [&](const auto& entry) {
           const auto& [key, viewing] = entry;
           const Json& statement = viewing.changed_statement;
           return !viewing.is_closed && statement.contains("rendition") &&
                  is_transcode(statement.at("rendition").template get<RenditionId>()) &&
                  time - statement.at("time").template get<double>() > statement_delay_s &&
                  time - viewing.last_statement_time <
                      (statement.contains("is_inferred") ? inferred_stop_age_s.begin : expiry_s - 1) &&
                  !faults.is_viewer_touched(key, {time, max_recovery_s});
         });
}

bool CauseTracker::has_changed_statement(const TrackKey& track, double time, double window_s) const {
  const auto film = films_.find(track.film);
  return film != films_.end() && film->second.change_times.contains(track.rendition) &&
         time - film->second.change_times.at(track.rendition) <= window_s;
}

bool CauseTracker::Viewing::has_inferred_pause(const RenditionId& rendition, double time, double window_s) const {
  if (!changed_statement.contains("is_inferred") || changed_statement.at("rendition") != rendition.value) {
    return false;
  }
  const double age_s = time - last_statement_time;
  return age_s > inferred_stop_age_s.begin &&
         time <= inferred_pause_time.value_or(last_statement_time + inferred_stop_age_s.end) + window_s;
}

bool CauseTracker::attribute_to_silence(const Event& change, double window_s) {
  auto& viewings = films_[change.get_film()].viewings;
  const auto viewing = viewings.find(change.fields.value("viewer", ""));
  if (viewing == viewings.end() ||
      !viewing->second.has_inferred_pause(change.get_track().rendition, change.time, window_s)) {
    return false;
  }
  viewing->second.inferred_pause_time = viewing->second.inferred_pause_time.value_or(change.time);
  return true;
}

void CauseTracker::Viewing::record_stock_switch(const Event& statement) {
  if (!changed_statement.contains("is_inferred") || changed_statement.at("rendition") == statement.get("rendition")) {
    return;
  }
  if (statement.time - std::exchange(switch_time, statement.time) > max_switch_delay_s) {
    unfollowed_renditions.clear();
  }
  unfollowed_renditions.insert({changed_statement.at("rendition").get<RenditionId>(), statement.get_track().rendition});
}

void CauseTracker::Viewing::record_stock_request(const Event& statement) {
  if (!statement.fields.contains("is_inferred")) {
    return;
  }
  const double offset_s = statement.get<double>("position_s") - statement.time;
  const auto has_drifted = [offset_s](double other_s) { return std::abs(other_s - offset_s) > max_heartbeat_error_s; };
  if (std::erase_if(clock_offsets_s, has_drifted) > 0) {
    drift_time = statement.time;
  }
  if (std::ranges::none_of(clock_offsets_s,
                           [offset_s](double other_s) { return std::abs(other_s - offset_s) < clock_resolution_s; })) {
    clock_offsets_s.push_back(offset_s);
  }
}

bool CauseTracker::attribute_to_drift(const Event& change, double window_s) {
  Film& film = films_[change.get_film()];
  const auto found = film.viewings.find(change.fields.value("viewer", ""));
  if (found == film.viewings.end() || change.time - found->second.drift_time.value_or(-infinite_time) > window_s ||
      found->second.changed_statement.at("rendition") != change.get("rendition")) {
    return false;
  }
  double& change_time = film.change_times[change.get_track().rendition];
  change_time = std::max(change_time, *found->second.drift_time);
  return true;
}

bool CauseTracker::attribute_to_delayed_switch(const Event& change) {
  Film& film = films_[change.get_film()];
  const auto found = film.viewings.find(change.fields.value("viewer", ""));
  if (found == film.viewings.end() || change.time - found->second.switch_time > max_switch_delay_s ||
      !found->second.unfollowed_renditions.contains(change.get_track().rendition)) {
    return false;
  }
  for (const RenditionId& rendition : std::exchange(found->second.unfollowed_renditions, {})) {
    film.change_times[rendition] = std::max(film.change_times[rendition], change.time);
  }
  return true;
}

void CauseTracker::record_followed_switch(const Event& change) {
  const auto& viewings = films_[change.get_film()].viewings;
  const auto found = viewings.find(change.fields.value("viewer", ""));
  if (found != viewings.end() && change.get("action") == "created" &&
      found->second.changed_statement.contains("is_inferred") &&
      found->second.changed_statement.at("rendition") == change.get("rendition")) {
    attribute_to_delayed_switch(change);
  }
}

bool CauseTracker::has_inferred_pause(const TrackKey& track, double time, double window_s) const {
  return films_.contains(track.film) &&
         std::ranges::any_of(films_.at(track.film).viewings | std::views::values, [&](const Viewing& viewing) {
           return viewing.has_inferred_pause(track.rendition, time, window_s);
         });
}

bool CauseTracker::Viewing::is_expiring(double time) const {
  return !closing_host && (is_expiry_age(time - last_statement_time) ||
                           (has_failed_statement && is_expiry_age(time - acknowledged_time)));
}

bool CauseTracker::has_expiry(const FilmId& film, double time) const {
  const auto is_viewing_expiring = [time](const Viewing& viewing) { return viewing.is_expiring(time); };
  const auto is_open_expiring = [time](const UnansweredOpen& open) {
    return !open.is_closed && is_expiry_age(time - open.time);
  };
  const auto found = films_.find(film);
  return found != films_.end() &&
         (std::ranges::any_of(found->second.viewings | std::views::values, is_viewing_expiring) ||
          std::ranges::any_of(found->second.unanswered_opens, is_open_expiring));
}

bool CauseTracker::has_late_close(const FilmId& film, const std::string& key, double time) const {
  if (!films_.contains(film) || !films_.at(film).viewings.contains(key)) {
    return false;
  }
  const Viewing& viewing = films_.at(film).viewings.at(key);
  return viewing.is_closed && viewing.is_expiring(time);
}

bool CauseTracker::has_touched_viewing(const TrackKey& track, double time, const FaultTracker& faults) const {
  return films_.contains(track.film) && std::ranges::any_of(films_.at(track.film).viewings, [&](const auto& entry) {
           const auto& [key, viewing] = entry;
           return faults.is_viewer_touched(key, make_transition_query(time)) &&
                  viewing.changed_statement.contains("rendition") &&
                  viewing.changed_statement.at("rendition") == track.rendition.value;
         });
}

bool CauseTracker::is_viewing_touched(const FilmId& film, const std::string& key, double time,
                                      const FaultTracker& faults) const {
  const auto found = films_.find(film);
  if (found == films_.end() || found->second.known_keys.contains(key)) {
    return faults.is_viewer_touched(key, make_transition_query(time));
  }
  return std::ranges::any_of(found->second.unanswered_opens, [&](const UnansweredOpen& open) {
    return faults.is_host_touched(open.host_index, make_transition_query(time));
  });
}

}  // namespace playhead::sim
