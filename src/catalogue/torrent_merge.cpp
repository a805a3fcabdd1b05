#include "catalogue/torrent_merge.hpp"

#include "catalogue/torrent_store.hpp"
#include "media/release/film_files.hpp"
#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

/// Tries the usual results of indexing, because the digest of a torrent covers its choice of files.
std::optional<TorrentDescription> find_torrent_by_digest(const CatalogueEntry& entry, TorrentDescription torrent,
                                                         const TorrentContents& contents) {
  const ReleaseFiles candidates =
      torrent.file_index ? ReleaseFiles{*contents.source_file} : list_film_candidates(contents.list_selected_files());
  for (const ReleaseFile& file : candidates) {
    for (const std::optional<int> file_index : {std::optional(file.index), std::optional<int>()}) {
      for (const std::vector<int>& appended : {list_appended_file_indexes(contents.files, file), std::vector<int>()}) {
        torrent.file_index = file_index;
        torrent.appended_file_indexes = appended;
        if (EncodedTorrent(entry.record->id, torrent).digest == entry.torrent_digest) {
          return torrent;
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<TorrentDescription> reconstruct_torrent(const CatalogueEntry& entry, TorrentDescription added) {
  const FilmRecord& record = *entry.record;
  if (record.source) {
    added.file_index = record.source->file_index;
    added.appended_file_indexes = record.source->appended_file_indexes;
    return added;
  }
  const TorrentContents contents = inspect_torrent(added);
  if (record.is_new() || contents.files.size() == 1 ||
      EncodedTorrent(record.id, added).digest == entry.torrent_digest) {
    return added;
  }
  return contents.source_file ? find_torrent_by_digest(entry, std::move(added), contents) : std::nullopt;
}

bool adopt_indexed_film(FilmWithTorrent& film, const FilmWithTorrent& indexed) {
  const FilmRecord& request = film.record;
  // After a removal, the id's untagged segments may be those of another source.
  if (request.state == FilmState::ready || indexed.record.state != FilmState::ready || request.removal_version != 0 ||
      (!request.is_new() && !film.torrent.metainfo.empty()) ||
      (request.is_file_undecided &&
       inspect_torrent(film.torrent).selected_indexes != inspect_torrent(indexed.torrent).selected_indexes)) {
    return false;
  }
  FilmRecord record = indexed.record;
  if (request.has_custom_title) {
    record.title = request.title;
    record.has_custom_title = true;
  }
  if (request.keep) {
    record.set_keep(*request.keep);
  }
  film.record = std::move(record);
  film.torrent.file_index = indexed.torrent.file_index;
  film.torrent.appended_file_indexes = indexed.torrent.appended_file_indexes;
  return true;
}

}  // namespace playhead
