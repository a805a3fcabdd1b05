#pragma once

#include "core/ids.hpp"

// TrackKey::profile is "<encoder profile>" or "<encoder profile>+<source tag>". A film's id can come to mean other
// files of its torrent, and the tag keeps what is made from different files under different keys.
namespace playhead {

inline ProfileId make_track_profile(const ProfileId& encoder_profile, const std::string& source_tag) {
  return source_tag.empty() ? encoder_profile : ProfileId(encoder_profile.value + "+" + source_tag);
}

inline ProfileId get_encoder_profile(const ProfileId& track_profile) {
  return ProfileId(track_profile.value.substr(0, track_profile.value.find('+')));
}

inline std::string get_source_tag(const ProfileId& track_profile) {
  const std::size_t separator = track_profile.value.find('+');
  return separator == std::string::npos ? "" : track_profile.value.substr(separator + 1);
}

}  // namespace playhead
