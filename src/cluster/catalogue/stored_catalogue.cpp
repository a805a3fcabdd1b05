#include "cluster/catalogue/stored_catalogue.hpp"

#include "store/file_names.hpp"

namespace playhead {

Task<TorrentDescription> StoredCatalogue::load_torrent(FilmId film) {
  if (!co_await fetch_film(film)) {
    throw make_missing_film_error(film);
  }
  co_return (co_await torrents_.load_torrent(film, snapshot_.find_entry(film)->torrent_digest)).decode();
}

Task<> StoredCatalogue::add_film(FilmRecord record, TorrentDescription torrent) {
  const EncodedTorrent encoded = co_await encode_torrent(record.id, std::move(torrent));
  const bool is_added = co_await modify_entry(record.id, encoded, [&](const OptionalEntry& current) -> OptionalEntry {
    if (current && current->record) {
      return std::nullopt;
    }
    // A film that only etcd has lost keeps its record, so that its viewers play on.
    const auto known_record = current ? nullptr : find_film(record.id);
    return CatalogueEntry{known_record ? known_record : std::make_shared<FilmRecord>(record), encoded.digest};
  });
  // Adding a film again repairs its torrent.
  if (!is_added && snapshot_.find_entry(record.id)->torrent_digest == encoded.digest) {
    co_await torrents_.save_torrent(encoded);
  }
}

Task<> StoredCatalogue::update_film(FilmRecord record, std::optional<TorrentDescription> torrent) {
  std::optional<EncodedTorrent> encoded;
  if (torrent) {
    encoded = co_await encode_torrent(record.id, *torrent);
  }
  co_await modify_entry(record.id, encoded, [&](const OptionalEntry& current) {
    if (!current && find_film(record.id)) {
      throw Error(ErrorCode::catalogue_unavailable,
                  fmt::format("etcd lacks film {}; restore the catalogue", record.id));
    }
    if (!current || !current->record) {
      throw make_missing_film_error(record.id);
    }
    return CatalogueEntry{std::make_shared<FilmRecord>(record), encoded ? encoded->digest : current->torrent_digest};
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
    co_await torrents_.save_torrent(*torrent);
  }
  next->is_local = true;
  co_await snapshot_.commit_entry(film, *next);
  if (const auto digest = find_obsolete_torrent(current, *next)) {
    co_await torrents_.remove_file(*digest);
  }
  co_return true;
}

}  // namespace playhead
