#include "catalogue/stored_catalogue.hpp"

#include "core/info_hash.hpp"
#include "store/file_names.hpp"
#include "swarm/torrent_editing.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

Error make_lost_torrent_error(const FilmId& film) {
  return {ErrorCode::catalogue_unavailable,
          fmt::format("no intact copy of the torrent of film {} is reachable; add the torrent again", film)};
}

}  // namespace

Task<TorrentDescription> StoredCatalogue::load_torrent(FilmId film) {
  while (co_await fetch_film(film)) {
    const std::string digest = snapshot_.find_entry(film)->torrent_digest;
    std::optional<TorrentDescription> torrent = co_await find_torrent(film, digest);
    // The caller pairs the result with the film's current record.
    if (digest != snapshot_.find_entry(film)->torrent_digest) {
      continue;
    }
    if (!torrent) {
      throw make_lost_torrent_error(film);
    }
    co_return *std::move(torrent);
  }
  throw make_missing_film_error(film);
}

bool StoredCatalogue::is_magnet_fallback(const FilmId& film, const TorrentDescription& torrent) const {
  const OptionalEntry entry = snapshot_.find_entry(film);
  return entry && torrent.metainfo.empty() && EncodedTorrent(film, torrent).digest != entry->torrent_digest;
}

Task<std::optional<TorrentDescription>> StoredCatalogue::find_torrent(FilmId film, std::string digest) {
  if (const auto torrent = co_await torrents_.load_torrent(film, digest)) {
    co_return torrent->decode();
  }
  co_return co_await torrents_.load_magnet(digest);
}

Task<std::optional<TorrentDescription>> StoredCatalogue::merge_torrent(CatalogueEntry entry, TorrentDescription added) {
  const FilmId& film = entry.record->id;
  std::optional<EncodedTorrent> stored = co_await torrents_.load_torrent(film, entry.torrent_digest);
  std::string read_failure;
  try {
    if (!stored) {
      stored = co_await torrents_.read_from_disk(entry.torrent_digest);
    }
  } catch (const std::system_error& error) {
    read_failure = error.code().message();
  }
  if (stored) {
    co_return co_await run_blocking(loop_, [&] { return merge_torrents(stored->decode(), added); });
  }
  const std::optional<TorrentDescription> fallback = co_await torrents_.load_magnet(entry.torrent_digest);
  const std::optional<TorrentDescription> result = co_await run_blocking(loop_, [&] {
    if (!fallback) {
      return reconstruct_torrent(entry, added);
    }
    TorrentDescription merged = merge_torrents(*fallback, added);
    merged.magnet = merged.metainfo.empty() ? merged.magnet : added.magnet;
    return std::optional(merged);
  });
  const auto is_stored_torrent = [&] { return result && EncodedTorrent(film, *result).digest == entry.torrent_digest; };
  if (!read_failure.empty() && !co_await run_blocking(loop_, is_stored_torrent)) {
    throw Error(ErrorCode::catalogue_unavailable,
                fmt::format("the torrent of film {} cannot be read ({}), so it is not replaced; try again, or delete "
                            "torrents/{} from the data directory",
                            film, read_failure, entry.torrent_digest));
  }
  co_return result;
}

Task<StoredCatalogue::Replacement> StoredCatalogue::make_replacement(FilmWithTorrent film) {
  check_file_name(film.record.id.value);
  const EncodedTorrent encoded =
      co_await run_blocking(loop_, [&] { return EncodedTorrent(film.record.id, film.torrent); });
  co_return Replacement{{std::make_shared<FilmRecord>(film.record), encoded.digest, snapshot_.make_version()}, encoded};
}

Task<> StoredCatalogue::add_film(FilmRecord record, TorrentDescription torrent) {
  const FilmWithTorrent added{std::move(record), std::move(torrent)};
  co_await modify_entry(added.record.id, std::bind_front(&StoredCatalogue::plan_addition, this, added));
}

/// A known film is written even if nothing is new, because that also repairs a torrent that has been lost or damaged.
StoredCatalogue::Plan StoredCatalogue::plan_addition(FilmWithTorrent added, OptionalEntry current) {
  std::map<FilmId, std::int64_t> expected_revisions;
  if (added.record.addition_version != 0) {
    std::set<std::string> info_hashes = added.record.info_hashes;
    info_hashes.insert(get_info_hash(added.record.id));
    for (const std::string& info_hash : info_hashes) {
      const FilmId main_film(info_hash);
      const std::int64_t revision = co_await fetch_revision(main_film);
      const EntryVersion version = snapshot_.find_entry(main_film).value_or(CatalogueEntry()).pack_removal_version;
      if (version != 0 && added.record.addition_version < version) {
        co_return std::nullopt;
      }
      expected_revisions[main_film] = revision;
    }
  }
  // A film that only etcd has lost keeps its record and its choice of files, so that its viewers play on.
  const OptionalEntry known = current ? current : snapshot_.find_entry(added.record.id);
  if (!known || !known->record) {
    FilmRecord& record = added.record;
    record.removal_version = known ? std::max(known->version, 1L) : 0;
    if (record.addition_version == 0) {
      record.addition_version = snapshot_.make_version();
    } else if (known && record.addition_version < record.removal_version) {
      co_return std::nullopt;
    }
    Replacement replacement = co_await make_replacement(std::move(added));
    replacement.is_new_film = true;
    replacement.expected_revisions = std::move(expected_revisions);
    co_return replacement;
  }
  // Indexing the film again would bring back the bytes that were checked against wrong piece layers.
  if (const auto stored = co_await torrents_.load_torrent(added.record.id, known->torrent_digest)) {
    co_await run_blocking(loop_, [&] { validate_stored_metainfo(stored->decode().metainfo); });
  }
  const std::optional<TorrentDescription> merged = co_await merge_torrent(*known, added.torrent);
  FilmWithTorrent film{*known->record, merged.value_or(added.torrent)};
  FilmRecord& record = film.record;
  if (record.has_pending_episodes) {
    record.pending_selections.merge(added.record.pending_selections);
  }
  if (!merged) {
    // The record of an earlier release does not name its files, so nothing that was derived from them may be used.
    record.info = {};
    record.is_file_undecided = added.record.is_file_undecided;
    record.expected_film_size = added.record.expected_film_size;
    record.is_source_undecided = true;
    record.keep = std::exchange(record.was_kept, false) ? true : record.keep;
    record.addition_version = snapshot_.make_version();
    record.removal_version = std::max(record.removal_version, 1L);
  }
  if (!merged || record.state == FilmState::failed) {
    record.state = FilmState::indexing;
    record.failure = {};
  }
  Replacement replacement = co_await make_replacement(std::move(film));
  replacement.is_addition = added.record.addition_version == 0;
  co_return replacement;
}

Task<> StoredCatalogue::modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                                    std::optional<TorrentDescription> torrent) {
  co_await modify_entry(film, std::bind_front(&StoredCatalogue::plan_modification, this, film, modify, torrent));
}

StoredCatalogue::Plan StoredCatalogue::plan_modification(FilmId film, std::function<bool(FilmRecord&)> modify,
                                                         std::optional<TorrentDescription> torrent,
                                                         OptionalEntry current) {
  // A snapshot of etcd lacks the later films. An entry without a version could undo a removal that this host has
  // missed.
  std::optional<EncodedTorrent> missing_torrent;
  if (const OptionalEntry known = snapshot_.find_entry(film); !current && known && known->record) {
    if (known->has_clock_version() && !known->is_local) {
      missing_torrent = co_await torrents_.load_torrent(film, known->torrent_digest);
    }
    if (!missing_torrent) {
      throw Error(ErrorCode::catalogue_unavailable, fmt::format("etcd lacks film {}; restore the catalogue", film));
    }
    current = known;
  }
  if (!current || !current->record) {
    throw make_missing_film_error(film);
  }
  FilmWithTorrent next{*current->record};
  if (!modify(next.record)) {
    co_return std::nullopt;
  }
  if (!torrent) {
    co_return Replacement{
        {std::make_shared<FilmRecord>(next.record), current->torrent_digest, snapshot_.make_version()},
        missing_torrent};
  }
  next.torrent = (co_await merge_torrent(*current, *torrent)).value_or(*torrent);
  next.torrent.file_index = torrent->file_index;
  next.torrent.appended_file_indexes = torrent->appended_file_indexes;
  co_return co_await make_replacement(std::move(next));
}

Task<> StoredCatalogue::remove_film(FilmId film) {
  co_await modify_entry(film, std::bind_front(&StoredCatalogue::plan_removal, this, film));
}

StoredCatalogue::Plan StoredCatalogue::plan_removal(FilmId film, OptionalEntry current) {
  if (!(current ? current->record : find_film(film))) {
    co_return std::nullopt;
  }
  co_return Replacement{
      {.version = snapshot_.make_version(), .origin_checksum = snapshot_.find_entry(film)->origin_checksum}};
}

Task<> StoredCatalogue::remove_with_pending_episodes(FilmId main_film) {
  co_await modify_entry(main_film, std::bind_front(&StoredCatalogue::plan_pack_removal, this, main_film));
}

StoredCatalogue::Plan StoredCatalogue::plan_pack_removal(FilmId main_film, OptionalEntry current) {
  std::optional<Replacement> removal = co_await plan_removal(main_film, current);
  if (!removal && current) {
    // The film is removed already. A later version would also cover an addition that only stopped hosts have.
    removal = Replacement{{.version = current->has_clock_version() ? current->version : snapshot_.make_version(),
                           .origin_checksum = current->origin_checksum,
                           .is_restored = current->is_restored}};
  }
  if (removal) {
    removal->entry.pack_removal_version = removal->entry.version;
  }
  co_return removal;
}

EntryVersion StoredCatalogue::get_entry_version(const FilmId& film) const {
  const CatalogueEntry entry = snapshot_.find_entry(film).value_or(CatalogueEntry());
  return entry.is_version_derived && entry.record ? entry.accepted_revision : entry.version;
}

EntryVersion StoredCatalogue::estimate_addition_version(const FilmId& film) const {
  const OptionalEntry entry = snapshot_.find_entry(film);
  // The revision of that release's last write is that of its request, unless another command has made the write.
  if (!entry || !entry->record || entry->record->has_custom_title || entry->record->keep ||
      entry->record->preparation) {
    return oldest_version;
  }
  const EntryVersion revision =
      entry->is_version_derived ? entry->accepted_revision : entry->get_change_versions().source;
  return revision > 0 && revision < minimum_clock_version ? revision : oldest_version;
}

Task<bool> StoredCatalogue::restore_film(FilmId film, std::shared_ptr<const FilmRecord> record,
                                         TorrentDescription torrent, EntryVersion version, EntryOrigin origin) {
  check_file_name(film.value);
  const CatalogueEntry exported{.record = std::move(record),
                                .version = version == 0 ? oldest_version : version,
                                .origin_checksum = origin.checksum,
                                .observed_versions = std::move(origin.observed_versions)};
  return modify_entry(film, std::bind_front(&StoredCatalogue::plan_restore, this, film, exported, std::move(torrent)));
}

StoredCatalogue::Plan StoredCatalogue::plan_restore(FilmId film, CatalogueEntry exported, TorrentDescription torrent,
                                                    OptionalEntry current) {
  if (current && (!current->record || !exported.record)) {
    co_return std::nullopt;
  }
  if (current) {
    const std::optional<EncodedTorrent> stored = co_await torrents_.load_torrent(film, current->torrent_digest);
    if (stored && (torrent.metainfo.empty() || !stored->decode().metainfo.empty())) {
      co_return std::nullopt;
    }
  }
  const OptionalEntry known = current ? current : snapshot_.find_entry(film);
  // The film's entry is lost, and its source suggests that it has been added since the export.
  if (!known && !exported.record && has_source_ && co_await has_source_(film)) {
    log_warning("removal_not_restored", {{"film", film}, {"reason", "this host has the film's source"}});
    co_return std::nullopt;
  }
  // This host may have missed changes that the export has.
  const bool prefers_export =
      !known ||
      (!current && exported.version >= minimum_clock_version && !known->is_local && known->version < exported.version &&
       !is_unobserved_by_removal(*known, exported) && !precedes_foreign_replacement(*known, exported));
  const CatalogueEntry& entry = prefers_export ? exported : *known;
  if (!entry.record) {
    // A removal that this host made while it ran alone must not delete a film that stopped hosts have.
    co_return Replacement{{.version = entry.is_local ? oldest_version : entry.version,
                           .origin_checksum = entry.origin_checksum,
                           .observed_versions = entry.observed_versions,
                           .is_restored = true}};
  }
  FilmWithTorrent restored{*entry.record, torrent};
  if (!exported.record) {
    restored.torrent = co_await load_torrent(film);
  } else if (!prefers_export) {
    const std::optional<TorrentDescription> merged = co_await merge_torrent(entry, torrent);
    if (!merged && (exported.record->state != FilmState::ready || !has_same_source(exported, entry))) {
      throw make_lost_torrent_error(film);
    }
    restored.torrent = merged.value_or(torrent);
  }
  Replacement replacement = co_await make_replacement(std::move(restored));
  if (!current) {
    // A host that has a later entry must still recognize it as such.
    replacement.entry.version = entry.version;
    replacement.entry.change_versions = entry.get_change_versions();
    replacement.entry.origin_checksum = entry.origin_checksum;
    replacement.entry.observed_versions = entry.observed_versions;
    replacement.entry.is_addition_assumed = entry.is_addition_assumed;
  }
  co_return replacement;
}

StoredCatalogue::Plan StoredCatalogue::plan_merge(CatalogueEntry superseded, TorrentDescription torrent,
                                                  OptionalEntry current) {
  const FilmId& id = superseded.record->id;
  if (!current) {
    throw make_missing_film_error(id);
  }
  if (is_removed_since(superseded, *current)) {
    co_return std::nullopt;
  }
  const std::optional<TorrentDescription> stored = co_await find_torrent(id, current->torrent_digest);
  FilmWithTorrent film{*current->record};
  const bool is_adopted = co_await run_blocking(loop_, [&] {
    const std::optional<TorrentDescription> known = stored ? stored : reconstruct_torrent(*current, torrent);
    if (!known && (superseded.record->state != FilmState::ready || !has_same_source(superseded, *current))) {
      throw make_lost_torrent_error(id);
    }
    film.torrent = known.value_or(torrent);
    const bool has_adopted = adopt_indexed_film(film, {*superseded.record, torrent});
    film.torrent = merge_torrents(film.torrent, torrent);
    return has_adopted;
  });
  if (is_adopted) {
    film.record.addition_version = snapshot_.make_version();
  }
  const Replacement replacement = co_await make_replacement(std::move(film));
  if (stored && !is_adopted && replacement.entry.torrent_digest == current->torrent_digest) {
    co_return std::nullopt;
  }
  co_return replacement;
}

std::optional<std::string> StoredCatalogue::find_obsolete_torrent(const OptionalEntry& previous,
                                                                  const CatalogueEntry& next) {
  const bool is_obsolete = previous && previous->record && previous->torrent_digest != next.torrent_digest;
  return is_obsolete ? std::optional(previous->torrent_digest) : std::nullopt;
}

Task<> StoredCatalogue::remove_leftover_torrents(std::function<bool(const CatalogueEntry&)> is_final) {
  std::set<std::string> digests;
  for (const auto& [film, record] : get_films()) {
    digests.insert(snapshot_.find_entry(film)->torrent_digest);
  }
  const auto find_removal_revision = [&](const FilmId& film) {
    const OptionalEntry entry = snapshot_.find_entry(film);
    return entry && !entry->record && is_final(*entry) ? std::optional(entry->accepted_revision) : std::nullopt;
  };
  co_await torrents_.remove_leftover_files(std::move(digests), find_removal_revision);
}

Task<> DiskCatalogue::purge_removed_torrents() {
  const Subscription lock = co_await mutex_.acquire();
  // A fleet may have added a film again whose removal this host has only replicated.
  co_await remove_leftover_torrents(&CatalogueEntry::is_local);
}

Task<bool> DiskCatalogue::modify_entry(FilmId film, Planner plan) {
  const Subscription lock = co_await mutex_.acquire();
  const OptionalEntry current = snapshot_.find_entry(film);
  std::optional<Replacement> next = co_await plan(current);
  if (!next) {
    co_return false;
  }
  if (next->torrent) {
    co_await torrents_.save_torrent(film, *next->torrent, 0);
  }
  next->entry.is_local = true;
  if (current) {
    record_observation(next->entry, *current);
  }
  if (next->entry.record && !next->entry.change_versions) {
    next->entry.origin_checksum = inherit_origin(current, *next->entry.record);
  }
  co_await snapshot_.commit_entry(film, next->entry);
  if (const auto digest = find_obsolete_torrent(current, next->entry)) {
    co_await torrents_.remove_file(*digest, 0);
  }
  co_return true;
}

}  // namespace playhead
