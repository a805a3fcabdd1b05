#pragma once

#include <set>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "indexing/move_indexer.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// The saved video that a move of a film to another profile would discard.
struct SavedRenditions {
  /// Those with more than half of their segments saved, and the film's prepared ones.
  std::vector<RenditionId> mostly_saved;
  bool has_complete_rendition = false;

  /// Returns the check which shows that they can be made again, or `fallback` if there are none.
  SourceCheck choose_source_check(SourceCheck fallback) const {
    if (mostly_saved.empty()) {
      return fallback;
    }
    return has_complete_rendition ? SourceCheck::intact_with_subtitles : SourceCheck::intact;
  }
};

/// Throws ErrorCode::host_unreachable unless every replica host of the film answers.
Task<SavedRenditions> list_saved_renditions(SegmentService& segments, std::shared_ptr<const FilmRecord> film);

/// Moves films to the profile that has superseded theirs. A move ends the use of a film's saved segments, so it needs
/// evidence that it is necessary and that the whole film can be made again:
///
/// - Every replica host of the film answers, and none has the segment that is needed.
/// - Connected peers have every byte of the source that the fleet lacks.
/// - The film's index under the new profile is durable.
/// - If a rendition is mostly saved, the source is fetched and read before the move, because a swarm may die and a
/// chunk
///   may be damaged. That rendition is prepared after the move.
/// - If one is complete, the film loses nothing by waiting, so its subtitle files are fetched first too.
class ProfileMover {
 public:
  ProfileMover(Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments)
      : loop_(rpc.get_loop()), rpc_(rpc), membership_(membership), catalogue_(catalogue), segments_(segments) {}

  /// Makes one attempt in the background, unless one is in progress. It does nothing unless the film still has the
  /// profile of `missing`, and find_successor_profile() gives another.
  void request_move(const SegmentKey& missing);

 private:
  Task<> move_film(SegmentKey missing);
  Task<bool> is_missing(std::shared_ptr<const FilmRecord> film, SegmentKey key);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  std::set<FilmId> moving_films_;
};

}  // namespace playhead
