#include "library/metadata_holder.hpp"

namespace playhead {
namespace {

/// The least time that the scrub spends on a torrent.
constexpr Duration delay_per_torrent = 10ms;
constexpr Duration index_timeout = 10s;

void log_failure(const FilmId& film, const std::exception& exception) {
  log_warning("library_metadata_not_stored", {{"film", film}, {"reason", exception.what()}});
}

}  // namespace

MetadataHolder::MetadataHolder(const LibraryContext& context, SegmentStore& segments, SourceStore& sources,
                               CopyHolder& holder)
    : context_(context), segments_(segments), sources_(sources) {
  const auto on_film_change = std::bind_front(&MetadataHolder::request_metadata, this);
  const auto on_segment_change = [this](const SegmentKey& key) {
    if (segments_.is_library_index(key)) {
      request_metadata(key.track.film);
    }
  };
  context.rpc.register_method(read_torrent_method,
                              [this](CopyKey copy, const RpcContext&) { return read_torrent(std::move(copy)); });
  subscriptions_.push_back(holder.subscribe(on_film_change));
  subscriptions_.push_back(context.catalogue.subscribe(on_film_change));
  subscriptions_.push_back(segments.subscribe(on_segment_change));
}

void MetadataHolder::start() {
  const Duration interval = context_.options.check_interval;
  context_.loop.supervise("library.scrub_torrents", [this] { return scrub_torrents(); });
  context_.loop.supervise("library.store_metadata", [this] { return store_requested_metadata(); });
  context_.loop.supervise("store.rescan_files",
                          [this, interval] { return segments_.rescan_periodically(interval / 2); });
  context_.loop.supervise("store.scrub_files", [this, interval] {
    return segments_.scrub_files(context_.options.scrub_bytes_per_second, interval);
  });
}

std::optional<CopyKey> MetadataHolder::find_pinned_copy(const FilmId& film) const {
  const auto record = context_.catalogue.find_summary(film);
  for (const auto& [copy, stored] : sources_.get_copies(film)) {
    if (record && stored.retention == Retention::pinned &&
        find_source_id(*record).value_or(copy.source) == copy.source) {
      return copy;
    }
  }
  return std::nullopt;
}

void MetadataHolder::request_metadata(const FilmId& film) {
  if (!sources_.get_copies(film).empty()) {
    pending_films_.insert(film);
    metadata_requested_.notify_all();
  }
}

Task<> MetadataHolder::store_requested_metadata() {
  while (true) {
    while (pending_films_.empty()) {
      co_await metadata_requested_.wait();
    }
    if (const FilmId film = pending_films_.extract(pending_films_.begin()).value(); find_pinned_copy(film)) {
      try {
        co_await store_torrent(film);
        co_await store_media_index(film);
      } catch (const std::exception& exception) {
        log_failure(film, exception);
      }
    }
    co_await context_.loop.sleep_for({});
  }
}

Task<> MetadataHolder::scrub_torrents() {
  const auto is_stored = [this](const FilmSummary& film) {
    return !sources_.get_copies(film.id).empty() || context_.hosts.is_likely_owner(film.id);
  };
  while (true) {
    co_await context_.loop.sleep_for(context_.options.check_interval / 2);
    for (const FilmId& film : co_await context_.select_films(is_stored)) {
      double size = 0;
      try {
        if (context_.catalogue.find_summary(film)) {
          size = static_cast<double>(co_await store_torrent(film));
        }
      } catch (const std::runtime_error& error) {
        log_failure(film, error);
      }
      co_await context_.loop.sleep_for(
          delay_per_torrent + from_seconds(size / static_cast<double>(context_.options.scrub_bytes_per_second)));
    }
  }
}

Task<std::size_t> MetadataHolder::store_torrent(FilmId film) {
  Bytes metainfo;
  std::exception_ptr failure;
  try {
    // The catalogue keeps on this disk each torrent that this host has loaded.
    metainfo = (co_await context_.catalogue.load_torrent(film)).metainfo;
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (metainfo.empty() && !co_await restore_torrent(film) && failure) {
    std::rethrow_exception(failure);
  }
  const std::optional<CopyKey> copy = find_pinned_copy(film);
  if (copy && !metainfo.empty() && co_await sources_.read_document(*copy, SourceStore::Document::torrent) != metainfo &&
      find_pinned_copy(film) == copy) {
    co_await sources_.write_document(*copy, SourceStore::Document::torrent, metainfo);
  }
  co_return metainfo.size();
}

Task<WithPayload<NoMessage>> MetadataHolder::read_torrent(CopyKey copy) {
  co_return WithPayload<NoMessage>{
      {}, (co_await sources_.read_document(copy, SourceStore::Document::torrent)).value_or(Bytes())};
}

Task<bool> MetadataHolder::restore_torrent(FilmId film) {
  const std::optional<CopyKey> copy = find_pinned_copy(film);
  const Bytes metainfo = copy ? (co_await read_torrent(*copy)).payload : Bytes();
  const auto record = context_.catalogue.find_summary(film);
  if (metainfo.empty() || !record || !record->source) {
    co_return false;
  }
  const TorrentDescription torrent{metainfo, "", record->source->file_index, record->source->appended_file_indexes};
  co_await context_.catalogue.restore_film(film, *context_.catalogue.find_entry(film), torrent);
  log_info("torrent_restored", {{"film", film}});
  co_return true;
}

Task<> MetadataHolder::store_media_index(FilmId film) {
  const auto record = context_.catalogue.find_summary(film);
  if (!record) {
    co_return;
  }
  const SegmentKey key = make_media_index_key(film, record->get_track_profile());
  std::vector<HostId> providers = context_.hosts.find_remote_replica_hosts(SegmentShard(key));
  providers.push_back(find_film_owner(context_.hosts, *record));
  for (auto host = providers.begin(); host != providers.end() && !segments_.get_table().contains(key); ++host) {
    const auto reply = co_await context_.hosts.try_call(*host, copy_method, {key, true},
                                                        {index_timeout, {}, TrafficClass::background});
    const OptionalSegment index = co_await receive_segment(context_.loop, key, reply.value_or(SegmentReply()));
    if (index && context_.catalogue.find_summary(film)) {
      co_await segments_.save_segment(key, *index, SegmentStore::Origin::copy);
    }
  }
}

}  // namespace playhead
