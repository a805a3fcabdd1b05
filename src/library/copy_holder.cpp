#include "library/copy_holder.hpp"

namespace playhead {
namespace {

/// A pass over 100 GB takes 14 hours.
constexpr std::int64_t scrub_bytes_per_second = 2'000'000;
constexpr Duration write_failure_memory = 20s;
/// The least time that the scrub spends on a torrent.
constexpr Duration delay_per_torrent = 10ms;
constexpr Duration index_timeout = 10s;

}  // namespace

CopyHolder::CopyHolder(const LibraryContext& context, SegmentStore& store, LibrarySpace& space, StateFiles files)
    : context_(context),
      store_(store),
      space_(space),
      reservation_file_(context, space, std::move(files)),
      metadata_requested_(context.loop),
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
  context.rpc.register_method(claim_room_method, [this](const FilmSize& claim, const RpcContext& call) {
    if (!failed_films_.contains(claim.film) || claim.size_bytes == 0) {
      claims_.set_claim(claim.film, call.caller, claim.size_bytes,
                        space_.compute_missing_bytes(claim.film, claim.size_bytes));
    }
    return NoMessage();
  });
  subscriptions_.push_back(context.catalogue.subscribe(std::bind_front(&CopyHolder::handle_film_change, this)));
  subscriptions_.push_back(context.hosts.subscribe([this] { request_report(std::nullopt); }));
  subscriptions_.push_back(store.subscribe(std::bind_front(&CopyHolder::handle_file_change, this)));
  subscriptions_.push_back(store.subscribe_recoveries(std::bind_front(&CopyHolder::handle_file_change, this)));
  subscriptions_.push_back(store.subscribe_disk_state([this] { handle_disk_state_change(); }));
}

void CopyHolder::start() {
  claims_.await_claims();
  context_.loop.supervise("library.restore", [this] { return restore_library(); });
  context_.loop.supervise("library.scrub_torrents", [this] { return scrub_torrents(); });
  context_.loop.supervise("store.rescan_files",
                          [this] { return store_.rescan_periodically(context_.options.check_interval / 2); });
  context_.loop.supervise("library.report_copies", [this] { return report_copies(); });
  context_.loop.supervise("library.store_metadata", [this] { return store_requested_metadata(); });
  context_.loop.supervise("store.scrub_files", [this] {
    return store_.scrub_files(scrub_bytes_per_second, context_.options.check_interval);
  });
}

Task<HostCopy> CopyHolder::describe_copy(FilmSize request) {
  const FilmId& film = request.film;
  const bool is_loaded = store_.is_loaded();
  const bool is_writable = store_.get_disk_state() == DiskState::writable;
  if (is_loaded && is_writable) {
    co_await space_.refresh();
  }
  HostCopy copy{.chunks = co_await store_.list_source_chunks(film)};
  // An owner waits for a loading host, which a failing disk must not make it do.
  if (deleting_films_.contains(film)) {
    co_return HostCopy{.is_loading = is_writable};
  }
  copy.is_loading = !is_loaded && is_writable;
  copy.is_cached = store_.get_table().is_source_cached(film);
  copy.is_reserved = space_.is_reserved(film);
  copy.has_room =
      is_loaded && is_writable && !failed_films_.contains(film) && space_.has_room(film, request.size_bytes);
  copy.is_disk_failing = store_.get_disk_state() == DiskState::failed;
  const std::int64_t remaining_bytes = space_.get_free_bytes() - space_.compute_missing_bytes(film, request.size_bytes);
  copy.remaining_bytes = remaining_bytes;
  copy.is_room_claimed = !reservation_file_.is_restored() || std::max<std::int64_t>(remaining_bytes, 0) <
                                                                 claims_.sum_claimed_bytes(space_.get_free_bytes());
  copy.degraded_bytes = claims_.sum_held_bytes();
  copy.peak_host_count = context_.hosts.get_peak_fleet_size();
  co_return copy;
}

Task<HostCopy> CopyHolder::reserve_copy(FilmSize request) {
  const FilmId& film = request.film;
  co_await space_.refresh();
  const auto record = co_await context_.catalogue.fetch_film(film);
  const bool was_cached = store_.get_table().is_source_cached(film);
  if (record && !deleting_films_.contains(film) && space_.reserve(film, request.size_bytes)) {
    claims_.prolong_wait();
    reservation_file_.request_save();
    request_metadata(film);
    if (was_cached && !co_await save_release_marker(film)) {
      space_.release(film);
    }
  }
  co_return co_await describe_copy(request);
}

Task<> CopyHolder::restore_library() {
  co_await space_.refresh();
  std::vector<FilmId> films;
  for (const FilmId& film : space_.list_films()) {
    const auto record = context_.catalogue.find_film(film);
    if (record && record->was_kept && store_.get_table().is_source_cached(film) &&
        space_.has_room(film, store_.get_table().get_source_bytes(film))) {
      store_.set_source_cached(film, false);
      films.push_back(film);
    } else if (record) {
      protect_requested_film(*record);
    }
  }
  eviction_suspension_ = {};
  reservation_file_.restore_reservations();
  for (const FilmId& film : films) {
    co_await save_release_marker(film);
  }
}

void CopyHolder::protect_requested_film(const FilmRecord& record) {
  const SegmentTable& table = store_.get_table();
  if (record.keep == true && table.is_source_cached(record.id) &&
      space_.has_room(record.id, table.get_source_bytes(record.id))) {
    store_.protect_cached_source(record.id);
  }
}

Task<bool> CopyHolder::save_release_marker(FilmId film) {
  try {
    co_await store_.save_release_marker(film);
    co_return true;
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"film", film}, {"message", error.what()}});
  }
  co_return false;
}

Task<HostCopy> CopyHolder::verify_copy(VerifyCopyRequest request) {
  const bool is_verified = co_await verifier_.verify_copy(request.film, request.maximum_age);
  HostCopy copy = co_await describe_copy({request.film});
  copy.is_verified = is_verified && !copy.is_disk_failing;
  co_return copy;
}

Task<HostCopy> CopyHolder::cancel_reservation(FilmId film) {
  space_.cancel_reservation(film);
  reservation_file_.request_save();
  return describe_copy({std::move(film)});
}

Task<HostCopy> CopyHolder::release_copy(FilmId film) {
  co_await space_.refresh();
  // The caller's catalogue may be stale.
  if (const auto record = context_.catalogue.find_film(film); record && !record->was_kept) {
    space_.release(film);
    reservation_file_.request_save();
    co_await save_release_marker(film);
  }
  co_return co_await describe_copy({film});
}

Task<HostCopy> CopyHolder::delete_copy(DeleteCopyRequest request) {
  const FilmId& film = request.film;
  if (co_await store_.list_source_chunks(film) == request.expected_chunks && deleting_films_.insert(film).second) {
    const ScopeExit on_exit([&] { deleting_films_.erase(film); });
    space_.cancel_reservation(film);
    reservation_file_.request_save();
    for (const SegmentKey& key : list_chunk_keys(film, request.expected_chunks)) {
      co_await store_.remove_surplus_copy(key, [] { return true; });
    }
  }
  co_return co_await describe_copy({film});
}

Task<NoMessage> CopyHolder::store_chunk(WithPayload<ChunkHeader> request) {
  const SegmentKey& key = request.body.key;
  const FilmId& film = key.track.film;
  const OptionalSegment chunk =
      co_await receive_segment(context_.loop, key, {{request.body.checksum}, request.payload});
  if (!chunk || !is_source_track(key.track) || !space_.is_reserved(film)) {
    throw Error(ErrorCode::conflict, fmt::format("a chunk of film {} is damaged or has no reservation", film));
  }
  try {
    co_await store_.save_segment(key, *chunk, SegmentStore::Origin::copy);
  } catch (const std::exception&) {
    failed_films_[film] = context_.loop.schedule(context_.loop.now() + write_failure_memory, [this, film] {
      failed_films_.erase(film);
      request_report(film);
    });
    throw;
  }
  space_.update_reservation(film);
  if (!context_.catalogue.find_film(film)) {
    // The film has been removed meanwhile.
    co_await store_.remove_surplus_copy(key, [] { return true; });
    throw make_missing_film_error(film);
  }
  co_return NoMessage();
}

Task<> CopyHolder::scrub_torrents() {
  const Catalogue::Films& records = context_.catalogue.get_films();
  while (true) {
    co_await context_.loop.sleep_for(context_.options.check_interval / 2);
    for (auto next = records.begin(); next != records.end();) {
      const FilmId film = next->first;
      double size = 0;
      try {
        if (store_.get_table().get_source_bytes(film) > 0 || context_.hosts.is_likely_owner(film)) {
          size = static_cast<double>((co_await context_.catalogue.load_torrent(film)).metainfo.size());
        }
      } catch (const std::runtime_error& error) {
        log_warning("library_metadata_not_stored", {{"film", film}, {"reason", error.what()}});
      }
      co_await context_.loop.sleep_for(delay_per_torrent + from_seconds(size / scrub_bytes_per_second));
      next = records.upper_bound(film);
    }
  }
}

void CopyHolder::request_metadata(const FilmId& film) {
  films_without_metadata_.insert(film);
  metadata_requested_.notify_all();
}

Task<> CopyHolder::store_requested_metadata() {
  while (true) {
    while (films_without_metadata_.empty()) {
      co_await metadata_requested_.wait();
    }
    co_await store_metadata(films_without_metadata_.extract(films_without_metadata_.begin()).value());
    co_await context_.loop.sleep_for({});
  }
}

Task<> CopyHolder::store_metadata(FilmId film) {
  const auto record = context_.catalogue.find_film(film);
  if (!record || store_.get_table().is_source_cached(film)) {
    co_return;
  }
  try {
    // The catalogue keeps on this disk each torrent that this host has loaded.
    co_await context_.catalogue.load_torrent(film);
    const SegmentKey key = make_media_index_key(film, record->get_track_profile());
    std::vector<HostId> providers = context_.hosts.find_remote_replica_hosts(SegmentShard(key));
    providers.push_back(find_film_owner(context_.hosts, *record));
    for (auto host = providers.begin(); host != providers.end() && !store_.get_table().contains(key); ++host) {
      const auto reply = co_await context_.hosts.try_call(*host, copy_method, {key, true},
                                                          {index_timeout, {}, TrafficClass::background});
      const OptionalSegment index = co_await receive_segment(context_.loop, key, reply.value_or(SegmentReply()));
      if (index && context_.catalogue.find_film(film)) {
        co_await store_.save_segment(key, *index, SegmentStore::Origin::copy);
      }
    }
  } catch (const std::exception& exception) {
    log_warning("library_metadata_not_stored", {{"film", film}, {"reason", exception.what()}});
  }
}

void CopyHolder::handle_film_change(const FilmId& film) {
  if (const auto record = context_.catalogue.find_film(film); !record) {
    space_.cancel_reservation(film);
  } else if (store_.get_table().get_source_bytes(film) > 0) {
    protect_requested_film(*record);
    // The film may have been released, or have moved to the owners of another profile.
    request_report(film);
    request_metadata(film);
  }
}

void CopyHolder::handle_file_change(const SegmentKey& key) {
  if (is_source_track(key.track)) {
    space_.update_reservation(key.track.film);
    request_report(key.track.film);
  } else if (store_.get_table().is_library_index(key)) {
    request_metadata(key.track.film);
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
      if (const auto record = context_.catalogue.find_film(film)) {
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
