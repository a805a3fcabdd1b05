#pragma once

#include <list>

#include "library/copy_holder.hpp"
#include "library/film_transfer.hpp"
#include "library/metadata_holder.hpp"
#include "library/poster_store.hpp"
#include "library/stored_file_reader.hpp"
#include "source/download_queue.hpp"
#include "source/film_prefetcher.hpp"
#include "source/film_source_manager.hpp"
#include "source/metainfo_recovery.hpp"
#include "source/source_choice_recorder.hpp"

namespace playhead {

/// The FilmSourceManager of a host, with its part in the library. A film has a session while a caller holds its source,
/// while it is downloaded into the library, and while it lingers in its swarm.
///
/// A film lingers after its last use because upload slots and rate estimates take up to a minute to gain again. It
/// fetches a little meanwhile, because seeders take their slots from idle peers.
class FleetSourceManager final : public FilmSourceManager {
 public:
  struct Dependencies {
    LibraryContext library;
    Swarm& swarm;
    SegmentStore& segment_store;
    SourceStore& source_store;
    EvictingQuota& quota;
    LibrarySpace& library_space;
    MediaIndexLoader load_media_index;
    std::int64_t repair_bytes_per_second = 0;
    StateFiles state_files;
    Duration trash_retention{};
  };

  explicit FleetSourceManager(const Dependencies& dependencies);

  /// Call it once the catalogue and the membership are current.
  void start();
  LibraryKeeper& get_library() { return keeper_; }
  FilmTransfer& get_transfer() { return transfer_; }
  CopyHandover& get_copy_handover() { return holder_.get_handover(); }
  PosterStore& get_posters() { return posters_; }

  std::shared_ptr<FilmSource> open_source(const FilmId& film, const TorrentDescription& torrent) override;
  std::shared_ptr<FilmSource> open_file(const FilmId& film, const TorrentDescription& torrent, int file_index) override;
  Task<bool> is_file_omitted(FilmId film, int file_index, std::stop_token stop) override;
  std::shared_ptr<FilmSource> find_source(const FilmId& film) override;
  std::vector<std::shared_ptr<FilmSource>> list_open_files(const FilmId& film) const override;
  void require_source_tag(const FilmId& film, const std::optional<std::string>& tag) const override;
  void set_viewer_positions(const FilmId& film, const SegmentSet& positions) override;
  Task<Bytes> read_stored(FilmId film, ByteRange range, std::stop_token stop) override;
  std::vector<HostId> list_holders(const FilmId& film) override { return stored_files_.list_holders(film); }
  Task<bool> is_stored(FilmId film) override { return stored_files_.is_stored(std::move(film)); }

 private:
  struct Session {
    std::shared_ptr<LibrarySource> source;
    std::optional<FilmPrefetcher> prefetcher;
    /// The reference that callers hold.
    std::weak_ptr<FilmSource> handle;
    /// Set from the first set_viewer_positions() until the handle is dropped.
    std::optional<SegmentSet> positions;
    /// The files beside the film that the library has lacked, by their indexes.
    std::map<std::optional<int>, std::shared_ptr<LibrarySource>> sidecars;
    /// Without viewers or a download, prefetch ends when this many bytes are verified.
    std::optional<std::int64_t> idle_verified_limit;
    bool was_in_swarm = false;
    bool is_waiting_for_swarm = false;
    TimePoint next_update_time;
    Subscription update_timer;
    Subscription linger_timer;
    Subscription source_subscription;
  };

  std::shared_ptr<LibrarySource> open_library_source(const FilmId& film, const TorrentDescription& torrent,
                                                     bool is_film_file);
  Session& open_session(const FilmId& film, const TorrentDescription& torrent);
  void release_handle(const FilmId& film, LibrarySource& source);
  void close_session(const FilmId& film);
  void stop_lingering(const FilmId& film);
  void request_update(const FilmId& film);
  /// Closes the session if nothing needs it, and otherwise renews its demands.
  void update_session(const FilmId& film);
  /// Deletes the pieces of a film that has become whole. Until then, only those that lie within one file go.
  void remove_leftover_pieces(Session& session);
  void update_sidecars(Session& session, bool should_fetch);
  bool has_spare_bandwidth() const;
  PieceUse get_piece_use(const FilmId& film) const;

  Task<> start_download(FilmId film);
  DownloadQueue::Progress measure_download(const FilmId& film) const;
  void handle_film_change(const FilmId& film);
  /// Reloads the torrent until `source` has metainfo or is closed. The catalogue returns a magnet link while no host
  /// supplies the torrent, and reports no change when one does again. Without metainfo, the library cannot be read.
  Task<> replace_magnet_link(FilmId film, std::weak_ptr<LibrarySource> source);
  Task<> update_torrent(FilmId film);

  LibraryContext library_context_;
  CopyHolder holder_;
  MetadataHolder metadata_holder_;
  LibraryKeeper keeper_;
  ChunkReader reader_;
  ChunkWriter writer_;
  FilmTransfer transfer_{library_context_, keeper_, reader_, writer_};
  PosterStore posters_;
  SourceContext context_;
  StoredFileReader stored_files_{library_context_, reader_};
  DownloadQueue downloads_;
  MetainfoRecovery metainfo_recovery_{library_context_, keeper_, *this};
  SourceChoiceRecorder choice_recorder_{library_context_, keeper_};
  /// Every open file, also one that has outlived its session.
  std::multimap<FilmId, std::weak_ptr<LibrarySource>> sources_;
  std::map<FilmId, Session> sessions_;
  /// The films that linger, oldest first.
  std::list<FilmId> lingering_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
