#include "indexing/stored_film_indexes.hpp"

#include "coordination/ownership.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<SegmentKey, Bytes> rebuild_method{"owner.rebuild_object"};
constexpr Duration rebuild_timeout = 5s;

}  // namespace

StoredFilmIndexes::StoredFilmIndexes(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue,
                                     SegmentService& segments, FilmIndexer& indexer, ProfileMover& mover)
    : loop_(loop),
      rpc_(rpc),
      membership_(membership),
      catalogue_(catalogue),
      segments_(segments),
      indexer_(indexer),
      mover_(mover),
      catalogue_subscription_(catalogue.subscribe([this](const FilmId& film) {
        if (!catalogue_.find_summary(film)) {
          const auto is_of_film = [&film](const SegmentKey& key) { return key.track.film == film; };
          cache_.erase_if(is_of_film);
          timelines_.erase_if(is_of_film);
        }
      })) {
  rpc.register_method(rebuild_method, std::bind_front(&StoredFilmIndexes::handle_rebuild, this));
}

Task<std::shared_ptr<const MediaIndex>> StoredFilmIndexes::load_media_index(FilmId film, ProfileId profile,
                                                                            std::stop_token stop) {
  co_return co_await start_loading(make_media_index_key(film, profile)).get(no_deadline, std::move(stop));
}

Future<std::shared_ptr<const MediaIndex>> StoredFilmIndexes::start_loading(const SegmentKey& key) {
  auto index = cache_.find(key);
  if (!index) {
    index = start_task(loop_, fetch_media_index(key));
    cache_.insert(key, *index, 1);
  }
  return *index;
}

Task<std::shared_ptr<const FilmRecord>> StoredFilmIndexes::load_timeline(std::shared_ptr<const FilmRecord> film,
                                                                         TimePoint deadline, std::stop_token stop) {
  if (film->info.timeline.is_complete()) {
    co_return film;
  }
  const SegmentKey key = make_media_index_key(film->id, film->get_track_profile());
  std::optional<Timeline> timeline = timelines_.find(key);
  if (!timeline) {
    const auto loading = start_loading(key);
    try {
      timeline = (co_await loading.get(deadline, std::move(stop)))->info.timeline;
    } catch (const Error& error) {
      throw error.get_code() == ErrorCode::timeout
          ? Error(ErrorCode::hold_timeout, "the film's index is being made again")
          : error;
    }
    timelines_.insert(key, *timeline, 1);
  }
  auto complete = std::make_shared<FilmRecord>(*film);
  complete->info.timeline = *std::move(timeline);
  co_return complete;
}

Task<Bytes> StoredFilmIndexes::load_init_segment(TrackKey track, std::stop_token stop) {
  return fetch_object({std::move(track), init_segment_index}, std::move(stop));
}

Task<std::shared_ptr<const MediaIndex>> StoredFilmIndexes::fetch_media_index(SegmentKey key) {
  try {
    const Bytes serialized = co_await fetch_object(key, {});
    co_return co_await run_blocking(loop_,
                                    [&] { return std::make_shared<const MediaIndex>(parse_media_index(serialized)); });
  } catch (const std::exception&) {
    cache_.erase(key);
    throw;
  }
}

Task<Bytes> StoredFilmIndexes::fetch_object(SegmentKey key, std::stop_token stop) {
  // The first fetch may use a relay, and does not wait for a slow replica once another has reported a miss.
  for (const bool is_exhaustive : {false, true}) {
    if (auto bytes = co_await segments_.fetch(key, {.is_exhaustive = is_exhaustive})) {
      co_return std::move(*bytes);
    }
  }
  const HostId owner = find_film_owner(membership_, *co_await fetch_record(key.track.film));
  const RpcCallOptions options{.timeout = rebuild_timeout, .stop = std::move(stop), .traffic = TrafficClass::bulk};
  co_return co_await rpc_.call(owner, rebuild_method, key, options);
}

Task<Bytes> StoredFilmIndexes::handle_rebuild(SegmentKey key, RpcContext context) {
  // The replica hosts may only lack their copy of an object that this host has just published.
  if (auto bytes = co_await segments_.fetch(key, {.is_exhaustive = true})) {
    co_return std::move(*bytes);
  }
  const auto record = co_await fetch_record(key.track.film);
  const Rendition* rendition = record->info.find_rendition(key.track.rendition);
  const bool has_init_segment = rendition != nullptr && rendition->kind != RenditionKind::subtitles;
  if (record->get_track_profile() != key.track.profile ||
      (!has_init_segment && key.track.rendition != media_index_rendition)) {
    throw Error(ErrorCode::not_found, fmt::format("film {} has no init segment for rendition {} and profile {}",
                                                  key.track.film, key.track.rendition, key.track.profile));
  }
  if (record->profile != membership_.get_hosts().at(rpc_.get_local_host()).profile) {
    mover_.request_move(key);
    throw make_no_encoder_error(record->profile, {});
  }
  const RenditionBytes outputs = co_await indexer_.rebuild_objects(*record, context.stop);
  co_return outputs.at(key.track.rendition);
}

Task<std::shared_ptr<const FilmRecord>> StoredFilmIndexes::fetch_record(FilmId film) {
  const auto record = co_await catalogue_.fetch_film(film);
  if (!record) {
    throw make_missing_film_error(film);
  }
  if (record->state == FilmState::failed) {
    throw Error::from_json(record->failure);
  }
  co_return record;
}

}  // namespace playhead
