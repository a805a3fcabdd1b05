#include "store/segment_store.hpp"

#include "core/failure_policy.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

void log_removal(const SegmentKey& key, const std::string& reason) {
  log_info(get_event_name(key, "removed"), describe_segment(key, {{"reason", reason}}));
  if (get_object_kind(key.track) != ObjectKind::segment) {
    return;
  }
  get_counter("playhead_store_removed_segments_total", "Segments removed from this host's disk.", {{"reason", reason}})
      .Increment();
}

void log_unknown_version(const UnknownVersionError& error) {
  log_error("file_version_unknown", {{"message", error.what()}});
}

}  // namespace

Json describe_segment(const SegmentKey& key, Json fields) {
  fields.update({{"film", key.track.film}, {"rendition", key.track.rendition}, {"index", key.index}});
  return fields;
}

std::string get_event_name(const SegmentKey& key, std::string_view action) {
  return fmt::format("{}_{}", get_object_kind(key.track) == ObjectKind::segment ? "segment" : "source_chunk", action);
}

SegmentStore::SegmentStore(EventLoop& loop, SegmentFiles files, DiskQuota& quota)
    : loop_(loop),
      files_(std::move(files)),
      quota_(quota),
      loaded_(loop),
      unlocked_(loop),
      encoded_writers_(loop, 2),
      copy_writers_(loop, 1) {
  update_gauges();
  loop_.supervise("store.load_table", [this] { return load_table(); });
}

Task<> SegmentStore::save_segment(SegmentKey key, ChecksummedBytes segment, Origin origin) {
  const Subscription lock = co_await lock_key(key);
  if (co_await verify_segment(key)) {
    co_return;
  }
  const Subscription permit = co_await (origin == Origin::encoded ? encoded_writers_ : copy_writers_).acquire();
  if (!has_room_for(key.track)) {
    throw Error(ErrorCode::disk_full, "the store has no spare space for source chunks");
  }
  Subscription reservation;
  try {
    reservation = co_await quota_.reserve(get_file_size(segment));
    const bool is_track_durable = durable_tracks_.contains(key.track);
    co_await run_blocking(loop_, [&] { files_.write_segment(key, segment, is_track_durable); });
  } catch (const std::exception&) {
    failure_callbacks_.notify();
    throw;
  }
  durable_tracks_.insert(key.track);
  table_.add_segment(key, get_file_size(segment));
  update_gauges();
  log_debug(get_event_name(key, "saved"),
            describe_segment(key, {{"origin", origin == Origin::encoded ? "encoded" : "copy"}}));
}

Task<std::optional<ChecksummedBytes>> SegmentStore::read_segment(SegmentKey key) {
  if (is_loaded(key.track.film) && !table_.contains(key)) {
    co_return std::nullopt;
  }
  table_.mark_used(key);
  try {
    if (auto segment = co_await run_blocking(loop_, [&] { return files_.read_segment(key); })) {
      co_return segment;
    }
  } catch (const UnknownVersionError&) {  // NOLINT(bugprone-empty-catch): verify_segment() handles it under the lock.
  }
  const Subscription lock = co_await lock_key(key);
  co_return co_await verify_segment(key);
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
  const Subscription lock = co_await lock_film(film);
  std::vector<SegmentKey> keys;
  for (auto key = table_.find_next({{film}}); key && key->track.film == film; key = table_.find_next(*key)) {
    table_.remove_segment(keys.emplace_back(*key));
  }
  std::erase_if(durable_tracks_, [&film](const TrackKey& track) { return track.film == film; });
  update_gauges();
  const Subscription permit = co_await copy_writers_.acquire();
  co_await run_blocking(loop_, [&] {
    for (const SegmentKey& key : keys) {
      log_removal(key, "film_removed");
    }
    files_.remove_film(film);
  });
}

Task<std::int64_t> SegmentStore::evict(ObjectKind kind, std::int64_t size) {
  co_await wait_until_loaded();
  std::int64_t freed_bytes = 0;
  for (auto attempt_count = table_.get_count(kind); freed_bytes < size && attempt_count > 0; --attempt_count) {
    const auto key = table_.select_for_eviction(kind);
    if (!key) {
      break;
    }
    // The holder of a key's lock may be waiting for this eviction.
    if (!locked_keys_.contains(*key)) {
      const Subscription lock = co_await lock_key(*key);
      freed_bytes += *table_.get_size(*key);
      co_await remove_segment(*key, "evicted");
    }
  }
  co_return freed_bytes;
}

Task<> SegmentStore::load_table() {
  const TimePoint start_time = loop_.now();
  for (const FilmId& film : co_await run_blocking(loop_, [this] { return files_.list_films(); })) {
    try {
      co_await load_film(film);
    } catch (const std::system_error& error) {
      log_error("store_unreadable", {{"film", film}, {"message", error.what()}});
    }
  }
  loaded_.set_value();
  loaded_films_.clear();
  log_info("store_loaded",
           {{"segment_count", table_.get_count(ObjectKind::segment)}, {"duration_s", loop_.now() - start_time}});
}

Task<> SegmentStore::load_film(FilmId film) {
  while (!is_loaded(film) && locked_films_.contains(film)) {
    co_await unlocked_.wait();
  }
  if (is_loaded(film)) {
    co_return;
  }
  const Subscription lock = co_await lock_film(film);
  std::map<TrackKey, std::vector<SegmentFiles::FileStatus>> tracks;
  co_await run_blocking(loop_, [&] {
    for (const TrackKey& track : files_.list_tracks(film)) {
      files_.clean_track(track);
      tracks[track] = files_.list_segments(track);
    }
  });
  for (const auto& [track, files] : tracks) {
    for (const auto& file : files) {
      table_.add_segment({track, file.index}, file.size, file.modification_time_ns);
    }
  }
  loaded_films_.insert(film);
  update_gauges();
}

Task<Subscription> SegmentStore::lock_film(FilmId film) {
  const auto is_of_film = [&film](const SegmentKey& key) { return key.track.film == film; };
  while (locked_films_.contains(film) || std::ranges::any_of(locked_keys_, is_of_film)) {
    co_await unlocked_.wait();
  }
  co_return Subscription([this, entry = locked_films_.insert(film).first] {
    locked_films_.erase(entry);
    unlocked_.notify_all();
  });
}

Task<Subscription> SegmentStore::lock_key(SegmentKey key) {
  co_await load_film(key.track.film);
  while (locked_films_.contains(key.track.film) || locked_keys_.contains(key)) {
    co_await unlocked_.wait();
  }
  co_return Subscription([this, entry = locked_keys_.insert(key).first] {
    locked_keys_.erase(entry);
    unlocked_.notify_all();
  });
}

Task<std::optional<ChecksummedBytes>> SegmentStore::verify_segment(SegmentKey key) {
  if (!table_.contains(key)) {
    co_return std::nullopt;
  }
  try {
    if (auto segment = co_await run_blocking(loop_, [&] { return files_.read_segment(key); })) {
      co_return segment;
    }
  } catch (const UnknownVersionError& error) {
    unlist_segment(key);
    log_unknown_version(error);
    co_return std::nullopt;
  }
  co_await remove_segment(key, "checksum");
  damage_callbacks_.notify(key);
  co_return std::nullopt;
}

Task<> SegmentStore::remove_segment(SegmentKey key, std::string reason) {
  unlist_segment(key);
  try {
    co_await run_blocking(loop_, [&] {
      require_known_version(files_.get_path(key));
      log_removal(key, reason);
      files_.remove_segment(key);
    });
  } catch (const UnknownVersionError& error) {
    log_unknown_version(error);
  } catch (const std::system_error& error) {
    report_failure("segment_not_removed", error, describe_segment(key));
    failure_callbacks_.notify();
  }
}

void SegmentStore::unlist_segment(const SegmentKey& key) {
  table_.remove_segment(key);
  update_gauges();
}

void SegmentStore::update_gauges() const {
  get_gauge("playhead_store_segments", "Segments on this host's disk.")
      .Set(static_cast<double>(table_.get_count(ObjectKind::segment)));
  get_gauge("playhead_store_segment_bytes", "The size of the segments on this host's disk.")
      .Set(static_cast<double>(get_used_bytes()));
  get_gauge("playhead_store_source_chunk_bytes", "The size of the replicas of source on this host's disk.")
      .Set(static_cast<double>(table_.get_used_bytes(ObjectKind::source_chunk)));
}

}  // namespace playhead
