#pragma once

#include "catalogue/catalogue.hpp"
#include "replication/segment_service.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {

/// A file of a torrent whose name suggests a video, or that is a film.
struct TorrentVideo {
  int file_index = 0;
  std::string path;
  std::int64_t size = 0;
  std::string title;
  /// Absent unless the file is in the catalogue.
  std::optional<FilmId> film_id;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TorrentVideo, file_index, path, size, title, film_id)

/// Turns torrents into films of the catalogue.
///
/// The film whose id is the info hash is the torrent's main video. Each other episode of a season pack, and each
/// explicitly chosen file, is a film whose id ends with the file's index. No episode is added under both kinds of id.
class FilmImporter {
 public:
  /// New films get `profile`.
  FilmImporter(EventLoop& loop, Catalogue& catalogue, SegmentService& segments, ProfileId profile)
      : loop_(loop), catalogue_(catalogue), segments_(segments), profile_(std::move(profile)) {}

  /// Adds the chosen file, or else the main video and, if its files are known, every other episode. Returns the film
  /// of the chosen file or main video. It is idempotent. Throws ErrorCode::invalid_torrent or payload_too_large.
  Task<FilmId> add_torrent(TorrentDescription torrent);
  /// Adds the episodes besides the main video, once the metadata of a magnet link has arrived. One that has been
  /// removed after `addition_version`, that of the main film, stays removed.
  Task<> add_other_episodes(TorrentDescription torrent, Timestamp addition_version);
  /// Likewise adds the films of a further magnet link of `torrent`, whose `so` has `selected_indexes`.
  Task<> add_selection(TorrentDescription torrent, std::set<int> selected_indexes, Timestamp addition_version);
  /// Completes an addition of episodes that the indexing of `main_film` has begun. No host would resume it after that
  /// film's removal.
  Task<> complete_episodes(FilmRecord main_film);
  /// Returns the videos of the torrent of `film` in the order of their paths, or none while its files are unknown.
  Task<std::vector<TorrentVideo>> list_videos(FilmId film);
  /// Returns the films that this object has added, and that the catalogue lacked.
  const std::vector<FilmId>& get_added_films() const { return added_films_; }

 private:
  struct Release;

  Task<Release> inspect_release(TorrentDescription torrent);
  /// Returns the film of the chosen file or main video.
  Task<FilmId> add_release(Release release);
  /// Only the torrent names the files of an earlier release's film, but the film's index has their size.
  Task<std::int64_t> find_expected_film_size(std::shared_ptr<const FilmRecord> film, bool is_torrent_lost);
  /// Returns the films of the torrent, whichever of its hashes they were added by.
  std::vector<std::shared_ptr<const FilmSummary>> list_known_films(const TorrentContents& contents) const;
  /// `file` is the chosen file, or else the main video.
  FilmId choose_film_id(const Release& release, const ReleaseFile& file) const;
  Task<> add_episodes(const Release& release, FilmId main_film);
  Task<> add_film(const Release& release, FilmId film, std::optional<ReleaseFile> file);

  EventLoop& loop_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  ProfileId profile_;
  std::vector<FilmId> added_films_;
};

/// Returns the files that indexing tries for a torrent's main film, in order. See FilmRecord::expected_film_size.
ReleaseFiles list_main_film_candidates(const TorrentContents& contents, std::int64_t expected_film_size);

/// Returns the title that the names in a torrent give to `file`, or to the torrent while its files are unknown.
std::string make_film_title(const TorrentContents& contents, const std::optional<ReleaseFile>& file, bool is_main_film);

}  // namespace playhead
