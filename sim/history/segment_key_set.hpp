#pragma once

#include <map>

#include "core/interval_set.hpp"
#include "sim/history/event.hpp"

namespace playhead::sim {

/// A set of segments whose memory grows with its number of ranges, not of segments.
struct SegmentKeySet {
  bool contains(const SegmentKey& key) const {
    const auto found = tracks.find(key.track);
    return found != tracks.end() && found->second.contains(key.index);
  }
  void insert(const SegmentKey& key) { tracks[key.track].insert(key.index); }
  void erase(const SegmentKey& key) { tracks[key.track].erase(key.index); }

  void insert(const TrackKey& track, const SegmentSet& segments) {
    for (SegmentSet& target = tracks[track]; const SegmentRange range : segments) {
      target.insert(range);
    }
  }
  /// Inserts the "segments" of the event's track.
  void insert_listed(const Event& event) { insert(event.get_track(), event.get<SegmentSet>("segments")); }

  /// Returns the members of one event per track, for insert_listed().
  std::vector<Json> describe_tracks() const {
    std::vector<Json> descriptions;
    descriptions.reserve(tracks.size());
    for (const auto& [track, segments] : tracks) {
      descriptions.push_back({{"film", track.film}, {"rendition", track.rendition}, {"segments", segments}});
    }
    return descriptions;
  }

  std::map<TrackKey, SegmentSet> tracks;
};

}  // namespace playhead::sim
