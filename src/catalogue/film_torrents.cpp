#include "catalogue/film_torrents.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "media/release/film_files.hpp"
#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_contents.hpp"
#include "swarm/torrent_editing.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<std::vector<FilmId>, NoMessage> offer_method{"catalogue.offer_torrents"};
constexpr Duration offer_timeout = 5s;
constexpr Duration offer_interval = 1s;
constexpr Duration sweep_interval = 1min;
constexpr int films_per_iteration = 100;

/// Returns `added` with the choice of files of a lost torrent, or nullopt if that choice is unknown. The record of a
/// film that release 0.3.0 or an earlier one has indexed does not name its files, but `digest` covers them.
std::optional<TorrentDescription> reconstruct_torrent(const FilmRecord& record, const std::string& digest,
                                                      TorrentDescription added) {
  const TorrentContents contents = inspect_torrent(added);
  if (record.source || record.is_new() || contents.files.size() == 1 ||
      EncodedTorrent(record.id, added).digest == digest) {
    return added;
  }
  if (!contents.source_file) {
    return std::nullopt;
  }
  for (const ReleaseFile& file :
       added.file_index ? ReleaseFiles{*contents.source_file} : list_film_candidates(contents.list_selected_files())) {
    for (const std::optional<int> file_index : {std::optional(file.index), std::optional<int>()}) {
      for (const std::vector<int>& appended : {list_appended_file_indexes(contents.files, file), std::vector<int>()}) {
        added.file_index = file_index;
        added.appended_file_indexes = appended;
        if (EncodedTorrent(record.id, added).digest == digest) {
          return added;
        }
      }
    }
  }
  return std::nullopt;
}

void apply_source_choice(std::optional<TorrentDescription>& torrent, const std::optional<SourceChoice>& source) {
  if (torrent && source) {
    torrent->file_index = source->file_index;
    torrent->appended_file_indexes = source->appended_file_indexes;
  }
}

std::string get_latest_digest(const Addition& addition) {
  const std::vector<std::string> digests = addition.list_current_torrents();
  return digests.empty() ? "none" : digests.front();
}

}  // namespace

std::vector<std::string> list_unmerged_torrents(const FilmEntry& entry) {
  std::vector<std::string> digests;
  if (const Addition* current = entry.find_current_addition()) {
    digests = current->list_current_torrents();
    std::erase(digests, get_latest_digest(*current));
    for (const Addition& other : std::views::values(entry.additions) | std::views::filter(&Addition::is_live)) {
      std::ranges::copy_if(other.list_current_torrents(), std::back_inserter(digests),
                           [&](const std::string& digest) { return !current->torrents.contains(digest); });
    }
  }
  return digests;
}

FilmTorrents::FilmTorrents(const ReplicationContext& context, CatalogueReplica& replica, Duration trash_retention,
                           MergeHandler merge_stored_torrent)
    : loop_(context.loop),
      hosts_(context.hosts),
      has_etcd_(context.etcd != nullptr),
      replica_(replica),
      store_(loop_, context.rpc, hosts_, context.etcd, context.files),
      trash_retention_(trash_retention),
      merge_stored_torrent_(std::move(merge_stored_torrent)),
      replica_subscription_(replica.subscribe(std::bind_front(&FilmTorrents::handle_change, this))) {
  context.rpc.register_method(offer_method, [this](const std::vector<FilmId>& films, const RpcContext&) {
    std::ranges::for_each(films, std::bind_front(&FilmTorrents::request_check, this));
    return NoMessage();
  });
}

void FilmTorrents::start() {
  is_started_ = true;
  loop_.supervise("catalogue.sweep_torrents", [this] { return sweep_periodically(); });
  loop_.supervise("catalogue.check_films", [this] { return check_films(); });
  if (has_etcd_) {
    loop_.supervise("catalogue.offer_torrents", [this] { return offer_torrents(); });
  }
}

Task<std::optional<EncodedTorrent>> FilmTorrents::load_stored_torrent(FilmId film, const Addition& addition) {
  for (const std::string& digest : addition.list_current_torrents()) {
    if (auto torrent = co_await store_.load_torrent(film, digest)) {
      co_return torrent;
    }
    // Without FilmRecord::source, an earlier torrent could name other files.
    if (!find_source_choice(addition)) {
      break;
    }
  }
  co_return std::nullopt;
}

Task<std::optional<TorrentDescription>> FilmTorrents::load_torrent(FilmId film, const Addition& addition) {
  std::optional<TorrentDescription> torrent;
  if (const std::optional<EncodedTorrent> stored = co_await load_stored_torrent(film, addition)) {
    torrent = stored->decode();
  } else {
    torrent = co_await store_.load_magnet(get_latest_digest(addition));
  }
  apply_source_choice(torrent, find_source_choice(addition));
  co_return torrent;
}

Task<MergedTorrent> FilmTorrents::merge_torrent(FilmId film, const Addition& addition, TorrentDescription added) {
  const FilmRecord record = derive_record(film, addition);
  const std::string digest = get_latest_digest(addition);
  std::optional<EncodedTorrent> stored = co_await load_stored_torrent(film, addition);
  std::string read_failure;
  std::optional<TorrentDescription> fallback;
  if (!stored) {
    try {
      stored = co_await store_.read_from_disk(digest);
    } catch (const std::system_error& error) {
      read_failure = error.code().message();
    }
    fallback = co_await store_.load_magnet(digest);
  }
  co_return co_await run_blocking(loop_, [&] {
    std::optional<TorrentDescription> merged;
    if (stored) {
      merged = merge_torrents(stored->decode(), added);
    } else if (fallback) {
      merged = merge_torrents(*fallback, added);
      merged->magnet = merged->metainfo.empty() ? merged->magnet : added.magnet;
    } else {
      merged = reconstruct_torrent(record, digest, added);
    }
    apply_source_choice(merged, record.source);
    if (!read_failure.empty() && (!merged || EncodedTorrent(film, *merged).digest != digest)) {
      throw Error(ErrorCode::catalogue_unavailable,
                  fmt::format("the torrent of film {} cannot be read ({}), so it is not replaced; try again, or delete "
                              "torrents/{} from the data directory",
                              film, read_failure, digest));
    }
    return MergedTorrent{merged, stored ? std::vector{stored->digest} : std::vector<std::string>()};
  });
}

void FilmTorrents::handle_change(const FilmId& film) {
  request_check(film);
  if (store_.get_stored_torrents().contains(film)) {
    sweep_candidates_.insert(film);
    if (is_started_) {
      loop_.spawn(remove_obsolete_torrents(film));
    }
  }
}

void FilmTorrents::request_check(const FilmId& film) {
  handed_over_films_.erase(film);
  unchecked_films_.insert(film);
  check_needed_.notify_all();
}

Task<> FilmTorrents::check_films() {
  co_await store_.list_files();
  for (ExponentialBackoff backoff(1s, 30s);;) {
    while (unchecked_films_.empty()) {
      co_await check_needed_.wait();
    }
    std::set<FilmId> failed_films;
    for (int check_count = 0; const FilmId& film : std::exchange(unchecked_films_, {})) {
      try {
        co_await check_film(film);
      } catch (const std::runtime_error& error) {
        log_debug("film_check_failed", {{"film", film}, {"reason", error.what()}});
        failed_films.insert(film);
      }
      if (++check_count % films_per_iteration == 0) {
        co_await loop_.sleep_for(1ms);
      }
    }
    if (failed_films.empty()) {
      backoff.reset();
    } else if (unchecked_films_.empty()) {
      co_await check_needed_.wait(loop_.now() + backoff.take_delay(loop_));
    }
    unchecked_films_.merge(failed_films);
  }
}

Task<> FilmTorrents::check_film(FilmId film) {
  const auto stored = store_.get_stored_torrents().find(film);
  const bool is_stored = stored != store_.get_stored_torrents().end();
  const bool is_likely_owner = has_etcd_ && hosts_.is_likely_owner(film);
  if (!replica_.find_summary(film) || (!is_stored && !is_likely_owner)) {
    co_return;
  }
  const auto entry = replica_.read_entry(film);
  for (const std::string& digest : list_unmerged_torrents(*entry)) {
    if (is_stored && stored->second.contains(digest)) {
      // That changes the entry, which is then checked again.
      co_return co_await merge_stored_torrent_(film, digest);
    }
  }
  if (is_likely_owner && !co_await load_stored_torrent(film, *entry->find_current_addition())) {
    throw Error(ErrorCode::catalogue_unavailable, "no copy of the torrent is reachable");
  }
}

Task<std::map<HostId, std::vector<FilmId>>> FilmTorrents::collect_offers() {
  std::vector<FilmId> films;
  std::ranges::set_difference(std::views::keys(store_.get_stored_torrents()), handed_over_films_,
                              std::back_inserter(films));
  std::map<HostId, std::vector<FilmId>> films_by_host;
  auto previous_offers = std::exchange(offers_, {});
  for (int count = 0; const FilmId& film : films) {
    std::vector<HostId> hosts = hosts_.rank_storage_hosts(film.value, HostDirectory::likely_owner_count);
    if (std::erase(hosts, hosts_.get_local_host().id) == 0) {
      handed_over_films_.insert(film);
    }
    for (const HostId& host : hosts) {
      if (hosts_.get_hosts().contains(host) && replica_.find_summary(film)) {
        const std::int64_t incarnation = offers_[film][host] = hosts_.get_incarnation(host);
        if (!previous_offers[film].contains(host) || previous_offers[film][host] != incarnation) {
          films_by_host[host].push_back(film);
        }
      }
    }
    if (++count % films_per_iteration == 0) {
      co_await loop_.sleep_for(1ms);
    }
  }
  co_return films_by_host;
}

Task<> FilmTorrents::offer_torrents() {
  co_await store_.list_files();
  for (std::optional<std::int64_t> hosts_version;; co_await loop_.sleep_for(offer_interval)) {
    while (hosts_version == hosts_.get_version()) {
      co_await hosts_changed_.wait();
    }
    hosts_version = hosts_.get_version();
    for (const auto& [host, films] : co_await collect_offers()) {
      // A host of the previous release checks every film by itself.
      const auto info = hosts_.get_hosts().find(host);
      if (info == hosts_.get_hosts().end() || info->second.fleet_version < current_fleet_version ||
          co_await hosts_.try_call(host, offer_method, films, {offer_timeout})) {
        continue;
      }
      hosts_version.reset();
      for (const FilmId& film : films) {
        offers_[film].erase(host);
        handed_over_films_.erase(film);
      }
    }
  }
}

Task<> FilmTorrents::sweep_periodically() {
  co_await store_.list_files();
  // An addition that saved its torrent here just before this process started may have yet to write its entry.
  co_await loop_.sleep_for(has_etcd_ ? sweep_interval : 0s);
  std::ranges::copy(std::views::keys(store_.get_stored_torrents()),
                    std::inserter(sweep_candidates_, sweep_candidates_.end()));
  for (;; co_await loop_.sleep_for(sweep_interval)) {
    for (const FilmId& film : std::set(sweep_candidates_)) {
      co_await remove_obsolete_torrents(film);
      co_await loop_.sleep_for(1ms);
    }
  }
}

Task<> FilmTorrents::remove_obsolete_torrents(FilmId film) {
  const auto entry = replica_.read_entry(film);
  if (!list_unmerged_torrents(*entry).empty()) {
    request_check(film);
  }
  const double expired_until_s = get_unix_time_s() - to_seconds(trash_retention_);
  std::set<std::string> named_digests;
  std::set<std::string> needed_digests;
  bool has_trash = false;
  for (const Addition& addition : std::views::values(entry->additions)) {
    const PinStatus status = addition.get_status();
    // A holder of the film's source has the torrent in its manifest too, so this clock decides no loss of a film.
    const bool is_in_trash =
        status > PinStatus::suspended &&
        status<PinStatus::purged&& static_cast<double>(addition.removed_at) / 1000> expired_until_s + 1;
    has_trash = has_trash || is_in_trash;
    for (const auto& [digest, is_current] : addition.torrents) {
      (is_current.value && (status <= PinStatus::suspended || is_in_trash) ? needed_digests : named_digests)
          .insert(digest);
    }
  }
  // While the film has a torrent, one that its entry does not name may be that of a write in progress.
  const auto is_obsolete = [&](const std::string& digest) {
    return !needed_digests.contains(digest) &&
           (named_digests.contains(digest) || (needed_digests.empty() && !entry->additions.empty()));
  };
  try {
    if (const auto stored = store_.get_stored_torrents().find(film);
        stored != store_.get_stored_torrents().end() && has_etcd_ &&
        std::ranges::any_of(std::views::keys(stored->second), is_obsolete)) {
      // After a crash, the entry on this disk must not name a deleted torrent.
      co_await replica_.get_map().get_copy().save_item(film.value);
    }
    co_await store_.remove_files(film, is_obsolete, entry->get_latest_timestamp());
    if (!has_trash) {
      sweep_candidates_.erase(film);
    }
  } catch (const std::runtime_error& error) {
    log_warning("store_operation_failed", {{"message", error.what()}});
    sweep_candidates_.insert(film);
  }
}

}  // namespace playhead
