#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "media/film_info.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

enum class FilmState { indexing, ready, failed };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(FilmState, {{FilmState::indexing, "indexing"},
                                         {FilmState::ready, "ready"},
                                         {FilmState::failed, "failed"}})

/// An operator's request to encode a whole film. It stays in the film's record until it is complete or cancelled.
struct Preparation {
  /// Empty for every video rendition.
  std::vector<RenditionId> renditions;
  /// Once the work has stopped, the cause as Error::to_json().
  Json failure;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Preparation, renditions, failure)

struct FilmRecord {
  FilmId id;
  std::string title;
  FilmState state = FilmState::indexing;
  /// Only hosts with this profile index and encode the film.
  ProfileId profile;
  /// Set in state `ready`.
  FilmInfo info;
  /// In state `failed`, the cause as Error::to_json().
  Json failure;
  /// An operator has set `title`, so indexing keeps it.
  bool has_custom_title = false;
  /// Indexing has yet to choose the film among the torrent's files, and to store it as the torrent's `file_index`.
  bool is_file_undecided = false;
  std::optional<Preparation> preparation;
  /// The video renditions that have been or are being prepared. The cache evicts their segments last.
  std::set<RenditionId> prepared_renditions;
  /// An operator's choice of whether the library keeps the film. If unset, `source.keep` decides.
  std::optional<bool> keep;
  /// The library has had the whole film, and has not released it since. Only the film's owner sets it.
  bool was_kept = false;

  /// Keeps or releases the film; returns whether the record has changed, as Catalogue::modify_film() expects.
  bool set_keep(bool should_keep) {
    was_kept = was_kept && should_keep;
    return std::exchange(keep, should_keep) != should_keep;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmRecord, id, title, state, profile, info, failure, has_custom_title,
                                                is_file_undecided, preparation, prepared_renditions, keep, was_kept)

struct TitleOrder {
  bool operator()(const std::shared_ptr<const FilmRecord>& left, const std::shared_ptr<const FilmRecord>& right) const {
    return std::tie(left->title, left->id) < std::tie(right->title, right->id);
  }
};

inline Error make_missing_film_error(const FilmId& film) {
  return {ErrorCode::not_found, fmt::format("film {} is not in the catalogue", film)};
}

/// The durable list of films. Reads come from a local snapshot and work while etcd is down. Writes return once they are
/// durable and visible in that snapshot, or throw ErrorCode::catalogue_unavailable or ErrorCode::disk_full.
class Catalogue {
 public:
  using Films = std::map<FilmId, std::shared_ptr<const FilmRecord>>;
  using FilmsByTitle = std::set<std::shared_ptr<const FilmRecord>, TitleOrder>;

  virtual ~Catalogue() = default;

  virtual const Films& get_films() const = 0;
  virtual const FilmsByTitle& get_films_by_title() const = 0;
  /// Returns null if the snapshot lacks the film.
  std::shared_ptr<const FilmRecord> find_film(const FilmId& film) const {
    const auto found = get_films().find(film);
    return found == get_films().end() ? nullptr : found->second;
  }
  /// Like find_film(), but also finds a film that another host has only just added.
  virtual Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) = 0;
  virtual Task<TorrentDescription> load_torrent(FilmId film) = 0;

  /// If the film exists, it keeps its record and gains the trackers and web seeds of `torrent`. One that has failed is
  /// indexed again.
  virtual Task<> add_film(FilmRecord record, TorrentDescription torrent) = 0;
  /// Replaces the record, and the torrent if one is given. Throws ErrorCode::not_found if the film has been removed.
  Task<> update_film(const FilmRecord& record, std::optional<TorrentDescription> torrent) {
    const auto replace = [record](FilmRecord& current) {
      current = record;
      return true;
    };
    return modify_film(record.id, replace, std::move(torrent));
  }
  /// Applies `modify` to the durable record atomically, so it overwrites no concurrent change. `modify` returns whether
  /// it has changed the record, and may be called several times. Throws like update_film().
  virtual Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                             std::optional<TorrentDescription> torrent) = 0;
  virtual Task<> remove_film(FilmId film) = 0;

  /// Returns the films whose removal is recorded, so that a host with an old disk drops them too.
  virtual std::vector<FilmId> list_removed_films() const = 0;
  /// Writes `film`, or its removal if `record` is null, unless the durable catalogue has either; returns whether it
  /// did. What the snapshot knows of the film takes precedence over `record`, so viewers see no change.
  virtual Task<bool> restore_film(FilmId film, std::shared_ptr<const FilmRecord> record,
                                  TorrentDescription torrent) = 0;

  /// Calls `on_change` after a film has been added to, changed in or removed from the snapshot.
  virtual Subscription subscribe(std::function<void(const FilmId&)> on_change) = 0;
};

}  // namespace playhead
