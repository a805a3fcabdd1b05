// The background tasks of SegmentStore that compare its table with the disk.

#include "core/exponential_backoff.hpp"
#include "core/log.hpp"
#include "store/scrub.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

constexpr Duration minimum_rescan_interval = 1s;
/// Without a failure, only one rescan in this many lists the directories.
constexpr std::int64_t full_rescan_period = 10;
constexpr SegmentRange all_indexes{init_segment_index, SegmentIndex(INT64_MAX)};

}  // namespace

Task<> SegmentStore::scrub_files(std::int64_t bytes_per_second, Duration minimum_pass_interval) {
  co_await wait_until_loaded();
  co_await run_scrub(
      loop_, {std::bind_front(&SegmentTable::find_next, &table_), std::bind_front(&SegmentStore::scrub_file, this)},
      bytes_per_second, minimum_pass_interval);
}

Task<std::int64_t> SegmentStore::scrub_file(SegmentKey key) {
  try {
    const Subscription lock = co_await lock_key(key);
    const std::optional<ChecksummedBytes> segment = co_await verify_segment(key);
    if (segment && segment->has_damaged_version) {
      log_warning("segment_rewritten", describe_segment(key));
      co_await write_segment(key, *segment);
    }
    co_return segment ? get_file_size(*segment) : 0;
  } catch (const std::exception&) {
    monitor_.report_failure();
  }
  co_return 0;
}

Task<> SegmentStore::rescan_periodically(Duration interval) {
  co_await wait_until_loaded();
  ExponentialBackoff backoff(minimum_rescan_interval, interval);
  for (std::int64_t rescan_count = 1;; ++rescan_count) {
    const TimePoint start_time = loop_.now();
    co_await loop_.sleep_for(minimum_rescan_interval);
    const TimePoint due_time = start_time + (suspect_films_.empty() ? interval : backoff.take_delay(loop_));
    if (co_await rescan_requested_.wait(due_time)) {
      backoff.reset();
    }
    needs_full_rescan_ = needs_full_rescan_ || rescan_count % full_rescan_period == 0;
    co_await rescan_files();
  }
}

Task<> SegmentStore::rescan_files() {
  co_await wait_until_loaded();
  std::set<FilmId> films = suspect_films_;
  if (std::exchange(needs_full_rescan_, false)) {
    std::ranges::copy(co_await list_stored_films(), std::inserter(films, films.end()));
  }
  for (const FilmId& film : films) {
    co_await rescan_film(film);
  }
}

Task<> SegmentStore::rescan_film(FilmId film) {
  if (!rescanning_films_.insert(film).second) {
    co_return;
  }
  const ScopeExit on_exit([&] { rescanning_films_.erase(film); });
  if (removed_films_.contains(film)) {
    const Subscription lock = co_await locks_.lock_film(film);
    if (removed_films_.contains(film)) {
      co_await remove_film_files(film);
    }
    co_return;
  }
  const SegmentFiles::FilmListing listing = co_await list_film(film);
  bool is_suspect = !listing.errors.empty();
  for (auto key = table_.find_next({{film}}); key && key->track.film == film;) {
    bool is_covered = true;
    const auto file = listing.files.find(*key);
    if (file == listing.files.end() || file->second.size != table_.get_size(*key)) {
      const bool is_intact = co_await scrub_file(*key) > 0;
      is_suspect = is_suspect || !is_intact;
      // A failed listing says nothing against the other files of a readable track.
      is_covered = !is_intact || listing.errors.empty();
    }
    key = table_.find_next({key->track, is_covered ? key->index + 1 : all_indexes.end});
  }
  for (const auto& [key, status] : listing.files) {
    if (!table_.contains(key)) {
      is_suspect = !co_await recover_file(key) || is_suspect;
    }
  }
  if (is_suspect || removed_films_.contains(film)) {
    suspect_films_.insert(film);
  } else {
    suspect_films_.erase(film);
  }
}

Task<bool> SegmentStore::recover_file(SegmentKey key) {
  const Subscription lock = co_await lock_key(key);
  if (table_.contains(key) || removed_films_.contains(key.track.film)) {
    co_return true;
  }
  try {
    const auto segment = co_await read_file(key);
    if (!segment) {
      co_return co_await remove_file(key, "checksum");
    }
    if (unsynced_tracks_.contains(key.track)) {
      co_await operations_.run_watched([&] { files_.sync_directories(key); });
    }
    list_segment(key, get_file_size(*segment));
  } catch (const UnknownVersionError&) {
    co_return true;
  } catch (const std::system_error&) {
    co_return false;
  }
  log_info("segment_recovered", describe_segment(key));
  recovery_callbacks_.notify(key);
  co_return true;
}

}  // namespace playhead
