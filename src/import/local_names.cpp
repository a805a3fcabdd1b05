#include "import/local_names.hpp"

#include <regex>
#include <set>

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>

#include "core/unicode.hpp"
#include "media/release/film_metadata.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;

const std::regex id_tag_pattern(R"( ?[\[{](imdb|tmdb|tvdb)(?:id)?[-=]((?:tt)?\d{1,12})[\]}])", std::regex::icase);

std::string clean_name(std::string name) {
  extract_id_tags(name);
  return clean_release_name(name);
}

std::string find_id_tags(const std::string& name) {
  std::string tags;
  for (std::sregex_iterator next(name.begin(), name.end(), id_tag_pattern); next != std::sregex_iterator(); ++next) {
    tags += next->str();
  }
  return tags;
}

/// Returns the number of a directory such as "Season 2", or 0 for "Specials".
std::optional<int> find_season(const fs::path& directory) {
  static const std::regex pattern(R"((?:s|season|series|staffel|saison|temporada) ?(\d{1,4})|specials)");
  const std::string name = fold_text(directory.filename().string());
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) {
    return std::nullopt;
  }
  return match[1].matched ? std::stoi(match[1]) : 0;
}

fs::path find_home_directory(const fs::path& path) {
  const fs::path directory = path.parent_path();
  if (boost::iequals(directory.filename().string(), "video_ts") || find_season(directory)) {
    return directory.parent_path();
  }
  return is_disc_file(path) && boost::iends_with(path.string(), ".m2ts") ? directory.parent_path().parent_path()
                                                                         : directory;
}

/// A title that begins with an episode's number, and so lacks its series.
struct NumberedTitle {
  std::optional<int> season;
  int episode = 0;
  /// The number could be that of a film, as in "12 Angry Men".
  bool is_bare = false;
  /// It has the form "1x02", as does the title of the film "10x10 (2018)".
  bool is_cross_form = false;
  std::string rest;
};

std::optional<NumberedTitle> parse_numbered_title(const std::string& title) {
  static const std::regex pattern(R"((s(\d{1,4}) ?e|(\d\d?)x|episode ?|ep? ?)?(\d{1,3})(?:v\d)?(?:[ .-]+(.*))?)",
                                  std::regex::icase);
  std::smatch match;
  if (!std::regex_match(title, match, pattern)) {
    return std::nullopt;
  }
  const auto& season = match[2].matched ? match[2] : match[3];
  return NumberedTitle{season.matched ? std::optional(std::stoi(season)) : std::nullopt, std::stoi(match[4]),
                       !match[1].matched, match[3].matched, match[5]};
}

std::string format_episode(const std::string& directory_title, NumberedTitle title) {
  // The directory's name may end with the season, as in "Show S01".
  const FilmMetadata directory = parse_title_metadata(directory_title + " - 01");
  const std::string& series = directory.series.empty() ? directory_title : directory.series;
  title.season = title.season ? title.season : directory.season;
  const std::string number =
      title.season ? fmt::format("S{:02}E{:02}", *title.season, title.episode) : fmt::format("- {:02}", title.episode);
  return boost::trim_copy(fmt::format("{} {} {}", series, number, title.rest));
}

}  // namespace

bool is_disc_file(const fs::path& path) {
  static const std::regex pattern(R"((^|/)(vts_\d\d_\d\.vob|video_ts\.vob|bdmv/stream/\d{5}\.m2ts)$)",
                                  std::regex::icase);
  return (boost::iends_with(path.native(), ".vob") || boost::iends_with(path.native(), ".m2ts")) &&
         std::regex_search(path.native(), pattern);
}

std::vector<LocalName> name_local_films(const ReleaseFiles& films) {
  std::vector<std::string> titles;
  std::set<int> leading_numbers;
  std::size_t numbered_count = 0;
  for (const ReleaseFile& film : films) {
    if (const auto numbered = parse_numbered_title(titles.emplace_back(clean_name(film.path.stem())))) {
      leading_numbers.insert(numbered->episode);
      ++numbered_count;
    }
  }
  const bool is_sequence = numbered_count == films.size() && std::ranges::any_of(leading_numbers, [&](int number) {
                             return leading_numbers.contains(number + 1);
                           });
  std::vector<LocalName> names;
  for (std::size_t index = 0; index < films.size(); ++index) {
    const fs::path& path = films[index].path;
    LocalName& result = names.emplace_back(path.stem(), false, find_home_directory(path));
    const std::string home_name = result.home_directory.filename();
    const std::optional<int> season = find_season(path.parent_path());
    const FilmMetadata own = parse_title_metadata(titles[index]);
    std::optional<NumberedTitle> numbered = parse_numbered_title(titles[index]);
    const bool is_film_title =
        numbered &&
        (numbered->is_bare ? !is_sequence || own.year != 0 : numbered->is_cross_form && !is_sequence && own.year != 0);
    if (own.is_episode()) {
      result.is_episode = true;
    } else if (numbered && !home_name.empty() && (season || !is_film_title)) {
      numbered->season = numbered->season ? numbered->season : season;
      result.name = format_episode(clean_name(home_name), *numbered);
      result.is_episode = true;
    } else if (!home_name.empty() && (is_disc_file(path) || (films.size() == 1 && own.year == 0 &&
                                                             parse_title_metadata(clean_name(home_name)).year != 0))) {
      result.name = home_name;
    }
    if (find_id_tags(result.name).empty() && (result.is_episode || films.size() == 1)) {
      result.name += find_id_tags(home_name);
    }
  }
  return names;
}

std::map<std::string, std::string> extract_id_tags(std::string& name) {
  std::map<std::string, std::string> ids;
  for (std::sregex_iterator next(name.begin(), name.end(), id_tag_pattern); next != std::sregex_iterator(); ++next) {
    ids.emplace(boost::to_lower_copy((*next)[1].str()), boost::to_lower_copy((*next)[2].str()));
  }
  name = std::regex_replace(name, id_tag_pattern, "");
  return ids;
}

}  // namespace playhead
