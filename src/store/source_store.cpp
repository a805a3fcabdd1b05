#include "store/source_store.hpp"

#include "core/failure_policy.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// Each write waits for two syncs, which the file system combines with those of the other writers.
constexpr std::size_t writer_count = 8;

}  // namespace

SourceStore::SourceStore(EventLoop& loop, SourceFiles files, DiskQuota& quota, DiskMonitor& monitor)
    : loop_(loop), files_(std::move(files)), quota_(quota), monitor_(monitor), writers_(loop, writer_count) {
  add_used_bytes(Retention::pinned, 0);
  loop_.supervise("store.load_copies", [this] { return load_copies(); });
}

Task<> SourceStore::save_chunk(SegmentKey key, ChecksummedBytes chunk) {
  if (key.index.value < 0 || chunk.bytes.empty() ||
      std::ssize(chunk.bytes) != sum_chunk_sizes(key.track.rendition, {key.index, key.index + 1})) {
    throw Error(ErrorCode::bad_request,
                fmt::format("chunk {} of {} cannot have {} bytes", key.index, key.track.rendition, chunk.bytes.size()));
  }
  return monitor_.get_operations().abandon_if_hung(lock_and_save(std::move(key), std::move(chunk)));
}

Task<> SourceStore::lock_and_save(SegmentKey key, ChecksummedBytes chunk) {
  const Subscription lock = co_await lock_key(key);
  if (co_await verify_chunk(key)) {
    co_return;
  }
  const Subscription permit = co_await writers_.acquire();
  Subscription reservation;
  try {
    if (monitor_.get_reads().is_hung(files_.get_chunk_files().format_path(key))) {
      // The write would read the old file's header, and then hold up other writes.
      std::rethrow_exception(HangDetector::make_hang_error());
    }
    reservation = co_await quota_.reserve(get_file_size(chunk));
    co_await write_chunk(key, chunk);
  } catch (const std::exception&) {
    monitor_.report_failure(key.track.film);
    throw;
  }
  set_listed(key, true);
  log_debug("source_chunk_saved", describe_segment(key));
}

Task<> SourceStore::write_chunk(SegmentKey key, ChecksummedBytes chunk) {
  try {
    const bool is_track_durable = durable_tracks_.contains(key.track);
    co_await monitor_.get_operations().run_watched(
        [&] { files_.get_chunk_files().write_segment(key, chunk, is_track_durable); });
    durable_tracks_.insert(key.track);
    unsynced_tracks_.erase(key.track);
  } catch (const std::system_error& error) {
    unsynced_tracks_.insert(key.track);
    throw hide_path(error, key);
  }
}

Task<std::optional<ChecksummedBytes>> SourceStore::read_chunk(SegmentKey key) {
  if ((is_loaded() || loaded_films_.contains(key.track.film)) && !contains(key)) {
    co_return std::nullopt;
  }
  try {
    if (auto chunk = co_await read_file(key)) {
      co_return chunk;
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): verify_chunk() handles it under the lock.
  }
  try {
    co_return co_await monitor_.get_operations().abandon_if_hung(lock_and_verify(key));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::timed_out) {
      throw;
    }
  }
  co_return std::nullopt;
}

Task<std::optional<ChecksummedBytes>> SourceStore::read_file(const SegmentKey& key) {
  const SegmentFiles& files = files_.get_chunk_files();
  return monitor_.get_reads().run_read(
      files.format_path(key), [&files, key](ReadRunner::Progress&) { return files.read_existing_segment(key); });
}

Task<std::optional<ChecksummedBytes>> SourceStore::lock_and_verify(SegmentKey key) {
  const Subscription lock = co_await lock_key(key);
  co_return co_await verify_chunk(key);
}

Task<std::optional<ChecksummedBytes>> SourceStore::verify_chunk(SegmentKey key) {
  if (!contains(key)) {
    co_return std::nullopt;
  }
  try {
    if (auto chunk = co_await read_file(key)) {
      co_return chunk;
    }
    set_listed(key, false);
    co_await remove_damaged_chunk(key);
  } catch (const UnknownVersionError& error) {
    set_listed(key, false);
    log_unknown_version(error);
  } catch (const std::system_error& error) {
    if (is_resource_shortage(error)) {
      throw hide_path(error, key);
    }
    // The error may pass, and this may be the only copy. A repair replaces the file.
    set_listed(key, false);
    suspect_films_.insert(key.track.film);
    request_sampling();
    if (error.code() == std::errc::no_such_file_or_directory) {
      durable_tracks_.erase(key.track);
      log_info("source_chunk_removed", describe_segment(key, {{"reason", "checksum"}}));
    } else {
      log_warning("source_chunk_unreadable", describe_segment(key, {{"message", error.what()}}));
      monitor_.report_failure(key.track.film);
    }
  }
  change_callbacks_.notify(get_copy_key(key.track));
  // What has deleted one file has probably deleted its neighbours.
  loop_.spawn(rescan_film(key.track.film));
  co_return std::nullopt;
}

Task<bool> SourceStore::remove_damaged_chunk(SegmentKey key) {
  try {
    log_info("source_chunk_removed", describe_segment(key, {{"reason", "checksum"}}));
    co_await monitor_.get_operations().run_watched([&] { files_.get_chunk_files().remove_segment(key); });
    co_return true;
  } catch (const std::system_error& error) {
    report_failure("segment_not_removed", error, describe_segment(key));
    monitor_.report_failure(key.track.film);
  }
  co_return false;
}

Task<std::optional<Bytes>> SourceStore::read_document(const CopyKey& copy, Document document) {
  return monitor_.get_reads().run_read(files_.get_path(copy), [this, copy, document](ReadRunner::Progress&) {
    return files_.read_document(copy, document);
  });
}

Task<> SourceStore::write_document(CopyKey copy, Document document, Bytes content) {
  return monitor_.get_operations().abandon_if_hung(lock_and_write(std::move(copy), document, std::move(content)));
}

Task<> SourceStore::lock_and_write(CopyKey copy, Document document, Bytes content) {
  const SegmentKey key{{copy.film, copy.get_profile()}, SegmentIndex(static_cast<std::int64_t>(document))};
  const Subscription lock = co_await lock_key(key);
  const Subscription permit = co_await writers_.acquire();
  try {
    co_await monitor_.get_operations().run_watched([&] { files_.write_document(copy, document, content); });
  } catch (const std::system_error& error) {
    monitor_.report_failure(copy.film);
    throw hide_path(error, key);
  }
  if (copies_.try_emplace(copy).second) {
    change_callbacks_.notify(copy);
  }
}

Task<> SourceStore::identify_copy(CopyKey copy) {
  return monitor_.get_operations().abandon_if_hung(lock_and_identify(std::move(copy)));
}

Task<> SourceStore::lock_and_identify(CopyKey copy) {
  co_await load_film(copy.film);
  const Subscription lock = co_await locks_.lock_film(copy.film);
  if (copies_.contains({copy.film}) && !copies_.contains(copy) &&
      co_await monitor_.get_operations().run_watched([&] { return files_.identify_copy(copy); })) {
    copies_.emplace(copy, std::move(copies_.extract({copy.film}).mapped()));
  }
}

Task<bool> SourceStore::purge_source(CopyKey copy, PurgeReason reason, std::function<bool()> is_allowed) {
  const Subscription lock = co_await locks_.lock_film(copy.film);
  if (!copies_.contains(copy) || !is_allowed()) {
    co_return false;
  }
  const Copy purged = std::move(copies_.extract(copy).mapped());
  add_used_bytes(purged.retention, -purged.size_bytes);
  std::erase_if(durable_tracks_, [&copy](const TrackKey& track) { return get_copy_key(track) == copy; });
  const ScopeExit on_exit([this, entry = purging_copies_.insert(copy).first] { purging_copies_.erase(entry); });
  log_info("source_purged",
           {{"film", copy.film}, {"source", copy.source}, {"reason", reason}, {"size_bytes", purged.size_bytes}});
  get_counter("playhead_store_purged_sources_total", "Copies of films that this host has deleted.",
              {{"reason", Json(reason)}})
      .Increment();
  try {
    // It is not watched, because the removal of a large film takes long on a healthy disk.
    co_await run_blocking(loop_, [&] { files_.remove_copy(copy); });
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"film", copy.film}, {"message", error.what()}});
    suspect_films_.insert(copy.film);
    monitor_.report_failure(copy.film);
  }
  co_return true;
}

Task<std::int64_t> SourceStore::evict(Content content, std::int64_t /*size*/) {
  // The holder of a film's lock may be waiting for this eviction.
  const auto evicted = std::ranges::find_if(copies_, [this](const auto& entry) {
    return entry.second.retention == Retention::cached && entry.second.size_bytes > 0 &&
           !locks_.is_locked(entry.first.film);
  });
  if (content != Content::cached_chunks || evicted == copies_.end()) {
    co_return 0;
  }
  const auto [copy, size_bytes] = std::pair(evicted->first, evicted->second.size_bytes);
  const auto is_cached = [this, key = copy] { return copies_.at(key).retention == Retention::cached; };
  if (!co_await purge_source(copy, PurgeReason::evicted, is_cached)) {
    co_return 0;
  }
  change_callbacks_.notify(copy);
  co_return size_bytes;
}

std::int64_t SourceStore::get_used_bytes(Content content) const {
  return content == Content::cached_chunks ? get_used_bytes(Retention::cached)
                                           : get_used_bytes(Retention::pinned) + get_used_bytes(Retention::trash) +
                                                 get_used_bytes(Retention::reclaimable_trash);
}

void SourceStore::set_retention(const CopyKey& copy, Retention retention) {
  if (const auto found = copies_.find(copy); found != copies_.end() && found->second.retention != retention) {
    add_used_bytes(std::exchange(found->second.retention, retention), -found->second.size_bytes);
    add_used_bytes(retention, found->second.size_bytes);
  }
}

std::ranges::subrange<SourceStore::Copies::const_iterator> SourceStore::get_copies(const FilmId& film) const {
  const auto first = copies_.lower_bound({film});
  return {first, std::find_if(first, copies_.end(), [&film](const auto& entry) { return entry.first.film != film; })};
}

const SourceStore::Copy* SourceStore::find_copy(const CopyKey& copy) const {
  const auto found = copies_.find(copy);
  return found == copies_.end() ? nullptr : &found->second;
}

bool SourceStore::contains(const SegmentKey& key) const {
  const Copy* const copy = find_copy(get_copy_key(key.track));
  return copy != nullptr && copy->chunks.contains(key.track.rendition) &&
         copy->chunks.at(key.track.rendition).contains(key.index);
}

void SourceStore::set_listed(const SegmentKey& key, bool is_listed) {
  if (contains(key) == is_listed) {
    return;
  }
  Copy& copy = copies_[get_copy_key(key.track)];
  SegmentSet& chunks = copy.chunks[key.track.rendition];
  is_listed ? chunks.insert(key.index) : chunks.erase(key.index);
  if (chunks.empty()) {
    copy.chunks.erase(key.track.rendition);
  }
  const std::int64_t size = sum_chunk_sizes(key.track.rendition, {key.index, key.index + 1}) * (is_listed ? 1 : -1);
  copy.size_bytes += size;
  add_used_bytes(copy.retention, size);
}

void SourceStore::add_used_bytes(Retention retention, std::int64_t size) {
  used_bytes_.at(static_cast<std::size_t>(retention)) += size;
  static auto& chunk_gauge =
      get_gauge("playhead_store_source_chunk_bytes", "The size of the replicas of source on this host's disk.");
  static auto& trash_gauge =
      get_gauge("playhead_store_trash_bytes", "The size of the removed and released films on this host's disk.");
  chunk_gauge.Set(static_cast<double>(get_used_bytes(Content::library_chunks) + get_used_bytes(Retention::cached)));
  trash_gauge.Set(static_cast<double>(get_used_bytes(Retention::trash) + get_used_bytes(Retention::reclaimable_trash)));
}

Task<Subscription> SourceStore::lock_key(SegmentKey key) {
  co_await load_film(key.track.film);
  co_return co_await locks_.lock_key(std::move(key));
}

}  // namespace playhead
