#include "edge/browse/title_index.hpp"

#include <ranges>

#include "catalogue/film_metadata_view.hpp"

namespace playhead {
namespace {

/// The page does not resume an earlier position.
constexpr double min_resumed_position_s = 5;

/// Leaves room for a suffix and an extension within the 255 bytes of a file's name.
constexpr std::size_t max_file_name_size = 200;

std::string make_file_name(std::string text) {
  std::erase_if(text, [](char character) { return std::string_view(":*?\"<>").find(character) != std::string::npos; });
  std::ranges::replace_if(
      text, [](char character) { return character == '/' || character == '\\' || character == '|'; }, '-');
  text.erase(0, text.find_first_not_of(". "));
  if (text.size() > max_file_name_size) {
    text = make_label(text, max_file_name_size);
  }
  return text.empty() ? "Untitled" : text;
}

/// Uses the forms that the scrapers of Kodi and Infuse recognize.
std::string make_film_name(const TitleIndex::Film& film) {
  if (film.series != nullptr) {
    return fmt::format("{} S{:02}E{:02}", film.series->file_name, film.season, film.episode);
  }
  const std::string year = fmt::format("({})", film.year);
  return make_file_name(film.year == 0 || film.title.find(year) != std::string::npos ? film.title
                                                                                     : film.title + " " + year);
}

/// Registers `title` under `name`, or under a longer one if an earlier title has that.
void claim_file_name(std::unordered_map<std::string_view, const TitleIndex::Title*>& titles, TitleIndex::Title& title,
                     std::string name, std::string_view id) {
  for (title.file_name = std::move(name); !titles.emplace(title.file_name, &title).second;) {
    title.file_name += fmt::format(" [{:08x}]", compute_checksum(id) >> 32U);
  }
}

auto get_number(const TitleIndex::Film* film) { return std::pair(film->season, film->episode); }

const std::string& get_id(const TitleIndex::Title& title) {
  return title.is_series ? static_cast<const TitleIndex::Series&>(title).id
                         : static_cast<const TitleIndex::Film&>(title).id.value;
}

std::uint64_t compute_fingerprint(const FilmSummary& record) {
  std::uint64_t fingerprint =
      compute_checksum(record.title, 2 * record.addition_version + (record.state == FilmState::ready ? 1 : 0));
  if (const auto& metadata = record.metadata) {
    fingerprint = compute_checksum(fmt::format("{} {} {} {}", metadata->year, metadata->season.value_or(-1),
                                               metadata->episode.value_or(-1), metadata->series),
                                   fingerprint);
    for (const auto& [provider, id] : metadata->external_ids) {
      fingerprint = compute_checksum(id, compute_checksum(provider, fingerprint));
    }
  }
  return fingerprint;
}

template <typename Result, typename Map>
const Result* find_or_null(const Map& map, std::string_view key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : static_cast<const Result*>(found->second);
}

}  // namespace

TitleIndex::TitleIndex(const std::vector<std::shared_ptr<const FilmSummary>>& records, const TitleIndex* previous) {
  films_.reserve(records.size());
  films_by_id_.reserve(records.size());
  films_by_file_name_.reserve(records.size());
  Episodes episodes;
  for (const auto& record : records) {
    add_film(*record, previous, episodes);
  }
  group_episodes(std::move(episodes));
  for (Series& series : std::views::values(series_)) {
    std::ranges::sort(series.episodes, {},
                      [](const Film* film) { return std::tie(film->season, film->episode, film->added_at, film->id); });
  }
  assign_file_names();
  sort_titles();
}

bool TitleIndex::is_current(const FilmId& id, const FilmSummary* record) const {
  const Film* film = find_film(id);
  return film == nullptr || record == nullptr ? film == nullptr && record == nullptr
                                              : film->fingerprint == compute_fingerprint(*record);
}

void TitleIndex::sort_titles() {
  std::vector<std::pair<std::size_t, Title*>> known;
  std::vector<Title*> others;
  for (Series& series : std::views::values(series_)) {
    others.push_back(&series);
  }
  for (Film& film : films_) {
    if (film.series == nullptr && film.rank) {
      known.emplace_back(*film.rank, &film);
    } else if (film.series == nullptr) {
      others.push_back(&film);
    }
  }
  const auto precedes = [](const Title* left, const Title* right) {
    const std::weak_ordering order = compare_titles(left->folded_title, right->folded_title);
    return order != 0 ? order < 0 : get_id(*left) < get_id(*right);
  };
  std::ranges::sort(known);
  std::ranges::sort(others, precedes);
  std::vector<Title*> sorted;
  std::ranges::merge(std::views::values(known), others, std::back_inserter(sorted), precedes);
  std::vector<std::pair<Timestamp, std::size_t>> by_time;
  by_time.reserve(sorted.size());
  for (Title* title : sorted) {
    title->rank = by_time.size();
    by_time.emplace_back(-title->added_at, *title->rank);
  }
  std::ranges::sort(by_time);
  titles_by_title_.assign(sorted.begin(), sorted.end());
  std::ranges::transform(by_time, std::back_inserter(titles_by_time_),
                         [&sorted](const auto& entry) { return sorted[entry.second]; });
}

void TitleIndex::add_film(const FilmSummary& record, const TitleIndex* previous, Episodes& episodes) {
  FilmMetadata metadata = get_film_metadata(record);
  const Film* known = previous != nullptr ? previous->find_film(record.id) : nullptr;
  Film& film = films_.emplace_back();
  film.title = record.title;
  film.fingerprint = compute_fingerprint(record);
  if (known != nullptr && known->title == record.title) {
    film.folded_title = known->folded_title;
    film.rank = known->rank;
  } else {
    film.folded_title = fold_searched_text(record.title);
  }
  film.added_at = record.addition_version;
  film.is_ready = record.state == FilmState::ready;
  film.id = record.id;
  film.year = metadata.year;
  film.imdb_id = metadata.external_ids.contains("imdb") ? metadata.external_ids.at("imdb") : "";
  films_by_id_.emplace(film.id.value, &film);
  if (metadata.is_episode()) {
    episodes.emplace_back(&film, std::move(metadata));
  }
}

void TitleIndex::group_episodes(Episodes episodes) {
  // A later series with the same name must not take the id of an earlier one.
  std::ranges::sort(episodes, {},
                    [](const auto& episode) { return std::pair(episode.first->added_at, episode.first); });
  std::unordered_map<std::string, std::string> keys_by_name;
  std::unordered_map<std::string, std::vector<Series*>> series_by_key;
  for (auto& [film, metadata] : episodes) {
    std::string& key = keys_by_name[metadata.series];
    if (key.empty()) {
      key = fold_searched_text(metadata.series);
      std::erase(key, ' ');
      key = key.empty() ? metadata.series : key;
    }
    std::vector<Series*>& candidates = series_by_key[key];
    const auto has_same_ids = [&ids = metadata.external_ids](const Series* series) {
      return std::ranges::all_of(series->external_ids, [&](const auto& id) {
        return !ids.contains(id.first) || ids.at(id.first) == id.second;
      });
    };
    auto found = std::ranges::find_if(candidates, has_same_ids);
    if (found == candidates.end()) {
      const bool is_first = candidates.empty();
      const std::string id =
          fmt::format("{:016x}", compute_checksum(is_first ? key : key + dump_json(metadata.external_ids)));
      const std::string title =
          is_first || metadata.year == 0 ? metadata.series : fmt::format("{} ({})", metadata.series, metadata.year);
      found =
          candidates.insert(found, &series_.try_emplace(id, Title{title, fold_searched_text(title)}, id).first->second);
    }
    Series& series = **found;
    series.external_ids.merge(metadata.external_ids);
    series.is_series = true;
    series.added_at = film->added_at;
    series.is_ready = series.is_ready || film->is_ready;
    series.episodes.push_back(film);
    film->series = &series;
    film->rank.reset();
    film->season = metadata.season.value_or(1);
    film->episode = metadata.episode.value_or(0);
  }
}

void TitleIndex::assign_file_names() {
  // A player's library knows a film or a series by its name, so a later addition must not take it.
  std::vector<std::pair<Timestamp, Film*>> by_time(films_.size());
  std::ranges::transform(films_, by_time.begin(), [](Film& film) { return std::pair(film.added_at, &film); });
  std::ranges::sort(by_time);
  for (Film* film : std::views::values(by_time)) {
    if (film->series != nullptr && film->series->file_name.empty()) {
      Series& series = series_.at(film->series->id);
      claim_file_name(series_by_file_name_, series, make_file_name(series.title), series.id);
    }
    claim_file_name(films_by_file_name_, *film, make_film_name(*film), film->id.value);
  }
}

const TitleIndex::Film* TitleIndex::find_film(const FilmId& id) const {
  return find_or_null<Film>(films_by_id_, id.value);
}

const TitleIndex::Film* TitleIndex::find_film_by_file_name(std::string_view name) const {
  return find_or_null<Film>(films_by_file_name_, name);
}

const TitleIndex::Series* TitleIndex::find_series(const std::string& id) const {
  return series_.contains(id) ? &series_.at(id) : nullptr;
}

const TitleIndex::Series* TitleIndex::find_series_by_file_name(std::string_view name) const {
  return find_or_null<Series>(series_by_file_name_, name);
}

std::vector<const TitleIndex::Title*> TitleIndex::select_titles(const Selection& selection) const {
  std::vector<const Title*> selected;
  const auto select_title = [&](const Title* title) {
    const bool is_match = selection.query.matches(title->folded_title);
    if (is_match && selection.is_series.value_or(title->is_series) == title->is_series &&
        (title->is_ready || !selection.needs_ready)) {
      selected.push_back(title);
    }
    return is_match;
  };
  for (const Title* title : selection.order == Order::title ? titles_by_title_ : titles_by_time_) {
    if (!select_title(title) && title->is_series) {
      std::ranges::for_each(static_cast<const Series*>(title)->episodes, select_title);
    }
  }
  return selected;
}

std::vector<const TitleIndex::Film*> TitleIndex::list_unfinished_films(const MemberProgress& progress) const {
  std::vector<const Film*> unfinished;
  std::set<const Series*> decided_series;
  // An episode that was only opened does not say where the member is in its series, so it comes last.
  const auto is_only_opened = [&](const FilmId& id) {
    const Film* film = find_film(id);
    const double position_s = progress.get_position_s(id);
    return film != nullptr && film->series != nullptr && position_s > 0 && position_s <= min_resumed_position_s;
  };
  std::vector<FilmId> played;
  std::vector<FilmId> opened;
  std::ranges::partition_copy(progress.list_played_films(), std::back_inserter(opened), std::back_inserter(played),
                              is_only_opened);
  std::ranges::move(opened, std::back_inserter(played));
  for (const FilmId& id : played) {
    const Film* film = find_film(id);
    if (film == nullptr || !film->is_ready ||
        (film->series != nullptr && !decided_series.insert(film->series).second)) {
      continue;
    }
    if (progress.get_position_s(id) > 0) {
      unfinished.push_back(film);
    } else if (progress.is_watched(id)) {
      while (film != nullptr && progress.is_watched(film->id)) {
        film = find_next_episode(*film);
      }
      if (film != nullptr) {
        unfinished.push_back(film);
      }
    }
  }
  return unfinished;
}

const TitleIndex::Film& TitleIndex::choose_episode(const Series& series, const MemberProgress& progress) const {
  const std::vector<const Film*> unfinished = list_unfinished_films(progress);
  if (const auto begun = std::ranges::find(unfinished, &series, &Film::series); begun != unfinished.end()) {
    return **begun;
  }
  // Season 0 holds the specials.
  return *std::ranges::min(series.episodes, {}, [&progress](const Film* film) {
    return std::tuple(!film->is_ready, film->season == 0, progress.is_watched(film->id));
  });
}

const TitleIndex::Film* TitleIndex::find_next_episode(const Film& film) {
  if (film.series == nullptr) {
    return nullptr;
  }
  const std::vector<const Film*>& episodes = film.series->episodes;
  const auto next = std::ranges::find_if(std::ranges::upper_bound(episodes, get_number(&film), {}, get_number),
                                         episodes.end(), &Film::is_ready);
  return next == episodes.end() ? nullptr : *next;
}

}  // namespace playhead
