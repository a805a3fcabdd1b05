#include "media/release/film_metadata.hpp"

#include <algorithm>
#include <charconv>
#include <span>
#include <vector>

namespace playhead {
namespace {

using Words = std::span<const std::string_view>;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

std::string_view take_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, std::ranges::find_if_not(text, is_digit) - text.begin());
  text.remove_prefix(digits.size());
  return digits;
}

/// Removes a number of `minimum_size` to `maximum_size` digits from the start of `text`.
std::optional<int> take_number(std::string_view& text, std::size_t minimum_size, std::size_t maximum_size) {
  const std::string_view digits = take_digits(text);
  if (digits.size() < minimum_size || digits.size() > maximum_size) {
    return std::nullopt;
  }
  int number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

/// Removes `prefix`, which consists of lower-case letters or dashes, from the start of `text` in any case.
bool take_prefix(std::string_view& text, std::string_view prefix) {
  const auto is_same_letter = [](char letter, char lower_case) { return (letter | 0x20) == lower_case; };
  const bool has_prefix = std::ranges::equal(text.substr(0, prefix.size()), prefix, is_same_letter);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

bool is_word(std::string_view word, std::string_view expected) { return take_prefix(word, expected) && word.empty(); }

/// The number may be followed by a version, as in "02v2".
std::optional<int> parse_number(std::string_view word, std::size_t minimum_size, std::size_t maximum_size) {
  const std::optional<int> number = take_number(word, minimum_size, maximum_size);
  return word.empty() || (word.size() == 2 && word[0] == 'v' && is_digit(word[1])) ? number : std::nullopt;
}

bool is_year(int number) { return number >= 1880 && number < 2100; }

std::vector<std::string_view> split_words(std::string_view text) {
  constexpr std::string_view separators = " ():,";
  std::vector<std::string_view> words;
  for (std::size_t begin = text.find_first_not_of(separators); begin != std::string_view::npos;) {
    const std::size_t end = text.find_first_of(separators, begin);
    words.push_back(text.substr(begin, end - begin));
    begin = text.find_first_not_of(separators, end);
  }
  return words;
}

/// Reads "S01E02" or "1x02".
FilmMetadata parse_combined_number(std::string_view word) {
  const bool has_letter = take_prefix(word, "s");
  const std::optional<int> season = take_number(word, 1, has_letter ? 4 : 2);
  if (!season || !take_prefix(word, has_letter ? "e" : "x")) {
    return {};
  }
  return {.season = season, .episode = has_letter ? take_number(word, 1, 4) : parse_number(word, 2, 3)};
}

/// Reads "2024-03-15" as the episode 315 of the season 2024.
FilmMetadata parse_date(std::string_view word) {
  const std::optional<int> year = take_number(word, 4, 4);
  const std::optional<int> month = take_prefix(word, "-") ? take_number(word, 2, 2) : std::nullopt;
  const std::optional<int> day = take_prefix(word, "-") ? parse_number(word, 2, 2) : std::nullopt;
  return is_year(year.value_or(0)) && month && day ? FilmMetadata{.season = year, .episode = 100 * *month + *day}
                                                   : FilmMetadata();
}

/// Reads "CD2" or "Disc 2", if no other word follows.
std::optional<int> parse_disc_number(Words words) {
  std::string_view word = words.front();
  if (!take_prefix(word, "cd") && !take_prefix(word, "disc") && !take_prefix(word, "disk")) {
    return std::nullopt;
  }
  return words.size() == (word.empty() ? 2 : 1) ? parse_number(word.empty() ? words[1] : word, 1, 2) : std::nullopt;
}

/// Reads "Episode 2", "Ep02" or "E02".
std::optional<int> parse_labelled_episode(Words words) {
  std::string_view word = words.front();
  if (take_prefix(word, "episode") || take_prefix(word, "ep")) {
    return parse_number(word.empty() && words.size() > 1 ? words[1] : word, 1, 4);
  }
  return take_prefix(word, "e") ? parse_number(word, 2, 4) : std::nullopt;
}

/// Returns the season and episode with which `words` begin.
FilmMetadata parse_episode(Words words) {
  if (FilmMetadata combined = parse_combined_number(words.front()); combined.episode) {
    return combined;
  }
  if (FilmMetadata dated = parse_date(words.front()); dated.episode) {
    return dated;
  }
  if (const std::optional<int> disc = parse_disc_number(words)) {
    return {.episode = disc};
  }
  FilmMetadata result;
  if (std::string_view word = words.front(); is_word(word, "season") && words.size() > 2) {
    result.season = parse_number(words[1], 1, 4);
    words = words.subspan(result.season ? 2 : 0);
  } else if (take_prefix(word, "s") && words.size() > 1) {
    result.season = parse_number(word, 1, 2);
    words = words.subspan(result.season ? 1 : 0);
  }
  const bool has_dash = words.front() == "-" && words.size() > 1;
  words = words.subspan(has_dash ? 1 : 0);
  result.episode = parse_labelled_episode(words);
  if (!result.episode && (result.season || has_dash)) {
    result.episode = parse_number(words.front(), result.season ? 1 : 2, 4);
  }
  return result.episode && !is_year(*result.episode) ? result : FilmMetadata();
}

/// Returns the last year in parentheses, or 0.
int find_year(std::string_view title) {
  int year = 0;
  for (std::size_t offset = title.find('('); offset != std::string_view::npos; offset = title.find('(', offset + 1)) {
    std::string_view rest = title.substr(offset + 1);
    const int number = take_number(rest, 4, 4).value_or(0);
    year = is_year(number) && rest.starts_with(')') ? number : year;
  }
  return year;
}

}  // namespace

void to_json(Json& output, const FilmMetadata& metadata) {
  output = Json::object();
  const auto add_known = [&output]<typename T>(const char* name, const T& value) {
    if (value != T()) {
      output[name] = value;
    }
  };
  add_known("year", metadata.year);
  add_known("synopsis", metadata.synopsis);
  add_known("external_ids", metadata.external_ids);
  add_known("series", metadata.series);
  add_known("season", metadata.season);
  add_known("episode", metadata.episode);
}

void from_json(const Json& input, FilmMetadata& metadata) {
  metadata = {input.value("year", 0),
              input.value("synopsis", ""),
              input.value("external_ids", std::map<std::string, std::string>()),
              input.value("series", ""),
              input.value("season", std::optional<int>()),
              input.value("episode", std::optional<int>())};
}

FilmMetadata parse_title_metadata(std::string_view title) {
  const std::vector<std::string_view> words = split_words(title);
  FilmMetadata metadata;
  // The first word belongs to the series. A number with a season takes precedence over an earlier one without.
  for (std::size_t index = 1; index < words.size() && !metadata.season; ++index) {
    if (FilmMetadata found = parse_episode(Words(words).subspan(index));
        found.episode && (found.season || !metadata.episode)) {
      const std::string_view series(title.begin(), words[index].begin());
      found.series = series.substr(0, series.find_last_not_of(" -(:,") + 1);
      metadata = std::move(found);
    }
  }
  metadata.year = find_year(title);
  // "Star Wars Episode 4 (1977)" is a film. The year of a series precedes its episode's number.
  if (metadata.series.empty() || (!metadata.season && metadata.year != find_year(metadata.series))) {
    return {.year = metadata.year};
  }
  return metadata;
}

std::weak_ordering compare_titles(std::string_view left, std::string_view right) {
  const auto take_value = [](std::string_view& text) {
    std::string_view digits = take_digits(text);
    digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
    return std::pair(digits.size(), digits);
  };
  while (!left.empty() && !right.empty()) {
    if (is_digit(left.front()) && is_digit(right.front())) {
      if (const auto order = take_value(left) <=> take_value(right); std::is_neq(order)) {
        return order;
      }
    } else if (left.front() != right.front()) {
      return left.substr(0, 1) <=> right.substr(0, 1);
    } else {
      left.remove_prefix(1);
      right.remove_prefix(1);
    }
  }
  return left.size() <=> right.size();
}

}  // namespace playhead
