#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/json.hpp"

namespace playhead {

/// What describes a film besides its title. Every host holds it for every film, so all members are bounded.
struct FilmMetadata {
  /// 0 if it is unknown.
  int year = 0;
  std::string synopsis;
  /// By provider, such as "imdb", "tmdb" or "tvdb". For an episode, these are the ids of its series.
  std::map<std::string, std::string> external_ids;
  std::string series;
  std::optional<int> season;
  std::optional<int> episode;

  bool is_episode() const { return !series.empty() && episode.has_value(); }
  bool operator==(const FilmMetadata&) const = default;
};

/// Leaves out the unknown members.
void to_json(Json& output, const FilmMetadata& metadata);
void from_json(const Json& input, FilmMetadata& metadata);

/// Returns the year, series, season and episode that a result of clean_release_name() states unambiguously. It uses no
/// regular expression, so it can be called for every film of the catalogue.
FilmMetadata parse_title_metadata(std::string_view title);

/// Compares bytewise, but runs of digits by their values, so that episode 2 precedes episode 10.
std::weak_ordering compare_titles(std::string_view left, std::string_view right);

}  // namespace playhead
