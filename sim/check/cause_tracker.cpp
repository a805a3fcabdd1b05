#include "sim/check/cause_tracker.hpp"

namespace playhead::sim {
namespace {

constexpr double expiry_s = 60;
/// Leases and failure detection delay the effects of an expiry or a fault by at most this much.
constexpr double recovery_s = 30;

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
  return std::abs(get_change("position_s") - speed * get_change("time")) <= 1;
}

}  // namespace

void CauseTracker::Film::record_change(const Viewing& viewing, double time) {
  if (viewing.changed_statement.contains("rendition")) {
    change_times[viewing.changed_statement.at("rendition").get<RenditionId>()] = time;
  }
}

void CauseTracker::observe(const Event& event) {
  if (event.name == "fault") {
    ++active_fault_count_;
  } else if (event.name == "fault_ended") {
    --active_fault_count_;
    fault_end_time_ = event.time;
  } else if (event.name == "open") {
    films_[event.get_film()].change_times[event.get_track().rendition] = event.time;
  } else if (event.name == "close") {
    Film& film = films_[event.get_film()];
    film.record_change(film.viewings[event.get("viewer")], event.time);
  } else if (event.is_request("close") && event.is_success()) {
    films_[event.get_film()].viewings.erase(event.get("viewer"));
  } else if (event.name == "statement") {
    Film& film = films_[event.get_film()];
    Viewing& viewing = film.viewings[event.get("viewer")];
    viewing.last_statement_time = event.time;
    if (!is_heartbeat(viewing.changed_statement, event.fields)) {
      film.record_change(viewing, event.time);
      viewing.changed_statement = event.fields;
      film.record_change(viewing, event.time);
    }
  }
}

bool CauseTracker::has_changed_statement(const TrackKey& track, double time, double window_s) const {
  const auto film = films_.find(track.film);
  return film != films_.end() && film->second.change_times.contains(track.rendition) &&
         time - film->second.change_times.at(track.rendition) <= window_s;
}

bool CauseTracker::has_expiry(const FilmId& film, double time) const {
  return films_.contains(film) && std::ranges::any_of(films_.at(film).viewings, [time](const auto& entry) {
           const double silence_s = time - entry.second.last_statement_time;
           return silence_s >= expiry_s - 1 && silence_s <= expiry_s + recovery_s;
         });
}

bool CauseTracker::has_fault(double time) const {
  return active_fault_count_ > 0 || time - fault_end_time_ <= recovery_s;
}

}  // namespace playhead::sim
