#pragma once

#include <memory>

#include "catalogue/catalogue.hpp"
#include "core/event_loop.hpp"
#include "core/segment_key.hpp"
#include "media/media_index.hpp"

namespace playhead {

/// The objects that are made once per film. The implementation also indexes each film that is added to the catalogue,
/// on the host that ranks first for it, and makes these objects again if the fleet has lost them.
class FilmIndexes {
 public:
  virtual ~FilmIndexes() = default;

  /// `profile` is FilmRecord::get_track_profile().
  virtual Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId film, ProfileId profile,
                                                                   std::stop_token stop) = 0;
  /// Returns `film` with its timeline complete. Throws ErrorCode::hold_timeout at `deadline`.
  virtual Task<std::shared_ptr<const FilmRecord>> load_timeline(std::shared_ptr<const FilmRecord> film,
                                                                TimePoint /*deadline*/, std::stop_token /*stop*/) {
    co_return film;
  }
  virtual Task<Bytes> load_init_segment(TrackKey track, std::stop_token stop) = 0;
  /// Reports that `missing` needs a worker that no host of its profile supplies; see ProfileMover.
  virtual void request_profile_move(const SegmentKey& missing) = 0;
};

}  // namespace playhead
