#include "source/library/copy_holder.hpp"

namespace playhead {
namespace {

/// A pass over 100 GB takes 14 hours.
constexpr std::int64_t scrub_bytes_per_second = 2'000'000;
constexpr Duration write_failure_memory = 10min;
constexpr Duration index_timeout = 10s;

}  // namespace

CopyHolder::CopyHolder(const LibraryContext& context, SegmentStore& store, LibrarySpace& space)
    : context_(context),
      store_(store),
      space_(space),
      failed_films_(context.loop, write_failure_memory),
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
  register_handler(delete_copy_method, &CopyHolder::delete_copy);
  register_handler(store_chunk_method, &CopyHolder::store_chunk);
  subscriptions_.push_back(context.catalogue.subscribe(std::bind_front(&CopyHolder::handle_film_change, this)));
  subscriptions_.push_back(context.hosts.subscribe([this] { request_report(std::nullopt); }));
  subscriptions_.push_back(store.subscribe([this](const SegmentKey& key) {
    if (is_source_track(key.track)) {
      space_.update_reservation(key.track.film);
      request_report(key.track.film);
    }
  }));
}

void CopyHolder::start() {
  context_.loop.supervise("library.report_copies", [this] { return report_copies(); });
  context_.loop.supervise("library.store_metadata", [this] { return store_requested_metadata(); });
  context_.loop.supervise("store.scrub_files", [this] {
    return store_.scrub_files(scrub_bytes_per_second, context_.options.check_interval);
  });
}

Task<HostCopy> CopyHolder::describe_copy(FilmSize request) {
  const FilmId& film = request.film;
  const bool is_loaded = store_.is_loaded();
  if (is_loaded) {
    co_await space_.refresh();
  }
  HostCopy copy{.chunks = co_await store_.list_source_chunks(film), .is_loading = !is_loaded};
  copy.is_cached = store_.get_table().is_source_cached(film);
  copy.is_reserved = space_.is_reserved(film);
  copy.has_room = is_loaded && !failed_films_.contains(film) && space_.has_room(film, request.size_bytes);
  if (deleting_films_.contains(film)) {
    copy = {.is_loading = true};
  }
  co_return copy;
}

Task<HostCopy> CopyHolder::reserve_copy(FilmSize request) {
  co_await space_.refresh();
  if (co_await context_.catalogue.fetch_film(request.film) && !deleting_films_.contains(request.film) &&
      space_.reserve(request.film, request.size_bytes)) {
    request_metadata(request.film);
  }
  co_return co_await describe_copy(request);
}

Task<HostCopy> CopyHolder::cancel_reservation(FilmId film) {
  space_.cancel_reservation(film);
  return describe_copy({std::move(film)});
}

Task<HostCopy> CopyHolder::release_copy(FilmId film) {
  co_await space_.refresh();
  // The caller's catalogue may be stale.
  if (const auto record = context_.catalogue.find_film(film); record && !record->was_kept) {
    space_.release(film);
  }
  co_return co_await describe_copy({film});
}

Task<HostCopy> CopyHolder::delete_copy(DeleteCopyRequest request) {
  const FilmId& film = request.film;
  if (co_await store_.list_source_chunks(film) == request.expected_chunks && deleting_films_.insert(film).second) {
    const ScopeExit on_exit([&] { deleting_films_.erase(film); });
    space_.cancel_reservation(film);
    for (const auto& [name, chunks] : request.expected_chunks) {
      const TrackKey track{film, ProfileId(std::string(source_chunk_profile)), name};
      for (const SegmentKey& key : ShardSegments{track, chunks}.list_keys()) {
        co_await store_.remove_surplus_copy(key, [] { return true; });
      }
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
    failed_films_.insert(film);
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
  if (!context_.catalogue.find_film(film)) {
    space_.cancel_reservation(film);
  } else if (store_.get_table().get_source_bytes(film) > 0) {
    // The film may have been released, or have moved to the owners of another profile.
    request_report(film);
    request_metadata(film);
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
      co_await store_.recover_unreadable_chunks();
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
