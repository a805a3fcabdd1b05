#include "edge/progress/member_progress.hpp"

#include "media/language.hpp"

namespace playhead {
namespace {

constexpr std::string_view position_prefix = "position/";
/// The credits are this share of a film, and at most `max_credits_s`.
constexpr double credits_share = 0.05;
constexpr double max_credits_s = 300;

/// What a track of another film must have to count as the same choice.
struct TrackPreference {
  std::string track;
  std::string language;
  /// Whether the track is forced, a commentary, for the hard of hearing, and for the visually impaired.
  std::vector<bool> flags;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackPreference, track, language, flags)

TrackPreference describe_track(const Rendition& track) {
  return {track.id.value,
          find_language_tag(track.language),
          {track.is_forced, track.is_commentary, track.is_hearing_impaired, track.is_visual_impaired}};
}

std::string get_primary_language(const std::string& tag) { return tag.substr(0, tag.find('-')); }
std::string get_position_name(const FilmId& film) { return fmt::format("{}{}", position_prefix, film); }
std::string get_watched_name(const FilmId& film) { return fmt::format("watched/{}", film); }
std::string get_preference_name(RenditionKind kind) { return Json(kind).get<std::string>(); }
std::string get_track_name(const FilmId& film, RenditionKind kind) {
  return fmt::format("{}/{}", get_preference_name(kind), film);
}

const Rendition* find_track(const FilmInfo& info, RenditionKind kind, const std::string& id) {
  const Rendition* track = info.find_rendition(RenditionId(id));
  return track != nullptr && track->kind == kind ? track : nullptr;
}

}  // namespace

FieldValues make_position_fields(const FilmRecord& film, double position_s) {
  const double duration_s = film.info.timeline.get_duration_s();
  if (position_s >= duration_s - std::min(credits_share * duration_s, max_credits_s)) {
    return make_watched_fields(film.id, true);
  }
  return {{get_position_name(film.id), std::round(position_s * 1000) / 1000}};
}

FieldValues make_watched_fields(const FilmId& film, bool is_watched) {
  FieldValues values{{get_watched_name(film), is_watched}};
  if (is_watched) {
    values[get_position_name(film)] = 0;
  }
  return values;
}

FieldValues make_track_fields(const FilmId& film, const FilmInfo& info, RenditionKind kind, const std::string& track) {
  const Rendition* found = find_track(info, kind, track);
  if (found == nullptr && (kind != RenditionKind::subtitles || track != subtitles_off)) {
    throw Error(ErrorCode::bad_request,
                fmt::format("film {} has no {} track '{:.100}'", film, get_preference_name(kind), track));
  }
  const TrackPreference preference = found != nullptr ? describe_track(*found) : TrackPreference{track, track};
  return {{get_track_name(film, kind),
           found != nullptr && found->is_alternate_audio() ? found->stereo_rendition.value : track},
          {get_preference_name(kind), preference}};
}

double MemberProgress::get_position_s(const FilmId& film) const {
  const auto field = fields_->find(get_position_name(film));
  return field == fields_->end() ? 0 : std::strtod(field->second.value.c_str(), nullptr);
}

bool MemberProgress::is_watched(const FilmId& film) const {
  const auto field = fields_->find(get_watched_name(film));
  return field != fields_->end() && field->second.value == "true";
}

std::vector<FilmId> MemberProgress::list_played_films() const {
  std::vector<std::pair<Timestamp, std::string_view>> by_time;
  for (auto field = fields_->lower_bound(std::string(position_prefix));
       field != fields_->end() && field->first.starts_with(position_prefix); ++field) {
    by_time.emplace_back(-field->second.written_at, std::string_view(field->first).substr(position_prefix.size()));
  }
  std::ranges::sort(by_time);
  std::vector<FilmId> films;
  films.reserve(by_time.size());
  for (const auto& [time, film] : by_time) {
    films.emplace_back(std::string(film));
  }
  return films;
}

std::optional<std::string> MemberProgress::choose_track(const FilmRecord& film, RenditionKind kind) const {
  if (const Json chosen = get_value(get_track_name(film.id, kind));
      chosen == subtitles_off || (chosen.is_string() && find_track(film.info, kind, chosen) != nullptr)) {
    return chosen.get<std::string>();
  }
  const Json stored = get_value(get_preference_name(kind));
  if (stored.is_null()) {
    return std::nullopt;
  }
  const auto preference = stored.get<TrackPreference>();
  if (preference.track == subtitles_off) {
    return subtitles_off;
  }
  std::optional<std::string> best;
  std::array<bool, 5> best_rank{};
  for (const Rendition& track : film.info.renditions) {
    if (track.kind != kind) {
      continue;
    }
    const TrackPreference candidate = describe_track(track);
    const bool has_same_id = candidate.track == preference.track;
    // Tracks without a language, as in the episodes of one release, match by their ids.
    const bool is_match = get_primary_language(candidate.language) == get_primary_language(preference.language) &&
                          (has_same_id || !preference.language.empty());
    const std::array rank{is_match, candidate.flags == preference.flags, candidate.language == preference.language,
                          has_same_id, track.is_default};
    if (is_match && rank > best_rank) {
      best_rank = rank;
      best = track.id.value;
    }
  }
  return best;
}

Json MemberProgress::get_language(RenditionKind kind) const {
  const Json preference = get_value(get_preference_name(kind));
  return preference.is_null() || preference.get<TrackPreference>().language.empty() ? Json()
                                                                                    : preference.at("language");
}

Json MemberProgress::get_value(const std::string& name) const {
  const auto field = fields_->find(name);
  return field == fields_->end() ? Json() : Json::parse(field->second.value);
}

}  // namespace playhead
