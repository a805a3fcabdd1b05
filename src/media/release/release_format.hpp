#pragma once

#include "media/film_info.hpp"

namespace playhead {

/// What distinguishes the releases of one film. A member is empty if it is unknown.
struct ReleaseFormat {
  /// Such as "2160p". A wide or narrow picture has the name of the 16:9 format that it fills in one direction.
  std::string resolution;
  /// "HDR10", "HLG" or "Dolby Vision"; empty for SDR.
  std::string hdr;
  /// The best that a player can receive: "Stereo", a layout such as "5.1", or "Atmos".
  std::string sound;

  /// Such as "2160p HDR10 5.1".
  std::string get_label() const;
};
void to_json(Json& output, const ReleaseFormat& format);

ReleaseFormat describe_release(const FilmInfo& info);

}  // namespace playhead
