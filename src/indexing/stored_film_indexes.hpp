#pragma once

#include "core/lru_cache.hpp"
#include "indexing/film_indexer.hpp"
#include "indexing/film_indexes.hpp"
#include "indexing/profile_mover.hpp"

namespace playhead {

/// Loads a film's index and init segments from the fleet's stores. If none has them, the film's owner makes them again.
/// The indexes of recent films stay parsed in memory.
class StoredFilmIndexes final : public FilmIndexes {
 public:
  StoredFilmIndexes(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
                    FilmIndexer& indexer, ProfileMover& mover);

  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId film, ProfileId profile,
                                                           std::stop_token stop) override;
  Task<std::shared_ptr<const FilmRecord>> load_timeline(std::shared_ptr<const FilmRecord> film, TimePoint deadline,
                                                        std::stop_token stop) override;
  Task<Bytes> load_init_segment(TrackKey track, std::stop_token stop) override;
  void request_profile_move(const SegmentKey& missing) override { mover_.request_move(missing); }

 private:
  Future<std::shared_ptr<const MediaIndex>> start_loading(const SegmentKey& key);
  Task<std::shared_ptr<const MediaIndex>> fetch_media_index(SegmentKey key);
  Task<Bytes> fetch_object(SegmentKey key, std::stop_token stop);
  Task<Bytes> handle_rebuild(SegmentKey key, RpcContext context);
  /// Throws ErrorCode::not_found, or the failure of a film in state `failed`.
  Task<std::shared_ptr<const FilmRecord>> fetch_record(FilmId film);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmIndexer& indexer_;
  ProfileMover& mover_;
  /// Failed loads are removed.
  LruCache<SegmentKey, Future<std::shared_ptr<const MediaIndex>>> cache_{16};
  /// Unlike an index, a timeline is small, so these outlast `cache_`.
  LruCache<SegmentKey, Timeline> timelines_{512};
  Subscription catalogue_subscription_;
};

}  // namespace playhead
