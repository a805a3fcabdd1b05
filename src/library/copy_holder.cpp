#include "library/copy_holder.hpp"

#include <ranges>

#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

constexpr Duration write_failure_memory = 20s;
constexpr Duration trash_fit_interval = 1s;
/// After this, a description goes without the pins that a slow disk has yet to sync.
constexpr Duration manifest_timeout = 500ms;

/// Returns whether a file outside the torrent's source has the size of one in it. The source's size then fits another
/// choice of files.
bool has_substitute_file(const TorrentDescription& torrent, const TorrentContents& contents) {
  std::set<std::int64_t> source_sizes;
  std::set<std::int64_t> other_sizes;
  for (const ReleaseFile& file : contents.files) {
    const bool is_in_source = file.index == contents.source_file.value().index ||
                              std::ranges::count(torrent.appended_file_indexes, file.index) > 0;
    (is_in_source ? source_sizes : other_sizes).insert(file.size);
  }
  return std::ranges::find_first_of(source_sizes, other_sizes) != source_sizes.end();
}

}  // namespace

CopyHolder::CopyHolder(const LibraryContext& context, SourceStore& store, LibrarySpace& space, StateFiles files,
                       Duration trash_retention)
    : context_(context),
      store_(store),
      space_(space),
      reservation_file_(context, space, std::move(files)),
      manifests_(context, store, trash_retention,
                 [this](const FilmId& film) {
                   request_report(film);
                   change_callbacks_.notify(film);
                 }),
      report_requested_(context.loop) {
  const auto register_handler = [this](auto method, auto handler) {
    context_.rpc.register_method(
        method, [this, handler](auto request, const RpcContext&) { return (this->*handler)(std::move(request)); });
  };
  register_handler(describe_copy_method, &CopyHolder::describe_copy);
  register_handler(reserve_copy_method, &CopyHolder::reserve_copy);
  register_handler(cancel_reservation_method, &CopyHolder::cancel_reservation);
  register_handler(release_copy_method, &CopyHolder::release_copy);
  register_handler(verify_copy_method, &CopyHolder::verify_copy);
  register_handler(delete_copy_method, &CopyHolder::delete_copy);
  register_handler(store_chunk_method, &CopyHolder::store_chunk);
  register_handler(read_chunk_method, &CopyHolder::read_chunk);
  register_handler(find_whole_copies_method, &CopyHolder::find_whole_copies);
  context.rpc.register_method(claim_room_method, [this](const CopyQuery& claim, const RpcContext& call) {
    if (!failed_films_.contains(claim.film) || claim.size_bytes == 0) {
      claims_.set_claim(claim.film, call.caller, claim.size_bytes,
                        space_.compute_missing_bytes(select_copy(claim.film, claim.source), claim.size_bytes));
    }
    return NoMessage();
  });
  subscriptions_.push_back(context.catalogue.subscribe(std::bind_front(&CopyHolder::handle_film_change, this)));
  subscriptions_.push_back(context.hosts.subscribe([this] { request_report(std::nullopt); }));
  subscriptions_.push_back(store.subscribe([this](const CopyKey& copy) { request_report(copy.film); }));
  subscriptions_.push_back(store.get_disk_monitor().subscribe_state([this] { handle_disk_state_change(); }));
}

void CopyHolder::start() {
  const Duration interval = context_.options.check_interval;
  claims_.await_claims();
  manifests_.start();
  context_.loop.supervise("library.restore", [this] { return restore_reservations(); });
  context_.loop.supervise("library.report_copies", [this] { return report_copies(); });
  context_.loop.supervise("library.repair_trash", [this] { return trash_repair_.repair_periodically(); });
  context_.loop.supervise("store.rescan_copies", [this, interval] { return store_.rescan_periodically(interval / 2); });
  context_.loop.supervise("store.scrub_chunks", [this, interval] {
    return store_.scrub_chunks(context_.options.scrub_bytes_per_second, interval);
  });
}

CopyKey CopyHolder::select_copy(const FilmId& film, const SourceId& source) const {
  if (!source.value.empty()) {
    return {film, source};
  }
  if (const auto record = context_.catalogue.find_summary(film); record && record->source) {
    return {film, find_source_id(*record).value_or(source)};
  }
  const auto copies = store_.get_copies(film);
  const auto largest = std::ranges::max_element(copies, {}, [](const auto& entry) { return entry.second.size_bytes; });
  return largest == copies.end() ? CopyKey{film} : largest->first;
}

Task<bool> CopyHolder::is_unidentified_copy_of(CopyKey copy) {
  const auto names = std::views::keys(store_.find_copy({copy.film})->chunks);
  const std::set<RenditionId> stored_names(names.begin(), names.end());
  if (std::ranges::count(stored_names, copy.source, std::bind_front(make_single_file_source_id, copy.film)) > 0) {
    co_return true;
  }
  try {
    const TorrentDescription torrent = co_await context_.catalogue.load_torrent(copy.film);
    const TorrentContents contents = inspect_torrent(torrent);
    co_return contents.source_file&& make_source_id(copy.film, torrent.file_index, torrent.appended_file_indexes) ==
            copy.source&& stored_names.contains(
                make_source_track(copy, torrent.file_index, contents.source_size).rendition) &&
        !has_substitute_file(torrent, contents);
  } catch (const Error& error) {
    log_debug("copy_not_identified", {{"film", copy.film}, {"reason", error.what()}});
    co_return false;
  }
}

Task<CopyKey> CopyHolder::resolve_copy(FilmId film, SourceId source) {
  co_await store_.load_film(film);
  const CopyKey copy = select_copy(film, source);
  if (store_.find_copy({film}) != nullptr && store_.find_copy(copy) == nullptr &&
      co_await is_unidentified_copy_of(copy)) {
    co_await manifests_.identify_copy(copy);
    if (store_.find_copy(copy) == nullptr) {
      // A disk that refuses the rename can still be read.
      co_return CopyKey{film};
    }
  }
  co_return copy;
}

LibrarySpace::Purpose CopyHolder::get_purpose(const CopyQuery& query) const {
  if (query.is_part) {
    return LibrarySpace::Purpose::part_repair;
  }
  const auto record = context_.catalogue.find_summary(query.film);
  return record && record->was_kept ? LibrarySpace::Purpose::repair : LibrarySpace::Purpose::new_film;
}

Task<HostCopy> CopyHolder::describe_copy(CopyQuery query) {
  const bool is_loaded = store_.is_loaded();
  const DiskState disk_state = store_.get_disk_monitor().get_state();
  const bool is_writable = disk_state == DiskState::writable;
  if (is_loaded && is_writable) {
    co_await space_.refresh();
  }
  const CopyKey key = co_await resolve_copy(query.film, query.source);
  if (store_.find_copy(key) != nullptr && (query.entry || !manifests_.is_synced(key))) {
    const auto synced = start_task(context_.loop, manifests_.sync_manifest(key, std::move(query.entry)));
    try {
      co_await synced.get(context_.loop.now() + manifest_timeout);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the copy is reported when its pins are on disk.
    }
  }
  // An owner waits for a loading host, which a failing disk must not make it do.
  if (store_.is_purging(key)) {
    co_return HostCopy{.is_loading = is_writable, .source = key.source};
  }
  HostCopy copy{.source = key.source};
  if (const SourceStore::Copy* const stored = store_.find_copy(key)) {
    copy.chunks = stored->chunks;
    copy.is_cached = stored->retention != Retention::pinned;
    copy.pins = manifests_.get_synced_pins(key);
  }
  copy.is_loading = !is_loaded && is_writable;
  copy.is_reserved = space_.is_reserved(key) && (query.is_part || !space_.is_part_reserved(key));
  copy.has_room = is_loaded && is_writable && !failed_films_.contains(key.film) &&
                  space_.has_room(key, query.size_bytes, get_purpose(query));
  copy.is_disk_failing = disk_state == DiskState::failed;
  const std::int64_t missing_bytes = space_.compute_missing_bytes(key, query.size_bytes);
  const std::int64_t available_bytes = space_.get_available_bytes();
  copy.remaining_bytes = space_.get_free_bytes() - missing_bytes;
  copy.is_room_claimed =
      !reservation_file_.is_restored() ||
      std::max<std::int64_t>(available_bytes - missing_bytes, 0) < claims_.sum_claimed_bytes(available_bytes);
  copy.degraded_bytes = claims_.sum_held_bytes();
  copy.peak_host_count = context_.hosts.get_peak_fleet_size();
  co_return copy;
}

Task<HostCopy> CopyHolder::reserve_copy(CopyQuery query) {
  co_await space_.refresh();
  const auto record = co_await context_.catalogue.fetch_film(query.film);
  const CopyKey copy = co_await resolve_copy(query.film, query.source);
  if (record && !store_.is_purging(copy) && space_.reserve(copy, query.size_bytes, get_purpose(query))) {
    claims_.prolong_wait();
    // The manifest precedes the first chunk.
    if (co_await manifests_.admit_copy(copy, std::exchange(query.entry, std::nullopt))) {
      change_callbacks_.notify(copy.film);
    } else {
      space_.cancel_reservation(copy.film);
      record_write_failure(copy.film);
    }
    reservation_file_.request_save();
  }
  co_return co_await describe_copy(query);
}

Task<> CopyHolder::restore_reservations() {
  co_await space_.refresh();
  // A reservation may rely on the space of the trash.
  for (const CopyKey& copy : std::views::keys(SourceStore::Copies(store_.get_copies()))) {
    co_await manifests_.sync_manifest(copy);
  }
  reservation_file_.restore_reservations();
  context_.loop.supervise("library.fit_trash", [this] { return fit_trash_to_quota(); });
}

Task<> CopyHolder::fit_trash_to_quota() {
  while (space_.exceeds_configured_quota()) {
    try {
      // Until the host has read the fleet's id, no copy counts as reclaimable.
      if (context_.find_fleet_id() && !co_await manifests_.reclaim_oldest()) {
        co_return;
      }
    } catch (const std::runtime_error& error) {
      log_warning("trash_expiry_postponed", {{"reason", error.what()}});
    }
    co_await context_.loop.sleep_for(trash_fit_interval);
  }
}

Task<HostCopy> CopyHolder::verify_copy(VerifyCopyRequest request) {
  const CopyKey key = co_await resolve_copy(request.film, request.source);
  const bool is_verified = co_await verifier_.verify_copy(key, request.maximum_age);
  HostCopy copy = co_await describe_copy({.film = key.film, .source = key.source});
  copy.is_verified = is_verified && !copy.is_disk_failing;
  co_return copy;
}

Task<HostCopy> CopyHolder::cancel_reservation(FilmId film) {
  space_.cancel_reservation(film);
  reservation_file_.request_save();
  return describe_copy({std::move(film)});
}

Task<HostCopy> CopyHolder::release_copy(FilmId film) {
  const CopyKey copy = co_await resolve_copy(film, {});
  // The caller's catalogue may be stale.
  if (const auto record = context_.catalogue.find_summary(film); record && !record->was_kept) {
    space_.cancel_reservation(film);
    reservation_file_.request_save();
    // The copy of a film that an operator has released is in the trash.
    if (record->keep != false) {
      co_await manifests_.demote_copy(copy);
    }
  }
  co_return co_await describe_copy({film});
}

Task<HostCopy> CopyHolder::delete_copy(DeleteCopyRequest request) {
  const CopyKey copy = co_await resolve_copy(request.film, request.source);
  const SourceStore::Copy* const stored = store_.find_copy(copy);
  if ((stored != nullptr ? stored->chunks : CopyChunks()) == request.expected_chunks) {
    space_.cancel_reservation(copy.film);
    reservation_file_.request_save();
    // A copy that seems empty may have chunks that cannot be read at the moment.
    if (!request.expected_chunks.empty()) {
      co_await manifests_.purge_surplus(copy, request.expected_chunks, request.transferred_pins);
    }
  }
  co_return co_await describe_copy({.film = copy.film, .source = copy.source});
}

Task<NoMessage> CopyHolder::store_chunk(WithPayload<ChunkHeader> request) {
  SegmentKey key = request.body.key;
  const CopyKey copy = select_copy(key.track.film, request.body.source);
  const OptionalSegment chunk =
      co_await receive_segment(context_.loop, key, {{request.body.checksum}, request.payload});
  if (!chunk || !is_source_track(key.track) || !space_.is_reserved(copy)) {
    throw Error(ErrorCode::conflict, fmt::format("a chunk of film {} is damaged or has no reservation", copy.film));
  }
  key.track.profile = copy.get_profile();
  try {
    co_await reclaim_trash(copy);
    co_await store_.save_chunk(key, *chunk);
  } catch (const std::exception&) {
    record_write_failure(copy.film);
    throw;
  }
  if (!manifests_.is_synced(copy)) {
    // The copy has been purged since its reservation.
    co_await manifests_.sync_manifest(copy);
  }
  co_return NoMessage();
}

void CopyHolder::record_write_failure(const FilmId& film) {
  failed_films_[film] = context_.loop.schedule(context_.loop.now() + write_failure_memory, [this, film] {
    request_report(film);
    failed_films_.erase(FilmId(film));
  });
}

Task<> CopyHolder::reclaim_trash(CopyKey copy) {
  if (!space_.has_trash_claim(copy)) {
    co_return;
  }
  const Subscription lock = co_await reclaim_mutex_.acquire();
  if (space_.get_available_bytes() < 0) {
    space_.cancel_reservation(copy.film);
    reservation_file_.request_save();
    throw Error(ErrorCode::disk_full, fmt::format("the trash no longer has the space that film {} needs", copy.film));
  }
  while (space_.get_free_bytes() < 0 && co_await manifests_.reclaim_oldest()) {
  }
  space_.end_trash_claim(copy);
}

Task<SegmentReply> CopyHolder::read_chunk(SegmentKey key) {
  key.track.profile = (co_await resolve_copy(key.track.film, get_copy_key(key.track).source)).get_profile();
  const OptionalSegment chunk = co_await store_.read_chunk(key);
  co_return chunk ? send_segment(key, *chunk) : SegmentReply();
}

Task<std::set<FilmId>> CopyHolder::find_whole_copies(std::vector<CopyQuery> queries) {
  std::set<FilmId> films;
  for (const CopyQuery& query : queries) {
    const SourceStore::Copy* const stored = store_.find_copy(co_await resolve_copy(query.film, query.source));
    if (stored != nullptr && stored->size_bytes >= std::max<std::int64_t>(query.size_bytes, 1)) {
      films.insert(query.film);
    }
  }
  co_return films;
}

void CopyHolder::handle_film_change(const FilmId& film) {
  if (!context_.catalogue.find_summary(film)) {
    space_.cancel_reservation(film);
  } else if (!store_.get_copies(film).empty()) {
    // The film may have been released, or have moved to the owners of another profile.
    request_report(film);
  }
}

void CopyHolder::handle_disk_state_change() {
  claims_.await_claims();
  for (const FilmId& film : space_.list_films()) {
    request_report(film);
  }
}

void CopyHolder::request_report(std::optional<FilmId> film) {
  if (film) {
    unreported_films_[*std::move(film)] = true;
  } else {
    needs_full_report_ = true;
  }
  report_requested_.notify_all();
}

Task<> CopyHolder::report_copies() {
  co_await store_.wait_until_loaded();
  for (TimePoint next_report_time = context_.loop.now();;) {
    if (std::exchange(needs_full_report_, false) || context_.loop.now() >= next_report_time) {
      for (const FilmId& film : space_.list_films()) {
        unreported_films_.try_emplace(film, false);
      }
      next_report_time = context_.loop.now() + context_.options.check_interval;
    }
    std::map<HostId, CopyReport> films_by_owner;
    for (const auto& [film, has_changed] : std::exchange(unreported_films_, {})) {
      if (const auto record = context_.catalogue.find_summary(film)) {
        films_by_owner[find_film_owner(context_.hosts, *record)].emplace(film, has_changed);
      }
    }
    for (auto& [owner, films] : films_by_owner) {
      context_.loop.spawn(report_to_owner(owner, std::move(films)));
    }
    co_await report_requested_.wait(next_report_time);
    co_await context_.loop.sleep_for(context_.get_batch_delay());
  }
}

Task<> CopyHolder::report_to_owner(HostId owner, CopyReport films) {
  co_await context_.hosts.try_call(std::move(owner), report_copies_method, std::move(films), {library_call_timeout});
}

}  // namespace playhead
