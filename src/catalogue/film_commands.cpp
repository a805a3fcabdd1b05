#include <ranges>

#include "catalogue/film_catalogue.hpp"
#include "core/hash.hpp"
#include "core/info_hash.hpp"
#include "store/file_names.hpp"
#include "swarm/torrent_editing.hpp"
#include "swarm/torrent_validation.hpp"

// The members of FilmCatalogue that change entries.
namespace playhead {
namespace {

/// A removal frees no space, so it must leave a reserve for the purge that does.
constexpr std::array reserve_names{"removal-reserve", "purge-reserve"};
constexpr std::size_t reserve_size = 1 << 20;
constexpr Duration removal_save_timeout = 2s;

/// Returns `request` with the metainfo of the film in the trash, if `request` is a magnet link. Its swarm may be dead,
/// and indexing cannot read the trash without the metainfo.
Task<TorrentDescription> add_trash_metainfo(EventLoop& loop, FilmTorrents& torrents, FilmId film,
                                            const FilmEntry& entry, TorrentDescription request) {
  const Addition* const removed = entry.find_restorable_addition();
  const auto has_source = [](const Addition& addition) { return find_source_choice(addition).has_value(); };
  if (!request.metainfo.empty() || removed == nullptr ||
      std::ranges::none_of(std::views::values(entry.additions), has_source)) {
    co_return request;
  }
  try {
    if (const std::optional<EncodedTorrent> stored = co_await torrents.load_stored_torrent(film, *removed)) {
      request = co_await run_blocking(loop, [&] {
        const TorrentDescription torrent = stored->decode();
        validate_stored_metainfo(torrent.metainfo);
        return merge_torrents(request, torrent);
      });
    }
  } catch (const Error& error) {
    log_warning("trash_metainfo_unusable", {{"film", film}, {"reason", error.what()}});
  }
  co_return request;
}

}  // namespace

Task<> FilmCatalogue::replace_torrent(Edit& edit, TorrentDescription torrent,
                                      std::vector<std::string> included_digests) {
  edit.torrent = co_await run_blocking(loop_, [&] { return EncodedTorrent(edit.film, torrent); });
  Addition& addition = *edit.entry.find_current_addition();
  std::erase(included_digests, edit.torrent->digest);
  if (!included_digests.empty() || addition.list_current_torrents() != std::vector{edit.torrent->digest}) {
    set_torrent(addition, edit.torrent->digest, included_digests, edit.command.timestamp);
  }
}

Task<> FilmCatalogue::add_film(FilmRecord record, TorrentDescription torrent) {
  check_file_name(record.id.value);
  co_await edit_entry(record.id, EditKind::other, [&](Edit& edit) { return edit_addition(record, torrent, edit); });
}

Task<bool> FilmCatalogue::is_request_withdrawn(const FilmRecord& episode, Edit& edit) {
  std::set<std::string> info_hashes = episode.info_hashes;
  info_hashes.insert(get_info_hash(episode.id));
  for (const std::string& main_film : info_hashes) {
    const std::int64_t revision = co_await map_.refresh_value(main_film);
    if (main_film != episode.id.value) {
      edit.expected_revisions[catalogue_topic.get_key(main_film)] = revision;
    }
    const auto main_entry = replica_.read_entry(FilmId(main_film));
    if (std::ranges::any_of(std::views::values(main_entry->additions), [&](const Addition& addition) {
          return addition.are_episodes_removed && !addition.is_live() && addition.added_at >= episode.addition_version;
        })) {
      co_return true;
    }
  }
  co_return edit.entry.find_current_addition() ==
      nullptr&& std::ranges::any_of(std::views::values(edit.entry.additions), [&](const Addition& addition) {
        return addition.requests.contains(edit.command.token) || addition.removed_at > episode.addition_version;
      });
}

/// A known film is written even if nothing is new, because that also repairs a torrent that has been lost or damaged.
Task<bool> FilmCatalogue::edit_addition(const FilmRecord& record, const TorrentDescription& torrent, Edit& edit) {
  const bool is_episode_of_earlier_request = record.addition_version != 0;
  if (is_episode_of_earlier_request) {
    // Every indexer of the pack derives this id, so a late one creates an addition that is already removed.
    edit.command.token = fmt::format("{:016x}", compute_checksum(record.id.value, record.addition_version));
    if (co_await is_request_withdrawn(record, edit)) {
      co_return false;
    }
  }
  const std::shared_ptr<const FilmRecord> known = derive_record(record.id, edit.entry);
  if (!known) {
    TorrentDescription completed = co_await add_trash_metainfo(loop_, torrents_, record.id, edit.entry, torrent);
    Addition& addition = apply_addition(edit.entry, record, edit.command);
    addition.added_at = is_episode_of_earlier_request ? record.addition_version : addition.added_at;
    edit.torrent_purpose = TorrentStore::Purpose::new_film;
    co_await replace_torrent(edit, std::move(completed), {});
    co_return true;
  }
  const Addition& addition = *edit.entry.find_current_addition();
  // Indexing the film again would bring back the bytes that were checked against wrong piece layers.
  if (const auto stored = co_await torrents_.load_stored_torrent(record.id, addition)) {
    co_await run_blocking(loop_, [&] { validate_stored_metainfo(stored->decode().metainfo); });
  }
  const auto [merged, included_digests] = co_await torrents_.merge_torrent(record.id, addition, torrent);
  FilmRecord next = *known;
  if (next.has_pending_episodes) {
    next.pending_selections.insert(record.pending_selections.begin(), record.pending_selections.end());
  }
  if (!merged) {
    // The choice of files is lost with the torrent, so nothing that was derived from them may be used.
    next.info = {};
    next.is_file_undecided = record.is_file_undecided;
    next.expected_film_size = record.expected_film_size;
    next.is_source_undecided = true;
    next.keep = std::exchange(next.was_kept, false) ? true : next.keep;
  }
  if (!merged || next.state == FilmState::failed) {
    next.state = FilmState::indexing;
    next.failure = {};
  }
  apply_modification(edit.entry, next, edit.command);
  if (!is_episode_of_earlier_request) {
    apply_addition(edit.entry, record, edit.command);
  }
  co_await replace_torrent(edit, merged.value_or(torrent), included_digests);
  co_return true;
}

// NOLINTBEGIN(cppcoreguidelines-avoid-capturing-lambda-coroutines): edit_entry() owns each editor while it runs.
Task<> FilmCatalogue::modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                                  std::optional<TorrentDescription> torrent) {
  co_await edit_entry(film, EditKind::modification, [&](Edit& edit) -> Task<bool> {
    const std::shared_ptr<const FilmRecord> current = derive_record(film, edit.entry);
    if (!current) {
      throw make_missing_film_error(film);
    }
    FilmRecord next = *current;
    if (!modify(next)) {
      co_return false;
    }
    if (torrent) {
      const Addition& addition = *edit.entry.find_current_addition();
      auto [merged, included_digests] = co_await torrents_.merge_torrent(film, addition, *torrent);
      merged = merged.value_or(*torrent);
      merged->file_index = torrent->file_index;
      merged->appended_file_indexes = torrent->appended_file_indexes;
      co_await replace_torrent(edit, *std::move(merged), included_digests);
    }
    apply_modification(edit.entry, next, edit.command);
    co_return true;
  });
}

Task<> FilmCatalogue::merge_stored_torrent(FilmId film, std::string digest) {
  co_await edit_entry(film, EditKind::other, [&](Edit& edit) -> Task<bool> {
    if (std::ranges::count(list_unmerged_torrents(edit.entry), digest) == 0) {
      co_return false;
    }
    MergedTorrent merged;
    if (const std::optional<EncodedTorrent> stored = co_await torrents_.get_store().load_torrent(film, digest)) {
      merged = co_await torrents_.merge_torrent(film, *edit.entry.find_current_addition(), stored->decode());
    }
    // Without the latest torrent, the two would only change places.
    if (!merged.torrent || merged.included_digests.empty() || merged.included_digests.front() == digest) {
      throw make_lost_torrent_error(film);
    }
    merged.included_digests.push_back(digest);
    co_await replace_torrent(edit, *merged.torrent, merged.included_digests);
    co_return true;
  });
}

Task<> FilmCatalogue::remove_film(FilmId film, RemovalOptions options) {
  const auto editor = [&](Edit& edit) -> Task<bool> {
    if (options.is_upload_cleanup && !is_unfinished_upload(edit.entry.find_current_addition())) {
      co_return false;
    }
    if (const Addition* removed = edit.entry.find_restorable_addition();
        options.expected_removed_at && (edit.entry.find_current_addition() != nullptr ||
                                        (removed != nullptr && removed->removed_at != options.expected_removed_at))) {
      throw Error(ErrorCode::conflict, "the film has been undeleted or added since that removal, so it is not purged");
    }
    const std::string previous = dump_json(edit.entry);
    apply_removal(edit.entry, options.should_purge ? PinStatus::purged : PinStatus::withdrawn, edit.command);
    for (Addition& addition : std::views::values(edit.entry.additions)) {
      addition.are_episodes_removed = addition.are_episodes_removed || options.ends_episodes;
    }
    co_return dump_json(edit.entry) != previous;
  };
  const std::shared_ptr<const FilmSummary> record = find_summary(film);
  co_await edit_with_reserve(film, editor, options.should_purge);
  try {
    // etcd may lose its data, and this host its memory, before any other host has the removal.
    if (context_.etcd != nullptr) {
      co_await start_task(loop_, map_.get_copy().save_item(film.value)).get(loop_.now() + removal_save_timeout);
    }
  } catch (const std::runtime_error& error) {
    // A removal must work while the disk is full.
    log_warning("catalogue_snapshot_failed", {{"reason", error.what()}});
  }
  if (options.ends_episodes || (record && record->is_file_undecided)) {
    // The relay may be on a stalled host.
    co_await map_.refresh_prefix(film.value + "-");
  }
}

Task<> FilmCatalogue::edit_with_reserve(FilmId film, Editor editor, bool is_purge) {
  Subscription lock;
  std::size_t reserve_count = 0;
  if (context_.etcd == nullptr) {
    lock = co_await reserve_mutex_.acquire();
    reserve_count = is_purge ? reserve_names.size() : 1;
  }
  for (std::size_t index = 0;; ++index) {
    try {
      co_await edit_entry(film, EditKind::other, editor);
      co_return;
    } catch (const Error& error) {
      if (index == reserve_count || error.get_code() != ErrorCode::disk_full) {
        throw;
      }
    }
    co_await run_blocking(loop_, [&] { context_.files.remove_file(reserve_names.at(index)); });
  }
}

Task<> FilmCatalogue::restore_reserve() {
  // A write that does not fit takes all free space until it fails.
  const Subscription lock = co_await reserve_mutex_.acquire();
  try {
    co_await run_blocking(loop_, [this] {
      for (const char* name : std::views::reverse(reserve_names)) {
        if (!context_.files.has_file(name)) {
          // A file system cannot compress random bytes.
          context_.files.write_file(name, Bytes(generate_random_bytes(reserve_size)));
        }
      }
    });
  } catch (const std::runtime_error& error) {
    log_debug("removal_reserve_not_written", {{"reason", error.what()}});
  }
}

Task<> FilmCatalogue::purge_released_pins(FilmId film) {
  const auto editor = [](Edit& edit) -> Task<bool> {
    apply_pin_purge(edit.entry);
    co_return !edit.entry.additions.empty();
  };
  return edit_with_reserve(std::move(film), editor, true);
}

Task<> FilmCatalogue::undelete_film(FilmId film, std::optional<TorrentDescription> torrent) {
  co_await edit_entry(film, EditKind::other, [&](Edit& edit) -> Task<bool> {
    if (edit.entry.find_current_addition() != nullptr) {
      co_return false;
    }
    if (edit.entry.find_restorable_addition() == nullptr) {
      throw Error(ErrorCode::not_found, fmt::format("film {} is not in the trash; add its torrent or files", film));
    }
    apply_undeletion(edit.entry, edit.command);
    const Addition& addition = *edit.entry.find_current_addition();
    if (!torrent) {
      torrent = co_await torrents_.load_torrent(film, addition);
    }
    if (!torrent) {
      throw make_lost_torrent_error(film);
    }
    const auto [merged, included_digests] = co_await torrents_.merge_torrent(film, addition, *torrent);
    co_await replace_torrent(edit, merged.value_or(*torrent), included_digests);
    co_return true;
  });
}

// NOLINTEND(cppcoreguidelines-avoid-capturing-lambda-coroutines)

Task<bool> FilmCatalogue::restore_film(FilmId film, const FilmEntry& entry, std::optional<TorrentDescription> torrent) {
  check_file_name(film.value);
  return edit_entry(std::move(film), EditKind::other, [this, entry, torrent = std::move(torrent)](Edit& edit) {
    return edit_restoration(entry, torrent, edit);
  });
}

Task<bool> FilmCatalogue::edit_restoration(const FilmEntry& restored, const std::optional<TorrentDescription>& torrent,
                                           Edit& edit) {
  const std::string previous = dump_json(edit.entry);
  apply_restoration(edit.entry, restored, edit.command);
  if (const Addition* addition = edit.entry.find_current_addition(); addition != nullptr && torrent) {
    const std::optional<EncodedTorrent> stored = co_await torrents_.load_stored_torrent(edit.film, *addition);
    if (!stored || (!torrent->metainfo.empty() && stored->decode().metainfo.empty())) {
      const auto [merged, included_digests] = co_await torrents_.merge_torrent(edit.film, *addition, *torrent);
      const auto exported = derive_record(edit.film, restored);
      if (!merged && !(exported && has_same_source(*exported, derive_record(edit.film, *addition)))) {
        throw make_lost_torrent_error(edit.film);
      }
      co_await replace_torrent(edit, merged.value_or(*torrent), included_digests);
    }
  }
  co_return edit.torrent || dump_json(edit.entry) != previous;
}

}  // namespace playhead
