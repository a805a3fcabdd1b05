// The background tasks of SourceStore that compare its list with the disk.

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "core/log.hpp"
#include "store/scrub.hpp"
#include "store/source_store.hpp"

namespace playhead {
namespace {

constexpr Duration minimum_source_rescan_interval = 1s;
constexpr SegmentIndex end_index(INT64_MAX);

/// Returns the chunks of `chunks` that `others` lacks.
CopyChunks subtract_chunks(CopyChunks chunks, const CopyChunks& others) {
  for (const auto& [name, indexes] : others) {
    std::ranges::for_each(indexes, [&remaining = chunks[name]](SegmentRange range) { remaining.erase(range); });
  }
  return chunks;
}

}  // namespace

Task<std::vector<FilmId>> SourceStore::list_stored_films() {
  try {
    co_return co_await monitor_.get_reads().run_read("sources",
                                                     [this](ReadRunner::Progress&) { return files_.list_films(); });
  } catch (const std::system_error& error) {
    log_error("store_unreadable", {{"message", error.what()}});
    monitor_.report_failure();
  }
  co_return std::vector<FilmId>();
}

Task<SourceFiles::FilmListing> SourceStore::list_film(const FilmId& film) {
  return monitor_.list_film(files_, film, "source " + film.value, suspect_films_);
}

Task<> SourceStore::load_copies() {
  for (const FilmId& film : co_await list_stored_films()) {
    co_await load_film(film);
  }
  loaded_.set_value();
  loaded_films_.clear();
}

Task<> SourceStore::load_film(FilmId film) {
  const auto is_film_loaded = [&] { return is_loaded() || loaded_films_.contains(film); };
  const Subscription lock = is_film_loaded() ? Subscription() : co_await locks_.lock_film(film);
  if (is_film_loaded()) {
    co_return;
  }
  SourceFiles::FilmListing listing = co_await list_film(film);
  for (const std::filesystem::path& path : listing.temporary_files) {
    co_await monitor_.get_operations().run_watched([&path] {
      // It fails for a directory that is not empty.
      std::error_code error;
      std::filesystem::remove(path, error);
    });
  }
  for (auto& [source, chunks] : listing.copies) {
    const std::int64_t size_bytes = sum_chunk_sizes(chunks);
    copies_[{film, source}] = {std::move(chunks), size_bytes, Retention::pinned, listing.has_release_marker};
    add_used_bytes(Retention::pinned, size_bytes);
  }
  loaded_films_.insert(film);
}

std::optional<SegmentKey> SourceStore::find_next(const SegmentKey& start) const {
  for (const auto& [copy, content] :
       std::ranges::subrange(copies_.lower_bound(get_copy_key(start.track)), copies_.end())) {
    for (const auto& [name, chunks] : content.chunks) {
      const TrackKey track{copy.film, copy.get_profile(), name};
      for (const SegmentRange range : chunks) {
        if (start < SegmentKey{track, range.end}) {
          return std::max(start, SegmentKey{track, range.begin});
        }
      }
    }
  }
  return std::nullopt;
}

Task<> SourceStore::scrub_chunks(std::int64_t bytes_per_second, Duration minimum_pass_interval) {
  co_await wait_until_loaded();
  co_await run_scrub(loop_,
                     {std::bind_front(&SourceStore::find_next, this), std::bind_front(&SourceStore::scrub_chunk, this)},
                     bytes_per_second, minimum_pass_interval);
}

Task<std::int64_t> SourceStore::scrub_chunk(SegmentKey key) {
  try {
    const Subscription lock = co_await lock_key(key);
    const std::optional<ChecksummedBytes> chunk = co_await verify_chunk(key);
    if (chunk && chunk->has_damaged_version) {
      log_warning("source_chunk_rewritten", describe_segment(key));
      co_await write_chunk(key, *chunk);
    }
    co_return chunk ? get_file_size(*chunk) : 0;
  } catch (const std::exception&) {
    monitor_.report_failure();
  }
  co_return 0;
}

Task<> SourceStore::rescan_periodically(Duration interval) {
  co_await wait_until_loaded();
  ExponentialBackoff backoff(minimum_source_rescan_interval, interval);
  while (true) {
    const TimePoint due_time = loop_.now() + (suspect_films_.empty() ? interval : backoff.take_delay(loop_));
    co_await loop_.sleep_for(minimum_source_rescan_interval);
    if (!needs_sampling_) {
      co_await rescan_requested_.wait(due_time);
    }
    if (std::exchange(needs_sampling_, false)) {
      backoff.reset();
      co_await sample_chunks();
    }
    co_await rescan_copies();
  }
}

void SourceStore::request_sampling() {
  needs_sampling_ = true;
  rescan_requested_.notify_all();
}

Task<> SourceStore::sample_chunks() {
  for (auto key = find_next({}); key;) {
    const bool is_intact = co_await scrub_chunk(*key) > 0;
    key = find_next({key->track, is_intact ? end_index : key->index + 1});
  }
}

Task<> SourceStore::rescan_copies() {
  co_await wait_until_loaded();
  std::set<FilmId> films = suspect_films_;
  std::ranges::copy(co_await list_stored_films(), std::inserter(films, films.end()));
  std::ranges::transform(std::views::keys(copies_), std::inserter(films, films.end()), &CopyKey::film);
  for (const FilmId& film : films) {
    co_await rescan_film(film);
  }
}

Task<> SourceStore::rescan_film(FilmId film) {
  if (!rescanning_films_.insert(film).second) {
    co_return;
  }
  const ScopeExit on_exit([&] { rescanning_films_.erase(film); });
  SourceFiles::FilmListing listing = co_await list_film(film);
  bool is_suspect = !listing.errors.empty();
  for (const CopyKey& copy : std::views::keys(get_copies(film))) {
    listing.copies.try_emplace(copy.source);
  }
  for (const auto& [source, stored] : listing.copies) {
    const CopyKey copy{film, source};
    const CopyChunks listed = copies_.contains(copy) ? copies_.at(copy).chunks : CopyChunks();
    std::optional<TrackKey> readable_track;
    for (const SegmentKey& key : list_chunk_keys(copy, subtract_chunks(listed, stored))) {
      // A failed listing says nothing against the other chunks of a readable file.
      if (key.track != readable_track && co_await scrub_chunk(key) > 0 && !listing.errors.empty()) {
        readable_track = key.track;
      }
    }
    for (const SegmentKey& key : list_chunk_keys(copy, subtract_chunks(stored, listed))) {
      is_suspect = !co_await recover_chunk(key) || is_suspect;
    }
    is_suspect =
        is_suspect || (copies_.contains(copy) && sum_chunk_sizes(subtract_chunks(listed, copies_.at(copy).chunks)) > 0);
  }
  if (is_suspect) {
    suspect_films_.insert(film);
  } else {
    suspect_films_.erase(film);
  }
}

Task<bool> SourceStore::recover_chunk(SegmentKey key) {
  const Subscription lock = co_await lock_key(key);
  if (contains(key)) {
    co_return true;
  }
  try {
    if (!co_await read_file(key)) {
      co_return co_await remove_damaged_chunk(key);
    }
    if (unsynced_tracks_.contains(key.track)) {
      co_await monitor_.get_operations().run_watched([&] { files_.get_chunk_files().sync_directories(key); });
    }
  } catch (const UnknownVersionError&) {
    co_return true;
  } catch (const std::system_error&) {
    co_return false;
  }
  set_listed(key, true);
  log_info("source_chunk_recovered", describe_segment(key));
  change_callbacks_.notify(get_copy_key(key.track));
  co_return true;
}

}  // namespace playhead
