#include "replication/local_segments.hpp"

#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// The approximate memory of a cache entry beside its bytes.
constexpr std::size_t cache_entry_overhead = 640;
/// A host that has sent a segment redirects other hosts to its recipients for this long.
constexpr Duration cache_lifetime = 10s;
/// Long enough for a host that lacks a film's latest entry to receive it from etcd or its peers.
constexpr Duration other_source_purge_delay = 20s;

bool is_of_other_source(const TrackKey& track, const FilmSummary& record) {
  return record.source && get_source_tag(track.profile) != record.source->tag;
}

}  // namespace

LocalSegments::LocalSegments(EventLoop& loop, SegmentStore& store, CatalogueReplica& catalogue, std::size_t cache_bytes)
    : loop_(loop),
      store_(store),
      catalogue_(catalogue),
      cache_(loop, cache_bytes, cache_lifetime),
      recent_reads_(loop, cache_bytes, cache_lifetime),
      catalogue_subscription_(catalogue.subscribe([this](const FilmId& film) {
        purge_if_removed(film);
        purge_other_sources(film);
        mark_prepared_tracks(film);
        report_retained_segments(film);
      })),
      replacement_subscription_(
          catalogue.subscribe_replacements(std::bind_front(&LocalSegments::handle_replacement, this))) {
  for (const auto& [film, record] : catalogue.get_films()) {
    mark_prepared_tracks(film);
  }
}

Timestamp LocalSegments::get_removal_version(const FilmId& film) const {
  const auto found = catalogue_.get_films().find(film);
  return found == catalogue_.get_films().end() ? 0 : found->second->removal_version;
}

Task<OptionalSegment> LocalSegments::read_segment(SegmentKey key) {
  if (hidden_films_.contains(key.track.film)) {
    co_return std::nullopt;
  }
  if (auto segment = cache_.find(key)) {
    store_.mark_used(key);
    co_return segment;
  }
  if (store_.is_loaded() && !store_.get_table().contains(key)) {
    co_return std::nullopt;
  }
  if (!loads_.contains(key)) {
    loads_.emplace(key, start_task(loop_, load_segment(key)));
  }
  co_return co_await loads_.at(key).get();
}

std::optional<DeferredBytes> LocalSegments::try_defer_read(const SegmentKey& key) {
  if (hidden_films_.contains(key.track.film) || cache_.find(key) || recent_reads_.find(key)) {
    return std::nullopt;
  }
  std::optional<DeferredBytes> segment = store_.try_defer_read(key);
  if (segment) {
    recent_reads_.insert(key, {}, segment->size + cache_entry_overhead);
  }
  return segment;
}

Task<> LocalSegments::save_segment(SegmentKey key, ChecksummedBytes segment, SegmentStore::Origin origin) {
  if (!catalogue_.is_removed(key.track.film)) {
    co_await store_.save_segment(key, std::move(segment), origin);
    purge_if_removed(key.track.film);
    if (const auto found = catalogue_.get_films().find(key.track.film);
        found != catalogue_.get_films().end() && is_of_other_source(key.track, *found->second)) {
      loop_.spawn(purge_other_sources_after_delay(key.track.film));
    }
  }
  if (catalogue_.is_removed(key.track.film)) {
    throw make_missing_film_error(key.track.film);
  }
}

void LocalSegments::cache_segment(const SegmentKey& key, const ChecksummedBytes& segment) {
  if (!catalogue_.is_removed(key.track.film)) {
    cache_.insert(key, segment, segment.bytes.size() + cache_entry_overhead);
  }
}

Task<> LocalSegments::purge_removed_films() {
  co_await store_.wait_until_loaded();
  for (const FilmId& film : catalogue_.get_removed_films()) {
    if (const auto key = store_.get_table().find_next({{film}}); key && key->track.film == film) {
      purge_if_removed(film);
    }
  }
  for (const auto& [film, record] : catalogue_.get_films()) {
    purge_other_sources(film);
  }
}

Task<OptionalSegment> LocalSegments::load_segment(SegmentKey key) {
  const ScopeExit on_exit([&] { loads_.erase(key); });
  auto segment = co_await store_.read_segment(key);
  // The readers of a media index keep it in parsed form.
  if (!segment || key == make_media_index_key(key.track.film, key.track.profile)) {
    co_return segment;
  }
  if (recent_reads_.find(key)) {
    cache_segment(key, *segment);
  } else {
    recent_reads_.insert(key, {}, segment->bytes.size() + cache_entry_overhead);
  }
  co_return segment;
}

void LocalSegments::mark_prepared_tracks(const FilmId& film) {
  std::vector<TrackKey> tracks;
  const auto found = catalogue_.get_films().find(film);
  if (found != catalogue_.get_films().end() && !found->second->prepared_renditions.empty()) {
    const FilmSummary& record = *found->second;
    const std::shared_ptr<const FilmRecord> whole_record = catalogue_.find_film(film);
    for (const Rendition& rendition : whole_record->info.renditions) {
      if (rendition.kind != RenditionKind::video || record.prepared_renditions.contains(rendition.id)) {
        tracks.push_back(record.make_track(rendition.id));
      }
    }
  }
  store_.set_prepared_tracks(film, tracks);
}

void LocalSegments::report_retained_segments(const FilmId& film) {
  const Timestamp version = get_removal_version(film);
  const auto record = version == 0 ? nullptr : catalogue_.get_films().at(film);
  if (!record || record->state != FilmState::ready || hidden_films_.contains(film) ||
      std::exchange(reported_removals_[film], version) == version) {
    return;
  }
  for (auto key = store_.get_table().find_next({{film}}); key && key->track.film == film;
       key = store_.get_table().find_next({key->track, key->index + 1})) {
    if (get_source_tag(key->track.profile) == record->get_source_tag()) {
      retention_callbacks_.notify(*key);
    }
  }
}

void LocalSegments::purge_if_removed(const FilmId& film) {
  if (catalogue_.is_removed(film)) {
    cache_.erase_if([&film](const SegmentKey& key) { return key.track.film == film; });
    loop_.spawn(store_.remove_film(film));
  }
}

void LocalSegments::purge_other_sources(const FilmId& film) {
  const auto record = catalogue_.find_summary(film);
  const std::optional<SegmentKey> first_key = store_.get_table().find_next({{film}});
  if (record && record->source && first_key && first_key->track.film == film) {
    loop_.spawn(remove_tracks(film, [record](const TrackKey& track) { return is_of_other_source(track, *record); }));
  }
}

Task<> LocalSegments::purge_other_sources_after_delay(FilmId film) {
  co_await loop_.sleep_for(other_source_purge_delay);
  purge_other_sources(film);
}

void LocalSegments::handle_replacement(const FilmSummary& previous, const FilmSummary& next) {
  // Only an earlier release has left a film without a tag although its id can have other sources.
  if (!previous.is_new() && !next.is_new() && previous.get_source_tag().empty() && next.get_source_tag().empty()) {
    hidden_films_.insert(previous.id);
    loop_.spawn(remove_untagged_segments(previous.id));
  }
}

Task<> LocalSegments::remove_tracks(FilmId film, std::function<bool(const TrackKey&)> matches) {
  co_await store_.wait_until_loaded();
  for (auto key = store_.get_table().find_next({{film}}); key && key->track.film == film;
       key = store_.get_table().find_next(*key)) {
    if (matches(key->track)) {
      co_await store_.remove_surplus_copy(*key, [] { return true; });
      cache_.erase(*key);
      ++key->index;
    } else {
      key->index = SegmentIndex(std::numeric_limits<std::int64_t>::max());
    }
  }
}

Task<> LocalSegments::remove_untagged_segments(FilmId film) {
  const auto is_of_film = [&film](const SegmentKey& key) { return key.track.film == film; };
  co_await remove_tracks(film, [](const TrackKey& track) { return get_source_tag(track.profile).empty(); });
  cache_.erase_if(is_of_film);
  hidden_films_.erase(hidden_films_.find(film));
}

}  // namespace playhead
