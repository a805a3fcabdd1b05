#pragma once

#include "core/ids.hpp"

// TrackKey::profile is "<encoder profile>" or "<encoder profile>+<source tag>". A film's id can come to mean other
// files of its torrent, and the tag keeps what is made from different files under different keys. A film whose index
// a scan has corrected has the suffix "~<checksum of the corrections>" for the same reason.
namespace playhead {

inline ProfileId make_track_profile(const ProfileId& encoder_profile, const std::string& source_tag) {
  return source_tag.empty() ? encoder_profile : ProfileId(encoder_profile.value + "+" + source_tag);
}

inline ProfileId get_encoder_profile(const ProfileId& track_profile) {
  return ProfileId(track_profile.value.substr(0, track_profile.value.find_first_of("+~")));
}

inline std::string get_source_tag(const ProfileId& track_profile) {
  const std::string tagged_profile = track_profile.value.substr(0, track_profile.value.find('~'));
  const std::size_t separator = tagged_profile.find('+');
  return separator == std::string::npos ? "" : tagged_profile.substr(separator + 1);
}

}  // namespace playhead
