#pragma once

#include "planner/prefetch_plan.hpp"
#include "source/library_source.hpp"

namespace playhead {

/// One scheduler serves all files of a torrent. Its spare throughput goes to the plans of the watched films, then to
/// the files beside any film, without which no film is whole, and then to the unwatched films.
inline constexpr TimePoint sidecar_prefetch_order = TimePoint(Duration::max() / 8 * 5);
inline constexpr TimePoint unwatched_prefetch_order = TimePoint(Duration::max() / 8 * 6);

/// Turns the spare throughput of one film's swarm into the demands of plan_prefetch(), as far as the cache has room for
/// the bytes and the library keeps up with them.
class FilmPrefetcher {
 public:
  /// `request_update` is called when update_demands() should be.
  FilmPrefetcher(const SourceContext& context, std::shared_ptr<LibrarySource> source,
                 std::function<void()> request_update);
  FilmPrefetcher(const FilmPrefetcher&) = delete;
  FilmPrefetcher& operator=(const FilmPrefetcher&) = delete;
  ~FilmPrefetcher();

  /// Demands at most `size_limit` bytes for viewers at `positions`. `film_count` films share the cache. Returns
  /// whether it has made a new plan, which takes milliseconds.
  bool update_demands(const SegmentSet& positions, std::int64_t size_limit, std::int64_t film_count);

 private:
  void load_source_map();
  /// Returns how many more bytes the cache can take of this film.
  std::int64_t compute_cache_room(const SegmentSet& positions, std::int64_t film_count) const;
  /// Returns how many more bytes may arrive before the library has stored those that have.
  std::int64_t compute_backlog_room() const;
  /// Returns demands for the missing parts of the chunks that are partly verified.
  std::vector<ByteDemand> list_partial_chunks(TimePoint order) const;
  /// Returns the parts of `range` that are verified and not in the library.
  std::vector<ByteRange> list_unstored_ranges(ByteRange range) const;

  const SourceContext& context_;
  std::shared_ptr<LibrarySource> source_;
  /// Its ranges are empty until the media index is loaded.
  SourceMap map_;
  PrefetchQuery query_;
  std::optional<Future<std::shared_ptr<const MediaIndex>>> index_;
  TimePoint next_load_time_;
  /// Until then, the plan stands unless its inputs change much.
  TimePoint plan_expiry_;
  /// The size of `map_.verified` when the plan was made.
  std::int64_t planned_verified_size_ = 0;
  /// The task that loads the index may outlive this object.
  std::shared_ptr<std::function<void()>> request_update_;
};

}  // namespace playhead
