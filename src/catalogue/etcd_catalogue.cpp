#include "catalogue/etcd_catalogue.hpp"

#include <ranges>

#include "catalogue/entry_merge.hpp"
#include "catalogue/fleet_change_marker.hpp"
#include "core/exponential_backoff.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration lookup_timeout = 1s;
constexpr Duration catch_up_timeout = 3s;
constexpr Duration confirmation_lifetime = film_topic.poll_duration + 5s;
/// Limits what requests for unknown films can cost etcd.
constexpr std::size_t max_refresh_count = 64;
constexpr std::size_t episode_page_size = 50;
constexpr Duration purge_delay = 1min;
constexpr Duration initial_retry_delay = 1s;
constexpr Duration maximum_retry_delay = 30s;
constexpr std::int64_t checks_per_iteration = 100;
/// A check of all films ranks the whole fleet for each, so it runs less often in a large fleet.
constexpr Duration check_interval_per_host = 5ms;

std::vector<FilmId> list_fleet_entries(const CatalogueSnapshot& snapshot) {
  return snapshot.list_entries(std::not_fn(&CatalogueEntry::is_local));
}

/// Returns whether `known` came from an etcd, in which its film was added again after `removal`.
bool is_later_fleet_addition(const CatalogueEntry& known, const CatalogueEntry& removal) {
  return known.record && !removal.record && known.accepted_revision != 0 &&
         known.origin_checksum == removal.origin_checksum && known.record->removal_version >= removal.version;
}

/// Returns whether `known` descends from a separate addition of the film, or from a copy of `received` in another etcd.
/// That is false if `received` is an earlier state of `known`, such as a snapshot or a stale host has.
bool has_separate_history(const CatalogueEntry& known, const CatalogueEntry& received) {
  if (known.origin_checksum == received.origin_checksum) {
    return known.key_restore_version > received.key_restore_version;
  }
  // An earlier release's write changes the origin within one history.
  return has_addition_origin(known) && has_addition_origin(received) &&
         !known.observed_versions.contains(std::to_string(received.origin_checksum));
}

}  // namespace

EtcdCatalogue::EtcdCatalogue(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, CatalogueSnapshot& snapshot,
                             TorrentStore& torrents, StateFiles files, bool has_hosts_file,
                             std::function<bool()> is_registered)
    : StoredCatalogue(loop, snapshot, torrents),
      etcd_(etcd),
      hosts_(hosts),
      files_(std::move(files)),
      is_fleet_change_pending_(
          update_fleet_change_marker(files_, !has_hosts_file && !list_fleet_entries(snapshot).empty())),
      initial_epoch_(snapshot.get_cursor().epoch),
      relay_(loop, rpc, etcd, film_topic),
      follower_(loop, rpc, hosts, film_topic, std::bind_front(&EtcdCatalogue::apply_batch, this)),
      peers_(
          loop, rpc, hosts, snapshot, std::bind_front(&EtcdCatalogue::accept_peer_entry, this),
          [this, is_registered = std::move(is_registered)] { return !is_fleet_change_pending_ || !is_registered(); }),
      check_needed_(loop),
      hosts_subscription_(hosts.subscribe([this] { check_needed_.notify_all(); })) {}

Task<> EtcdCatalogue::start() {
  co_await follower_.start(snapshot_.get_cursor());
  if (std::exchange(is_fleet_change_pending_, false)) {
    loop_.spawn(save_fleet_change());
  }
  // The fleet's film replaces a local one also if etcd has lost it, so it must arrive before that is published.
  if (!snapshot_.list_entries([](const CatalogueEntry& entry) { return entry.is_local && entry.record; }).empty()) {
    co_await peers_.copy_entries();
  }
  for (const FilmId& film : snapshot_.list_entries(&CatalogueEntry::needs_write_back)) {
    request_check(film);
  }
  loop_.supervise("catalogue.check_films", [this] { return check_films(); });
}

void EtcdCatalogue::start_following_peers(std::function<bool()> is_etcd_reachable) {
  loop_.supervise("catalogue.follow_peers", [this, is_etcd_reachable = std::move(is_etcd_reachable)] {
    return peers_.follow_peers([this, is_etcd_reachable] { return is_etcd_reachable() && is_following_etcd(); });
  });
}

Task<> EtcdCatalogue::purge_removed_torrents() {
  // An addition that saved its torrent here just before this process started may have yet to write its entry.
  co_await loop_.sleep_for(purge_delay);
  co_await remove_leftover_torrents(
      [this](const CatalogueEntry& entry) { return !entry.is_local && is_following_etcd(); });
}

bool EtcdCatalogue::is_following_etcd() const { return confirmed_at_ > loop_.now() - confirmation_lifetime; }

Task<std::shared_ptr<const FilmRecord>> EtcdCatalogue::fetch_film(FilmId film) {
  if (find_film(film)) {
    co_return find_film(film);
  }
  try {
    if (refresh_count_ >= max_refresh_count) {
      throw Error(ErrorCode::over_capacity, "too many lookups are in progress");
    }
    co_await start_task(loop_, refresh_entry(film)).get(loop_.now() + lookup_timeout);
    co_return find_film(film);
  } catch (const Error& error) {
    // The snapshot may come from an old or empty disk, so its lack of an entry proves nothing.
    if (!snapshot_.find_entry(film)) {
      throw Error(ErrorCode::catalogue_unavailable, fmt::format("cannot look up film {:.100}: {}", film, error.what()));
    }
  }
  // The film may have been added again through a host that still reaches etcd.
  if (!peer_lookup_ || peer_lookup_->is_ready()) {
    peer_lookup_started_at_ = loop_.now();
    peer_lookup_ = start_task(loop_, peers_.copy_entries());
  }
  try {
    co_await peer_lookup_->get(loop_.now() + lookup_timeout);
  } catch (const Error& error) {
    // The entries of the peers that have answered are in the snapshot.
    log_debug("peer_lookup_incomplete", {{"reason", error.what()}});
  }
  if (!find_film(film) && hosts_.get_hosts().size() > 1 && peers_.get_last_answer_time() < peer_lookup_started_at_) {
    throw Error(ErrorCode::catalogue_unavailable,
                fmt::format("cannot look up film {:.100}: neither etcd nor another host answers", film));
  }
  co_return find_film(film);
}

Task<> EtcdCatalogue::remove_film(FilmId film) {
  const std::shared_ptr<const FilmRecord> record = find_film(film);
  co_await StoredCatalogue::remove_film(film);
  if (record && record->is_file_undecided) {
    const TimePoint deadline = loop_.now() + catch_up_timeout;
    while (snapshot_.get_cursor().revision < snapshot_.find_entry(film)->revision &&
           co_await batch_applied_.wait(deadline)) {
    }
  }
}

Task<> EtcdCatalogue::remove_with_pending_episodes(FilmId main_film) {
  co_await StoredCatalogue::remove_with_pending_episodes(main_film);
  // The relay may be on a stalled host.
  Etcd::KeyRange range = Etcd::KeyRange::from_prefix(film_topic.get_key(main_film.value + "-"));
  while (true) {
    const Etcd::Page page = co_await etcd_.read_range(range, episode_page_size);
    std::ranges::for_each(page.entries, std::bind_front(&EtcdCatalogue::apply_entry, this));
    if (page.entries.size() < episode_page_size) {
      co_return;
    }
    range.begin = page.entries.back().key + '\0';
  }
}

void EtcdCatalogue::record_restore(Replacement& next, const OptionalEntry& durable, bool has_known_entry) {
  if (next.entry.record) {
    next.entry.is_restored = !next.is_new_film && (!durable || durable->is_restored ||
                                                   durable->origin_checksum != next.entry.origin_checksum);
  }
  if (durable) {
    next.entry.key_restore_version = durable->key_restore_version;
  } else if (has_known_entry || !next.is_new_film) {
    next.entry.key_restore_version = snapshot_.make_version();
  }
}

Task<bool> EtcdCatalogue::modify_entry(FilmId film, Planner plan) {
  while (true) {
    const EtcdEntry stored = co_await refresh_entry(film);
    // The snapshot now has etcd's entry or a later one. If that came from etcd too, the write below fails.
    const OptionalEntry durable = parse_catalogue_entry(stored, std::nullopt);
    const OptionalEntry known = snapshot_.find_entry(film);
    std::optional<Replacement> next = co_await plan(durable ? known : std::nullopt);
    if (!next) {
      co_return false;
    }
    if (known && known->is_version_derived && next->entry.record && next->entry.version == known->version &&
        known->version >= minimum_clock_version) {
      // The earlier release's write may follow others that this host has missed, whose versions are higher.
      next->entry.version = snapshot_.make_version();
      next->entry.change_versions.reset();
    }
    record_changes(known, next->entry, next->is_addition);
    if (known) {
      record_observation(next->entry, *known);
    }
    record_restore(*next, durable, known.has_value());
    // A concurrent removal that deletes these chunks also changes the entry's revision, so the write below fails.
    if (next->torrent) {
      co_await torrents_.save_torrent(film, *next->torrent, stored.revision, next->is_new_film);
    }
    Etcd::Write write{
        .key = stored.key, .value = dump_json(encode_shared_entry(next->entry)), .expected_revision = stored.revision};
    if (const auto digest = find_obsolete_torrent(durable, next->entry)) {
      write.deleted_range = TorrentStore::get_etcd_range(*digest);
    }
    for (const auto& [other_film, revision] : next->expected_revisions) {
      write.other_expected_revisions[film_topic.get_key(other_film.value)] = revision;
    }
    if (const auto revision = co_await etcd_.write_key(write)) {
      apply_entry({write.key, write.value, *revision});
      co_return true;
    }
  }
}

Task<EtcdEntry> EtcdCatalogue::refresh_entry(FilmId film) {
  ++refresh_count_;
  const ScopeExit on_exit([this] { --refresh_count_; });
  const OptionalEntry known = snapshot_.find_entry(film);
  const EtcdEntry stored = co_await etcd_.read_key(film_topic.get_key(film.value));
  // Reads are linearizable, so a lower revision belongs to a new epoch that the relay has not reported yet.
  if (known && stored.revision < known->revision) {
    snapshot_.forget_revision(film);
  }
  apply_entry(stored);
  co_return stored;
}

void EtcdCatalogue::apply_batch(const ChangeBatch& batch) {
  confirmed_at_ = std::max(confirmed_at_, batch.confirmed_at);
  if (const std::string& epoch = snapshot_.get_cursor().epoch; !epoch.empty() && epoch != batch.cursor.epoch) {
    torrents_.forget_revisions();
  }
  snapshot_.set_cursor(batch.cursor);
  for (const EtcdEntry& entry : batch.entries) {
    apply_entry(entry);
  }
  batch_applied_.notify_all();
}

Task<> EtcdCatalogue::save_fleet_change() {
  try {
    for (std::size_t shard_index = 0; shard_index < CatalogueSnapshot::shard_count; ++shard_index) {
      if (const CatalogueSnapshot::Shard& shard = snapshot_.get_shard(shard_index); !shard.empty()) {
        co_await snapshot_.save_entry(shard.begin()->first);
      }
    }
    co_await run_blocking(loop_, [this] { remove_fleet_change_marker(files_); });
  } catch (const std::exception& exception) {
    // The marker stays, so the next start repeats the comparison.
    log_warning("catalogue_snapshot_failed", {{"reason", exception.what()}});
  }
}

void EtcdCatalogue::apply_entry(const EtcdEntry& stored) {
  const FilmId film(stored.get_name());
  OptionalEntry known = snapshot_.find_entry(film);
  if (known && stored.revision <= known->revision) {
    return;
  }
  const OptionalEntry entry = parse_catalogue_entry(stored, known);
  if (entry && known && is_fleet_change_pending_ && snapshot_.get_cursor().epoch != initial_epoch_ &&
      has_separate_history(*known, *entry)) {
    // The host has moved here from another fleet, so this fleet's entry wins, as over that of a single host.
    known->is_local = true;
    known->needs_write_back = false;
    snapshot_.replicate_entry(film, *known);
  }
  if (entry && known && prefers_known_entry(film, *entry, *known)) {
    record_observation(*known, *entry);
    known->is_local = false;
    known->needs_write_back = true;
    snapshot_.replicate_entry(film, *known);
    request_check(film);
  } else if (entry) {
    if (entry->is_restored && !entry->record) {
      confirmed_removal_versions_.erase(film);
    } else if (entry->get_removal_version() != 0) {
      confirmed_removal_versions_[film] = entry->get_removal_version();
    }
    accept_entry(film, *entry);
  }
}

bool EtcdCatalogue::prefers_known_entry(const FilmId& film, const CatalogueEntry& received,
                                        const CatalogueEntry& known) const {
  if (known.is_local) {
    // A host of this fleet may have lost its `hosts` file while a snapshot of etcd was restored.
    return is_later_fleet_addition(known, received);
  }
  if (received.is_restored && is_unobserved_by_removal(known, received)) {
    return true;
  }
  return is_outdated(received, known) && !is_foreign_replacement(film, received, known) &&
         (!precedes_foreign_removal(received, known) || is_confirmed_removal(film, known));
}

bool EtcdCatalogue::is_foreign_replacement(const FilmId& film, const CatalogueEntry& received,
                                           const CatalogueEntry& known) const {
  return !received.is_restored && precedes_foreign_replacement(received, known) && !is_confirmed_removal(film, known);
}

bool EtcdCatalogue::is_confirmed_removal(const FilmId& film, const CatalogueEntry& entry) const {
  const auto found = confirmed_removal_versions_.find(film);
  return found != confirmed_removal_versions_.end() && found->second == entry.get_removal_version();
}

void EtcdCatalogue::accept_entry(const FilmId& film, CatalogueEntry entry) {
  if (OptionalEntry previous = snapshot_.find_entry(film)) {
    const CatalogueEntry known =
        is_foreign_replacement(film, entry, *previous) ? discard_foreign_removal(*previous, entry) : *previous;
    entry = merge_entries(std::move(entry), known);
    record_observation(entry, known);
    std::vector<CatalogueEntry> earlier_entries = std::exchange(previous->superseded, {});
    earlier_entries.push_back(*previous);
    for (const CatalogueEntry& earlier : earlier_entries) {
      const std::optional<std::string> digest = find_obsolete_torrent(earlier, entry);
      if (digest && is_removed_since(earlier, entry)) {
        loop_.spawn(torrents_.remove_file(*digest, entry.accepted_revision));
      } else if (digest) {
        entry.superseded.push_back(earlier);
      }
      loaded_digests_.erase(digest.value_or(""));
    }
  }
  if (!entry.record) {
    loop_.spawn(torrents_.remove_saved_files(film, entry.accepted_revision));
  }
  snapshot_.replicate_entry(film, std::move(entry));
  request_check(film);
}

void EtcdCatalogue::accept_peer_entry(const FilmId& film, CatalogueEntry entry) {
  if (const OptionalEntry known = snapshot_.find_entry(film);
      known && !known->is_local && precedes_foreign_removal(entry, *known)) {
    // After a failure, the next round of copies from peers repeats it.
    start_task(loop_, replace_foreign_removal(film, std::move(entry)));
  } else {
    accept_entry(film, std::move(entry));
  }
}

Task<> EtcdCatalogue::replace_foreign_removal(FilmId film, CatalogueEntry entry) {
  if ((co_await refresh_entry(film)).value.empty() && precedes_foreign_removal(entry, *snapshot_.find_entry(film)) &&
      !is_confirmed_removal(film, *snapshot_.find_entry(film))) {
    accept_entry(film, std::move(entry));
  }
}

void EtcdCatalogue::request_check(const FilmId& film) {
  unchecked_films_.insert(film);
  check_needed_.notify_all();
}

Task<> EtcdCatalogue::check_films() {
  ExponentialBackoff backoff(initial_retry_delay, maximum_retry_delay);
  for (std::int64_t hosts_version = 0;;) {
    while (unchecked_films_.empty() && hosts_version == hosts_.get_version()) {
      co_await check_needed_.wait();
    }
    std::set<FilmId> films = std::exchange(unchecked_films_, {});
    if (std::exchange(hosts_version, hosts_.get_version()) != hosts_.get_version()) {
      std::ranges::copy(std::views::keys(get_films()), std::inserter(films, films.end()));
    }
    std::set<FilmId> failed_films;
    for (std::int64_t check_count = 0; const FilmId& film : films) {
      try {
        co_await check_film(film);
      } catch (const std::exception& exception) {
        log_debug("film_check_failed", {{"film", film}, {"reason", exception.what()}});
        failed_films.insert(film);
      }
      if (++check_count % checks_per_iteration == 0) {
        co_await loop_.sleep_for(1ms);
      }
    }
    co_await loop_.sleep_for(check_interval_per_host * std::ssize(hosts_.get_hosts()));
    if (failed_films.empty()) {
      backoff.reset();
    } else if (unchecked_films_.empty() && hosts_version == hosts_.get_version()) {
      co_await check_needed_.wait(loop_.now() + backoff.take_delay(loop_));
    }
    unchecked_films_.merge(failed_films);
  }
}

StoredCatalogue::Plan EtcdCatalogue::plan_write_back(FilmId film, OptionalEntry current) {
  if (!current || !current->needs_write_back) {
    co_return std::nullopt;
  }
  log_info("catalogue_entry_written_back", {{"film", film}});
  Replacement replacement{*current};
  if (current->record) {
    replacement.torrent = co_await torrents_.load_torrent(film, current->torrent_digest);
  } else {
    replacement.entry.is_restored = !is_confirmed_removal(film, *current);
  }
  co_return replacement;
}

StoredCatalogue::Plan EtcdCatalogue::plan_clock_version(OptionalEntry current) {
  if (!current || !current->record || current->has_clock_version()) {
    co_return std::nullopt;
  }
  co_return Replacement{{current->record, current->torrent_digest, snapshot_.make_version()}};
}

Task<> EtcdCatalogue::remove_superseded_torrent(FilmId film, CatalogueEntry superseded) {
  const std::string& digest = superseded.torrent_digest;
  if (const std::optional<EncodedTorrent> torrent = co_await torrents_.read_from_disk(digest)) {
    co_await modify_entry(film, std::bind_front(&EtcdCatalogue::plan_merge, this, superseded, torrent->decode()));
    // After a crash, the entry on disk must not name a deleted torrent.
    co_await snapshot_.save_entry(film);
  }
  CatalogueEntry entry = *snapshot_.find_entry(film);
  // The torrent may have become the film's again.
  if (std::erase_if(entry.superseded, [&](const CatalogueEntry& other) { return other.torrent_digest == digest; }) >
      0) {
    snapshot_.replicate_entry(film, entry);
    co_await torrents_.remove_file(digest, entry.accepted_revision);
  }
}

Task<> EtcdCatalogue::check_film(FilmId film) {
  if (snapshot_.find_entry(film)->needs_write_back) {
    co_await modify_entry(film, std::bind_front(&EtcdCatalogue::plan_write_back, this, film));
  }
  const std::vector<CatalogueEntry> superseded_entries = snapshot_.find_entry(film)->superseded;
  for (const CatalogueEntry& superseded : superseded_entries | std::views::reverse) {
    co_await remove_superseded_torrent(film, superseded);
  }
  const CatalogueEntry entry = *snapshot_.find_entry(film);
  if (!entry.record) {
    co_return;
  }
  if (!entry.is_local && !entry.has_clock_version() && torrents_.is_likely_owner(film) &&
      std::ranges::all_of(std::views::values(hosts_.get_hosts()), &HostInfo::supports_source_tags)) {
    co_await modify_entry(film, std::bind_front(&EtcdCatalogue::plan_clock_version, this));
  }
  if (entry.is_local) {
    const EntryOrigin origin = get_origin(film);
    co_await restore_film(film, entry.record, co_await load_torrent(film), entry.version, origin);
  } else if (!loaded_digests_.contains(entry.torrent_digest) && torrents_.is_likely_owner(film)) {
    const std::optional<EncodedTorrent> torrent = co_await torrents_.load_torrent(film, entry.torrent_digest);
    if (!torrent) {
      throw Error(ErrorCode::catalogue_unavailable, "no copy of the torrent is reachable");
    }
    co_await torrents_.remove_credentials_from_etcd(film, *torrent, entry.accepted_revision);
    loaded_digests_.insert(entry.torrent_digest);
  }
}

}  // namespace playhead
