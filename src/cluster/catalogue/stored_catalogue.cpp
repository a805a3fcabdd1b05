#include "cluster/catalogue/stored_catalogue.hpp"

#include "store/file_names.hpp"
#include "swarm/torrent_editing.hpp"

namespace playhead {

Task<TorrentDescription> StoredCatalogue::load_torrent(FilmId film) {
  if (!co_await fetch_film(film)) {
    throw make_missing_film_error(film);
  }
  const std::string digest = snapshot_.find_entry(film)->torrent_digest;
  if (const auto torrent = co_await torrents_.load_torrent(film, digest)) {
    co_return torrent->decode();
  }
  if (auto magnet = co_await torrents_.load_magnet(digest)) {
    co_return *std::move(magnet);
  }
  throw Error(ErrorCode::catalogue_unavailable,
              fmt::format("no intact copy of the torrent of film {} is reachable; add the torrent again", film));
}

Task<> StoredCatalogue::add_film(FilmRecord record, TorrentDescription torrent) {
  const EncodedTorrent encoded = co_await encode_torrent(record.id, torrent);
  OptionalEntry known;
  const auto add_if_missing = [&](const OptionalEntry& current) -> OptionalEntry {
    known = current;
    if (current && current->record) {
      return std::nullopt;
    }
    // A film that only etcd has lost keeps its record, so that its viewers play on.
    const auto known_record = current ? nullptr : find_film(record.id);
    return CatalogueEntry{known_record ? known_record : std::make_shared<FilmRecord>(record), encoded.digest};
  };
  while (!co_await modify_entry(record.id, encoded, add_if_missing) &&
         !co_await merge_torrent(record.id, *known, torrent)) {
  }
}

/// The entry is written even if nothing is new, because that also repairs a torrent that has been lost or damaged.
Task<bool> StoredCatalogue::merge_torrent(FilmId film, CatalogueEntry known, TorrentDescription added) {
  const std::optional<EncodedTorrent> stored = co_await torrents_.load_torrent(film, known.torrent_digest);
  const EncodedTorrent merged = co_await run_blocking(
      loop_, [&] { return EncodedTorrent(film, stored ? merge_torrents(stored->decode(), added) : added); });
  co_return co_await modify_entry(film, merged, [&](const OptionalEntry& current) -> OptionalEntry {
    if (!current || !current->record || current->torrent_digest != known.torrent_digest) {
      return std::nullopt;
    }
    FilmRecord record = *current->record;
    if (record.state == FilmState::failed) {
      record.state = FilmState::indexing;
      record.failure = {};
    }
    return CatalogueEntry{std::make_shared<FilmRecord>(std::move(record)), merged.digest};
  });
}

Task<> StoredCatalogue::modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                                    std::optional<TorrentDescription> torrent) {
  std::optional<EncodedTorrent> encoded;
  if (torrent) {
    encoded = co_await encode_torrent(film, *torrent);
  }
  co_await modify_entry(film, encoded, [&](const OptionalEntry& current) -> OptionalEntry {
    if (!current && find_film(film)) {
      throw Error(ErrorCode::catalogue_unavailable, fmt::format("etcd lacks film {}; restore the catalogue", film));
    }
    if (!current || !current->record) {
      throw make_missing_film_error(film);
    }
    FilmRecord record = *current->record;
    if (!modify(record)) {
      return std::nullopt;
    }
    return CatalogueEntry{std::make_shared<FilmRecord>(std::move(record)),
                          encoded ? encoded->digest : current->torrent_digest};
  });
}

Task<> StoredCatalogue::remove_film(FilmId film) {
  co_await modify_entry(film, std::nullopt, [&](const OptionalEntry& current) {
    const auto record = current ? current->record : find_film(film);
    return record ? OptionalEntry(std::in_place) : std::nullopt;
  });
}

Task<bool> StoredCatalogue::restore_film(FilmId film, std::shared_ptr<const FilmRecord> record,
                                         TorrentDescription torrent) {
  if (const auto known = snapshot_.find_entry(film)) {
    const bool is_export_outdated = known->record && (!record || torrent.metainfo.empty());
    record = known->record;
    if (is_export_outdated && EncodedTorrent(film, torrent).digest != known->torrent_digest) {
      torrent = co_await load_torrent(film);
    }
  }
  const EncodedTorrent encoded = co_await encode_torrent(film, std::move(torrent));
  co_return co_await modify_entry(film, encoded, [&](const OptionalEntry& current) {
    return current ? std::nullopt : OptionalEntry({record, record ? encoded.digest : ""});
  });
}

std::optional<std::string> StoredCatalogue::find_obsolete_torrent(const OptionalEntry& previous,
                                                                  const CatalogueEntry& next) {
  const bool is_obsolete = previous && previous->record && previous->torrent_digest != next.torrent_digest;
  return is_obsolete ? std::optional(previous->torrent_digest) : std::nullopt;
}

Task<EncodedTorrent> StoredCatalogue::encode_torrent(FilmId film, TorrentDescription torrent) {
  check_file_name(film.value);
  co_return co_await run_blocking(loop_, [&] { return EncodedTorrent(film, torrent); });
}

Task<bool> DiskCatalogue::modify_entry(FilmId film, std::optional<EncodedTorrent> torrent, Modification modify) {
  const Subscription lock = co_await mutex_.acquire();
  const OptionalEntry current = snapshot_.find_entry(film);
  OptionalEntry next = modify(current);
  if (!next) {
    co_return false;
  }
  if (torrent && torrent->digest == next->torrent_digest) {
    co_await torrents_.save_torrent(film, *torrent, 0);
  }
  next->is_local = true;
  co_await snapshot_.commit_entry(film, *next);
  if (const auto digest = find_obsolete_torrent(current, *next)) {
    co_await torrents_.remove_file(*digest, 0);
  }
  co_return true;
}

}  // namespace playhead
