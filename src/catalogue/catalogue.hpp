#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/segment_key.hpp"
#include "core/track_profile.hpp"
#include "media/film_info.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead {

struct FilmEntry;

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
  /// FilmRecord::prepared_renditions before this request. Its cancellation does not unpin them.
  std::set<RenditionId> earlier_renditions;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Preparation, renditions, failure, earlier_renditions)

/// Orders the writes to one film's entry, also across a loss of etcd's history. It is the Unix time in milliseconds,
/// raised above every version that the writer has seen, or 0 if it is unknown.
using EntryVersion = std::int64_t;
/// A lower version stands in for that of an entry which an earlier release has written.
inline constexpr EntryVersion minimum_clock_version = 1'000'000'000'000;
/// The version of an entry from an export that has none.
inline constexpr EntryVersion oldest_version = -1;

/// For each origin checksum, as a decimal string, the latest version of an entry of that origin that has been observed.
using ObservedVersions = std::map<std::string, EntryVersion>;
/// See CatalogueEntry::origin_checksum and CatalogueEntry::observed_versions.
struct EntryOrigin {
  std::uint64_t checksum = 0;
  ObservedVersions observed_versions;
};

/// The files of its torrent that a film consists of. They never change once they are chosen.
struct SourceChoice {
  /// As in TorrentDescription.
  std::optional<int> file_index;
  std::vector<int> appended_file_indexes;
  std::int64_t size = 0;
  /// Separates the film's segments and links from those of other sources that have had its id. It may be empty.
  std::string tag;
  /// The subtitle files that the film's index leaves out: VobSub .idx files of which the swarm did not supply one, and
  /// files that were not matched to the film when the library took it. No track's id depends on them.
  std::set<int> omitted_file_indexes;

  /// A move to another profile may omit more files of the same source. Any other omission changes `tag`.
  bool operator==(const SourceChoice& other) const {
    return std::tie(file_index, appended_file_indexes, size, tag) ==
           std::tie(other.file_index, other.appended_file_indexes, other.size, other.tag);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceChoice, file_index, appended_file_indexes, size, tag,
                                                omitted_file_indexes)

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
  /// Its download has stalled with bytes in the library, which stay there even if the rest no longer fits.
  bool was_stalled = false;
  /// The indexes of the fonts and posters that the library has had, so their loss makes the film incomplete.
  std::set<int> kept_optional_files;
  /// The download of the other fonts and posters has timed out, so the swarm is not asked for them again.
  bool has_abandoned_optional_files = false;
  /// Set by indexing. A film that an earlier release has indexed has its choice only in its torrent.
  std::optional<SourceChoice> source;
  /// The film has never been ready, so indexing may still choose the files that are appended to its source.
  bool is_source_undecided = false;
  /// The film was added as a magnet link, and indexing has yet to add the other episodes of its torrent.
  bool has_pending_episodes = false;
  /// While `has_pending_episodes`, the file indexes in the `so` of each added link; an empty set selects all files.
  std::set<std::set<int>> pending_selections;
  /// The version of the request that added the film. It distinguishes the films that have had one id.
  EntryVersion addition_version = 0;
  /// The version of the removal of the previous film with this id, or 0 if there was none.
  EntryVersion removal_version = 0;
  /// Both hashes of a hybrid torrent, once they are known. A magnet link may state only the one that `id` lacks.
  std::set<std::string> info_hashes;
  /// The profile in which the film was last ready, while it moves to another.
  ProfileId previous_profile;
  /// While `is_file_undecided`, MediaIndex::get_film_size() from before the film's torrent was lost; 0 if unknown.
  std::int64_t expected_film_size = 0;
  /// Not stored. A command raises its count, so that it counts as a change even if it sets the current value.
  int title_command_count = 0;
  int keep_command_count = 0;

  bool is_new() const { return is_file_undecided || is_source_undecided; }
  std::string get_source_tag() const { return source ? source->tag : ""; }
  /// Returns the TrackKey::profile of all that is made from the film's source.
  ProfileId get_track_profile() const { return make_track_profile(profile, get_source_tag()); }
  TrackKey make_track(const RenditionId& rendition) const { return {id, get_track_profile(), rendition}; }

  /// Keeps or releases the film. Returns true, so that Catalogue::modify_film() records the command.
  bool set_keep(bool should_keep) {
    was_kept = was_kept && should_keep;
    if (!should_keep) {
      was_stalled = false;
      kept_optional_files.clear();
      has_abandoned_optional_files = false;
    }
    keep = should_keep;
    ++keep_command_count;
    return true;
  }
  /// The same for an operator's title.
  bool set_custom_title(const std::string& custom_title) {
    title = custom_title;
    has_custom_title = true;
    ++title_command_count;
    return true;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmRecord, id, title, state, profile, info, failure, has_custom_title,
                                                is_file_undecided, preparation, prepared_renditions, keep, was_kept,
                                                was_stalled, kept_optional_files, has_abandoned_optional_files, source,
                                                is_source_undecided, has_pending_episodes, pending_selections,
                                                addition_version, removal_version, info_hashes, previous_profile,
                                                expected_film_size)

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
  /// Throws the retryable ErrorCode::not_owner unless the snapshot has the film with the source that `tag` names. Call
  /// it after reading source bytes by the film's id.
  void require_source_tag(const FilmId& film, const std::string& tag) const {
    if (const auto record = find_film(film); !record || record->is_new() || record->get_source_tag() != tag) {
      throw Error(ErrorCode::not_owner, fmt::format("film {} has another source in this host's catalogue", film));
    }
  }
  /// Returns null if the snapshot has no entry of the film, not even of its removal.
  virtual std::shared_ptr<const FilmEntry> find_entry(const FilmId& /*film*/) const { return nullptr; }
  /// Joins `entry`, which a holder's manifest has, into the catalogue. One of another fleet is imported.
  virtual void merge_entry(const FilmId& /*film*/, const FilmEntry& /*entry*/) {}
  /// Like find_film(), but also finds a film that another host has only just added.
  virtual Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) = 0;
  virtual Task<TorrentDescription> load_torrent(FilmId film) = 0;
  /// Returns whether `torrent`, which load_torrent() has just returned, only stands in for unreachable metainfo.
  virtual bool is_magnet_fallback(const FilmId& /*film*/, const TorrentDescription& /*torrent*/) const { return false; }

  /// If the film exists, it keeps its record and its files, and gains the trackers and web seeds of `torrent`. One that
  /// has failed is indexed again. If `record.addition_version` is set, a later removal of the film stays in effect, as
  /// does a later remove_with_pending_episodes().
  virtual Task<> add_film(FilmRecord record, TorrentDescription torrent) = 0;
  /// Replaces the record; see modify_film(). Throws ErrorCode::not_found if the film has been removed.
  Task<> update_film(const FilmRecord& record, std::optional<TorrentDescription> torrent) {
    const auto replace = [record](FilmRecord& current) {
      current = record;
      return true;
    };
    return modify_film(record.id, replace, std::move(torrent));
  }
  /// Applies `modify` to the durable record atomically, so it overwrites no concurrent change. `modify` returns whether
  /// it has changed the record, and may be called several times. `torrent` is merged into the stored one, whose
  /// choice of files it replaces. Throws like update_film().
  virtual Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                             std::optional<TorrentDescription> torrent) = 0;
  virtual Task<> remove_film(FilmId film) = 0;
  /// Removes a torrent's main film, unless it is removed already, and ends the addition of episodes for all earlier
  /// requests. On return, the snapshot has every episode that those have added.
  virtual Task<> remove_with_pending_episodes(FilmId main_film) { return remove_film(std::move(main_film)); }

  /// Returns the films whose removal is recorded, so that a host with an old disk drops them too.
  virtual std::vector<FilmId> list_removed_films() const = 0;
  virtual EntryVersion get_entry_version(const FilmId& film) const = 0;
  virtual EntryOrigin get_origin(const FilmId& /*film*/) const { return {}; }
  /// Returns a lower bound for the version of the request with which an earlier release has added `film`.
  virtual EntryVersion estimate_addition_version(const FilmId& /*film*/) const { return oldest_version; }
  /// Writes `film`, or its removal if `record` is null, unless the durable catalogue has either; returns whether it
  /// did. What the snapshot knows of the film takes precedence unless `version` is later, so viewers see no change. A
  /// film that has lost its torrent, or lacks its metainfo, gains `torrent`.
  virtual Task<bool> restore_film(FilmId film, std::shared_ptr<const FilmRecord> record, TorrentDescription torrent,
                                  EntryVersion version, EntryOrigin origin) = 0;

  /// Calls `on_change` after a film has been added to, changed in or removed from the snapshot. If a film with
  /// another source takes over the id, there are two calls, and the snapshot lacks the film during the first.
  virtual Subscription subscribe(std::function<void(const FilmId&)> on_change) = 0;
};

}  // namespace playhead
