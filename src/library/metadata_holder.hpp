#pragma once

#include "library/copy_holder.hpp"
#include "store/segment_store.hpp"

namespace playhead {

/// Keeps the torrent and the media index of each film in this host's library on its disk, so that one disk suffices to
/// play the film.
class MetadataHolder {
 public:
  MetadataHolder(const LibraryContext& context, SegmentStore& segments, SourceStore& sources, CopyHolder& holder);

  /// Call it once the catalogue and the membership are current. It also starts the scrub of the segments.
  void start();

 private:
  /// Returns the film's copy, if it has a pinned one of its current source.
  std::optional<CopyKey> find_pinned_copy(const FilmId& film) const;
  void request_metadata(const FilmId& film);
  Task<> store_requested_metadata();
  /// Verifies the torrents that this host should have, and copies a damaged or missing one again.
  Task<> scrub_torrents();
  /// Makes the catalogue and the film's copy both have its torrent on this disk. Returns the torrent's size.
  Task<std::size_t> store_torrent(FilmId film);
  /// Gives the catalogue the torrent of the film's copy, if that has one. Returns whether it has.
  Task<bool> restore_torrent(FilmId film);
  Task<WithPayload<NoMessage>> read_torrent(CopyKey copy);
  Task<> store_media_index(FilmId film);

  const LibraryContext& context_;
  SegmentStore& segments_;
  SourceStore& sources_;
  std::set<FilmId> pending_films_;
  Condition metadata_requested_{context_.loop};
  std::vector<Subscription> subscriptions_;
};

}  // namespace playhead
