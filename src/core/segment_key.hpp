#pragma once

#include "core/ids.hpp"
#include "core/json.hpp"

namespace playhead {

/// One rendition of one film, as one encoder profile makes it.
struct TrackKey {
  FilmId film;
  ProfileId profile;
  RenditionId rendition;

  auto operator<=>(const TrackKey&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackKey, film, profile, rendition)

/// Names an immutable stored object. Equal keys have equal bytes on every host.
struct SegmentKey {
  TrackKey track;
  SegmentIndex index;

  auto operator<=>(const SegmentKey&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentKey, track, index)

/// The index of the objects that are made once per film: each rendition's init segment, and the media index.
inline constexpr SegmentIndex init_segment_index{-1};

inline SegmentKey make_media_index_key(const FilmId& film, const ProfileId& profile) {
  return {{film, profile, RenditionId("index")}, init_segment_index};
}

}  // namespace playhead
