#pragma once

#include "core/lru_cache.hpp"
#include "import/film_layout.hpp"
#include "library/film_transfer.hpp"
#include "swarm/upload_torrent.hpp"

namespace playhead {

struct NewUpload {
  /// See PlannedFilm.
  std::string name;
  std::vector<HashedFile> files;
  /// The name and the content of each .nfo file. A later one takes precedence.
  std::vector<std::pair<std::string, std::string>> nfo_files;
  /// Otherwise a file with a piece of zeros is refused.
  bool allows_incomplete = false;
};

struct CreatedUpload {
  FilmId film_id;
  /// False if the catalogue has a film that was uploaded with the same video, under any name.
  bool is_new = false;
  /// One for each .nfo file that has been ignored, and for each film that this one replaces.
  std::vector<std::string> warnings;
  /// Unless `is_new`, the indexes in NewUpload::files of those that the film has been added without.
  std::vector<std::size_t> omitted_files;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CreatedUpload, film_id, is_new, warnings, omitted_files)

struct KnownUpload {
  std::optional<FilmId> film;
  TorrentDescription torrent;
  /// If there is no `film`, those that may have had the video.
  std::set<FilmId> films_without_torrent;
};

struct UploadState {
  std::shared_ptr<const FilmSummary> record;
  std::shared_ptr<const FilmLayout> layout;
  SourceStatus source;
  /// What the library lacks and has space for.
  std::vector<UploadPart> parts;

  /// The film plays, all its copies are durable, and the catalogue records that.
  bool is_kept() const {
    return record->state == FilmState::ready && record->was_kept && source.state == SourceState::kept;
  }
};

/// Puts bytes that an operator sends into the library, and reads them back. Any host serves any request.
///
/// An uploaded film gets a torrent, and its choice of files before it is indexed. So the library gives it space at
/// once, its bytes go straight into its copies, and indexing reads them from there. See journal/uploads.md.
class UploadService {
 public:
  /// New films get `profile`.
  UploadService(EventLoop& loop, Catalogue& catalogue, FilmTransfer& transfer, ProfileId profile)
      : loop_(loop), catalogue_(catalogue), transfer_(transfer), profile_(std::move(profile)) {}

  /// Adds the film to the catalogue, unless that has it. With the same names as before, it restores a lost torrent.
  Task<CreatedUpload> create_upload(NewUpload upload);
  /// Finds the upload whose video consists of the files with these results of compute_upload_digest(), at least one.
  Task<KnownUpload> find_upload(std::vector<std::string> source_digests);
  /// Removes the film if it is an upload that has never been kept.
  Task<> abandon_upload(FilmId film);
  /// Returns the films that came from a torrent, and whose video has `size` bytes.
  Task<std::vector<FilmId>> find_torrent_films(std::int64_t size);
  /// Makes the library keep the film, and returns what it lacks. Throws the failure of a film that cannot be indexed,
  /// after removing it if it is an upload that has never played. Throws ErrorCode::disk_full if it does not fit, and
  /// with `preserves_release`, ErrorCode::conflict if it is released.
  Task<UploadState> resume_upload(std::shared_ptr<const FilmSummary> film, bool preserves_release);
  /// Returns once the part is durable. Throws like FilmLayout::extract_chunks(). It awaits `wait_for_turn` with the
  /// size of each chunk before it sends that, because a whole part would fill the queue of the host's link.
  Task<> write_part(std::shared_ptr<const FilmSummary> film, UploadPart part, PartScope scope, Bytes body,
                    std::function<Task<>(std::int64_t)> wait_for_turn);

  /// For a film whose files are undecided, it is the layout that resume_upload() would choose. Throws
  /// ErrorCode::conflict while a magnet link lacks its metadata.
  Task<std::shared_ptr<const FilmLayout>> load_layout(std::shared_ptr<const FilmSummary> film);
  /// Returns the indexes of the torrent's files of which reachable hosts have every byte.
  Task<std::set<int>> list_stored_files(std::shared_ptr<const FilmSummary> film);
  /// Reads from the library alone. Throws ErrorCode::not_found or ErrorCode::range_not_satisfiable.
  Task<Bytes> read_extent(std::shared_ptr<const FilmSummary> film, FileExtent extent);

 private:
  /// Returns the film's torrent with its metainfo, and with the files that the film has or would get.
  Task<std::pair<TorrentDescription, SourceChoice>> load_source(std::shared_ptr<const FilmSummary> film);
  Task<std::int64_t> load_video_size(std::shared_ptr<const FilmSummary> film);

  EventLoop& loop_;
  Catalogue& catalogue_;
  FilmTransfer& transfer_;
  ProfileId profile_;
  Semaphore creation_mutex_{loop_, 1};
  /// Parsing a torrent takes longer than verifying a part.
  LruCache<CopyKey, std::shared_ptr<const FilmLayout>> layouts_{16};
  /// For the films whose record does not state it; 0 if the torrent does not either. It is valid for that record.
  std::map<FilmId, std::pair<std::weak_ptr<const FilmSummary>, Future<std::int64_t>>> video_sizes_;
  Semaphore torrent_readers_{loop_, 8};
};

}  // namespace playhead
