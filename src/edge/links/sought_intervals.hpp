#pragma once

#include "core/interval_set.hpp"
#include "core/lru_cache.hpp"
#include "core/timeline.hpp"

namespace playhead {

/// Tells which requests of a link are for the keyframe interval of `source` to which its player has just sought, as far
/// as this host has seen them. The player then probably has nothing to play.
class SoughtIntervals {
 public:
  /// Returns whether the request is in that interval. `timeline` must be complete.
  bool record_request(const ViewerKey& link, const Timeline& timeline, const RenditionId& rendition,
                      SegmentIndex index);

 private:
  /// The segments of `source` that each link has requested in sequence since its latest seek.
  LruCache<ViewerKey, SegmentRange> read_ranges_{20'000};
};

}  // namespace playhead
