#include "catalogue/film_catalogue.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"

// The reads, the start, and the frame in which the commands of film_commands.cpp run.
namespace playhead {
namespace {

constexpr Duration lookup_timeout = 1s;
/// Limits what requests for unknown films can cost etcd.
constexpr std::size_t max_lookup_count = 64;
constexpr std::size_t copied_peer_count = 8;

/// Returns the digest of a torrent that the current addition has in `previous` and not in `next`.
std::optional<std::string> find_obsolete_torrent(const FilmEntry& previous, const FilmEntry& next) {
  const auto list_digests = [](const FilmEntry& entry) {
    const Addition* addition = entry.find_current_addition();
    return addition != nullptr ? addition->list_current_torrents() : std::vector<std::string>();
  };
  for (const std::string& digest : list_digests(previous)) {
    if (std::ranges::count(list_digests(next), digest) == 0) {
      return digest;
    }
  }
  return std::nullopt;
}

}  // namespace

FilmCatalogue::FilmCatalogue(const ReplicationContext& context, CatalogueOptions options)
    : context_(context),
      options_(std::move(options)),
      replica_(context,
               {std::bind_front(&FilmCatalogue::choose_fleet_id, this),
                std::bind_front(&FilmCatalogue::save_torrent_again, this)},
               options_.etcd_locations),
      torrents_(context, replica_, options_.trash_retention,
                std::bind_front(&FilmCatalogue::merge_stored_torrent, this)) {}

Task<> FilmCatalogue::start() {
  for (ExponentialBackoff backoff(250ms, 2s);; co_await backoff.wait(loop_)) {
    try {
      co_await replica_.establish_fleet_id();
      break;
    } catch (const Error& error) {
      log_debug("fleet_id_not_read", {{"reason", error.what()}});
    }
  }
  fleet_id_established_.set_value();
  if (context_.etcd != nullptr) {
    if (!options_.fleet_id.empty() && options_.fleet_id != replica_.get_fleet_id()) {
      log_warning("fleet_id_differs", {{"configured", options_.fleet_id}, {"fleet_id", replica_.get_fleet_id()}});
    }
    if (previous_ != nullptr) {
      co_await previous_->follow_etcd();
    }
    co_await map_.follow_etcd();
    co_await copy_from_peers();
  }
  torrents_.start();
}

Task<> FilmCatalogue::copy_from_peers() { return map_.copy_from_peers(copied_peer_count); }

Task<std::string> FilmCatalogue::choose_fleet_id(std::string former_id) {
  std::string fleet_id = options_.fleet_id.empty() ? former_id : options_.fleet_id;
  if (fleet_id.empty() && previous_ != nullptr) {
    fleet_id = co_await previous_->fetch_fleet_id();
  }
  co_return fleet_id.empty() ? encode_hex(generate_random_bytes(8)) : fleet_id;
}

std::vector<FilmId> FilmCatalogue::list_removed_films() const {
  return {replica_.get_removed_films().begin(), replica_.get_removed_films().end()};
}

std::shared_ptr<const FilmEntry> FilmCatalogue::find_entry(const FilmId& film) const {
  return map_.contains(film.value) ? replica_.read_entry(film) : nullptr;
}

Task<> FilmCatalogue::refresh_entry(FilmId film) {
  ++lookup_count_;
  const ScopeExit on_exit([this] { --lookup_count_; });
  if (previous_ != nullptr && context_.hosts.has_previous_release()) {
    co_await previous_->refresh_entry(film);
  }
  const bool is_in_etcd = co_await map_.refresh_value(film.value) != 0;
  // The entry has been ignored if it has another fleet id than this host.
  if (is_in_etcd && !map_.contains(film.value)) {
    co_await replica_.establish_fleet_id();
    co_await map_.refresh_value(film.value);
  }
}

Task<std::shared_ptr<const FilmRecord>> FilmCatalogue::fetch_film(FilmId film) {
  if (find_film(film) || context_.etcd == nullptr) {
    co_return find_film(film);
  }
  try {
    if (lookup_count_ >= max_lookup_count) {
      throw Error(ErrorCode::over_capacity, "too many lookups are in progress");
    }
    co_await start_task(loop_, refresh_entry(film)).get(loop_.now() + lookup_timeout);
    co_return find_film(film);
  } catch (const Error& error) {
    // The replica may come from an old or empty disk, so its lack of an entry proves nothing.
    if (!map_.contains(film.value)) {
      throw Error(ErrorCode::catalogue_unavailable, fmt::format("cannot look up film {:.100}: {}", film, error.what()));
    }
  }
  // The film may have been added again through a host that still reaches etcd.
  if (!peer_lookup_ || peer_lookup_->is_ready()) {
    peer_lookup_started_at_ = loop_.now();
    peer_lookup_ = start_task(loop_, copy_from_peers());
  }
  const TimePoint started_at = peer_lookup_started_at_;
  try {
    co_await peer_lookup_->get(loop_.now() + lookup_timeout);
  } catch (const Error& error) {
    // The entries of the peers that have answered are in the replica.
    log_debug("peer_lookup_incomplete", {{"reason", error.what()}});
  }
  if (!find_film(film) && context_.hosts.get_hosts().size() > 1 && map_.get_peer_confirmation_time() < started_at) {
    throw Error(ErrorCode::catalogue_unavailable,
                fmt::format("cannot look up film {:.100}: neither etcd nor another host answers", film));
  }
  co_return find_film(film);
}

Task<TorrentDescription> FilmCatalogue::load_torrent(FilmId film) {
  while (find_summary(film) || co_await fetch_film(film)) {
    const std::shared_ptr<const FilmSummary> summary = find_summary(film);
    const auto entry = replica_.read_entry(film);
    std::optional<TorrentDescription> torrent = co_await torrents_.load_torrent(film, *entry->find_current_addition());
    // The caller pairs the result with the film's current record.
    if (summary != find_summary(film)) {
      continue;
    }
    if (!torrent) {
      throw make_lost_torrent_error(film);
    }
    co_return *std::move(torrent);
  }
  throw make_missing_film_error(film);
}

bool FilmCatalogue::is_magnet_fallback(const FilmId& film, const TorrentDescription& torrent) const {
  const auto entry = replica_.read_entry(film);
  const Addition* addition = entry->find_current_addition();
  return addition != nullptr && torrent.metainfo.empty() &&
         std::ranges::count(addition->list_current_torrents(), EncodedTorrent(film, torrent).digest) == 0;
}

void FilmCatalogue::merge_entry(const FilmId& film, const FilmEntry& entry) {
  if (entry.additions.empty()) {
    return;
  }
  if (entry.fleet_id == replica_.get_fleet_id()) {
    map_.merge_value(film.value, dump_json(entry));
  } else {
    loop_.spawn(merge_foreign_entry(film, entry));
  }
}

Task<> FilmCatalogue::merge_foreign_entry(FilmId film, FilmEntry entry) {
  // Until then, the id on this disk may be the outdated one.
  co_await fleet_id_established_.get();
  map_.merge_value(film.value, dump_json(import_entry(std::move(entry), replica_.get_fleet_id())));
}

Task<> FilmCatalogue::save_torrent_again(FilmId film) {
  const auto entry = replica_.read_entry(film);
  if (const Addition* addition = entry->find_current_addition()) {
    if (const std::optional<EncodedTorrent> torrent = co_await torrents_.load_stored_torrent(film, *addition)) {
      co_await torrents_.get_store().save_torrent(film, *torrent, entry->get_latest_timestamp(),
                                                  TorrentStore::Purpose::write_back);
    }
  }
}

Task<std::optional<FilmCatalogue::Edit>> FilmCatalogue::prepare_edit(FilmId film, Editor editor) {
  Edit edit{film, *replica_.read_entry(film), replica_.make_command_id()};
  const Timestamp read_timestamp = edit.entry.get_latest_timestamp();
  if (!co_await editor(edit)) {
    co_return std::nullopt;
  }
  // A concurrent write that deletes this torrent from etcd also changes the entry's revision, so the edit is repeated.
  if (edit.torrent) {
    co_await torrents_.get_store().save_torrent(film, *edit.torrent, read_timestamp, edit.torrent_purpose);
  }
  co_return edit;
}

// NOLINTBEGIN(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns each planner while it runs.
Task<bool> FilmCatalogue::edit_entry(FilmId film, EditKind kind, Editor editor) {
  if (previous_ != nullptr && context_.hosts.has_previous_release()) {
    if (kind != EditKind::modification) {
      throw Error(ErrorCode::catalogue_unavailable,
                  "films cannot be added, removed or restored while a host of the previous release is registered; "
                  "repeat the command after the upgrade");
    }
    if (co_await previous_->refresh_entry(film)) {
      co_return co_await previous_->modify_entry(film, [&]() -> Task<std::optional<FilmEntry>> {
        std::optional<Edit> edit = co_await prepare_edit(film, editor);
        co_return edit ? std::optional(std::move(edit->entry)) : std::nullopt;
      });
    }
  }
  co_return co_await map_.modify_value(film.value, [&]() -> Task<std::optional<ReplicatedMap::Change>> {
    const auto previous = replica_.read_entry(film);
    const std::optional<Edit> edit = co_await prepare_edit(film, editor);
    if (!edit) {
      // The command's effect may be only in this host's replica.
      co_return kind != EditKind::modification ? map_.plan_publication(film.value) : std::nullopt;
    }
    ReplicatedMap::Change change{.value = dump_json(edit->entry), .expected_revisions = edit->expected_revisions};
    if (const std::optional<std::string> digest = find_obsolete_torrent(*previous, edit->entry)) {
      change.deleted_range = TorrentStore::get_etcd_range(*digest);
    }
    co_return change;
  });
}
// NOLINTEND(cppcoreguidelines-avoid-capturing-lambda-coroutines)

}  // namespace playhead
