#pragma once

#include <unordered_map>

#include "catalogue/catalogue.hpp"
#include "edge/api_request.hpp"
#include "edge/progress/member_progress.hpp"

namespace playhead {

/// The catalogue as members browse it, with episodes grouped into series. It is immutable, so any thread may read it.
class TitleIndex {
 public:
  struct Series;

  /// What films and series have in common.
  struct Title {
    std::string title;
    /// A result of fold_searched_text().
    std::string folded_title;
    /// Valid in any file system, and unique among the films or among the series. It has no extension.
    std::string file_name;
    /// For a series, that of its latest episode.
    Timestamp added_at = 0;
    /// For a series, whether any episode is.
    bool is_ready = false;
    bool is_series = false;
    /// Its index in the order of titles. An episode has none.
    std::optional<std::size_t> rank;
  };

  struct Film : Title {
    FilmId id;
    int year = 0;
    std::string imdb_id;
    /// Null unless the film is an episode.
    const Series* series = nullptr;
    int season = 0;
    int episode = 0;
    /// Covers all that the index takes from the film's record.
    std::uint64_t fingerprint = 0;
  };

  struct Series : Title {
    std::string id;
    std::map<std::string, std::string> external_ids;
    /// In numeric order.
    std::vector<const Film*> episodes;
  };

  enum class Order { title, added };

  struct Selection {
    SearchQuery query{""};
    Order order = Order::title;
    /// If set, selects only series, or none.
    std::optional<bool> is_series;
    bool needs_ready = false;
  };

  /// `records` are in the order of their ids. `previous` may be null; it saves the folding and sorting of unchanged
  /// titles, which is most of the work.
  TitleIndex(const std::vector<std::shared_ptr<const FilmSummary>>& records, const TitleIndex* previous);
  TitleIndex(const TitleIndex&) = delete;
  TitleIndex& operator=(const TitleIndex&) = delete;

  /// Returns whether the index has all that it would take from `record`, which is null for a removed film.
  bool is_current(const FilmId& id, const FilmSummary* record) const;
  const std::vector<Film>& get_films() const { return films_; }
  /// Each returns null if there is none.
  const Film* find_film(const FilmId& id) const;
  const Film* find_film_by_file_name(std::string_view name) const;
  const Series* find_series(const std::string& id) const;
  const Series* find_series_by_file_name(std::string_view name) const;

  /// An episode is listed by itself only if the query matches its title and not that of its series.
  std::vector<const Title*> select_titles(const Selection& selection) const;
  /// Returns the films that the member has begun, and for each series the episode to go on with, the latest first.
  std::vector<const Film*> list_unfinished_films(const MemberProgress& progress) const;
  /// Returns the episode to go on with, or else the first that the member has not watched, or else the first.
  const Film& choose_episode(const Series& series, const MemberProgress& progress) const;
  /// Returns the ready episode with the next number, or null.
  static const Film* find_next_episode(const Film& film);

 private:
  using Episodes = std::vector<std::pair<Film*, FilmMetadata>>;

  void add_film(const FilmSummary& record, const TitleIndex* previous, Episodes& episodes);
  /// Episodes belong to one series if they have its name, and no other id than it at any provider.
  void group_episodes(Episodes episodes);
  void assign_file_names();
  void sort_titles();

  std::vector<Film> films_;
  std::map<std::string, Series> series_;
  std::unordered_map<std::string_view, const Film*> films_by_id_;
  std::unordered_map<std::string_view, const Title*> films_by_file_name_;
  std::unordered_map<std::string_view, const Title*> series_by_file_name_;
  std::vector<const Title*> titles_by_title_;
  std::vector<const Title*> titles_by_time_;
};

}  // namespace playhead
