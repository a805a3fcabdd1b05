#include "import/local_names.hpp"

#include <regex>
#include <set>

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>
#include <unicode/unistr.h>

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
  static const std::regex pattern(R"((?:s|season|series|staffel|saison|temporada) ?(\d{1,4})(?: \d{4})?|specials)");
  const std::string name = fold_text(directory.filename().string());
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) {
    return std::nullopt;
  }
  return match[1].matched ? std::stoi(match[1]) : 0;
}

bool is_disc_name(const std::string& name) {
  static const std::regex pattern(R"((cd|dis[ck]) ?\d\d?)");
  return std::regex_match(fold_text(name), pattern);
}

/// Returns `title` with what `directory_title` adds to the name of its series, as in "Show (2005)" and "Show (US)", or
/// nullopt if it adds nothing.
std::optional<std::string> qualify_series(const std::string& title, const std::string& directory_title) {
  static const std::regex pattern(R"((.*) \((\d{4}|[A-Z]{2})\))");
  const std::string series = parse_title_metadata(title).series;
  std::smatch match;
  return std::regex_match(directory_title, match, pattern) && fold_text(match[1].str()) == fold_text(series)
             ? std::optional(directory_title + title.substr(series.size()))
             : std::nullopt;
}

fs::path find_home_directory(const fs::path& path) {
  const fs::path directory = path.parent_path();
  if (boost::iequals(directory.filename().string(), "video_ts") || find_season(directory) ||
      is_disc_name(directory.filename())) {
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

  bool is_film_title(bool is_in_sequence, bool has_year) const {
    return is_bare ? !is_in_sequence || has_year : is_cross_form && !is_in_sequence && has_year;
  }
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

/// Returns the season of a directory such as "Show Season 2" or "Show S02".
std::optional<int> find_season_after_series(const std::string& directory_title) {
  return parse_title_metadata(directory_title + " - 01").season;
}

/// Reads a title such as "Show - 02" or "Show 02 Title" in a season of the series `series`.
std::optional<NumberedTitle> parse_title_after_series(const std::string& title, const std::string& series) {
  const std::string name = series.substr(0, series.find(" ("));
  return !name.empty() && boost::istarts_with(title, name + ' ')
             ? parse_numbered_title(boost::trim_left_copy_if(title.substr(name.size()), boost::is_any_of(" -")))
             : std::nullopt;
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

/// Returns the name of a film's disc that only `path` gives, as in "Film/CD1.avi" and "Film/CD1/a.avi", or nullopt.
std::optional<std::string> find_disc_name(const fs::path& path, bool is_only_film) {
  if (is_disc_name(path.stem())) {
    return path.stem();
  }
  const std::string directory_name = path.parent_path().filename();
  return is_only_film && is_disc_name(directory_name) ? std::optional(directory_name) : std::nullopt;
}

/// Reads `title`, the cleaned stem of `path`, if it repeats its series in the directory of a season.
std::optional<NumberedTitle> parse_title_in_season(const fs::path& path, const std::string& title) {
  return find_season(path.parent_path()) && !parse_title_metadata(title).season
             ? parse_title_after_series(title, clean_name(find_home_directory(path).filename()))
             : std::nullopt;
}

/// Returns whether the number of `title` begins with the season of its directory, as 201 does in "Season 2".
bool has_season_prefix(const fs::path& path, const std::string& title) {
  const auto after_series = parse_title_in_season(path, title);
  const auto numbered = after_series ? after_series : parse_numbered_title(title);
  return numbered && numbered->is_bare && numbered->episode % 100 != 0 &&
         numbered->episode / 100 == find_season(path.parent_path());
}

/// What the names of all films of a directory have in common.
struct Siblings {
  bool is_only_film = false;
  /// They have consecutive numbers.
  bool is_sequence = false;
  bool have_season_prefix = false;
};

/// `title` is the cleaned stem of `path`.
LocalName name_film(const fs::path& path, const std::string& title, Siblings siblings) {
  const auto [is_only_film, is_sequence, have_season_prefix] = siblings;
  LocalName result{path.stem(), true, find_home_directory(path)};
  const std::string home_name = result.home_directory.filename();
  const std::optional<int> season = find_season(path.parent_path());
  const FilmMetadata own = parse_title_metadata(title);
  const std::string home_title = clean_name(home_name);
  const auto after_series = parse_title_in_season(path, title);
  std::optional<NumberedTitle> numbered = after_series ? after_series : parse_numbered_title(title);
  const bool is_title_of_directory = is_only_film && result.home_directory == path.parent_path() && !own.season &&
                                     home_title == fmt::format("{} ({})", title, parse_title_metadata(home_title).year);
  if (is_title_of_directory) {
    result.name = home_name;
    result.is_episode = false;
  } else if (own.is_episode() && !after_series) {
    if (const std::optional<std::string> qualified = qualify_series(title, home_title)) {
      result.name = *qualified + find_id_tags(result.name);
    }
  } else if (const auto disc = find_disc_name(path, is_only_film); disc && !home_name.empty()) {
    result.name = fmt::format("{} {}", home_title, *disc);
  } else if (numbered && !home_name.empty() &&
             (season || !numbered->is_film_title(is_sequence, own.year != 0) || find_season_after_series(home_title))) {
    numbered->season = numbered->season ? numbered->season : season;
    numbered->episode = have_season_prefix ? numbered->episode % 100 : numbered->episode;
    result.name = format_episode(home_title, *numbered);
  } else {
    result.is_episode = false;
    if (!home_name.empty() &&
        (is_disc_file(path) || (is_only_film && own.year == 0 && parse_title_metadata(home_title).year != 0))) {
      result.name = home_name;
    }
  }
  if (find_id_tags(result.name).empty() && (result.is_episode || is_only_film)) {
    result.name += find_id_tags(home_name);
  }
  return result;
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
  bool have_season_prefix = true;
  for (const ReleaseFile& film : films) {
    if (const auto numbered = parse_numbered_title(titles.emplace_back(clean_name(film.path.stem())))) {
      leading_numbers.insert(numbered->episode);
      ++numbered_count;
    }
    have_season_prefix = have_season_prefix && has_season_prefix(film.path, titles.back());
  }
  const bool is_sequence = numbered_count == films.size() && std::ranges::any_of(leading_numbers, [&](int number) {
                             return leading_numbers.contains(number + 1);
                           });
  std::vector<LocalName> names;
  names.reserve(films.size());
  for (std::size_t index = 0; index < films.size(); ++index) {
    names.push_back(name_film(films[index].path, titles[index], {films.size() == 1, is_sequence, have_season_prefix}));
  }
  return names;
}

std::optional<std::pair<std::string, int>> split_disc_title(const std::string& title) {
  const FilmMetadata metadata = parse_title_metadata(title);
  return metadata.is_episode() && is_disc_name(title.substr(metadata.series.size()))
             ? std::optional(std::pair(metadata.series, metadata.episode.value_or(0)))
             : std::nullopt;
}

std::pair<std::string, std::string> split_edition(std::string name) {
  const std::string title = clean_name(std::move(name));
  const std::size_t offset = title.find(fmt::format("({}) - ", parse_title_metadata(title).year));
  constexpr std::size_t year_size = std::string_view("(1999)").size();
  return offset == std::string::npos ? std::pair(title, std::string())
                                     : std::pair(title.substr(0, offset + year_size), title.substr(offset + year_size));
}

fs::path convert_path_to_utf8(const fs::path& path) {
  fs::path converted;
  for (const fs::path& component : path) {
    const std::string& bytes = component.native();
    const auto decode_as = [&bytes](const char* encoding) {
      std::string text;
      return icu::UnicodeString(bytes.data(), static_cast<std::int32_t>(bytes.size()), encoding).toUTF8String(text);
    };
    converted /= decode_as("UTF-8") == bytes ? bytes : decode_as("WINDOWS-1252");
  }
  return converted;
}

std::map<std::string, std::string> extract_id_tags(std::string& name) {
  std::map<std::string, std::string> ids;
  for (std::sregex_iterator next(name.begin(), name.end(), id_tag_pattern); next != std::sregex_iterator(); ++next) {
    ids.emplace(boost::to_lower_copy((*next)[1].str()), boost::to_lower_copy((*next)[2].str()));
  }
  static const std::regex edition_tag_pattern(R"( ?\{edition-([^{}]+)\})");
  name = std::regex_replace(std::regex_replace(name, id_tag_pattern, ""), edition_tag_pattern, " - $1");
  return ids;
}

}  // namespace playhead
