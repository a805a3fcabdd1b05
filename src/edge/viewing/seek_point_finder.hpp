#pragma once

#include "coordination/owner_client.hpp"
#include "indexing/film_indexes.hpp"

namespace playhead {

struct SeekResult {
  double position_s = 0;
  /// The segment that contains `position_s`.
  SegmentIndex index;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeekResult, position_s, index)

/// Chooses where an approximate seek starts. It steers nothing.
class SeekPointFinder {
 public:
  SeekPointFinder(FilmIndexes& indexes, OwnerClient& owners) : indexes_(indexes), owners_(owners) {}

  /// Returns the cheapest seek point in the query's range, or its position if the range has none. If the film's owner
  /// does not answer promptly, it returns the nearest. Throws ErrorCode::bad_request unless the range contains the
  /// position and covers at most 10 minutes of the film.
  Task<SeekResult> find_start(std::shared_ptr<const FilmRecord> film, SeekQuery query, TimePoint deadline,
                              std::stop_token stop);

 private:
  FilmIndexes& indexes_;
  OwnerClient& owners_;
};

}  // namespace playhead
