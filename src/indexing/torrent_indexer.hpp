#pragma once

#include "indexing/film_importer.hpp"
#include "indexing/index_builder.hpp"

namespace playhead {

/// One attempt to index a film. It chooses the film's file if that is undecided, and keeps the film's source open while
/// it lives.
class TorrentIndexer {
 public:
  /// For a ready film that has yet to move to this host's profile.
  struct MoveOptions {
    /// How long a read may wait before the attempt throws ErrorCode::swarm_unavailable.
    Duration source_timeout;
    /// `previous_index` is that of this host's profile, so the result must have the same tracks.
    bool is_index_stored = false;
  };

  /// `previous_index` is that of the profile from which the film is moving.
  TorrentIndexer(EventLoop& loop, FilmSourceManager& source_manager, Catalogue& catalogue, FilmImporter& importer,
                 IndexBuilder& builder, FilmRecord film, TorrentDescription torrent,
                 std::optional<MediaIndex> previous_index, std::optional<MoveOptions> move_options = {})
      : loop_(loop),
        source_manager_(source_manager),
        catalogue_(catalogue),
        importer_(importer),
        builder_(builder),
        film_(std::move(film)),
        torrent_(std::move(torrent)),
        previous_index_(std::move(previous_index)),
        move_options_(move_options) {}

  /// Returns the index of the first candidate whose content is playable. Throws the failure of the first if none is.
  Task<IndexedFilm> build_index(std::stop_token stop);

  /// Returns the torrent if build_index() has changed its choice of files.
  std::optional<TorrentDescription> get_changed_torrent() const {
    return is_torrent_changed_ ? std::optional(torrent_) : std::nullopt;
  }
  /// Returns the title that the torrent and the file give to the film; empty unless build_index() has succeeded.
  const std::string& get_title() const { return title_; }
  /// Returns what the torrent's names say about a film that has not been ready before.
  const std::optional<FilmMetadata>& get_metadata() const { return metadata_; }
  /// Returns the files that build_index() has chosen. Their tag is empty if the film's id can have no other source, or
  /// if an earlier release has indexed the film without one.
  SourceChoice get_source_choice() const;
  /// Returns the files beside the film, as build_index() has passed them to the worker.
  const std::vector<Sidecar>& get_sidecars() const { return sidecars_; }

 private:
  /// Adds the other episodes of a magnet link, and then stores its metainfo, so that no later attempt does either.
  Task<> store_metadata(const TorrentContents& contents);
  Task<TorrentContents> fetch_contents(std::stop_token stop);
  /// Returns false if stored chunks or segments may depend on the files of the film's source.
  bool can_change_source(const TorrentContents& contents) const;
  /// Removes from `torrent.appended_file_indexes` the audio files that block the film's first index because no peer
  /// sends them.
  Task<IndexedFilm> index_file(const TorrentContents& contents, const ReleaseFile& file, TorrentDescription& torrent,
                               std::stop_token stop);
  /// Returns nullopt if no peer sends `index_file`, and the film loses no track without it.
  Task<std::optional<Bytes>> fetch_vobsub_index(const TorrentContents& contents, const ReleaseFile& file,
                                                const ReleaseFile& index_file, std::stop_token stop);
  /// Leaves out the VobSub files that fetch_vobsub_index() does not return, and `unkept_file_indexes_`.
  Task<SidecarFiles> fetch_sidecars(const TorrentContents& contents, const ReleaseFile& file,
                                    const TorrentDescription& torrent, std::stop_token stop);
  /// Returns the torrent that is stored if `file` is the film.
  TorrentDescription describe_file(const TorrentContents& contents, const ReleaseFile& file) const;
  /// Returns the size of the source.
  Task<std::int64_t> open_source(const TorrentDescription& torrent, std::stop_token stop);

  EventLoop& loop_;
  FilmSourceManager& source_manager_;
  Catalogue& catalogue_;
  FilmImporter& importer_;
  IndexBuilder& builder_;
  FilmRecord film_;
  TorrentDescription torrent_;
  std::optional<MediaIndex> previous_index_;
  std::optional<MoveOptions> move_options_;
  std::vector<Sidecar> sidecars_;
  bool is_torrent_changed_ = false;
  SourceChoice choice_;
  std::set<int> omitted_file_indexes_;
  /// The subtitle files that gave the film no track before, and that the library may lack or no peer sends.
  std::set<int> unkept_file_indexes_;
  std::string title_;
  std::optional<FilmMetadata> metadata_;
  std::shared_ptr<FilmSource> source_;
};

}  // namespace playhead
