#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/register.hpp"
#include "core/error.hpp"
#include "core/event_loop.hpp"
#include "core/hash.hpp"
#include "core/segment_key.hpp"
#include "core/track_profile.hpp"
#include "media/film_info.hpp"
#include "media/release/film_metadata.hpp"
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

/// What every host keeps in memory of every film. It is derived from the film's FilmEntry.
struct FilmSummary {
  FilmId id;
  std::string title;
  FilmState state = FilmState::indexing;
  /// Only hosts with this profile index and encode the film.
  ProfileId profile;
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
  /// When the film was added. It distinguishes the films that have had one id.
  Timestamp addition_version = 0;
  /// When a film with this id was last removed, or 0.
  Timestamp removal_version = 0;
  /// Both hashes of a hybrid torrent, once they are known. A magnet link may state only the one that `id` lacks.
  std::set<std::string> info_hashes;
  /// The profile in which the film was last ready, while it moves to another.
  ProfileId previous_profile;
  /// While `is_file_undecided`, MediaIndex::get_film_size() from before the film's torrent was lost; 0 if unknown.
  std::int64_t expected_film_size = 0;
  /// What the scan of the whole file has found wrong with its index, as JSON text. It is empty for nearly all films.
  std::string index_corrections;
  /// The profile under which that scan last finished.
  ProfileId scanned_profile;
  /// Absent while `title` states all that is known; see get_film_metadata().
  std::optional<FilmMetadata> metadata;
  /// Names the image with which an operator has replaced the poster; empty if there is none.
  std::string poster_digest;
  /// Identifies the content of a video that was uploaded, and so has no swarm. Empty for any other film.
  std::string upload_digest;
  /// Not stored. A command raises its count, so that it counts as a change even if it sets the current value.
  int title_command_count = 0;
  int keep_command_count = 0;
  /// Not stored. It stands for FilmRecord::info in a comparison.
  std::uint64_t info_checksum = 0;

  bool is_new() const { return is_file_undecided || is_source_undecided; }
  std::string get_source_tag() const { return source ? source->tag : ""; }
  /// Returns the TrackKey::profile of all that is made from the film's source.
  ProfileId get_track_profile() const { return get_track_profile(profile); }
  /// The same under another encoder profile.
  ProfileId get_track_profile(const ProfileId& encoder_profile) const {
    const ProfileId tagged_profile = make_track_profile(encoder_profile, get_source_tag());
    return index_corrections.empty()
               ? tagged_profile
               : ProfileId(fmt::format("{}~{:016x}", tagged_profile, compute_checksum(index_corrections)));
  }
  /// Whether the current index has been checked against the whole source.
  bool is_scanned() const { return state == FilmState::ready && scanned_profile == profile; }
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

/// A film as its readers see it. `info` is most of its size, so hosts keep only the records that are in use.
struct FilmRecord : FilmSummary {
  /// Set in state `ready`.
  FilmInfo info;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmRecord, id, title, state, profile, info, failure, has_custom_title,
                                                is_file_undecided, preparation, prepared_renditions, keep, was_kept,
                                                was_stalled, kept_optional_files, has_abandoned_optional_files, source,
                                                is_source_undecided, has_pending_episodes, pending_selections,
                                                addition_version, removal_version, info_hashes, previous_profile,
                                                expected_film_size, index_corrections, scanned_profile, metadata,
                                                poster_digest, upload_digest)

struct TitleOrder {
  bool operator()(const std::shared_ptr<const FilmSummary>& left,
                  const std::shared_ptr<const FilmSummary>& right) const {
    const std::weak_ordering order = compare_titles(left->title, right->title);
    return std::is_neq(order) ? std::is_lt(order) : left->id < right->id;
  }
};

inline Error make_missing_film_error(const FilmId& film) {
  return {ErrorCode::not_found, fmt::format("film {} is not in the catalogue", film)};
}

inline Error make_lost_torrent_error(const FilmId& film) {
  return {ErrorCode::catalogue_unavailable,
          fmt::format("no intact copy of the torrent of film {} is reachable; add the torrent again", film)};
}

struct RemovalOptions {
  /// Holders delete the film's source at once, and the film cannot be undeleted. It applies to a removed film too.
  bool should_purge = false;
  /// The film is a torrent's main film, removed already or not, and its indexing adds no further episode. On return,
  /// the replica has every episode that it has added.
  bool ends_episodes = false;
  /// The removal has no effect unless the film is an upload that has never been kept.
  bool is_upload_cleanup = false;
  /// The time of the removal that the operator has seen. ErrorCode::conflict is thrown if the film has been undeleted
  /// or added since.
  std::optional<Timestamp> expected_removed_at;
};

/// The durable list of films. Reads come from a local replica and work while etcd is down. Writes return once they are
/// durable and visible in that replica, or throw ErrorCode::catalogue_unavailable or ErrorCode::disk_full.
class Catalogue {
 public:
  using Films = std::map<FilmId, std::shared_ptr<const FilmSummary>>;
  using FilmsByTitle = std::set<std::shared_ptr<const FilmSummary>, TitleOrder>;

  virtual ~Catalogue() = default;

  virtual const Films& get_films() const = 0;
  virtual const FilmsByTitle& get_films_by_title() const = 0;
  /// Returns null if the replica lacks the film.
  std::shared_ptr<const FilmSummary> find_summary(const FilmId& film) const {
    const auto found = get_films().find(film);
    return found == get_films().end() ? nullptr : found->second;
  }
  /// The same with FilmRecord::info. It parses the film's entry unless the record is in use, so a loop over many films
  /// must not call it. While the caller holds the result, it returns the same pointer until the film changes.
  virtual std::shared_ptr<const FilmRecord> find_film(const FilmId& film) const = 0;
  /// Throws the retryable ErrorCode::not_owner unless the replica has the film with the source that `tag` names. Call
  /// it after reading source bytes by the film's id.
  void require_source_tag(const FilmId& film, const std::string& tag) const {
    if (const auto record = find_summary(film); !record || record->is_new() || record->get_source_tag() != tag) {
      throw Error(ErrorCode::not_owner, fmt::format("film {} has another source in this host's catalogue", film));
    }
  }
  /// Like find_film(), but also finds a film that another host has only just added.
  virtual Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) = 0;
  /// Returns once the replica has every command for the film that etcd had confirmed before the call. No peer stands in
  /// for etcd, so a deletion may rest on it. Throws ErrorCode::catalogue_unavailable.
  virtual Task<> refresh_entry(FilmId film) = 0;
  virtual Task<TorrentDescription> load_torrent(FilmId film) = 0;
  /// Returns whether `torrent`, which load_torrent() has just returned, only stands in for unreachable metainfo.
  virtual bool is_magnet_fallback(const FilmId& /*film*/, const TorrentDescription& /*torrent*/) const { return false; }

  /// If the film exists, it keeps its record and its files, and gains the trackers and web seeds of `torrent`. One that
  /// has failed is indexed again. If `record.addition_version` is set, the film is an episode that the indexing of an
  /// earlier addition has found, and a later removal of the film or of its pack stays in effect.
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
  virtual Task<> remove_film(FilmId film, RemovalOptions options) = 0;
  Task<> remove_film(FilmId film) { return remove_film(std::move(film), {}); }
  /// Makes holders delete at once the copies that a release has put in the trash.
  virtual Task<> purge_released_pins(FilmId film) = 0;
  /// Brings back the film that was removed last, in state `indexing`. It does nothing if the film exists. `torrent` may
  /// come from a holder's manifest. Throws ErrorCode::not_found if the film is unknown or purged.
  virtual Task<> undelete_film(FilmId film, std::optional<TorrentDescription> torrent) = 0;

  /// Returns the films that have an entry and no record.
  virtual std::vector<FilmId> list_removed_films() const = 0;
  /// Returns null if the replica has no entry of the film, not even of its removal.
  virtual std::shared_ptr<const FilmEntry> find_entry(const FilmId& film) const = 0;
  /// Joins `entry`, which a holder's manifest has, into the catalogue. One of another fleet is imported. It becomes
  /// durable in the background.
  virtual void merge_entry(const FilmId& film, const FilmEntry& entry) = 0;
  /// Joins `entry`, which an export has, into the catalogue, and returns whether that has written anything. One of
  /// another fleet is ignored if the film has a history here. A film that has lost its torrent, or lacks its metainfo,
  /// gains `torrent`; an `entry` without additions does only that.
  virtual Task<bool> restore_film(FilmId film, const FilmEntry& entry, std::optional<TorrentDescription> torrent) = 0;

  /// Calls `on_change` after the entry of a film, also of a removed one, has changed in the replica. If a film with
  /// another source takes over the id, there are two calls, and the replica lacks the film during the first.
  virtual Subscription subscribe(std::function<void(const FilmId&)> on_change) = 0;
};

}  // namespace playhead
