#include "store/segment_store.hpp"

#include "core/failure_policy.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_durable_track_count = 1000;
/// An eviction gives up on a kind of content after this many refused removals.
constexpr int maximum_removal_failure_count = 8;

void log_removal(const SegmentKey& key, const std::string& reason) {
  log_info("segment_removed", describe_segment(key, {{"reason", reason}}));
  get_counter("playhead_store_removed_segments_total", "Segments removed from this host's disk.", {{"reason", reason}})
      .Increment();
}

}  // namespace

SegmentStore::SegmentStore(EventLoop& loop, SegmentFiles files, DiskQuota& quota, std::int64_t block_size)
    : loop_(loop),
      files_(std::move(files)),
      quota_(quota),
      table_(block_size),
      loaded_(loop),
      encoded_writers_(loop, 2),
      copy_writers_(loop, 1) {
  update_gauges();
  loop_.supervise("store.load_table", [this] { return load_table(); });
}

Task<> SegmentStore::save_segment(SegmentKey key, ChecksummedBytes segment, Origin origin) {
  return operations_.abandon_if_hung(lock_and_save(std::move(key), std::move(segment), origin));
}

Task<> SegmentStore::lock_and_save(SegmentKey key, ChecksummedBytes segment, Origin origin) {
  const Subscription lock = co_await lock_key(key);
  removed_films_.erase(key.track.film);
  if (co_await verify_segment(key)) {
    // Renditions share their audio, which must not be evicted before the video that it has just been made with.
    if (origin == Origin::encoded) {
      table_.mark_used(key);
    }
    co_return;
  }
  const Subscription permit = co_await (origin == Origin::encoded ? encoded_writers_ : copy_writers_).acquire();
  Subscription reservation;
  try {
    if (reads_.is_hung(files_.format_path(key))) {
      // The write would read the old file's header, and then hold up all other writes.
      std::rethrow_exception(HangDetector::make_hang_error());
    }
    reservation = co_await quota_.reserve(table_.compute_used_bytes(get_file_size(segment)));
    if (write_barrier_) {
      const Subscription operation = operations_.watch_operation();
      co_await write_barrier_(key.track.film);
    }
    co_await write_segment(key, segment);
  } catch (const std::exception&) {
    unsynced_tracks_.insert(key.track);
    monitor_.report_failure();
    throw;
  }
  if (durable_tracks_.size() >= maximum_durable_track_count) {
    durable_tracks_.clear();
  }
  durable_tracks_.insert(key.track);
  unsynced_tracks_.erase(key.track);
  list_segment(key, get_file_size(segment));
  log_debug("segment_saved", describe_segment(key, {{"origin", origin == Origin::encoded ? "encoded" : "copy"}}));
}

Task<std::optional<ChecksummedBytes>> SegmentStore::read_segment(SegmentKey key) {
  if (is_loaded(key.track.film) && !table_.contains(key)) {
    co_return std::nullopt;
  }
  table_.mark_used(key);
  try {
    if (auto segment = co_await read_file(key)) {
      co_return segment;
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): verify_segment() handles it under the lock.
  }
  try {
    co_return co_await operations_.abandon_if_hung(lock_and_verify(key));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::timed_out) {
      throw;
    }
  }
  co_return std::nullopt;
}

std::optional<DeferredBytes> SegmentStore::try_defer_read(const SegmentKey& key) {
  const std::optional<std::int64_t> file_size = can_defer_reads_ ? table_.get_size(key) : std::nullopt;
  std::optional<DeferredBytes> segment = file_size ? files_.try_defer_read(key, *file_size) : std::nullopt;
  if (segment) {
    table_.mark_used(key);
  }
  return segment;
}

Task<std::optional<ChecksummedBytes>> SegmentStore::lock_and_verify(SegmentKey key) {
  const Subscription lock = co_await lock_key(key);
  co_return co_await verify_segment(key);
}

Task<> SegmentStore::write_segment(SegmentKey key, ChecksummedBytes segment) {
  try {
    const bool is_track_durable = durable_tracks_.contains(key.track);
    co_await operations_.run_watched([&] { files_.write_segment(key, segment, is_track_durable); });
  } catch (const std::system_error& error) {
    monitor_.get_unchecked_films().insert(key.track.film);
    throw hide_path(error, key);
  }
}

Task<std::optional<ChecksummedBytes>> SegmentStore::read_file(const SegmentKey& key) {
  return reads_.run_read(files_.format_path(key),
                         [this, key](ReadRunner::Progress&) { return files_.read_existing_segment(key); });
}

Task<> SegmentStore::check_directories() {
  const std::set<FilmId> films = monitor_.get_unchecked_films();
  if (reads_.has_hung_read()) {
    std::rethrow_exception(HangDetector::make_hang_error());
  }
  co_await reads_.run_read("directories", [this, films](ReadRunner::Progress&) { files_.check_directories(films); });
  std::erase_if(monitor_.get_unchecked_films(), [&films](const FilmId& film) { return films.contains(film); });
}

Task<SegmentSet> SegmentStore::list_segments(TrackKey track, SegmentRange range) {
  co_await load_film(track.film);
  co_return table_.list_segments(track, range);
}

Task<> SegmentStore::remove_surplus_copy(SegmentKey key, std::function<bool()> is_surplus) {
  const Subscription lock = co_await lock_key(key);
  if (table_.contains(key) && is_surplus()) {
    co_await remove_segment(key, "moved");
  }
}

Task<> SegmentStore::remove_film(FilmId film) {
  co_await load_film(film);
  const Subscription lock = co_await locks_.lock_film(film);
  std::vector<SegmentKey> keys;
  for (auto key = table_.find_next({{film}}); key && key->track.film == film; key = table_.find_next(*key)) {
    table_.remove_segment(keys.emplace_back(*key));
  }
  std::erase_if(durable_tracks_, [&film](const TrackKey& track) { return track.film == film; });
  update_gauges();
  removed_films_.insert(film);
  co_await run_blocking(loop_, [&] {
    for (const SegmentKey& key : keys) {
      log_removal(key, "film_removed");
    }
  });
  co_await remove_film_files(film);
}

Task<> SegmentStore::remove_film_files(FilmId film) {
  const Subscription permit = co_await copy_writers_.acquire();
  try {
    // It is not watched, because the removal of a large film takes long on a healthy disk.
    co_await run_blocking(loop_, [&] { files_.remove_film(film); });
    removed_films_.erase(film);
    suspect_films_.erase(film);
  } catch (const std::system_error& error) {
    log_warning("store_operation_failed", {{"film", film}, {"message", error.what()}});
    suspect_films_.insert(film);
  }
}

Task<std::int64_t> SegmentStore::evict(Content content, std::int64_t size) {
  co_await wait_until_loaded();
  std::int64_t freed_bytes = 0;
  int failure_count = 0;
  for (auto attempt_count = table_.get_count(content); freed_bytes < size && attempt_count > 0; --attempt_count) {
    const auto key = table_.select_for_eviction(content);
    if (!key || failure_count == maximum_removal_failure_count) {
      break;
    }
    // The holder of a key's lock may be waiting for this eviction. Without a holder, lock_key() does not suspend.
    if (!locks_.is_locked(*key)) {
      const Subscription lock = co_await lock_key(*key);
      const std::int64_t file_size = *table_.get_size(*key);
      if (co_await remove_segment(*key, "evicted")) {
        freed_bytes += table_.compute_used_bytes(file_size);
      } else {
        ++failure_count;
      }
    }
  }
  co_return freed_bytes;
}

Task<std::vector<FilmId>> SegmentStore::list_stored_films() {
  SegmentFiles::ListingErrors errors;
  std::vector<FilmId> films;
  try {
    std::tie(films, errors) = co_await reads_.run_read("films", [this](ReadRunner::Progress&) {
      SegmentFiles::ListingErrors listing_errors;
      std::vector<FilmId> listed_films = files_.list_films(listing_errors);
      return std::pair(listed_films, listing_errors);
    });
  } catch (const std::system_error& error) {
    errors.emplace_back(error.what());
  }
  if (!errors.empty()) {
    log_error("store_unreadable", {{"message", errors.front()}});
    needs_full_rescan_ = true;
    monitor_.report_failure();
  }
  co_return films;
}

Task<SegmentFiles::FilmListing> SegmentStore::list_film(const FilmId& film) {
  return monitor_.list_film(files_, film, "film " + film.value, suspect_films_);
}

Task<> SegmentStore::load_table() {
  const TimePoint start_time = loop_.now();
  for (const FilmId& film : co_await list_stored_films()) {
    co_await load_film(film);
  }
  loaded_.set_value();
  loaded_films_.clear();
  log_info("store_loaded", {{"segment_count", table_.get_segment_count()}, {"duration_s", loop_.now() - start_time}});
}

Task<> SegmentStore::load_film(FilmId film) {
  const Subscription lock = is_loaded(film) ? Subscription() : co_await locks_.lock_film(film);
  if (is_loaded(film)) {
    co_return;
  }
  const SegmentFiles::FilmListing listing = co_await list_film(film);
  co_await operations_.run_watched([&] { files_.clean_film(listing); });
  for (const auto& [key, file] : listing.files) {
    if (file.size) {
      table_.add_segment(key, *file.size, file.modification_time_ns);
    } else {
      suspect_films_.insert(film);
      damage_callbacks_.notify(key);
    }
  }
  loaded_films_.insert(film);
  update_gauges();
}

Task<Subscription> SegmentStore::lock_key(SegmentKey key) {
  co_await load_film(key.track.film);
  co_return co_await locks_.lock_key(std::move(key));
}

Task<std::optional<ChecksummedBytes>> SegmentStore::verify_segment(SegmentKey key) {
  if (!table_.contains(key)) {
    co_return std::nullopt;
  }
  try {
    if (auto segment = co_await read_file(key)) {
      co_return segment;
    }
    unlist_segment(key);
    co_await remove_file(key, "checksum");
  } catch (const UnknownVersionError& error) {
    unlist_segment(key);
    log_unknown_version(error);
  } catch (const std::system_error& error) {
    if (is_resource_shortage(error)) {
      throw hide_path(error, key);
    }
    // The error may pass, and this may be the only copy. A repair replaces the file.
    unlist_segment(key);
    suspect_films_.insert(key.track.film);
    rescan_requested_.notify_all();
    if (error.code() == std::errc::no_such_file_or_directory) {
      durable_tracks_.erase(key.track);
      log_removal(key, "checksum");
    } else {
      log_warning("segment_unreadable", describe_segment(key, {{"message", error.what()}}));
      monitor_.report_failure(key.track.film);
    }
  }
  damage_callbacks_.notify(key);
  // What has deleted one file has probably deleted its neighbours.
  loop_.spawn(rescan_film(key.track.film));
  co_return std::nullopt;
}

Task<bool> SegmentStore::remove_segment(SegmentKey key, std::string reason) {
  const std::int64_t size = table_.get_size(key).value_or(0);
  unlist_segment(key);
  const bool is_removed = co_await remove_file(key, std::move(reason));
  if (!is_removed) {
    list_segment(key, size);
  }
  co_return is_removed;
}

Task<bool> SegmentStore::remove_file(SegmentKey key, std::string reason) {
  try {
    co_await operations_.run_watched([&] {
      require_known_version(files_.get_path(key));
      log_removal(key, reason);
      files_.remove_segment(key);
    });
  } catch (const UnknownVersionError& error) {
    log_unknown_version(error);
  } catch (const std::system_error& error) {
    report_failure("segment_not_removed", error, describe_segment(key));
    monitor_.report_failure(key.track.film);
    co_return false;
  }
  co_return true;
}

void SegmentStore::list_segment(const SegmentKey& key, std::int64_t size) {
  table_.add_segment(key, size);
  update_gauges();
}

void SegmentStore::unlist_segment(const SegmentKey& key) {
  table_.remove_segment(key);
  update_gauges();
}

void SegmentStore::update_gauges() const {
  get_gauge("playhead_store_segments", "Segments on this host's disk.")
      .Set(static_cast<double>(table_.get_segment_count()));
  get_gauge("playhead_store_segment_bytes", "The size of the segments on this host's disk.")
      .Set(static_cast<double>(table_.get_segment_bytes()));
}

}  // namespace playhead
