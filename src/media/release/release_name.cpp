#include "media/release/release_name.hpp"

#include <regex>

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>

#include "core/unicode.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

const std::regex season_episode_pattern(R"(\b(?:s(\d{1,2}|(?:19|20)\d\d) ?e(\d{1,3})|(\d{1,2})x(\d{2,3})\b))",
                                        std::regex::icase);

constexpr std::string_view technical_terms =
    R"(\d{3,4}[pi]|\d{3,4}x\d{3,4}|[48]k|uhd|blu-?ray|b[dr]-?(rip|remux)|remux|web[ -]?(dl|rip)|hd(tv|rip)|)"
    R"(dvd(rip|scr|[59])?|[xh] ?26[45]|hevc|xvid|divx|10 ?bit|aac|ac3|dts)";

/// The forms of an episode number that are unambiguous among technical terms. "PT 5.1" and "5.1x264" are formats.
constexpr std::string_view labelled_number =
    R"((?:s(?:\d{1,2}|(?:19|20)\d\d)[ .]?e\d{1,3}(?:e\d{1,3})*|(?!16x10)\d{1,2}x(?!26[45])\d{2,3}|e\d{2,4}|)"
    R"((?:episode|ep|part|pt|cd|dis[ck])[ .]?\d{1,4}(?![ .][01]\b))(?:v\d)?(?![a-z\d]))";

/// The date of a daily episode, after the name of its series.
const std::regex date_pattern(R"( ((?:19|20)\d\d)[ .-](0[1-9]|1[0-2])[ .-](0[1-9]|[12]\d|3[01])\b)");

/// Replaces the dots and underscores that stand for spaces, and removes the tags in square brackets but for their years
/// and episode numbers.
std::string separate_words(std::string_view name) {
  static const std::regex bracketed_year_pattern(R"(\[((19|20)\d\d)\])");
  static const std::regex bracketed_episode_pattern(R"( ?\[(\d\d)(v\d)?\])");
  static const std::regex bracketed_long_episode_pattern(R"( ?\[(\d{3}|0\d{3}|1[0-4]\d\d)(v\d)?\])");
  static const std::regex bracketed_label_pattern(fmt::format(R"(\[(?:[^\]]*[ ._-])??({})[^\]]*\])", labelled_number),
                                                  std::regex::icase);
  static const std::regex other_number_pattern(fmt::format(R"([ _]-[ _]\d+\b|\b{})", labelled_number),
                                               std::regex::icase);
  // Such a number is an episode only if the name states another resolution.
  static const std::regex bare_resolution_pattern(R"(\[(240|360|480|540|576|720|1080|1440)\])");
  static const std::regex resolution_pattern(R"(\d{3}[pPi]|\d{3}x\d{3})");
  static const std::regex tag_pattern(R"(\[[^\]]*\]|^www\.\S+ - )");
  std::string text = std::regex_replace(make_label(name, maximum_label_size), bracketed_year_pattern, " ($1)");
  if (!std::regex_search(text, resolution_pattern)) {
    text = std::regex_replace(text, bare_resolution_pattern, "");
  }
  text = std::regex_replace(text, bracketed_episode_pattern, " - $1");
  // Beside another episode number, a long number is a bit rate or a codec.
  if (!std::regex_search(text, other_number_pattern)) {
    text = std::regex_replace(text, bracketed_long_episode_pattern, " - $1");
  }
  text = std::regex_replace(text, bracketed_label_pattern, "($1)");
  text = boost::trim_copy(std::regex_replace(text, tag_pattern, ""));
  std::ranges::replace(text, '_', ' ');
  // After a title with spaces, dots can still separate the year, the episode and the technical terms.
  static const std::regex dotted_suffix_pattern(
      fmt::format(R"(\d\d?\.\d\d?\.\d{{4}}|(\.)(\(?(19|20)\d\d|s\d\d?(e\d+)*|{})\b)", technical_terms),
      std::regex::icase);
  if (std::smatch match; std::ranges::count(text, '.') > std::ranges::count(text, ' ')) {
    std::ranges::replace(text, '.', ' ');
  } else if (std::regex_search(text, match, dotted_suffix_pattern) && match[1].matched) {
    std::replace(text.begin() + match.position(1), text.end(), '.', ' ');
  }
  return std::regex_replace(text, date_pattern, " $1-$2-$3");
}

/// Removes everything from the first technical term on, but for an episode number.
std::string remove_technical_terms(const std::string& text) {
  static const std::regex pattern(fmt::format(R"([ (-]+({})\b.*)", technical_terms), std::regex::icase);
  static const std::regex number_pattern(
      fmt::format(R"(\b{}|- (\d\d\d?|1[0-4]\d\d)(v\d)?\b(?![ .-]?(bit|fps|[km]bps|\d)))", labelled_number),
      std::regex::icase);
  static const std::regex open_parenthesis_pattern(R"( *\([^)]*$)");
  std::string title = boost::trim_copy_if(std::regex_replace(text, pattern, ""), boost::is_any_of(" -"));
  std::smatch terms;
  if (std::smatch number; std::regex_search(text, terms, pattern) &&
                          std::regex_search(terms[1].second, text.end(), number, number_pattern)) {
    return fmt::format("{} {}", std::regex_replace(title, open_parenthesis_pattern, ""), number.str());
  }
  return title;
}

std::optional<EpisodeNumber> parse_episode_number(std::string_view name) {
  static const std::regex number_pattern(
      R"((?:\b(?:episode|ep|e|part|pt|cd|dis[ck])|#|第) ?(\d{1,4})(?:v\d)?\b| - (\d{1,3}|0\d{3}|1[0-4]\d\d)(?:v\d)?\b|^(\d{1,3})\b| (\d{1,3})$)",
      std::regex::icase);
  const std::string text = remove_technical_terms(separate_words(name));
  const auto get_number = [](const std::smatch& match, std::initializer_list<int> groups) {
    return std::stoi(match[*std::ranges::find_if(groups, [&](int group) { return match[group].matched; })]);
  };
  std::smatch match;
  if (std::regex_search(text, match, season_episode_pattern)) {
    return EpisodeNumber{get_number(match, {1, 3}), get_number(match, {2, 4})};
  }
  if (std::regex_search(text, match, date_pattern)) {
    return EpisodeNumber{std::stoi(match[1]), std::stoi(match[2].str() + match[3].str())};
  }
  // The last number, because the name of a series can begin with one.
  std::optional<EpisodeNumber> number;
  for (std::sregex_iterator next(text.begin(), text.end(), number_pattern); next != std::sregex_iterator(); ++next) {
    if (!number || (*next)[1].matched || (*next)[2].matched) {
      number = EpisodeNumber{0, get_number(*next, {1, 2, 3, 4})};
    }
  }
  return number;
}

/// Returns whether what looks like an episode number is a part of a film's title, which a bare year follows, as in
/// "12 Angry Men 1957" and "The Godfather Part 2 1974".
bool is_numbered_film(const std::string& title) {
  static const std::regex year_pattern(R"(.* (19|20)\d\d( \D*)?)");
  static const std::regex episode_pattern(R"((\bep?|#|第| -) ?\d|\bepisode ?\d+( \d{4}| .* \d{4} ))",
                                          std::regex::icase);
  return std::regex_match(title, year_pattern) && !std::regex_search(title, episode_pattern) &&
         !std::regex_search(title, season_episode_pattern) && !std::regex_search(title, date_pattern);
}

}  // namespace

std::optional<EpisodeNumber> find_episode_number(std::string_view name) {
  // All episodes of a pack may share the number of their disc, or of their codec.
  static const std::regex common_tag_pattern(
      fmt::format(R"(((?:\b(?:{})\b.*|\[[^\]]*))\b(?:part|pt|dis[ck])[ .]?\d+|\[26[45]\])", technical_terms),
      std::regex::icase);
  const std::string label = make_label(name, maximum_label_size);
  const std::optional<EpisodeNumber> number = parse_episode_number(std::regex_replace(label, common_tag_pattern, "$1"));
  return number ? number : parse_episode_number(label);
}

std::string clean_release_name(std::string_view name) {
  // After the year of a film come only words about the edition, such as "EXTENDED" or "MULTi".
  static const std::regex year_pattern(R"(^(.*[^ (]) +\(?((19|20)\d\d)\b.*)");
  static const std::regex spaces_pattern(" +");
  const std::string words = separate_words(name);
  std::string title = remove_technical_terms(words);
  if (const bool is_release_name = title != words || words != name;
      is_release_name && (!find_episode_number(name) || is_numbered_film(title))) {
    title = std::regex_replace(title, year_pattern, "$1 ($2)");
  }
  static const std::regex disc_year_pattern(R"( ((?:19|20)\d\d)( \(?(cd|dis[ck]) ?\d\d?\)?)$)", std::regex::icase);
  static const std::regex joined_disc_pattern(R"(([^ ])[.-]((cd|dis[ck]) ?\d\d?)$)", std::regex::icase);
  title = std::regex_replace(title, joined_disc_pattern, "$1 $2");
  title = std::regex_replace(title, disc_year_pattern, " ($1)$2");
  // If only a year remains, the leading tag is the title, as in "[REC] (2007)".
  static const std::regex only_year_pattern(R"(\((19|20)\d\d\))");
  if (name.starts_with('[') && name.find(title) != std::string_view::npos &&
      std::regex_match(title, only_year_pattern)) {
    title = fmt::format("{} {}", name.substr(0, name.find(']') + 1), title);
  }
  return make_label(title.empty() ? std::string(name) : std::regex_replace(title, spaces_pattern, " "),
                    maximum_label_size);
}

std::string make_episode_title(std::string_view torrent_name, std::string_view file_stem) {
  static const std::regex leading_number_pattern(R"(^\(?(s\d+ ?e|episode ?|ep? ?|part ?|cd ?)?\d)", std::regex::icase);
  static const std::regex season_pattern(R"([ -]+\(?(s\d\d?|s(?:19|20)\d\d|season|series \d|complete)\b.*)",
                                         std::regex::icase);
  std::string title = clean_release_name(file_stem);
  const std::string pack = clean_release_name(torrent_name);
  const std::string series = std::regex_replace(pack, season_pattern, "");
  if (!std::regex_search(title, leading_number_pattern) || fold_text(title).starts_with(fold_text(series))) {
    return title;
  }
  const bool has_season = std::regex_search(title, season_episode_pattern);
  return make_label(fmt::format("{} {}", has_season ? series : pack, title), maximum_label_size);
}

std::string apply_title_tag(const std::string& title, std::string_view tag) {
  static const std::regex noise_pattern(
      R"(^$|www\.|https?:|\.(com|org|net|to|mx)\b|@|\b(encoded?|ripped|rip|uploaded) by\b|^(untitled|video|title ?\d*)$)",
      std::regex::icase);
  const std::string tagged_title = clean_release_name(tag);
  if (std::regex_search(tagged_title, noise_pattern) || std::regex_search(tag.begin(), tag.end(), noise_pattern) ||
      fold_text(title).find(fold_text(tagged_title)) != std::string::npos) {
    // The tag has the spelling that a file name may lack.
    return !tagged_title.empty() && fold_text(title) == fold_text(tagged_title) ? tagged_title : title;
  }
  // The tag of an episode is often only its own name, or that of the whole season.
  const auto episode = find_episode_number(title);
  return episode && episode != find_episode_number(tag)
             ? make_label(fmt::format("{}: {}", title, tagged_title), maximum_label_size)
             : tagged_title;
}

}  // namespace playhead
