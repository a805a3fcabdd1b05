#pragma once

#include <set>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "cluster/segment_service.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Returns the video renditions of `film` that are saved completely. Throws ErrorCode::host_unreachable unless every
/// replica host answers.
Task<std::vector<RenditionId>> list_complete_renditions(SegmentService& segments,
                                                        std::shared_ptr<const FilmRecord> film);

/// Moves films to the profile that has superseded theirs. A move ends the use of a film's saved segments, so it needs
/// evidence that it is necessary and that the whole film can be made again:
///
/// - Every replica host of the film answers, and none has the segment that is needed.
/// - Connected peers have every byte of the source that the fleet lacks.
/// - If a rendition is saved completely, the film plays without any source, and a swarm may die. So the source and the
///   subtitle files are fetched before the move, and that rendition is prepared again after it.
class ProfileMover {
 public:
  ProfileMover(EventLoop& loop, Membership& membership, Catalogue& catalogue, SegmentService& segments,
               FilmSourceManager& source_manager)
      : loop_(loop),
        membership_(membership),
        catalogue_(catalogue),
        segments_(segments),
        source_manager_(source_manager) {}

  /// Makes one attempt in the background, unless one is in progress. It does nothing unless the film still has the
  /// profile of `missing`, and find_successor_profile() gives another.
  void request_move(const SegmentKey& missing);

 private:
  Task<> move_film(SegmentKey missing);
  Task<bool> is_missing(std::shared_ptr<const FilmRecord> film, SegmentKey key);
  Task<> wait_for_sidecars(FilmId film, TorrentDescription torrent, bool needs_subtitles);
  /// Returns when the fleet has had every byte of `source`, or, if `trusts_peers`, when peers offer the rest.
  Task<> wait_for_source(std::shared_ptr<FilmSource> source, bool trusts_peers);

  EventLoop& loop_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmSourceManager& source_manager_;
  std::set<FilmId> moving_films_;
};

}  // namespace playhead
